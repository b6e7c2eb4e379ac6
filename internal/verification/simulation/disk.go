package simulation

import (
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/replica"
	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/internal/storage/store"
)

const (
	voteLogDirectory = signerDirectory + "/" + consensus.LogFileName
	mirrorDirectory  = signerDirectory + "/" + replica.MirrorDirectoryName
)

var errProcessDead = errors.New("the process has been killed")

// disk is a host's file system and its faults.
type disk struct {
	memory *vfs.MemFS
	backup *vfs.MemFS
	// copiedAt is the time at which the files were last copied one by one, or 0. A snapshot keeps their creation time.
	copiedAt time.Duration

	maxLatency           time.Duration
	isFull               bool
	operationsUntilCrash int // Zero unless a fault has set it.

	wasFull, wasDamaged bool
	// flipCount counts the flipped bits, and stopCount the processes that have stopped at an unreadable state.
	flipCount, stopCount int
	// backupFlipCount counts the flipped bits that had caused no stop when backup was taken. Restoring it adds them again.
	backupFlipCount int
	// isIntact is false from the loss of synced data until the validator has recovered.
	isIntact          bool
	needsRestoredFlag bool
}

// requireSuccess is for the simulator's own operations on memory file systems, which cannot fail.
func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

// installSigner gives the host a new disk that holds only its keys, and a complete vote log if requested.
func (h *host) installSigner(hasCompleteLog bool) {
	h.disk.memory, h.disk.isIntact = vfs.NewCrashableMem(), hasCompleteLog
	if h.shard.plan.hasFullBlocks { // It has no power loss, for which each synced byte is stored twice.
		h.disk.memory = vfs.NewMem()
	}
	requireSuccess(keys.CreateSigner(h.disk.memory, signerDirectory, h.nodeKey, h.consensusKey))
	if hasCompleteLog {
		log, _, err := store.OpenLog(h.disk.memory, voteLogDirectory)
		requireSuccess(err)
		requireSuccess(errors.Join(log.Rewrite([][]byte{consensus.EncodeGenesisRecord()}), log.Close()))
	}
}

// unlockedFS ignores file locks, which the kernel would release when their process dies.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// mountDisk returns the file system as the process sees it.
func (p *process) mountDisk() vfs.FS {
	return unlockedFS{errorfs.Wrap(p.host.disk.memory, errorfs.InjectorFunc(p.injectDiskFault))}
}

func (p *process) injectDiskFault(operation errorfs.Op) error {
	h := p.host
	isWrite := operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose
	if isWrite && !p.isDead && h.disk.operationsUntilCrash > 0 {
		h.disk.operationsUntilCrash--
		if h.disk.operationsUntilCrash == 0 {
			unsynced := h.disk.memory
			h.cutPower(h.shard.drawDowntime())
			h.tearFile(unsynced, operation.Path)
		}
	}
	needsSpace := operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt || operation.Kind == errorfs.OpCreate
	switch {
	case p.isDead:
		return errProcessDead
	case h.disk.isFull && needsSpace:
		return syscall.ENOSPC
	}
	return nil
}

// cloneDisk returns the synced content of memory, and all unsynced content too if requested. Any share in
// between would depend on map iteration order.
func cloneDisk(memory *vfs.MemFS, keepsUnsynced bool) *vfs.MemFS {
	if keepsUnsynced {
		return memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
	}
	return memory.CrashClone(vfs.CrashCloneCfg{})
}

// cutPower kills the process and drops unsynced writes.
func (h *host) cutPower(downtime time.Duration) {
	h.restartProcess(downtime)
	h.disk.memory = cloneDisk(h.disk.memory, h.shard.random.IntN(8) == 0)
}

// readFile returns nil unless path is a regular file.
func readFile(memory *vfs.MemFS, path string) []byte {
	if info, err := memory.Stat(path); err != nil || info.IsDir() {
		return nil
	}
	content, err := memory.UnsafeGetFileDataBuffer(path)
	requireSuccess(err)
	return content
}

func writeSynced(memory *vfs.MemFS, path string, offset int, content []byte) {
	file, err := memory.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	requireSuccess(err)
	_, err = file.WriteAt(content, int64(offset))
	requireSuccess(errors.Join(err, file.Sync(), file.Close()))
}

