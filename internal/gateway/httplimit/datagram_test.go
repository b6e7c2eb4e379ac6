package httplimit

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResultsAndTimePayForDatagrams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var client Client
		countAdmitted := func() (count int) {
			for client.TryChargeDatagram() {
				count++
			}
			return count
		}
		require.Equal(t, maxDatagramDebt, countAdmitted())
		time.Sleep(time.Second)
		require.Equal(t, freeDatagramRate, countAdmitted())
		CreditResults(WithClient(t.Context(), &client), 100)
		require.Equal(t, 100*datagramsPerResult, countAdmitted())
	})
}
