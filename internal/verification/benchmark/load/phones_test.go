package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/workload"
)

func TestOnlyAFirstContactRepeatsAFeeRefusalAfterAnOutage(t *testing.T) {
	newResult := func(status client.Status, code api.RefusalCode) *client.Result {
		return &client.Result{Status: status, Err: &client.RefusalError{Code: code}}
	}
	const feeCode = api.RefusalCode_REFUSAL_CODE_FEE_ABOVE_LIMIT
	firstContact, refused := &workload.Row{PhoneKind: benchmark.PhoneFirstContact}, newResult(client.StatusRefused, feeCode)
	assert.True(t, isRefusedAfterOutage(firstContact, refused, time.Minute))
	assert.False(t, isRefusedAfterOutage(firstContact, refused, 9*time.Second))
	assert.False(t, isRefusedAfterOutage(&workload.Row{PhoneKind: benchmark.PhoneBrowser}, refused, time.Minute))
	assert.False(t, isRefusedAfterOutage(firstContact, newResult(client.StatusUnknown, feeCode), time.Minute))
	assert.False(t, isRefusedAfterOutage(firstContact, newResult(client.StatusRefused, api.RefusalCode_REFUSAL_CODE_EXPIRED), time.Minute))
}
