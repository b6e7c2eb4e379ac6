package simulation

import (
	"flag"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sync/errgroup"
)

var (
	firstReversion = flag.Uint64("first-reversion", 0, "TestReversionSeeds skips this many seeds with the profile reversion")
	reversionCount = flag.Uint64("reversions", 16, "TestReversionSeeds runs this many seeds with the profile reversion")
)

func TestReversionSeeds(t *testing.T) {
	skipIfShort(t)
	var group errgroup.Group
	var mutex sync.Mutex
	group.SetLimit(runtime.GOMAXPROCS(0))
	counts := map[string]int{}
	for index := range *reversionCount {
		group.Go(func() error {
			result := RunSeed((*firstReversion+index)*reversionRunInterval+reversionRunOffset, "", nil)
			mutex.Lock()
			defer mutex.Unlock()
			reportViolation(t, result, counts)
			return nil
		})
	}
	assert.NoError(t, group.Wait())
	assert.Positive(t, counts["reverted final block"])
	t.Log(counts)
}
