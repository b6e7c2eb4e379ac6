package service

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/protocol"
)

func TestViewThatOnlyLooksCurrentIsWithheld(t *testing.T) {
	now := time.Now()
	for name, test := range map[string]struct {
		blockAge, arrivalAge, uptime time.Duration
		hidesAge                     bool
	}{
		"new block":                  {time.Second, time.Second, 2 * time.Second, false},
		"block before the start":     {3 * time.Second, time.Second, 2 * time.Second, true},
		"stale block":                {11 * time.Second, time.Second, 2 * time.Second, false},
		"block time reached":         {0, time.Hour, 2 * time.Hour, true},
		"block time almost reached":  {-3 * time.Second, time.Hour, 2 * time.Hour, true},
		"block time still far ahead": {-time.Minute, time.Hour, 2 * time.Hour, false},
	} {
		view := &follower.View{Tip: &protocol.CertifiedHeader{}, ArrivedAt: now.Add(-test.arrivalAge)}
		view.Tip.Header.Time = protocol.NewTimestamp(now.Add(-test.blockAge))
		require.Equal(t, test.hidesAge, (&Service{startedAt: now.Add(-test.uptime)}).hidesAge(view, now), name)
	}
}

func TestStatementHasNoHeaderHashWhileGetAccountWouldRefuse(t *testing.T) {
	f := newFixture(t, func(options *ledgertest.Options) { options.Time = protocol.NewTimestamp(time.Now()) })
	require.Equal(t, f.service.config.Follower.GetView().Version.Hash, f.service.BuildStatement(t.Context(), 0, 0).HeaderHash)
	f.service.startedAt = time.Now().Add(time.Hour)
	statement := f.service.BuildStatement(t.Context(), 0, 0)
	require.True(t, statement.Height > 0 && statement.HeaderHash.IsZero())
}
