// Command sdkdriver runs calls of the public Go SDK. It reads one JSON request per line from standard input, and writes one
// JSON response per line, with the canonical encodings that the SDK returned. It checks nothing.
package main

import (
	"bufio"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"sync"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

type request struct {
	merchantFields
	ID        int    `json:"id"`
	Operation string `json:"operation"`
	// Client names a long-lived client. If it is empty, the call gets a new client that is closed afterwards.
	Client         string           `json:"client"`
	StateDirectory string           `json:"state_directory"`
	IsStrict       bool             `json:"is_strict"`
	Address        protocol.Address `json:"address"`
	Seed           string           `json:"seed"`
	Key            string           `json:"key"`
	Keys           []string         `json:"keys"`
	Recipient      protocol.Address `json:"recipient"`
	Amount         uint64           `json:"amount"`
	Reference      string           `json:"reference"`
	TransactionID  protocol.Hash    `json:"transaction_id"`
	AfterSequence  uint64           `json:"after_sequence"`
	StartUs        int64            `json:"start_us"`
	EndUs          int64            `json:"end_us"`
	TimeoutSeconds float64          `json:"timeout_s"`
	// UDPFaults applies if the call creates the client. Nil selects the SDK's own dialers.
	UDPFaults *udpFaults `json:"udp_faults"`
}

type response map[string]any

// errorsByName holds the errors that are answers, whose truth the checker tests.
var errorsByName = map[string]error{
	"key_conflict": client.ErrKeyConflict, "refund_limit": client.ErrRefundLimit, "request_expired": client.ErrRequestExpired,
	"not_releasable": client.ErrNotReleasable, "not_found": client.ErrNotFound,
}

type driver struct {
	network  *client.Network
	mutex    sync.Mutex
	clients  map[string]*client.Client
	accounts map[string]*client.Account
	output   chan response
}

func (d *driver) openAccount(call *request, path *faultyPath) (account *client.Account, closeClient func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	connection, name := d.clients[call.Client], call.Client+call.Address.String()
	if connection == nil {
		var options client.Options
		if call.StateDirectory != "" {
			options.Checkpoints = client.NewFileStore(call.StateDirectory)
		}
		if call.IsStrict {
			options.Mode = protocol.ChainStrict
		}
		if path != nil {
			options.DialGateway, options.DialDatagrams = path.dialTCP, path.dialUDP
		}
		var err error
		if connection, err = client.New(d.network, options); err != nil {
			log.Panic(err)
		}
	}
	if account = d.accounts[name]; account == nil {
		seed, _ := hex.DecodeString(call.Seed)
		account = connection.OpenAccount(client.AccountConfig{
			Address: call.Address, Signer: client.NewKeySigner(protocol.NewPrivateKey([32]byte(seed))),
		})
	}
	if call.Client == "" {
		return account, connection.Close
	}
	d.clients[call.Client], d.accounts[name] = connection, account
	return account, func() {}
}

func describeResult(result client.Result) response {
	fields := response{"status": result.Status, "result_key": result.Key, "result_id": result.ID, "nonce": result.Nonce}
	if result.Receipt != nil {
		fields["receipt"] = codec.Encode(result.Receipt)
	}
	if result.Credit != nil {
		fields["credit"] = codec.Encode(result.Credit)
	}
	if result.Err != nil {
		fields["result_error"] = result.Err.Error()
	}
	return fields
}

func describeBalance(balance *client.Balance) response {
	return response{
		"header": codec.Encode(&balance.Header), "exists": balance.Exists, "balance": balance.Account.Balance,
		"entry_count": balance.Account.EntryCount,
	}
}

func convertTime(microseconds int64) (converted time.Time) {
	if microseconds != 0 {
		converted = time.UnixMicro(microseconds)
	}
	return converted
}

func (d *driver) runOperation(ctx context.Context, account *client.Account, call *request) (response, error) {
	switch call.Operation {
	case "pay":
		result, err := account.PayWithCallbacks(ctx,
			client.Payment{Key: call.Key, Recipient: call.Recipient, Amount: call.Amount, Reference: []byte(call.Reference)},
			client.Callbacks{OnDebited: func(client.Result) {
				d.output <- response{"id": call.ID, "progress": "debited", "at": time.Now().UnixMicro()}
			}})
		return describeResult(result), err
	case "cancel":
		result, err := account.CancelKey(ctx, call.Key)
		return describeResult(result), err
	case "look_up_key":
		result, err := account.LookUpKey(ctx, call.Key)
		return describeResult(result), err
	case "look_up_id":
		result, err := account.LookUpID(ctx, call.TransactionID)
		return describeResult(result), err
	case "look_up_keys":
		results := make([]response, len(call.Keys))
		err := account.LookUpKeys(ctx, call.Keys, func(index int, result client.Result) { results[index] = describeResult(result) })
		return response{"results": results}, err
	case "list_used_keys":
		areUsed, err := account.ListUsedKeys(ctx, call.Keys)
		return response{"are_used": areUsed}, err
	case "balance":
		balance, err := account.GetBalance(ctx)
		if stale, isStale := errors.AsType[*lightclient.StaleError](err); isStale {
			balance = stale.Balance
		}
		if balance == nil {
			return response{}, err
		}
		return describeBalance(balance), err
	case "statement":
		sequences := []uint64{}
		statement, err := account.ReadStatement(ctx, client.Period{Start: convertTime(call.StartUs), End: convertTime(call.EndUs)},
			func(entry *protocol.Receipt) error { sequences = append(sequences, entry.Sequence); return nil })
		if err != nil {
			return response{}, err
		}
		return response{"sequences": sequences, "complete_until": statement.CompleteUntil.UnixMicro(),
			"balance_change": statement.BalanceChange}, nil
	case "feed":
		return response{}, account.FollowFeed(ctx, call.AfterSequence, client.FeedCallbacks{
			OnEntry: func(entry *protocol.Receipt) error {
				d.output <- response{"id": call.ID, "progress": "entry", "at": time.Now().UnixMicro(), "receipt": codec.Encode(entry)}
				return nil
			},
			OnStatus: func(condition error) {
				d.output <- response{
					"id": call.ID, "progress": "status", "at": time.Now().UnixMicro(), "condition": fmt.Sprint(condition),
				}
			},
		})
	}
	return d.runMerchantOperation(ctx, account, call)
}

func (d *driver) handleRequest(call *request) {
	var path *faultyPath
	if call.UDPFaults != nil {
		path = newFaultyPath(*call.UDPFaults, call.ID)
	}
	account, closeClient := d.openAccount(call, path)
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(call.TimeoutSeconds*float64(time.Second)))
	defer cancel()
	startedAt := time.Now()
	fields, err := d.runOperation(ctx, account, call)
	fields["id"], fields["has_timed_out"] = call.ID, ctx.Err() != nil
	fields["start"], fields["end"] = startedAt.UnixMicro(), time.Now().UnixMicro()
	if err != nil {
		_, isStale := errors.AsType[*lightclient.StaleError](err)
		_, isHalted := errors.AsType[*lightclient.ConflictError](err)
		fields["error"], fields["is_stale"], fields["is_halted"] = err.Error(), isStale, isHalted
		if refusal, isRefusal := errors.AsType[*client.RefusalError](err); isRefusal {
			fields["error_name"] = refusal.GetCodeName()
		}
		for name, target := range errorsByName {
			if errors.Is(err, target) {
				fields["error_name"] = name
			}
		}
	}
	// Close saves the tickets, which the next client of the state directory needs.
	if closeClient(); path != nil && call.Client == "" {
		fields["traffic"] = path.getTraffic()
	}
	d.output <- fields
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: sdkdriver NETWORK_FILE")
	}
	network, err := client.LoadNetwork(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	d := &driver{
		network: network, clients: map[string]*client.Client{}, accounts: map[string]*client.Account{},
		output: make(chan response, 1<<16),
	}
	go func() {
		for encoder := json.NewEncoder(os.Stdout); ; {
			_ = encoder.Encode(<-d.output)
		}
	}()
	for decoder := json.NewDecoder(bufio.NewReader(os.Stdin)); ; {
		call := &request{}
		if decoder.Decode(call) != nil {
			return
		}
		go d.handleRequest(call)
	}
}
