package coldstore

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
)

// encryptedFormatPrefix precedes the fingerprint of the identity in the names of encrypted objects.
const encryptedFormatPrefix = "v1-age-"

// checkEncryption fails if other nodes encrypt the shard's archive with an identity that this one lacks. It also returns, by index of
// Config.Copies, why it could not list one of copies.
func (a *Archive) checkEncryption(copies []*segmentCopy) (failures [maxCopies]error, _ error) {
	shardPrefix, ownFormat := path.Split(strings.TrimSuffix(a.prefix, "/"))
	var otherFormats [maxCopies]string
	var hasOwnFormat [maxCopies]bool
	var requests sync.WaitGroup
	for _, next := range copies {
		requests.Go(func() {
			failures[next.index] = next.runRequest(0, func(ctx context.Context) error {
				return next.store.ListChildren(ctx, shardPrefix, func(format string) {
					if format == ownFormat {
						hasOwnFormat[next.index] = true
					} else if strings.HasPrefix(format, encryptedFormatPrefix) {
						otherFormats[next.index] = format
					}
				})
			})
		})
	}
	requests.Wait()
	for _, next := range copies {
		switch other := otherFormats[next.index]; {
		case other != "" && a.config.Identity == nil:
			return failures, fmt.Errorf("%s has encrypted objects in %q, but archive.identity is not set", next.store, shardPrefix+other)
		case other != "" && !slices.Contains(hasOwnFormat[:], true):
			return failures, fmt.Errorf("%s has objects of another archive.identity in %q", next.store, shardPrefix+other)
		}
	}
	return failures, nil
}
