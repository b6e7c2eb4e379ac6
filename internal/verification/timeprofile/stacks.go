package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

type category struct {
	name    string
	pattern *regexp.Regexp
}

// categories classify a call stack, whose innermost frame is first. The first category that matches applies.
var categories = []category{
	{"fault", regexp.MustCompile(`exc_page_fault`)},
	{"socket", regexp.MustCompile(` (tcp_|sock_|inet_|net_rx)`)},
	{"file", regexp.MustCompile(` (ext4_|jbd2_|kjournald|blk_|shmem_|vfs_|do_fsync|ksys_fadvise)`)},
	{"sched", regexp.MustCompile(`futex|nanosleep|epoll|runtime\.(schedule|sysmon|findRunnable)`)},
	{"gc", regexp.MustCompile(`runtime\.(gcBgMarkWorker|gcAssistAlloc|gcDrain|bgsweep|bgscavenge)`)},
	{"votesig", regexp.MustCompile(`(?s)(/signature|25519).*(Certificate|Vote|Certified)`)},
	{"sig", regexp.MustCompile(`/signature|25519`)},
	{"exec", regexp.MustCompile(`core/ledger`)},
	{"store", regexp.MustCompile(`internal/storage|gateway/(receiptstore|index)|pebble`)},
	{"net", regexp.MustCompile(`crypto/tls|node/transport|net/http|testnet/latency`)},
	{"pool", regexp.MustCompile(`core/mempool|gateway/pool`)},
	{"other", regexp.MustCompile(``)},
}

// printCPUShares prints each role's percentage of all perf samples, and each category's percentage of that role's samples.
func (u *usage) printCPUShares(ctx context.Context) error {
	output, err := exec.CommandContext(ctx, "perf", "script", "-i", u.perfPath, "-F", "pid,ip,sym", "--no-inline").Output()
	if err != nil {
		return fmt.Errorf("perf script: %w", err)
	}
	categoryCounts, roleCounts, sampleCount := map[[2]string]float64{}, map[string]float64{}, 0.0
	for sample := range strings.SplitSeq(strings.TrimSpace(string(output)), "\n\n") {
		header, stack, _ := strings.Cut(sample, "\n")
		stack = strings.ReplaceAll(stack, "core/ledger.CatchUnreadableState", "") // It is the caller of every task of a node.
		stack = strings.ReplaceAll(stack, "core/ledger/checkpointio.CatchUnreadableState", "")
		role := "rest"
		switch pid, _ := strconv.Atoi(strings.TrimSpace(header)); {
		case pid == 0:
			continue // The idle task.
		case pid == os.Getpid():
			role = "load"
		case u.nodes[pid] != nil:
			role, _, _ = strings.Cut(u.nodes[pid].name, "-")
		}
		index := slices.IndexFunc(categories, func(c category) bool { return c.pattern.MatchString(stack) })
		categoryCounts[[2]string{role, categories[index].name}]++
		roleCounts[role]++
		sampleCount++
	}
	for _, role := range []string{"validator", "gateway"} {
		fmt.Printf("%s %.0f%%:", role, 100*roleCounts[role]/sampleCount)
		for _, c := range categories {
			fmt.Printf(" %s %.0f", c.name, 100*categoryCounts[[2]string{role, c.name}]/roleCounts[role])
		}
		fmt.Println()
	}
	fmt.Printf("load %.0f%% rest %.0f%%\n", 100*roleCounts["load"]/sampleCount, 100*roleCounts["rest"]/sampleCount)
	return nil
}
