package main

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

const (
	maxBlockTransfers  = 20000
	maxBatchSignatures = 1024
	maxQueuedReceipts  = 65536
)

var verifyOptions = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

type poolEntry struct {
	transfer                transfer
	isVerified, isCommitted bool
	// isLocal is set on the validator that received the transfer from the client.
	isLocal bool
}

// application is an ABCI application with its own mempool, which lets it verify signatures in batches.
type application struct {
	abci.BaseApplication
	// receipts has one message per committed block: a count, and the identifiers of that many executed local transfers, each a uint32.
	receipts chan []byte

	mutex          sync.Mutex
	ledger         *ledger
	pool           map[[32]byte]*poolEntry
	admissionQueue []transfer
	proposalQueue  []*poolEntry
	gossipQueue    []*poolEntry
	appHash        []byte
	pendingReceipt []byte
}

func newApplication(publicKeys []byte) *application {
	return &application{ledger: newLedger(publicKeys), pool: map[[32]byte]*poolEntry{}, receipts: make(chan []byte, maxQueuedReceipts)}
}

// verifyEntries sets isVerified on each entry that has a valid signature.
func verifyEntries(entries []*poolEntry) {
	for batch := range slices.Chunk(entries, maxBatchSignatures) {
		isValid := len(batch) > 1 && verifyBatch(batch)
		for _, entry := range batch {
			t := entry.transfer
			entry.isVerified = isValid ||
				ed25519.VerifyWithOptions([]byte(t[:recipientOffset]), t[:signatureOffset], t[signatureOffset:], verifyOptions)
		}
	}
}

func verifyBatch(batch []*poolEntry) bool {
	verifier := ed25519.NewBatchVerifierWithCapacity(len(batch))
	verifier.ForceNoPublicKeyExpansion()
	for _, entry := range batch {
		t := entry.transfer
		verifier.AddWithOptions([]byte(t[:recipientOffset]), t[:signatureOffset], t[signatureOffset:], verifyOptions)
	}
	return verifier.VerifyBatchOnly(nil)
}

// submitTransfer queues a client's transfer for the next call of ReapTxs.
func (a *application) submitTransfer(t transfer) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.admissionQueue = append(a.admissionQueue, t)
}

func (a *application) addEntry(hash [32]byte, entry *poolEntry) {
	a.pool[hash] = entry
	a.proposalQueue = append(a.proposalQueue, entry)
	a.gossipQueue = append(a.gossipQueue, entry)
}

// InsertTx receives a transfer from a peer. FinalizeBlock verifies its signature, in a larger batch.
func (a *application) InsertTx(_ context.Context, request *abci.RequestInsertTx) (*abci.ResponseInsertTx, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if hash := sha256.Sum256(request.Tx); a.pool[hash] == nil && a.ledger.findSender(request.Tx) != nil {
		a.addEntry(hash, &poolEntry{transfer: request.Tx})
	}
	return &abci.ResponseInsertTx{}, nil
}

// ReapTxs admits the clients' transfers, and returns those that peers should receive.
func (a *application) ReapTxs(context.Context, *abci.RequestReapTxs) (*abci.ResponseReapTxs, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var entries []*poolEntry
	for _, t := range a.admissionQueue {
		if a.ledger.findSender(t) != nil {
			entries = append(entries, &poolEntry{transfer: t, isLocal: true})
		}
	}
	verifyEntries(entries)
	for _, entry := range entries {
		if entry.isVerified {
			a.addEntry(sha256.Sum256(entry.transfer), entry)
		}
	}
	response := &abci.ResponseReapTxs{}
	for _, entry := range a.gossipQueue {
		if !entry.isCommitted {
			response.Txs = append(response.Txs, entry.transfer)
		}
	}
	a.admissionQueue, a.gossipQueue = nil, nil
	return response, nil
}

func (a *application) PrepareProposal(context.Context, *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.proposalQueue = slices.DeleteFunc(a.proposalQueue, func(entry *poolEntry) bool { return entry.isCommitted })
	response := &abci.ResponsePrepareProposal{}
	for _, entry := range a.proposalQueue[:min(len(a.proposalQueue), maxBlockTransfers)] {
		response.Txs = append(response.Txs, entry.transfer)
	}
	return response, nil
}

// FinalizeBlock verifies the signatures that this validator has not verified yet, and executes the transfers.
func (a *application) FinalizeBlock(_ context.Context, request *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	entries := make([]*poolEntry, len(request.Txs))
	var unverified []*poolEntry
	hasher := sha256.New()
	hasher.Write(a.appHash)
	for index, encoded := range request.Txs {
		hash := sha256.Sum256(encoded)
		hasher.Write(hash[:])
		entry := a.pool[hash]
		delete(a.pool, hash)
		if entry == nil {
			entry = &poolEntry{transfer: encoded}
		}
		entry.isCommitted, entries[index] = true, entry
		if !entry.isVerified && len(encoded) == transferBytes {
			unverified = append(unverified, entry)
		}
	}
	verifyEntries(unverified)

	results := make([]*abci.ExecTxResult, len(entries))
	success, failure := &abci.ExecTxResult{}, &abci.ExecTxResult{Code: 1}
	receipt := make([]byte, 4)
	for index, entry := range entries {
		results[index] = failure
		if entry.isVerified && a.ledger.applyTransfer(entry.transfer) {
			results[index] = success
			if entry.isLocal {
				receipt = binary.LittleEndian.AppendUint32(receipt, entry.transfer.getIdentifier())
			}
		}
	}
	binary.LittleEndian.PutUint32(receipt, uint32(len(receipt)/4-1))
	a.pendingReceipt, a.appHash = receipt, hasher.Sum(nil)
	return &abci.ResponseFinalizeBlock{TxResults: results, AppHash: a.appHash}, nil
}

func (a *application) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	a.receipts <- a.pendingReceipt
	return &abci.ResponseCommit{}, nil
}
