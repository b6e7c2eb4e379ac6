package service

import (
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/protocol"
)

const (
	cachedEpochChanges = 2048
	cachedSteps        = 2048
	// Wallets' checkpoints differ, so the cache holds a chain for every epoch of several years. A chain
	// above smallChainBytes goes to a cache with few entries, which bounds both at about 128 MiB.
	cachedSmallChains = 1024
	cachedLargeChains = 128
	smallChainBytes   = 128 << 10
)

// chainCache is a protocol.ChainSource that keeps decoded epoch changes, and the steps and chains built from them.
type chainCache struct {
	*chain.Chain
	changes      *lru.Cache[uint64, *protocol.EpochChange]
	steps        *lru.Cache[stepKey, *protocol.BuiltStep]
	small, large *lru.Cache[string, []byte]
	builds       singleflight.Group
}

type stepKey struct {
	trustedEpoch, maxEpoch uint64
}

func newChainCache(source *chain.Chain) *chainCache {
	cache := &chainCache{Chain: source}
	// The constructor fails only for a size below 1.
	cache.changes, _ = lru.New[uint64, *protocol.EpochChange](cachedEpochChanges)
	cache.steps, _ = lru.New[stepKey, *protocol.BuiltStep](cachedSteps)
	cache.small, _ = lru.New[string, []byte](cachedSmallChains)
	cache.large, _ = lru.New[string, []byte](cachedLargeChains)
	return cache
}

// ReadEpochChange implements protocol.ChainSource.
func (c *chainCache) ReadEpochChange(epoch uint64) (change *protocol.EpochChange, err error) {
	change, isCached := c.changes.Get(epoch)
	if !isCached {
		if change, err = c.Chain.ReadEpochChange(epoch); err == nil {
			c.changes.Add(epoch, change)
		}
	}
	return change, err
}

// getStep is protocol.BuildStep. Chains from different epochs share all their steps after the first key change.
func (c *chainCache) getStep(trusted *protocol.StakeDocument, maxEpoch uint64) (built *protocol.BuiltStep, err error) {
	key := stepKey{trusted.Epoch, maxEpoch}
	built, isCached := c.steps.Get(key)
	if !isCached {
		if built, err = protocol.BuildStep(c, trusted, maxEpoch); err == nil {
			c.steps.Add(key, built)
		}
	}
	return built, err
}

// getOrBuild returns the chain cached under key. Concurrent misses share one call of build.
func (c *chainCache) getOrBuild(key string, build func() ([]byte, error)) ([]byte, error) {
	for _, cache := range [...]*lru.Cache[string, []byte]{c.small, c.large} {
		if encoded, isCached := cache.Get(key); isCached {
			return encoded, nil
		}
	}
	shared, err, _ := c.builds.Do(key, func() (any, error) {
		encoded, err := build()
		if err == nil && len(encoded) <= smallChainBytes {
			c.small.Add(key, encoded)
		} else if err == nil {
			c.large.Add(key, encoded)
		}
		return encoded, err
	})
	encoded, _ := shared.([]byte)
	return encoded, err
}
