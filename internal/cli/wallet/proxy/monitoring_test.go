package proxy

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func BenchmarkRecordRequest(b *testing.B) {
	file, err := os.Create(filepath.Join(b.TempDir(), "requests.log"))
	require.NoError(b, err)
	defer file.Close()
	request := httptest.NewRequestWithContext(b.Context(), http.MethodPost, "/v1/payments", nil)
	for name, logger := range map[string]*slog.Logger{"metrics": nil, "metrics and log": slog.New(slog.NewJSONHandler(file, nil))} {
		b.Run(name, func(b *testing.B) {
			s := &server{Config: Config{RequestLog: logger}}
			s.registerMetrics()
			for b.Loop() {
				s.recordRequest(request, &statusRecorder{status: http.StatusOK}, time.Now())
			}
		})
	}
}
