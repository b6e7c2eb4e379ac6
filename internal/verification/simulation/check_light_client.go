package simulation

import (
	"errors"
	"time"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

const (
	// checksPerRead is the mean number of check intervals between two reads of a wallet.
	checksPerRead = 12
	// shortMaxAge lets half of the reads find old headers within a run of a few seconds.
	shortMaxAge = time.Second
	// maxHeaderLead is how far a header may be ahead of the wallet's clock.
	maxHeaderLead = 3 * time.Second
)

// wallet is a light client that watches the shard's first account through any node, however far behind.
type wallet struct {
	checkpoint  lightclient.Checkpoint
	balances    []uint64        // According to the model; height 1 is at index 0.
	finalizedAt []time.Duration // Likewise, in real time.
}

func (s *shard) checkLightClient() {
	server := drawElement(s.random, s.drawValidator(), s.gateways[0])
	if s.random.IntN(checksPerRead) > 0 || server.process == nil {
		return
	}
	defer server.process.restartIfStateIsUnreadable()
	stored, checkpoint := server.process.replica.Chain(), &s.wallet.checkpoint
	tip := stored.Tip()
	if tip == nil || stored.State().Head() != stored.State().Committed() || tip.Header.Epoch < checkpoint.Document.Epoch {
		return
	}
	if !server.isGateway() && stored.IsExecutingDeferred() { // A job may own its accounts. Only gateways serve proofs to clients.
		return
	}
	s.checkForgedSlice(stored.State())
	if len(checkpoint.Document.Members) == 0 {
		checkpoint.Network, checkpoint.Document = s.networkID, s.committees[0].Document
	}
	view, err := s.fetchAccountView(stored)
	if errors.Is(err, chain.ErrUnavailable) {
		return
	}
	s.checkFact(TagLightClient, err == nil, "%s serves no valid proof: %v", server, err)
	if err != nil {
		return
	}
	s.checkAlteredProof(view, stored)
	maxAge := drawElement(s.random, shortMaxAge, lightclient.DefaultMaxHeaderAge)
	now := s.gateways[0].getTime()
	balance, err := lightclient.VerifyBalance(&view, s.accounts[0].address, checkpoint, now, maxAge)
	stale, isStale := errors.AsType[*lightclient.StaleError](err)
	if tip.Header.Height < checkpoint.Height { // A StaleError still gives its balance to the caller.
		s.checkFact(TagLightClient, err != nil && !isStale,
			"the wallet goes back from height %d to %d", checkpoint.Height, tip.Header.Height)
		return
	}
	if s.checkBalanceAge(&tip.Header, isStale, now, maxAge); isStale {
		s.countEvent("stale balance")
		balance, err = stale.Balance, nil
	}
	expected := s.wallet.balances[tip.Header.Height-1]
	s.checkFact(TagLightClient, err == nil && balance.Account.Balance == expected,
		"the wallet reads %+v from %s with error %v, expected the balance %d", balance, server, err, expected)
	checkpoint.Height = tip.Header.Height
	checkpoint.HeaderHash = protocol.HashValue(&tip.Header)
}

// checkBalanceAge checks the wallet's verdict on header, at the time now of its clock. The last two checks use real time only, so they
// also fail if block time is wrong.
func (s *shard) checkBalanceAge(header *protocol.Header, isStale bool, now time.Time, maxAge time.Duration) {
	age, finalizedAt := now.Sub(header.Time.Time()), s.wallet.finalizedAt[header.Height-1]
	s.checkFact(TagLightClient, isStale == (age > maxAge || age < -maxHeaderLead),
		"the wallet reads a header of age %s with stale=%t, and permits %s", age, isStale, maxAge)
	if !isStale {
		s.checkFact(TagLightClient, s.Now()-finalizedAt <= maxAge+s.plan.maxClockSkew+protocol.MaxClockDrift,
			"the wallet accepts a balance that was final at %s, and permits an age of %s", finalizedAt, maxAge)
	} else if maxAge == lightclient.DefaultMaxHeaderAge && header.Height == uint64(len(s.history)) {
		s.checkFact(TagLightClient, !s.hasExceeded(s.computeBound(), 0),
			"the wallet refuses the newest block at the age %s, although shard %d has a connected quorum", age, s.id)
	}
}

// fetchAccountView moves the wallet to the epoch of the server's tip, and returns the server's proof.
func (s *shard) fetchAccountView(stored *chain.Chain) (view protocol.AccountView, err error) {
	tip, checkpoint := stored.Tip(), &s.wallet.checkpoint
	if epoch := tip.Header.Epoch; epoch > checkpoint.Document.Epoch {
		mode := drawElement(s.random, protocol.ChainHops, protocol.ChainStrict)
		documents, err := protocol.BuildChain(stored, &checkpoint.Document, epoch, mode)
		if err != nil {
			return view, err
		}
		document, _, err := documents.Verify(s.networkID, &checkpoint.Document, epoch, mode)
		if err != nil {
			return view, err
		}
		s.checkFact(TagLightClient, protocol.HashValue(document) == protocol.HashValue(&s.committees[epoch].Document),
			"the wallet trusts a wrong document in epoch %d", epoch)
		checkpoint.Document = *document
	}
	view = protocol.AccountView{Header: *tip, Account: stored.State().ProveAccount(s.accounts[0].address)}
	if checkpoint.Height > 0 && checkpoint.Height < tip.Header.Height {
		view.History, err = stored.ProveHistory(checkpoint.Height, tip.Header.Height)
	}
	return view, err
}

// checkAlteredProof alters a true proof in one way, which the wallet must notice.
func (s *shard) checkAlteredProof(view protocol.AccountView, stored *chain.Chain) {
	checkpoint := &s.wallet.checkpoint
	alteration := drawElement(s.random, "an altered balance", "another account", "a forged certificate", "a conflicting history")
	switch alteration {
	case "an altered balance":
		altered := *view.Account.Account
		altered.Balance++
		view.Account.Account = &altered
	case "another account":
		view.Account = stored.State().ProveAccount(s.accounts[1].address)
	case "a forged certificate":
		view.Header.Header.BodyHash[0]++
		view.Header = s.forgeCertificate(view.Header.Header, &checkpoint.Document)
	default:
		if checkpoint.Height == 0 {
			return
		}
		// From the point of view of a wallet on another branch, the true proof is the conflicting one.
		checkpoint.HeaderHash[0]++
		defer func() { checkpoint.HeaderHash[0]-- }()
	}
	// At the header's own time, its age cannot be the reason for the refusal.
	_, err := lightclient.VerifyBalance(&view, s.accounts[0].address, checkpoint, view.Header.Header.Time.Time(), time.Hour)
	s.checkFact(TagLightClient, err != nil, "the wallet accepts %s", alteration)
}