// tearFile lets a random prefix of what was being appended to path survive the power loss.
func (h *host) tearFile(unsynced *vfs.MemFS, path string) {
	if _, err := h.disk.memory.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return
	}
	syncedLength := len(readFile(h.disk.memory, path))
	written := readFile(unsynced, path)
	if len(written) > syncedLength {
		h.shard.countEvent("torn write")
		writeSynced(h.disk.memory, path, syncedLength, written[syncedLength:syncedLength+1+h.shard.random.IntN(len(written)-syncedLength)])
	}
}

// listFiles returns the paths of the non-empty files under directory, in sorted order.
func listFiles(memory *vfs.MemFS, directory string) (paths []string) {
	names, err := store.ListDirectory(memory, directory)
	requireSuccess(err)
	for _, name := range names {
		path := memory.PathJoin(directory, name)
		if info, err := memory.Stat(path); err == nil && info.IsDir() {
			paths = append(paths, listFiles(memory, path)...)
		} else if len(readFile(memory, path)) > 0 {
			paths = append(paths, path)
		}
	}
	return paths
}

// diskLoss is what a stopped host's disk turns into.
type diskLoss string

const (
	diskEmpty     diskLoss = "empty"
	diskEmptyData diskLoss = "empty_data" // The signer directory stays.
	diskEmptyLog  diskLoss = "empty_log"  // Only the vote log and the mirror are lost.
	diskRestored  diskLoss = "restored"   // An old copy, declared to the validator.
	diskOld       diskLoss = "old"        // An old copy, undeclared.
	diskCopied    diskLoss = "copied"     // The same, copied back file by file.
	diskDamaged   diskLoss = "damaged"    // One synced byte is flipped.
)

func (h *host) loseDisk(loss diskLoss) {
	s, d := h.shard, &h.disk
	if (loss == diskOld || loss == diskRestored || loss == diskCopied) && d.backup == nil {
		loss = diskEmpty
	}
	s.logEvent("%s disk: %s", h, loss)
	s.countEvent("disk " + string(loss))
	d.isIntact, h.newestVotes = false, sentVotes{}
	h.mayEquivocate = h.mayEquivocate || (loss != diskEmptyData && (s.profile == profileMixed || s.profile == profileIsolated))
	switch loss {
	case diskEmpty:
		h.installSigner(false)
	case diskEmptyData:
		requireSuccess(errors.Join(d.memory.RemoveAll(dataDirectory), store.SyncDirectory(d.memory, "/")))
	case diskEmptyLog:
		requireSuccess(errors.Join(d.memory.RemoveAll(voteLogDirectory), d.memory.RemoveAll(mirrorDirectory)))
		requireSuccess(store.SyncDirectory(d.memory, signerDirectory))
	case diskOld, diskRestored:
		d.memory, d.needsRestoredFlag = cloneDisk(d.backup, false), loss == diskRestored
		d.flipCount += d.backupFlipCount
	case diskCopied:
		d.memory, d.needsRestoredFlag, d.copiedAt = cloneDisk(d.backup, false), false, s.Now()
		d.flipCount += d.backupFlipCount
	case diskDamaged:
		h.flipStoredBit(dataDirectory, voteLogDirectory, mirrorDirectory)
	}
}

func (h *host) takeBackup() {
	d := &h.disk
	d.backup, d.backupFlipCount = cloneDisk(d.memory, false), d.flipCount-d.stopCount
}

// flipStoredBit damages a random file under directories, if there is one.
func (h *host) flipStoredBit(directories ...string) {
	s, memory := h.shard, h.disk.memory
	var paths []string
	for _, directory := range directories {
		paths = append(paths, listFiles(memory, directory)...)
	}
	if len(paths) == 0 {
		return
	}
	path := drawElement(s.random, paths...)
	h.flipBit(path, s.random.IntN(len(readFile(memory, path))))
}

func (h *host) flipBit(path string, offset int) {
	content := readFile(h.disk.memory, path)
	h.shard.logEvent("%s flips byte %d of %d in %s", h, offset, len(content), path)
	h.shard.recordBlockDamage(content, offset)
	h.disk.wasDamaged = true
	h.disk.flipCount++
	writeSynced(h.disk.memory, path, offset, []byte{content[offset] ^ 1})
}
