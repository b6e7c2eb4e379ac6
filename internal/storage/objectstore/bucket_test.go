package objectstore

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBucketReturnsOnlyTheRequestedRange(t *testing.T) {
	for servedRange, expectedErr := range map[string]error{"bytes=2-4": nil, "": nil, "bytes=0-2": ErrRangeIgnored} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			request.Header.Set("Range", servedRange)
			http.ServeContent(writer, request, "", time.Now(), strings.NewReader("0123456789"))
		}))
		t.Cleanup(server.Close)
		endpoint, err := url.Parse(server.URL)
		require.NoError(t, err)
		bucket, err := NewBucket(BucketConfig{
			Endpoint: endpoint, Name: "history", Region: "test", AccessKeyID: "id", SecretAccessKey: "key",
		})
		require.NoError(t, err)
		buffer := make([]byte, 3)
		require.ErrorIs(t, bucket.ReadAt(t.Context(), "object", buffer, 2), expectedErr)
		require.Equal(t, expectedErr == nil, string(buffer) == "234")
	}
}
