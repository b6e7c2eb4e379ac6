package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClientsRepeatTheirRequestsToARestartedGateway(t *testing.T) {
	s := startQuietWorld(t, 1, 24*time.Hour)
	s.submitBatch(s.drawTransaction(), s.drawTransaction())
	s.gateways[0].restartProcess(5 * checkInterval)
	for range 2 * certificationLimit / checkInterval {
		s.RunFor(checkInterval)
		s.checkTransferWaits()
	}
	require.Nil(t, s.violation)
}
