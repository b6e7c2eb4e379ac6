package recordstore

import "github.com/nalora/nalora/internal/core/ledger/prefetch"

// PrefetchExtensions prefetches the extensions and attachments of a few dozen resident records. Each loop follows one pointer of
// all of them, so that their cache misses overlap.
func (s *Store) PrefetchExtensions(indexes []uint32) {
	slots := make([]**Extension, 0, 64)
	for _, index := range indexes {
		if s.GetRecord(index).Has(HasExtension) {
			slots = append(slots, &s.Extensions[index/RecordsPerPage][index%RecordsPerPage])
		}
	}
	prefetch.Values(slots)
	for _, slot := range slots {
		prefetch.Value(*slot)
	}
	for _, slot := range slots {
		prefetch.Slice((*slot).Attachment[:min(len((*slot).Attachment), 320)])
	}
}
