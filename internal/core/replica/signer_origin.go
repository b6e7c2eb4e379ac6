package replica

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"strconv"
	"time"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/retry"
	"github.com/nalora/nalora/internal/storage/store"
)

// OriginFileName is the file in the signer directory that holds the creation time of the vote log's directory. A copy of the files
// has another creation time, whether it is an old backup or a move to another disk.
const OriginFileName = "origin"

// signerOrigin is the state of OriginFileName.
type signerOrigin struct {
	isCopied  bool
	needsSave bool
	saveAt    time.Time
}

func (r *Replica) getOriginPath() string {
	return r.config.Chain.FS.PathJoin(r.config.SignerDirectory, OriginFileName)
}

// encodeOrigin returns nil if the vote log has no creation time.
func (r *Replica) encodeOrigin() []byte {
	createdAt := r.config.ReadCreationTime(r.config.Chain.FS.PathJoin(r.config.SignerDirectory, consensus.LogFileName))
	if createdAt.IsZero() {
		return nil
	}
	return append(strconv.AppendInt(nil, createdAt.UnixNano(), 10), '\n')
}

// loadOrigin treats a file that cannot be read like that of a copy.
func (r *Replica) loadOrigin() {
	var stored []byte
	file, err := r.config.Chain.FS.Open(r.getOriginPath())
	if err == nil {
		stored, err = io.ReadAll(file)
		err = errors.Join(err, file.Close())
	}
	if err != nil || !bytes.Equal(stored, r.encodeOrigin()) {
		r.origin = signerOrigin{isCopied: !errors.Is(err, fs.ErrNotExist), needsSave: true}
	}
}

// saveOrigin replaces an absent or outdated file once the validator has recovered.
func (r *Replica) saveOrigin(now time.Time, engine *consensus.Status) {
	origin, config := &r.origin, &r.config.Chain
	if !origin.needsSave || now.Before(origin.saveAt) || engine.Phase != consensus.PhaseRecovered {
		return
	}
	origin.needsSave = false
	var err error
	config.Executor.Go(func() { err = store.ReplaceFile(config.FS, r.getOriginPath(), r.encodeOrigin()) }, func(now time.Time) {
		origin.needsSave, origin.saveAt = err != nil, now.Add(retry.MaxTimeout) // The vote log reports a failing disk.
	})
}
