package client

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/nalora/nalora/protocol"
)

// keySeriesBatchCount is the number of keys that countUsedKeys looks up in the index at once.
const keySeriesBatchCount = 8

// keySeries is the prefix of numbered payment keys that every host derives alike. A host signs under one only after it has
// verified the results of all earlier ones, so the ledger orders the decisions of all hosts.
type keySeries string

func newKeySeries(purpose string, subject protocol.Hash) keySeries {
	return keySeries("nalora:" + purpose + ":" + subject.String() + ":")
}

func (s keySeries) formatKey(index int) string { return string(s) + strconv.Itoa(index+1) }

// countUsedKeys returns the index of the first unused key of series, as of a verified state that the call reads.
func (a *Account) countUsedKeys(ctx context.Context, series keySeries) (int, error) {
	if err := a.SyncKeys(ctx); err != nil {
		return 0, err
	}
	keys := make([]string, keySeriesBatchCount)
	for count := 0; ; count += len(keys) {
		for index := range keys {
			keys[index] = series.formatKey(count + index)
		}
		areUsed, err := a.ListIndexedKeys(ctx, keys)
		if index := slices.Index(areUsed, false); err != nil || index >= 0 {
			return count + index, err
		}
	}
}

// lookUpUsedKey is LookUpKey for a key that the account has used. Its error never matches ErrNotFound.
func (a *Account) lookUpUsedKey(ctx context.Context, key string) (Result, error) {
	result, err := a.LookUpKey(ctx, key)
	if err != nil {
		return result, fmt.Errorf("the account has used the key %q, and no gateway has returned its receipt: %s", key, err.Error())
	}
	return result, nil
}

// hasFailed reports whether result proves that its key can never pay.
func hasFailed(result Result) bool {
	return result.Status == StatusRejected || result.Status == StatusNotExecuted
}
