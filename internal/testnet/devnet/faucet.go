package devnet

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

const (
	// MaxFaucetAmount bounds one payment of the faucet, and is the default amount.
	MaxFaucetAmount       = 1_000_000_000
	maxFaucetRequestBytes = 1024
	faucetTimeout         = 30 * time.Second
)

// Faucet pays anyone from the first account of the recipient's shard. As an http.Handler it takes the
// JSON {"address", "amount"} and responds with {"id", "result"}, or an error status and {"error"}.
type Faucet struct {
	accounts []*client.Account // By shard.
}

// NewFaucet returns the faucet of a network that has an account on every shard.
func NewFaucet(connection *client.Client, spec *Spec) *Faucet {
	faucet := &Faucet{}
	for shard := range spec.ShardCount {
		key, address := spec.DeriveAccount(shard)
		config := client.AccountConfig{Address: address, Signer: client.NewKeySigner(key)}
		faucet.accounts = append(faucet.accounts, connection.OpenAccount(config))
	}
	return faucet
}

// Pay transfers amount from the faucet's account on source, and fails unless the transfer settles.
func (f *Faucet) Pay(ctx context.Context, source protocol.ShardID, recipient protocol.Address, amount uint64) (client.Result, error) {
	result, err := f.accounts[source].Pay(ctx, client.Payment{Recipient: recipient, Amount: amount, Reference: []byte("faucet")})
	if err == nil && result.Status != client.StatusSettled {
		err = fmt.Errorf("transfer %s is %s", result.ID, result.Status)
	}
	return result, err
}

func (f *Faucet) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writeResponse := func(status int, response map[string]any) {
		writer.Header().Set("Content-Type", "application/json")
		writer.WriteHeader(status)
		_ = json.NewEncoder(writer).Encode(response) // Fails only if the client has disconnected.
	}
	payment := struct {
		Address *protocol.Address `json:"address"`
		Amount  uint64            `json:"amount,string"`
	}{Amount: MaxFaucetAmount}
	err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxFaucetRequestBytes)).Decode(&payment)
	isKnownShard := payment.Address != nil && int(payment.Address.Shard) < len(f.accounts)
	if err == nil && (!isKnownShard || payment.Amount == 0 || payment.Amount > MaxFaucetAmount) {
		err = fmt.Errorf("expected an address on one of the %d shards, and an amount from 1 to %d", len(f.accounts), MaxFaucetAmount)
	}
	if err != nil {
		writeResponse(http.StatusBadRequest, map[string]any{"error": err.Error()})
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), faucetTimeout)
	defer cancel()
	result, err := f.Pay(ctx, payment.Address.Shard, *payment.Address, payment.Amount)
	if err != nil {
		writeResponse(http.StatusServiceUnavailable, map[string]any{"error": err.Error()})
		return
	}
	writeResponse(http.StatusOK, map[string]any{"id": result.ID, "result": result.Status})
}
