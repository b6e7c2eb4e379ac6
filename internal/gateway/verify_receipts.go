package gateway

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/gateway/receiptstore"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
)

// VerifyReceipts compares the receipts in the data directory of config, if it is a gateway's, with the headers of stored. It only
// reads. unchecked describes the stored blocks that have no receipts there, as after a crash.
func VerifyReceipts(ctx context.Context, config chain.Config, stored *chain.Chain) (unchecked []string, _ error) {
	directory := config.FS.PathJoin(config.Directory, receiptDirectory)
	if _, err := config.FS.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	absent := store.RangeSet{}.AddRange(stored.GetFirstHeight(), stored.GetCommitted().Header.Height+1)
	err := receiptstore.VerifyFiles(ctx, config.FS, directory, func(height uint64, receipts protocol.Tree) error {
		absent = absent.RemoveRange(height, height+1)
		header, err := stored.ReadHeader(height)
		switch {
		case errors.Is(err, chain.ErrUnavailable): // It is above the tip, or deleted.
			return nil
		case err == nil && header.Receipts != receipts:
			return fmt.Errorf("the receipts of height %d are not those of its header", height)
		}
		return err
	})
	if len(absent) > 0 {
		unchecked = []string{fmt.Sprintf("the receipts of %d blocks from height %d on, which the gateway has archived or has yet to write",
			absent.CountMembers(), absent[0].Begin)}
	}
	return unchecked, err
}
