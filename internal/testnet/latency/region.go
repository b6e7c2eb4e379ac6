// Package latency injects the delays between the union's regions into test networks.
package latency

import (
	_ "embed"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/nalora/nalora/protocol"
)

//go:embed region_rtt_ms.csv
var roundTripCSV string

// Region is a row index of the round-trip table.
type Region uint8

type table struct {
	names      []string
	roundTrips [][]time.Duration
}

var loadTable = sync.OnceValue(func() (parsed table) {
	for _, line := range strings.Fields(roundTripCSV)[1:] {
		cells := strings.Split(line, ",")
		var row []time.Duration
		for _, cell := range cells[1:] {
			milliseconds, _ := strconv.Atoi(cell) // A test checks every cell of the embedded file.
			row = append(row, time.Duration(milliseconds)*time.Millisecond)
		}
		parsed.names = append(parsed.names, cells[0])
		parsed.roundTrips = append(parsed.roundTrips, row)
	}
	return parsed
})

// ParseRegion returns the region with the given name.
func ParseRegion(name string) (Region, error) {
	names := loadTable().names
	index := slices.Index(names, name)
	if index < 0 {
		return 0, fmt.Errorf("unknown region %q, expected one of %s", name, strings.Join(names, ", "))
	}
	return Region(index), nil
}

// GetShardRegion returns row shard of the table, wrapping around after the last row.
func GetShardRegion(shard protocol.ShardID) Region {
	return Region(int(shard) % len(loadTable().names))
}

func (r Region) String() string { return loadTable().names[r] }

// GetOneWayDelay returns half of the round-trip time between two regions. It is positive within a region too.
func GetOneWayDelay(from, to Region) time.Duration { return loadTable().roundTrips[from][to] / 2 }
