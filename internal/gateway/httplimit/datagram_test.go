package httplimit

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResultsAndTimePayForRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var client Client
		countAdmitted := func() (count int) {
			for client.TryChargeRefusal() {
				count++
			}
			return count
		}
		require.Equal(t, maxRefusalDebt, countAdmitted())
		time.Sleep(time.Second)
		require.Equal(t, freeRefusalRate, countAdmitted())
		CreditResults(WithClient(t.Context(), &client), 10)
		require.Equal(t, 10*refusalsPerResult, countAdmitted())
	})
}
