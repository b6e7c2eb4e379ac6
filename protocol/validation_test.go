package protocol_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/btcutil/bech32"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

func TestEveryMistypedAddressIsRejected(t *testing.T) {
	address := deriveSampleAddress(3, "recipient")
	text := address.String()
	for _, spelling := range []string{text, strings.ToUpper(text)} {
		parsed, err := protocol.ParseAddress(spelling)
		require.NoError(t, err)
		require.Equal(t, address, parsed)
	}
	encodeGroups := func(encode func(string, []byte) (string, error), prefix string, data []byte) string {
		groups, err := bech32.ConvertBits(data, 8, 5, true)
		require.NoError(t, err)
		encoded, err := encode(prefix, groups)
		require.NoError(t, err)
		return encoded
	}
	data := codec.Encode(&address)
	mistyped := []string{
		"", encodeGroups(bech32.Encode, "nal", data), encodeGroups(bech32.EncodeM, "bc", data),
		encodeGroups(bech32.EncodeM, "nal", data[1:]), encodeGroups(bech32.EncodeM, "nal", append(data, 0)),
	}
	for index := range text {
		for _, character := range "qpzry9x8gf2tvdw0s3jn54khce6mua7lb1 " {
			mistyped = append(mistyped, text[:index]+string(character)+text[index+1:], text[:index]+string(character)+text[index:])
		}
		mistyped = append(mistyped, text[:index]+text[index+1:])
	}
	for _, candidate := range mistyped {
		if candidate != text {
			_, err := protocol.ParseAddress(candidate)
			require.ErrorIs(t, err, protocol.ErrInvalidAddress, candidate)
		}
	}
}

func FuzzParseAddress(f *testing.F) {
	f.Add(deriveSampleAddress(3, "recipient").String())
	f.Fuzz(func(t *testing.T, text string) {
		if address, err := protocol.ParseAddress(text); err == nil {
			require.Equal(t, strings.ToLower(text), address.String())
		} else {
			require.ErrorIs(t, err, protocol.ErrInvalidAddress)
		}
	})
}

func TestTransferValidation(t *testing.T) {
	chain := newSampleChain(1)
	type content = protocol.TransactionContent
	for name, test := range map[string]struct {
		modify   func(c *content)
		expected error
	}{
		"maximum values":  {func(c *content) { c.Amount, c.Payload = protocol.MaxAmount, make([]byte, protocol.MaxReferenceBytes) }, nil},
		"other network":   {func(c *content) { c.Network[0]++ }, protocol.ErrWrongNetwork},
		"sender shard":    {func(c *content) { c.Sender.Shard = 2 }, protocol.ErrUnknownShard},
		"recipient shard": {func(c *content) { c.Recipient.Shard = 2 }, protocol.ErrUnknownShard},
		"zero nonce":      {func(c *content) { c.Nonce = 0 }, protocol.ErrInvalidNonce},
		"zero amount":     {func(c *content) { c.Amount = 0 }, protocol.ErrInvalidAmount},
		"amount 2^63":     {func(c *content) { c.Amount = protocol.MaxAmount + 1 }, protocol.ErrInvalidAmount},
		"long reference":  {func(c *content) { c.Payload = make([]byte, protocol.MaxReferenceBytes+1) }, protocol.ErrInvalidPayload},
	} {
		transfer := chain.signTransfer().TransactionContent
		test.modify(&transfer)
		require.ErrorIs(t, transfer.Validate(chain.network, 2), test.expected, name)
	}
}

func TestSignatureCoversEveryByteOfTransaction(t *testing.T) {
	codectest.RequireTamperEvident(t, newSampleChain(1).signTransfer(), func(transaction *protocol.Transaction) error {
		if len(protocol.FindInvalidSignatures([]*protocol.Transaction{transaction})) > 0 {
			return protocol.ErrInvalidSignature
		}
		return nil
	})
}

func TestGenesisValidation(t *testing.T) {
	require.NoError(t, newSampleGenesis(1, 1).Validate())
	for expectedError, modify := range map[string]func(g *protocol.Genesis){
		"shards":          func(g *protocol.Genesis) { g.Shards = nil },
		"epoch duration":  func(g *protocol.Genesis) { g.Parameters.EpochDurationMicros = 0 },
		"fee":             func(g *protocol.Genesis) { g.Parameters.Fee = protocol.MaxAmount + 1 },
		"threshold 2":     func(g *protocol.Genesis) { g.Union.Threshold = 2 },
		"(1 distinct)":    func(g *protocol.Genesis) { g.Union.Keys = append(g.Union.Keys, g.Union.Keys[0]) },
		"supply":          func(g *protocol.Genesis) { g.Shards[1].Supply = protocol.MaxAmount },
		"union account":   func(g *protocol.Genesis) { g.Shards[1].UnionAccount.Shard = 0 },
		"owner":           func(g *protocol.Genesis) { g.Shards[1].Validators[0].Owner.Shard = 0 },
		"node key":        func(g *protocol.Genesis) { g.Shards[1].Validators[0].NodeKey = g.Shards[0].Validators[0].NodeKey },
		"missing or zero": func(g *protocol.Genesis) { g.Shards[1].Validators[0].ConsensusKey = protocol.PublicKey{} },
		"anyone can sign": func(g *protocol.Genesis) { g.Union.Keys[0] = protocol.PublicKey{} },
		"time_us":         func(g *protocol.Genesis) { g.Time = protocol.MaxBlockTime },
		"0 members":       func(g *protocol.Genesis) { g.Shards[1].Validators = nil },
	} {
		genesis := newSampleGenesis(1, 1)
		modify(genesis)
		require.ErrorIs(t, genesis.Validate(), protocol.ErrInvalidGenesis, expectedError)
		require.ErrorContains(t, genesis.Validate(), expectedError)
	}
}

func TestEpochEndIsNextGridLine(t *testing.T) {
	parameters := protocol.Parameters{EpochDurationMicros: time.Hour.Microseconds()}
	for elapsed, expected := range map[time.Duration]time.Duration{
		0: time.Hour, time.Hour - time.Microsecond: time.Hour, time.Hour: 2 * time.Hour, 100*time.Hour + time.Minute: 101 * time.Hour,
	} {
		require.Equal(t, sampleGenesisTime.Add(expected), parameters.ComputeEpochEnd(sampleGenesisTime, sampleGenesisTime.Add(elapsed)))
	}
}

func TestFormattingHidesPrivateKey(t *testing.T) {
	key := deriveSampleKey("sender")
	seed := key.Seed()
	encoded, err := json.Marshal(map[string]any{"key": key})
	require.NoError(t, err)
	output := fmt.Sprintf("%v %+v %#v %s %x %v %s", key, key, key, key, key, *key, encoded)
	for _, secret := range []string{fmt.Sprintf("%x", seed[:4]), fmt.Sprint(seed[0], seed[1], seed[2], seed[3])} {
		require.NotContains(t, output, secret)
	}
}
