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

func startBucket(t *testing.T, handler http.HandlerFunc) *Bucket {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	endpoint, err := url.Parse(server.URL)
	require.NoError(t, err)
	bucket, err := NewBucket(BucketConfig{Endpoint: endpoint, Name: "history", Region: "test", AccessKeyID: "id", SecretAccessKey: "key"})
	require.NoError(t, err)
	return bucket
}

func TestBucketReturnsOnlyTheRequestedRange(t *testing.T) {
	for servedRange, expectedErr := range map[string]error{"bytes=2-4": nil, "": nil, "bytes=0-2": ErrRangeIgnored} {
		bucket := startBucket(t, func(writer http.ResponseWriter, request *http.Request) {
			request.Header.Set("Range", servedRange)
			http.ServeContent(writer, request, "", time.Now(), strings.NewReader("0123456789"))
		})
		buffer := make([]byte, 3)
		require.ErrorIs(t, bucket.ReadAt(t.Context(), "object", buffer, 2), expectedErr)
		require.Equal(t, expectedErr == nil, string(buffer) == "234")
	}
}

func TestOversizedPageOfAListingFails(t *testing.T) {
	for _, content := range []string{strings.Repeat("<Contents/>", 100_000), "<Name>" + strings.Repeat("x", 5<<20) + "</Name>"} {
		bucket := startBucket(t, func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = writer.Write([]byte("<ListBucketResult>" + content + "</ListBucketResult>"))
		})
		require.ErrorContains(t, bucket.List(t.Context(), "", "", func(string) {}), "a page of the listing exceeds")
	}
}

func TestUploadHasTheChecksumThatObjectLockRequires(t *testing.T) {
	checksums := make(chan string, 1)
	bucket := startBucket(t, func(_ http.ResponseWriter, request *http.Request) { checksums <- request.Header.Get("Content-Md5") })
	require.NoError(t, bucket.Put(t.Context(), "object", []byte("abc")))
	require.Equal(t, "kAFQmDzST7DWlj99KOF/cg==", <-checksums)
}
