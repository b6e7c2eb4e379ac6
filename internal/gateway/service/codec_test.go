package service

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
)

func TestRequestOfEmptyElementsIsRefusedBeforeDecoding(t *testing.T) {
	f := newFixture(t)
	for contentType, message := range map[string][]byte{
		"proto":               bytes.Repeat([]byte{0x0a, 0}, api.MaxRequestBytes/2),
		"json":                []byte(`{"credits":[` + strings.Repeat("{},", api.MaxRequestBytes/3-10) + "{}]}"),
		"json; charset=utf-8": []byte(`{"credits":[` + strings.Repeat("{},", api.MaxRequestBytes/3-10) + "{}]}"),
	} {
		body := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
		url := f.url + api.GatewayServiceWatchCreditsProcedure
		request, err := http.NewRequestWithContext(f.ctx, http.MethodPost, url, bytes.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Content-Type", "application/connect+"+contentType)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		response, err := f.httpClient.Do(request)
		require.NoError(t, err)
		reply, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		runtime.ReadMemStats(&after)
		require.Contains(t, string(reply), "REFUSAL_CODE_TOO_LARGE", contentType)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(16*api.MaxRequestBytes), contentType)
	}
}

func TestStatusIsServedAsJSONByGet(t *testing.T) {
	statusCode, _, body := newFixture(t).getPath(api.GatewayServiceGetStatusProcedure + "?encoding=json&message=%7B%7D")
	require.Equal(t, http.StatusOK, statusCode)
	require.Contains(t, string(body), "certifiedHeader")
}
