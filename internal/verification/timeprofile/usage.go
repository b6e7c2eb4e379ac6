package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
)

var adminPattern = regexp.MustCompile(`admin_listen = '(.+)'`)

// nodeUsage is what the kernel and the metrics endpoint reported about one node.
type nodeUsage struct {
	process                  procfs.Proc
	name, adminAddress       string
	cpuSeconds, queueSeconds float64 // Summed over the threads.
	// A sample is blocked if a thread is in state D and none in state R, and sleeping if none is in either state.
	sampleCount, blockedCount, sleepingCount float64
	voteWriteMillis, nullifiedCount          float64
}

// usage covers the load period after the warm-up.
type usage struct {
	duration      time.Duration
	nodes         map[int]*nodeUsage // By process ID.
	before, after procfs.Stat
	perfPath      string
}

// listNodes returns the child processes whose last argument is a node's configuration file.
func listNodes() (map[int]*nodeUsage, error) {
	processes, err := procfs.AllProcs()
	nodes := map[int]*nodeUsage{}
	for _, process := range processes {
		stat, statErr := process.Stat()
		if statErr != nil || stat.PPID != os.Getpid() {
			continue
		}
		arguments, err := process.CmdLine()
		if err != nil || len(arguments) == 0 {
			return nil, errors.Join(fmt.Errorf("child process %d has no command line", process.PID), err)
		}
		configPath := arguments[len(arguments)-1]
		config, err := os.ReadFile(configPath)
		if err != nil {
			return nil, err
		}
		nodes[process.PID] = &nodeUsage{
			process: process, name: filepath.Base(filepath.Dir(configPath)), adminAddress: string(adminPattern.FindSubmatch(config)[1]),
		}
	}
	return nodes, err
}

func measureUsage(ctx context.Context, duration time.Duration, perfPath string) (*usage, error) {
	nodes, nodesErr := listNodes()
	proc, procErr := procfs.NewDefaultFS()
	// The benchmark may have moved this process off the validators' CPUs, so perf gets the parent's.
	parentStatus, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", os.Getppid()))
	if err := errors.Join(nodesErr, procErr, err); err != nil {
		return nil, err
	}
	cpuList := string(regexp.MustCompile(`Cpus_allowed_list:\s*(\S+)`).FindSubmatch(parentStatus)[1])
	u := &usage{duration: duration, nodes: nodes, perfPath: perfPath}
	var group errgroup.Group
	group.Go(func() error {
		output, err := exec.CommandContext(ctx, "perf", "record", "-e", "cpu-clock", "-F", "49", "-g", "-B", "-N",
			"-C", cpuList, "-o", perfPath, "--", "sleep", fmt.Sprint(max(1, duration.Seconds()-1))).CombinedOutput()
		if err != nil {
			return fmt.Errorf("perf record: %w: %s", err, output)
		}
		return nil
	})
	u.before, procErr = proc.Stat()
	start := time.Now()
	for _, node := range nodes {
		node.addSchedulerTimes(-1)
	}
	for _, node := range nodes {
		group.Go(func() error { node.scrapeMetrics(); return nil })
	}
	for time.Since(start) < duration && ctx.Err() == nil {
		for _, node := range nodes {
			node.sampleState()
		}
		time.Sleep(rand.N(time.Duration(len(nodes)) * 2 * time.Millisecond)) // A random interval avoids aliasing with the block interval.
	}
	for _, node := range nodes {
		node.addSchedulerTimes(1)
	}
	u.duration = time.Since(start)
	u.after, err = proc.Stat()
	perfErr := group.Wait()
	var scrapes sync.WaitGroup
	for _, node := range nodes {
		scrapes.Go(node.scrapeMetrics)
	}
	scrapes.Wait()
	return u, errors.Join(procErr, err, perfErr)
}

// addSchedulerTimes adds the threads' cumulative times, multiplied by sign. A node that has exited has none, and the run reports it.
func (n *nodeUsage) addSchedulerTimes(sign float64) {
	threads, _ := procfs.AllThreads(n.process.PID)
	for _, thread := range threads {
		times, _ := thread.Schedstat()
		n.cpuSeconds += sign * float64(times.RunningNanoseconds) / 1e9
		n.queueSeconds += sign * float64(times.WaitingNanoseconds) / 1e9
	}
}

func (n *nodeUsage) sampleState() {
	threads, _ := procfs.AllThreads(n.process.PID)
	states := ""
	for _, thread := range threads {
		stat, _ := thread.Stat() // A thread that has exited has no state.
		states += stat.State
	}
	n.sampleCount++
	switch {
	case strings.Contains(states, "R"):
	case strings.Contains(states, "D"):
		n.blockedCount++
	default:
		n.sleepingCount++
	}
}

// scrapeMetrics leaves the fields at 0 for a gateway, and for a validator that does not respond.
func (n *nodeUsage) scrapeMetrics() {
	response, err := (&http.Client{Timeout: 5 * time.Second}).Get("http://" + n.adminAddress + "/metrics")
	if err != nil {
		return
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	for line := range strings.Lines(string(text)) {
		name, field, _ := strings.Cut(strings.TrimSpace(line), " ")
		value, _ := strconv.ParseFloat(field, 64)
		if strings.HasPrefix(name, "nalora_validator_vote_write_seconds") {
			n.voteWriteMillis = value * 1e3
		} else if strings.HasPrefix(name, "nalora_validator_nullified_views_total") {
			n.nullifiedCount = value - n.nullifiedCount // The second scrape leaves the increase since the first.
		}
	}
}

// formatStates returns, for the node with name or for all nodes with that role, the mean time on a CPU and in a run queue as
// percentages of the duration, and the percentages of samples that were blocked and sleeping.
func (u *usage) formatStates(name string) string {
	var cpu, queue, blocked, sleeping series
	for _, node := range u.nodes {
		if node.name == name || strings.HasPrefix(node.name, name+"-") {
			cpu = append(cpu, 100*node.cpuSeconds/u.duration.Seconds())
			queue = append(queue, 100*node.queueSeconds/u.duration.Seconds())
			sleeping = append(sleeping, 100*node.sleepingCount/node.sampleCount)
			blocked = append(blocked, 100*node.blockedCount/node.sampleCount)
		}
	}
	return fmt.Sprintf("cpu %.1f queue %.0f disk %.0f sleep %.0f",
		cpu.computeMean(), queue.computeMean(), blocked.computeMean(), sleeping.computeMean())
}

func (u *usage) printStates() {
	var voteWrites, nullifiedCounts series
	for _, node := range u.nodes {
		if node.voteWriteMillis > 0 {
			voteWrites, nullifiedCounts = append(voteWrites, node.voteWriteMillis), append(nullifiedCounts, node.nullifiedCount)
		}
	}
	for _, name := range []string{"validator", "validator-0-0", "gateway"} {
		fmt.Printf("%s %s; ", name, u.formatStates(name))
	}
	before, after, seconds := u.before.CPUTotal, u.after.CPUTotal, u.duration.Seconds()
	fmt.Printf("vote write %s; ended terms %.1f; cores idle %.1f iowait %.1f steal %.1f; switches/s %.0f\n",
		voteWrites.formatQuantiles(), nullifiedCounts.computeMean(), (after.Idle-before.Idle)/seconds, (after.Iowait-before.Iowait)/seconds,
		(after.Steal-before.Steal)/seconds, float64(u.after.ContextSwitches-u.before.ContextSwitches)/seconds)
}
