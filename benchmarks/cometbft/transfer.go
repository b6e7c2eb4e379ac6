package main

import (
	"crypto/sha256"
	"encoding/binary"
	"runtime"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// accountCount is that of scenarios/realistic-shard.toml.
const accountCount = 187500

// The offsets of a transfer's fields. The identifier is the transfer's index in the workload, and two bytes of padding follow it.
const (
	recipientOffset  = 32
	amountOffset     = 64
	nonceOffset      = 72
	identifierOffset = 80
	signatureOffset  = 86
	transferBytes    = signatureOffset + ed25519.SignatureSize
)

// transfer has transferBytes bytes.
type transfer []byte

func (t transfer) getSender() [32]byte    { return [32]byte(t) }
func (t transfer) getRecipient() [32]byte { return [32]byte(t[recipientOffset:]) }
func (t transfer) getAmount() uint64      { return binary.LittleEndian.Uint64(t[amountOffset:]) }
func (t transfer) getNonce() uint64       { return binary.LittleEndian.Uint64(t[nonceOffset:]) }
func (t transfer) getIdentifier() uint32  { return binary.LittleEndian.Uint32(t[identifierOffset:]) }

func runInParallel(count int, process func(index int)) {
	var workers sync.WaitGroup
	workerCount := runtime.GOMAXPROCS(0)
	for firstIndex := range workerCount {
		workers.Go(func() {
			for index := firstIndex; index < count; index += workerCount {
				process(index)
			}
		})
	}
	workers.Wait()
}

// generateWorkload returns the concatenated public keys of all accounts, and transferCount valid transfers between them.
func generateWorkload(transferCount int) (publicKeys []byte, transfers []transfer) {
	keys, publicKeys := make([]ed25519.PrivateKey, accountCount), make([]byte, ed25519.PublicKeySize*accountCount)
	runInParallel(accountCount, func(index int) {
		seed := sha256.Sum256(binary.LittleEndian.AppendUint64(nil, uint64(index)))
		keys[index] = ed25519.NewKeyFromSeed(seed[:])
		copy(publicKeys[ed25519.PublicKeySize*index:], keys[index][ed25519.SeedSize:])
	})
	transfers = make([]transfer, transferCount)
	runInParallel(transferCount, func(index int) {
		// The stride is coprime to accountCount, so every account sends once per nonce.
		sender, recipient := keys[index*7919%accountCount], keys[uint64(index)*0x9E3779B97F4A7C15>>33%accountCount]
		message := slices.Concat(sender[ed25519.SeedSize:], recipient[ed25519.SeedSize:])
		message = binary.LittleEndian.AppendUint64(message, uint64(1+index%100))
		message = binary.LittleEndian.AppendUint64(message, uint64(1+index/accountCount))
		message = append(binary.LittleEndian.AppendUint32(message, uint32(index)), 0, 0)
		transfers[index] = slices.Concat([]byte(message), ed25519.Sign(sender, message))
	})
	return publicKeys, transfers
}
