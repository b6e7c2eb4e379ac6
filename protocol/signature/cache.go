package signature

import "sync"

// cacheGenerationSize bounds the cache to twice as many signatures.
const cacheGenerationSize = 1 << 9

// validCache holds recently verified signatures, each with its key and whole message. The first byte of a signature selects the shard.
type validCache [256]cacheShard

type cacheShard struct {
	mutex             sync.Mutex
	current, previous map[string]struct{}
}

// EnableCache makes the process remember valid signatures, which changes no result. It suits a process that simulates many
// nodes, and only slows a real node, which verifies each signature once. Call it before any other goroutine verifies.
func EnableCache() {
	cacheOnce.Do(func() { findInvalid = new(validCache).wrapVerifier(findInvalid) })
}

var cacheOnce sync.Once

func (c *validCache) wrapVerifier(verify func([]Item, func()) []int) func([]Item, func()) []int {
	return func(items []Item, pause func()) (invalidIndexes []int) {
		var unknown []Item
		var unknownIndexes []int
		for index, item := range items {
			if !c[item.Signature[0]].hasItem(item) {
				unknown, unknownIndexes = append(unknown, item), append(unknownIndexes, index)
			}
		}
		if len(unknown) == 0 {
			return nil
		}
		failed := verify(unknown, pause)
		for index, item := range unknown {
			if len(failed) > 0 && failed[0] == index {
				invalidIndexes, failed = append(invalidIndexes, unknownIndexes[index]), failed[1:]
			} else {
				c[item.Signature[0]].addItem(item)
			}
		}
		return invalidIndexes
	}
}

func appendCacheKey(key []byte, item Item) []byte {
	return append(append(append(key, item.PublicKey[:]...), item.Signature[:]...), item.Message...)
}

func (s *cacheShard) hasItem(item Item) bool {
	key := appendCacheKey(make([]byte, 0, 512), item)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, isKnown := s.current[string(key)]
	if !isKnown {
		_, isKnown = s.previous[string(key)]
	}
	return isKnown
}

func (s *cacheShard) addItem(item Item) {
	key := string(appendCacheKey(make([]byte, 0, 512), item))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current == nil || len(s.current) == cacheGenerationSize {
		s.current, s.previous = make(map[string]struct{}, cacheGenerationSize), s.current
	}
	s.current[key] = struct{}{}
}
