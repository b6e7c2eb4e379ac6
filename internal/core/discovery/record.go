package discovery

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	maxAddressBytes = 128
	// minRecordInterval limits how often one node key's address is replaced, since the whole network forwards each change.
	minRecordInterval = time.Second
)

var tagRecord = codec.Tag{Domain: "DA", Version: 1}

// ErrInvalidAddress means that an advertised address is empty, too long or not printable ASCII.
var ErrInvalidAddress = errors.New("invalid peer address")

// Record is a node's signed statement of its address.
type Record struct {
	NodeKey   peer.ID
	Sequence  uint64 // Positive. The record with the highest one is current.
	Address   string
	Signature protocol.Signature

	replaceableAt time.Time // Local: see minRecordInterval.
}

func (r *Record) codeStatement(c *codec.Codec) {
	r.NodeKey.Code(c)
	c.Uint64(&r.Sequence)
	c.String(&r.Address, maxAddressBytes)
}

// Code implements codec.Value.
func (r *Record) Code(c *codec.Codec) {
	r.codeStatement(c)
	r.Signature.Code(c)
	if err := checkAddress(r.Address); err != nil {
		c.Failf("%w", err)
	}
}

// EncodeStatement returns the bytes that Signature signs.
func (r *Record) EncodeStatement(network protocol.NetworkID) []byte {
	var c codec.Codec
	c.Tag(tagRecord)
	network.Code(&c)
	r.codeStatement(&c)
	return c.Buffer()
}

func checkAddress(address string) error {
	isUnprintable := func(character rune) bool { return character <= ' ' || character > '~' }
	if address == "" || len(address) > maxAddressBytes || strings.ContainsFunc(address, isUnprintable) {
		return fmt.Errorf("%w %q: expected 1 to %d printable ASCII characters", ErrInvalidAddress, address, maxAddressBytes)
	}
	return nil
}

// getSequence returns the sequence number of the current record of id, or 0.
func (d *Directory) getSequence(id peer.ID) uint64 {
	if found := d.records[id]; found != nil {
		return found.Sequence
	}
	return 0
}

// signFirstRecord announces this node's address once per process. An unchanged address keeps its record, so a
// restart causes no update.
func (d *Directory) signFirstRecord(now time.Time) {
	if d.isStarted {
		return
	}
	d.isStarted, d.shouldAnnounce = true, len(d.config.Upstreams) == 0
	d.poller.warnAt = now.Add(silenceWarningInterval)
	if own := d.records[d.self]; own == nil || own.Address != d.config.Address {
		d.signRecord(max(d.getSequence(d.self)+1, uint64(max(0, now.UnixMicro()))))
	}
}

func (d *Directory) signRecord(sequence uint64) {
	signed := &Record{NodeKey: d.self, Sequence: sequence, Address: d.config.Address}
	signed.Signature = d.config.Key.Sign(signed.EncodeStatement(d.network))
	d.records[d.self], d.areRoutesStale, d.saver.isDirty = signed, true, true
	if d.isValidator(d.self) {
		d.queueRecordPush(d.config.Shard, d.self)
	}
}

// storeRecord adopts a verified record, unless a newer one is stored.
func (d *Directory) storeRecord(received Record) (isNew bool) {
	switch {
	case received.Sequence <= d.getSequence(received.NodeKey):
		return false
	case received.NodeKey != d.self || received.Address == d.config.Address:
		d.records[received.NodeKey] = &received
		d.areRoutesStale, d.saver.isDirty = true, true
		return true
	case !d.hasReplacedRecord:
		// An earlier process signed it with a clock that was ahead, or another process has this key. Replacing it
		// only once keeps two such processes from replacing each other's records without end.
		d.config.Logger.Warn("a newer address record exists for this node key; replacing it", "address", received.Address)
		d.hasReplacedRecord, d.shouldAnnounce = true, true
		d.signRecord(received.Sequence + 1)
	}
	return false
}

func (d *Directory) buildOwnRecordSections() []Section {
	return []Section{{Shard: d.config.Shard, Records: []Record{*d.records[d.self]}}}
}
