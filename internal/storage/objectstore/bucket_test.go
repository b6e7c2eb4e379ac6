package objectstore

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func readTestKey() (accessKeyID, secretAccessKey string, _ error) { return "id", "key", nil }

func startBucket(t *testing.T, handler http.HandlerFunc) *Bucket {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	endpoint, err := url.Parse(server.URL)
	require.NoError(t, err)
	bucket, err := NewBucket(BucketConfig{Endpoint: endpoint, Name: "history", Region: "test", ReadCredentials: readTestKey})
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

func TestThrottledRequestsAreRepeated(t *testing.T) {
	var requestCount atomic.Int64
	bucket := startBucket(t, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		switch query := request.URL.Query(); {
		case requestCount.Add(1)%3 != 0:
			writer.WriteHeader(http.StatusServiceUnavailable)
		case query.Has("list-type") && query.Get("start-after") == "":
			_, _ = io.WriteString(writer, "<ListBucketResult><IsTruncated>true</IsTruncated>"+
				"<NextContinuationToken>next</NextContinuationToken><Contents><Key>a</Key></Contents></ListBucketResult>")
		case query.Has("list-type"):
			_, _ = io.WriteString(writer, "<ListBucketResult><Contents><Key>b</Key></Contents></ListBucketResult>")
		case request.Method != http.MethodPut:
			http.ServeContent(writer, request, "", time.Now(), strings.NewReader("0123456789"))
		}
	})
	require.NoError(t, bucket.Put(t.Context(), "object", []byte("abc")))
	size, err := bucket.GetSize(t.Context(), "object")
	require.NoError(t, err)
	require.EqualValues(t, 10, size)
	buffer := make([]byte, 3)
	require.NoError(t, bucket.ReadAt(t.Context(), "object", buffer, 2))
	require.Equal(t, "234", string(buffer))
	var names []string
	require.NoError(t, bucket.List(t.Context(), "", "", func(name string) { names = append(names, name) }))
	require.Equal(t, []string{"a", "b"}, names)
}

func TestOnlyTemporaryStatusesAreRepeated(t *testing.T) {
	for status, expectedCount := range map[int]int64{http.StatusTooManyRequests: maxAttempts, http.StatusForbidden: 1} {
		var requestCount atomic.Int64
		bucket := startBucket(t, func(writer http.ResponseWriter, _ *http.Request) {
			requestCount.Add(1)
			writer.WriteHeader(status)
		})
		_, err := bucket.GetSize(t.Context(), "object")
		require.Error(t, err)
		require.Equal(t, expectedCount > 1, errors.Is(err, ErrThrottled))
		require.Equal(t, expectedCount, requestCount.Load())
	}
}

func TestRequestsUseTheNewestReadableCredentials(t *testing.T) {
	authorizations := make(chan string, 1)
	bucket := startBucket(t, func(_ http.ResponseWriter, request *http.Request) {
		authorizations <- request.Header.Get("Authorization")
	})
	for _, readErr := range []error{errors.New("the file is half written"), nil} {
		require.NoError(t, bucket.Put(t.Context(), "object", []byte("abc")))
		require.Contains(t, <-authorizations, "Credential=id/")
		bucket.provider.read = func() (string, string, error) { return "rotated", "key", readErr }
		bucket.provider.readAt = time.Now().Add(-credentialsLifetime)
	}
	require.NoError(t, bucket.Put(t.Context(), "object", []byte("abc")))
	require.Contains(t, <-authorizations, "Credential=rotated/")
}

// This test only computes URLs, and sends no request.
func TestAmazonEndpointIsNotReplaced(t *testing.T) {
	for _, test := range []struct{ endpoint, region, expectedHost string }{
		{"s3.eu-central-1.amazonaws.com", "", "s3.eu-central-1.amazonaws.com"},
		{"s3.eu-central-1.amazonaws.com", "eu-central-1", "s3.eu-central-1.amazonaws.com"},
		{"s3.dualstack.eu-central-1.amazonaws.com", "", "s3.dualstack.eu-central-1.amazonaws.com"},
		{"s3.amazonaws.com", "eu-west-1", "s3.eu-west-1.amazonaws.com"},
		{"s3.example.org", "", "s3.example.org"},
		{"s3.eu-central-1.amazonaws.com", "us-east-1", ""},
	} {
		bucket, err := NewBucket(BucketConfig{
			Endpoint: &url.URL{Scheme: "https", Host: test.endpoint}, Name: "history", Region: test.region, ReadCredentials: readTestKey,
		})
		if test.expectedHost == "" {
			require.ErrorContains(t, err, "instead of the endpoint")
			continue
		}
		require.NoError(t, err)
		host, err := bucket.computeRequestHost()
		require.NoError(t, err)
		require.Equal(t, test.expectedHost, host)
	}
}
