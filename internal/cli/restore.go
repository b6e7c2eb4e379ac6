package cli

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/node"
	"github.com/nalora/nalora/internal/node/restore"
)

func newRestoreCommand() *cobra.Command {
	var checkpoint *restore.Checkpoint
	command := setNodeAction(&cobra.Command{
		Use: "restore", Short: "Fill a stopped node's data directory from the archive",
		Long: "Installs the archive's newest snapshot and executes the blocks after it. It verifies every epoch change and\n" +
			"certificate from the genesis, or from the state that the data directory already has, and needs no other node.\n" +
			"It keeps its progress, so it can be repeated. It does not change the signer directory.",
	}, func(command *cobra.Command, settings *config.Node) error {
		result, err := node.RestoreFromArchive(command.Context(), settings, checkpoint)
		if err != nil {
			return err
		}
		var warnings strings.Builder
		for _, warning := range result.Warnings {
			warnings.WriteString("\nWarning: " + warning)
		}
		return printResult(command, result, "Restored shard %d up to the block of %s, in epoch %d.\nCheckpoint: %d:%s%s",
			settings.Shard, result.BlockTime.UTC().Format(time.RFC3339), result.Epoch, result.Height, result.Hash, warnings.String())
	})
	command.Flags().Func("checkpoint", "fail unless the restored chain has the block `HEIGHT:HASH`", func(text string) (err error) {
		height, hash, _ := strings.Cut(text, ":")
		checkpoint = new(restore.Checkpoint)
		if checkpoint.Height, err = strconv.ParseUint(height, 10, 64); err != nil || checkpoint.Hash.UnmarshalText([]byte(hash)) != nil {
			return errors.New("expected a height, a colon and the hash of that block")
		}
		return nil
	})
	return command
}
