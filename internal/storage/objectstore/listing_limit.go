package objectstore

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
)

// The S3 client decodes a whole page of a listing, and an empty element takes 50 times its size.
const (
	listingPageKeys = 1000
	maxListingBytes = listingPageKeys * 4 << 10
	maxListingTags  = listingPageKeys * 64
)

// listingLimiter fails a page of a listing that exceeds maxListingBytes or maxListingTags.
type listingLimiter struct{ http.RoundTripper }

func (l listingLimiter) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := l.RoundTripper.RoundTrip(request)
	if err == nil && request.URL.Query().Has("list-type") {
		response.Body = &limitedListing{ReadCloser: response.Body}
	}
	return response, err
}

type limitedListing struct {
	io.ReadCloser
	byteCount, tagCount int
}

func (l *limitedListing) Read(buffer []byte) (int, error) {
	count, err := l.ReadCloser.Read(buffer)
	l.byteCount += count
	if l.tagCount += bytes.Count(buffer[:count], []byte("<")); l.byteCount > maxListingBytes || l.tagCount > maxListingTags {
		return 0, fmt.Errorf("a page of the listing exceeds %d bytes or %d XML tags", maxListingBytes, maxListingTags)
	}
	return count, err
}
