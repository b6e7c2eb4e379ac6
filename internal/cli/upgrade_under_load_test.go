package cli_test

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

var (
	version2Program = flag.String("version2-program", "", "the nalora program of commit faa490a; see scripts/check-upgrade")
	version3Program = flag.String("version3-program", "", "the nalora program of commit 48128eb; see scripts/check-upgrade")
	version4Program = flag.String("version4-program", "", "the nalora program of commit fc9d777; see scripts/check-upgrade")
)

// version2Record is a record of a vote log as versions 2 and 3 write it.
type version2Record struct {
	isComplete   bool
	epoch, view  uint64
	kindMask     uint8
	certificates []protocol.Certificate
}

func (r *version2Record) Code(c *codec.Codec) {
	c.Tag(codec.Tag{Domain: "VL", Version: 1})
	c.Bool(&r.isComplete)
	c.Varint(&r.epoch)
	c.Varint(&r.view)
	c.Uint8(&r.kindMask)
	codec.List(c, &r.certificates, 64, (*protocol.Certificate).Code)
}

// hasUnfinalizedNotarization reports whether the vote logs of shard 0 hold a notarization for which too few of the four validators
// have signed a finalize vote.
func (s *terminal) hasUnfinalizedNotarization() bool {
	var notarizedView uint64
	newest := make([]version2Record, 4)
	for index := range newest {
		path := s.joinPath("net", fmt.Sprint("validator-0-", index), "signer", consensus.LogFileName)
		log, records, err := store.OpenLog(vfs.Default, path)
		if err != nil { // Its process was paused during a rewrite.
			return false
		}
		require.NoError(s.t, log.Abandon())
		for _, encoded := range records {
			if !bytes.HasPrefix(encoded, []byte("NVL")) { // A block.
				continue
			}
			require.NoError(s.t, codec.Decode(encoded, &newest[index]))
			for _, certificate := range newest[index].certificates {
				if certificate.Vote.Kind == protocol.VoteNotarize {
					notarizedView = max(notarizedView, certificate.Vote.View)
				}
			}
		}
	}
	signerCount := 0
	for _, record := range newest {
		if record.view > notarizedView || (record.view == notarizedView && record.kindMask>>protocol.VoteFinalize&1 == 1) {
			signerCount++
		}
	}
	return signerCount <= 2
}

func TestVersion2NetworkKilledUnderLoadUpgradesWithNothingLost(t *testing.T) {
	checkUpgradeUnderLoad(t, *version2Program, false)
}

func TestVersion3NetworkKilledUnderLoadUpgradesWithNothingLost(t *testing.T) {
	checkUpgradeUnderLoad(t, *version3Program, true)
}

func TestVersion4NetworkKilledUnderLoadUpgradesWithNothingLost(t *testing.T) {
	checkUpgradeUnderLoad(t, *version4Program, true)
}

// checkUpgradeUnderLoad runs an unfinished payout with both programs after the upgrade: one finishes it, and the other must pay nothing.
// The old program verifies the new certificates against the history that it has seen.
func checkUpgradeUnderLoad(t *testing.T, oldProgram string, isFinishedByNewProgram bool) {
	if oldProgram == "" {
		t.Skip("it needs a released program: run `make check-upgrade`")
	}
	const rowCount, funds = 400_000, 1_000_000
	old := newTerminal(t)
	old.program = oldProgram
	network := old.startDevnet("--shards", "2", "--validators", "4", "--gateways", "1")
	old.createWallet("firm.key", "0")
	old.runCommand("wallet", "fund", strconv.Itoa(funds), "--wallet", "firm.key")
	payees := []string{old.createWallet("local.key", "0"), old.createWallet("remote.key", "1")}
	var rows strings.Builder
	rows.WriteString("recipient,amount,reference\n")
	for index := range rowCount {
		_, _ = fmt.Fprintf(&rows, "%s,1,row %d\n", payees[index%2], index)
	}
	old.writeFile("payroll.csv", rows.String())
	payArguments := []string{"pay", "payroll.csv", "--wallet", "firm.key", "--batch", "upgrade"}
	payout := old.startCommand(nil, payArguments...)
	old.waitUntil("the payout has begun", func() bool { return old.readBalance("remote.key") != "0" })

	// The leader and the others run in turns: it proposes, they vote, and it forms a notarization that they never see.
	// Each attempt takes another validator for the leader.
	validators := []string{"validator-0-0", "validator-0-1", "validator-0-2", "validator-0-3"}
	old.waitUntil("a block is notarized and not final", func() bool {
		old.signalNodes(network, syscall.SIGSTOP, validators...)
		for _, running := range [][]string{validators[:1], validators[1:], validators[:1]} {
			old.signalNodes(network, syscall.SIGCONT, running...)
			time.Sleep(50 * time.Millisecond)
			old.signalNodes(network, syscall.SIGSTOP, running...)
		}
		if old.hasUnfinalizedNotarization() {
			return true
		}
		old.signalNodes(network, syscall.SIGCONT, validators...)
		validators = append(validators[1:], validators[0])
		return false
	})
	paidBefore, err := strconv.Atoi(old.readBalance("remote.key"))
	require.NoError(t, err)
	require.Less(t, paidBefore, rowCount/2, "the payout is still running")
	for _, process := range []*os.Process{network.command.Process, payout.Process} {
		require.NoError(t, process.Kill())
	}
	for _, node := range network.Nodes {
		_ = syscall.Kill(node.PID, syscall.SIGKILL) // It may have ended with the devnet.
		old.waitUntil(node.Name+" has ended", func() bool { return syscall.Kill(node.PID, 0) != nil })
	}
	require.True(t, old.hasUnfinalizedNotarization())
	t.Logf("killed after %d of %d credits", paidBefore, rowCount/2)

	upgraded := &terminal{t: t, directory: old.directory}
	upgraded.startDevnet()
	if isFinishedByNewProgram {
		upgraded.runCommand(payArguments...)
	}
	old.runCommand(payArguments...)
	upgraded.runCommand(payArguments...)
	for _, user := range []*terminal{old, upgraded} {
		require.Equal(t, []string{strconv.Itoa(funds - rowCount), strconv.Itoa(rowCount / 2), strconv.Itoa(rowCount / 2)},
			[]string{user.readBalance("firm.key"), user.readBalance("local.key"), user.readBalance("remote.key")})
	}
}
