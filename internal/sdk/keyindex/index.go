package keyindex

import (
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/nalora/nalora/protocol"
)

// Errors.
var (
	ErrMismatch = errors.New("the payment keys do not match the hash chain of the account's certified state")
	ErrDamaged  = errors.New("the payment key index is damaged")
	ErrStorage  = errors.New("cannot write the payment key index in the directory")
	ErrClosed   = errors.New("the payment key index is closed")
)

// Config names the account of an Index.
type Config struct {
	Network   protocol.NetworkID
	Account   protocol.Address
	Directory string // For this account alone. If it is empty, the keys stay in memory.
}

// Source supplies the state and the keys of the account.
type Source struct {
	// ReadChain returns a verified state of the account's chain.
	ReadChain func() (protocol.KeyChain, error)
	// FetchKeys returns a result of NewBuilder(start, target) that has accepted all its keys. Its error wraps
	// ErrMismatch if a builder reported that.
	FetchKeys func(start, target protocol.KeyChain) (*Builder, error)
}

// Index is the set of an account's first payment keys. It is safe for concurrent use.
type Index struct {
	config Config
	layout layout

	updateMutex sync.Mutex // Serializes Update and Close, and guards the next group.
	isLoaded    bool
	compaction  *compaction // The newest one, or nil.

	mutex    sync.RWMutex // Exclusive while runs are replaced.
	runs     []*run       // Each starts at the end of the previous one.
	isClosed bool
}

// New returns an empty index. It performs no I/O.
func New(config Config) *Index { return &Index{config: config, layout: defaultLayout} }

func (x *Index) newHeader(start, end protocol.KeyChain) *runHeader {
	return &runHeader{network: x.config.Network, account: x.config.Account, start: start, end: end}
}

func getEnd(runs []*run) protocol.KeyChain {
	if len(runs) == 0 {
		return protocol.KeyChain{}
	}
	return runs[len(runs)-1].end
}

func (x *Index) listRuns() []*run {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return slices.Clone(x.runs)
}

// FindKey reports whether key is among the account's first keyCount keys. After an error that wraps ErrDamaged, the
// next Update fetches the damaged part again.
func (x *Index) FindKey(key protocol.PaymentKey) (keyCount uint64, isUsed bool, err error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if x.isClosed {
		return 0, false, ErrClosed
	}
	target := newEntry(&key)
	for index := len(x.runs) - 1; index >= 0 && !isUsed; index-- {
		if isUsed, err = x.runs[index].containsEntry(target); err != nil {
			return 0, false, err
		}
	}
	return getEnd(x.runs).Count, isUsed, nil
}

// Update extends the index to the state that source reads, and replaces damaged runs. The first call takes what it can
// from the directory. Writing to the directory continues in the background, and a later call reports its failure.
func (x *Index) Update(source Source) error {
	x.updateMutex.Lock()
	defer x.updateMutex.Unlock()
	if x.isClosed {
		return ErrClosed
	}
	// While the directory is unwritable, more keys would only fill the memory.
	if err := x.retryFailedCompaction(); err != nil {
		return err
	}
	if err := x.extendRuns(source); err != nil {
		return err
	}
	if err := x.repairRuns(source); err != nil {
		return err
	}
	x.startCompactionIfDue(time.Now())
	return nil
}

// AppendVerifiedKeys adds those of keysByNumber that continue the index without a gap. The first key of an account has the number 1.
func (x *Index) AppendVerifiedKeys(keysByNumber map[uint64]protocol.PaymentKey) error {
	x.updateMutex.Lock()
	defer x.updateMutex.Unlock()
	var keys []protocol.PaymentKey
	start := getEnd(x.listRuns())
	for number := start.Count + 1; keysByNumber[number] != (protocol.PaymentKey{}); number++ {
		keys = append(keys, keysByNumber[number])
	}
	if len(keys) == 0 || x.isClosed {
		return nil
	}
	builder := x.NewBuilder(start, start.Extend(keys...))
	if err := builder.AddKeys(keys); err != nil {
		builder.Discard()
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.runs, x.isLoaded = slices.Concat(x.runs, builder.runs), true
	return nil
}

func (x *Index) extendRuns(source Source) (err error) {
	var candidates []*run
	if !x.isLoaded && x.config.Directory != "" {
		// Opening comes first, so that the state is not older than what other processes have stored.
		if candidates, err = x.openCachedRuns(); err != nil {
			return err
		}
		defer func() {
			adopted := x.listRuns()
			closeRuns(slices.DeleteFunc(candidates, func(candidate *run) bool { return slices.Contains(adopted, candidate) }))
		}()
	}
	target, err := source.ReadChain()
	if err != nil {
		return err
	}
	start, cached := getEnd(x.listRuns()), selectRuns(candidates, target.Count)
	if target.Count < start.Count {
		return nil
	}
	if len(cached) > 0 {
		start = getEnd(cached)
	}
	fetched, err := fetchRuns(source, start, target)
	if len(cached) > 0 && errors.Is(err, ErrMismatch) { // The files may be of another history of the network.
		cached = nil
		fetched, err = fetchRuns(source, protocol.KeyChain{}, target)
	}
	if err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	// Files that are ahead of target remain candidates while nothing has been verified.
	x.runs = slices.Concat(x.runs, cached, fetched)
	x.isLoaded = len(x.runs) > 0
	return nil
}

// fetchRuns returns runs that are verified to extend start to target.
func fetchRuns(source Source, start, target protocol.KeyChain) ([]*run, error) {
	if start == target {
		return nil, nil
	}
	if start.Count == target.Count {
		return nil, ErrMismatch
	}
	builder, err := source.FetchKeys(start, target)
	if err != nil {
		return nil, err
	}
	if getEnd(builder.runs) != target {
		builder.Discard()
		return nil, ErrMismatch
	}
	return builder.runs, nil
}

func (x *Index) repairRuns(source Source) error {
	if !slices.ContainsFunc(x.listRuns(), func(checked *run) bool { return checked.isDamaged.Load() }) {
		return nil
	}
	x.waitForCompaction()
	for _, damaged := range x.listRuns() {
		if !damaged.isDamaged.Load() {
			continue
		}
		fetched, err := fetchRuns(source, damaged.start, damaged.end)
		if err != nil {
			return err
		}
		x.replaceRuns([]*run{damaged}, fetched)
		if damaged.path != "" {
			_ = os.Remove(damaged.path) // If that fails, its damage is found and repaired again.
		}
	}
	return nil
}

// replaceRuns closes replaced, which are consecutive runs of the index, and inserts added at their position.
func (x *Index) replaceRuns(replaced, added []*run) {
	x.mutex.Lock()
	position := slices.Index(x.runs, replaced[0])
	x.runs = slices.Replace(x.runs, position, position+len(replaced), added...)
	x.mutex.Unlock()
	closeRuns(replaced)
}

// Close writes the remaining keys to the directory, and releases the index.
func (x *Index) Close() (err error) {
	x.updateMutex.Lock()
	defer x.updateMutex.Unlock()
	x.waitForCompaction()
	if x.config.Directory != "" {
		err = x.compactRuns()
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	closeRuns(x.runs)
	x.runs, x.isClosed = nil, true
	return err
}
