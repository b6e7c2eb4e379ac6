package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/replica"
	"github.com/nalora/nalora/internal/storage/diskbudget"
	"github.com/nalora/nalora/internal/verification/benchmark"
)

const (
	// copyStagger keeps nodes from being frozen for their copies at the same time.
	copyStagger      = 50 * time.Millisecond
	freezePollPeriod = time.Millisecond
	maxFreezePolls   = 1000
)

// listDiskDirectories returns the directories that a kill fault's disk key applies to.
func (n *nodeRunner) listDiskDirectories() []string {
	return []string{n.node.Config.DataDirectory, n.node.Config.SignerDirectory}
}

func getCopyPath(directory string, fault *benchmark.Fault) string {
	return directory + ".before-" + strconv.FormatInt(fault.At.Microseconds(), 10)
}

// copyOldDisks takes the copy for each kill fault with an old disk, halfway between the start and that fault.
func (n *nodeRunner) copyOldDisks(ctx context.Context) error {
	faults := n.listFaults(benchmark.FaultKill)
	slices.SortFunc(faults, func(a, b *benchmark.Fault) int { return cmp.Compare(a.At.Duration, b.At.Duration) })
	for _, fault := range faults {
		offset := min(fault.At.Duration/2+time.Duration(n.process.Index)*copyStagger, fault.At.Duration*3/4)
		if fault.Disk != benchmark.DiskOld || n.clock.Now() > fault.At.Microseconds() || !n.clock.WaitUntil(ctx, offset.Microseconds()) {
			continue
		}
		n.stateMutex.Lock()
		err := n.copyDisk(fault)
		n.stateMutex.Unlock()
		if err != nil {
			return n.wrapError("disk copy", err)
		}
	}
	return nil
}

// copyDisk freezes the process meanwhile, so the copy is what a snapshot of the machine would hold.
func (n *nodeRunner) copyDisk(fault *benchmark.Fault) error {
	if n.endThrottle() { // Its SIGCONT would end the freeze.
		defer func() { n.recordError(n.throttle.setShare(n.running.PID(), n.throttle.cpuShare)) }()
	}
	if n.running != nil && !n.isPaused && n.running.Pause() == nil {
		defer func() { _ = n.running.Resume() }() // It fails only after a crash, which is reported.
		waitUntilFrozen(n.running.PID())
	}
	for _, directory := range n.listDiskDirectories() {
		if err := copyDirectory(getCopyPath(directory, fault), directory); err != nil {
			return err
		}
	}
	return nil
}

// waitUntilFrozen waits for every thread of a process that was sent SIGSTOP to leave its system call.
func waitUntilFrozen(pid int) {
	isRunning := func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && stat.State != "T"
	}
	for range maxFreezePolls {
		threads, _ := procfs.AllThreads(pid)
		if !slices.ContainsFunc(threads, isRunning) {
			return
		}
		time.Sleep(freezePollPeriod)
	}
}

// copyDirectory replaces target with a private copy of source, which may be absent.
func copyDirectory(target, source string) error {
	if err := os.RemoveAll(target); err != nil {
		return err
	}
	if _, err := os.Stat(source); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := os.CopyFS(target, os.DirFS(source)); err != nil {
		return err
	}
	return filepath.WalkDir(target, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return os.Chmod(path, 0o600) // A node refuses a key file that others can read.
	})
}

// measureDisk returns the size of the node's data directory.
func (n *nodeRunner) measureDisk() (int64, error) {
	byteCount, err := diskbudget.MeasureDirectory(n.node.Config.DataDirectory)
	return int64(byteCount), err
}

// checkDiskBudget fails the run if a node has exceeded the scenario's budget.
func (r *runner) checkDiskBudget() {
	for _, node := range r.record.Nodes {
		if budgetMiB := r.Scenario.Network.DiskBudgetMiB; budgetMiB > 0 && node.MaxDiskBytes > int64(budgetMiB)<<20 {
			r.recordError(fmt.Errorf("%s stored %d bytes, and disk_budget_mib is %d", node.Process, node.MaxDiskBytes, budgetMiB))
		}
	}
}

// replaceDisk prepares the disk of the stopped node for the kill faults that begin at offset. The node is
// not told: an old vote log is undeclared, which is the harder case for recovery.
func (n *nodeRunner) replaceDisk(offset time.Duration) (err error) {
	for _, fault := range n.listFaults(benchmark.FaultKill) {
		if fault.At.Duration != offset {
			continue
		}
		if fault.Disk == benchmark.DiskEmpty {
			err = errors.Join(err, os.RemoveAll(n.node.Config.DataDirectory),
				os.RemoveAll(filepath.Join(n.node.Config.SignerDirectory, consensus.LogFileName)),
				os.RemoveAll(filepath.Join(n.node.Config.SignerDirectory, replica.MirrorDirectoryName)))
		}
		// Without a copy, the fault began at the start, and the current disk is as old as any.
		if _, statErr := os.Stat(getCopyPath(n.node.Config.SignerDirectory, fault)); fault.Disk == benchmark.DiskOld && statErr == nil {
			for _, directory := range n.listDiskDirectories() {
				err = errors.Join(err, copyDirectory(directory, getCopyPath(directory, fault)), os.RemoveAll(getCopyPath(directory, fault)))
			}
		}
	}
	return n.wrapError("disk replacement", err)
}
