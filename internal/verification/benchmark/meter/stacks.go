package meter

import (
	"regexp"

	"github.com/google/pprof/profile"
)

// The categories that are not computing, and that of a stack which matches none.
const (
	CategorySockets = "sockets"
	CategoryFiles   = "files"
	categoryOther   = "other"
)

// categories match function names. A stack has the category of its innermost function that matches one.
var categories = []struct {
	name    string
	pattern *regexp.Regexp
}{
	{CategorySockets, regexp.MustCompile(`^net\.|^runtime\.netpoll(open|close)`)},
	{CategoryFiles, regexp.MustCompile(`^os\.|/vfs\.`)},
	{"scheduler", regexp.MustCompile(`^runtime\.(schedule|findRunnable|sysmon|wakep|park_m|mcall|goexit0|newproc)$`)},
	{"memory", regexp.MustCompile(`^runtime\.(gcBgMarkWorker|gcDrain|gcAssistAlloc|bgsweep|bgscavenge|mallocgc|newstack)`)},
	{"signatures", regexp.MustCompile(`protocol/signature|/ed25519\.`)},
	{"hashing", regexp.MustCompile(`/sha256\.`)},
	{"tls", regexp.MustCompile(`^crypto/(tls|x509)\.`)},
	{"execution", regexp.MustCompile(`internal/core/ledger.*\.\(|internal/core/ledger/`)},
	{"storage", regexp.MustCompile(`internal/(storage|core/chain|gateway/(receiptstore|index))|pebble`)},
	{"pool", regexp.MustCompile(`internal/(core/mempool|gateway/pool)`)},
	{"agreement", regexp.MustCompile(`internal/core/(consensus|replica|relay)`)},
	{"serving", regexp.MustCompile(`internal/gateway`)},
	{"sdk", regexp.MustCompile(`nalora/(client|lightclient)\.`)},
	{"protocols", regexp.MustCompile(`^net/http|x/net/http2|connectrpc|internal/(node/transport|httpserver|testnet/latency)`)},
}

func findCategory(functionName string) string {
	for _, category := range categories {
		if category.pattern.MatchString(functionName) {
			return category.name
		}
	}
	return ""
}

// ClassifyProfile counts the samples of a CPU profile by category. It returns nil for data that is no profile.
func ClassifyProfile(data []byte) (sampleCounts map[string]int64) {
	parsed, err := profile.ParseData(data)
	if err != nil {
		return nil
	}
	categoryByFunction := map[*profile.Function]string{}
	for _, function := range parsed.Function {
		categoryByFunction[function] = findCategory(function.Name)
	}
	classifySample := func(sample *profile.Sample) string {
		for _, location := range sample.Location {
			for _, line := range location.Line {
				if category := categoryByFunction[line.Function]; category != "" {
					return category
				}
			}
		}
		return categoryOther
	}
	sampleCounts = map[string]int64{}
	for _, sample := range parsed.Sample {
		sampleCounts[classifySample(sample)] += sample.Value[0]
	}
	return sampleCounts
}
