package node

import (
	"net/http"
	"net/http/httptest"
	"net/http/pprof"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProfilesAreServedOnlyToLoopback(t *testing.T) {
	for remoteAddress, expected := range map[string]int{
		"127.0.0.1:5000": http.StatusOK, "[::1]:5000": http.StatusOK, "192.0.2.1:5000": http.StatusForbidden,
	} {
		request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/debug/pprof/heap", nil), httptest.NewRecorder()
		request.RemoteAddr = remoteAddress
		restrictToLoopback(pprof.Index)(response, request)
		require.Equal(t, expected, response.Code, remoteAddress)
	}
}
