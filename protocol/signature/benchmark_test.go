package signature

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/require"
)

const (
	transferBytes      = 146
	benchmarkItemCount = 32768
)

func signItem(random *rand.ChaCha8, keyIndex uint64, messageBytes int) Item {
	key := ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%032d", keyIndex))
	message := make([]byte, messageBytes)
	_, _ = random.Read(message)
	return Item{PublicKey: (*[32]byte)(key[32:]), Signature: (*[64]byte)(ed25519.Sign(key, message)), Message: message}
}

func prepareItems(drawKey func(*rand.Rand) uint64) func() []Item {
	return sync.OnceValue(func() (items []Item) {
		source := rand.NewChaCha8([32]byte{})
		for range benchmarkItemCount {
			items = append(items, signItem(source, drawKey(rand.New(source)), transferBytes))
		}
		return items
	})
}

var workloads = []struct {
	name      string
	listItems func() []Item
	sizes     []int
	hasBad    bool
}{
	{"distinct", prepareItems((*rand.Rand).Uint64), []int{1, 4, 8, 17, 32, 64, 96, 128, 256, 512, 2048}, false},
	// Firms, drawn by a Zipf law, send 30% of the transfers.
	{"skewed", prepareItems(func(random *rand.Rand) uint64 {
		if random.Float64() < 0.3 {
			return rand.NewZipf(random, 1.01, 1, 74).Uint64()
		}
		return random.Uint64()
	}), []int{64, 256, 1024, 2048, 4096, 8192, 16000}, false},
	{"one_key", prepareItems(func(*rand.Rand) uint64 { return 0 }), []int{64, 256, 2048}, false},
	{"one_invalid", prepareItems((*rand.Rand).Uint64), []int{17, 256, 2048}, true},
}

func BenchmarkFindInvalid(b *testing.B) { benchmarkWorkloads(b, func([]Item) {}) }

func BenchmarkFindInvalidWithHints(b *testing.B) { benchmarkWorkloads(b, attachHints) }

func benchmarkWorkloads(b *testing.B, prepare func([]Item)) {
	for _, workload := range workloads {
		for _, size := range workload.sizes {
			b.Run(fmt.Sprintf("%s/%d", workload.name, size), func(b *testing.B) {
				items, batch, offset := slices.Clone(workload.listItems()), make([]Item, size), 0
				prepare(items)
				var expected []int
				for b.Loop() {
					offset = (offset + size) % (len(items) - size)
					copy(batch, items[offset:])
					if workload.hasBad {
						batch[size/2].Message, expected = nil, []int{size / 2}
					}
					if actual := FindInvalid(batch); len(actual) != len(expected) {
						require.Equal(b, expected, actual)
					}
				}
				b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*size), "us/signature")
			})
		}
	}
}
