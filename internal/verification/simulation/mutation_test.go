package simulation

// mutation is a protocol bug: one replacement in one production file. It exists only in a build overlay.
type mutation struct {
	name                        string
	expectedTag                 Tag
	path, original, replacement string
}

var mutations = []mutation{
	{"lowered quorum", TagThreshold, "protocol/document.go", "bits.Mul64(3, stake)", "bits.Mul64(4, stake)"},
	{
		"certificate signatures unchecked", TagThreshold, "internal/core/consensus/certificates.go",
		"len(e.config.FindInvalidSignatures(items)) > 0", "len(items) == 0",
	},
	{"balance age unchecked", TagLightClient, "lightclient/balance.go", "age > maxAge {", "age > 100*maxAge {"},
	{"no fence", TagFinality, "internal/core/consensus/recovery.go", "GetFirstView(GetTerm(probedView)+fenceTerms)-1", "0"},
	{"fence one term too low", TagFinality, "internal/core/consensus/recovery.go", "const fenceTerms = 2", "const fenceTerms = 1"},
	{
		"finalization at the probed view lifts the fence", TagFinality, "internal/core/consensus/recovery.go",
		"e.epoch.finalizedView > recovery.probedView", "e.epoch.finalizedView >= recovery.probedView",
	},
	{"no lock", TagFinality, "internal/core/consensus/terms.go", "s.isUnfinalizedInTerm(s.lockedView, GetTerm(view))", "false"},
	{"no fsync of the vote log", TagFinality, "internal/core/consensus/votelog_write.go", "w.config.Log.Sync()", "nil"},
	{
		"forgotten signature ignored", TagFinality, "internal/core/consensus/witnesses.go",
		"return e.log.lacksVote(vote) &&", "return false &&",
	},
	{
		"restart without cursors", TagFinality, "internal/core/replica/restart.go",
		"shard != head.Header.Shard {", "false {",
	},
	{"order signed without consent", TagFinality, "internal/core/consensus/restart.go", "e.hasConsentingQuorum(now)", "true"},
	{
		"vote without its block", TagFinality, "internal/core/consensus/votelog_write.go",
		"jobs = append(jobs, w.listBlockJobs()...)", "",
	},
	{
		"vote after only one of its two fsyncs", TagFinality, "internal/core/consensus/votelog_write.go",
		"successCount.Add(1) < int64(len(jobs))", "successCount.Add(1) > 1",
	},
	{"block not mirrored", TagFinality, "internal/core/replica/application.go", "a.chain.SyncMirror()", "a.chain.Sync()"},
	{"no fsync of the mirror's copy", TagFinality, "internal/storage/store/mirror.go", "return target.SyncData()", "return nil"},
	{
		"no fsync of the mirror's directory", TagFinality, "internal/storage/store/mirror.go",
		"created, err := m.openDurable(m.getPath(file), !isReused)",
		"_ = m.makeDirectory(); created, err := m.fileSystem.OpenReadWrite(m.getPath(file), vfs.WriteCategoryUnspecified)",
	},
	{
		"fenced validator nullifies at once", TagFinality, "internal/core/consensus/voting.go",
		"return e.recovery.isShardStopped && e.log.signer.IsComplete", "return true",
	},
	{
		"parent without nullifications", TagFinality, "internal/core/consensus/proposal.go",
		"s.listNullifications(proposal.ParentView, proposal.view)", "s.listNullifications(0, 1)",
	},
	{
		"closing block is not proposed again", TagLiveness, "internal/core/consensus/proposal.go",
		"return header.Epoch == s.number && header.IsClosing()", "return false",
	},
	{"missing certificates are not served", TagLiveness, "internal/core/consensus/fetch.go", "len(response.Certificates) > 0", "false"},
	{"block time unchecked", TagFinality, "internal/core/replica/proposal.go", "Add(-protocol.MaxClockDrift)", "Add(-time.Hour)"},
	{"skipped cursor check", TagExactlyOnce, "internal/core/ledger/execution/slices.go",
		"creditedCount := channel.Inbox.Size - slice.FirstIndex",
		"if len(slice.Entries) > 0 {\nreturn v.Inboxes[source], nil\n}\ncreditedCount := channel.Inbox.Size - slice.FirstIndex"},
	{"slice certificate unchecked", TagExactlyOnce, "internal/core/ledger/execution/slices.go",
		"findInvalid(batch.items)", "findInvalid(nil)"},
	{
		"outbox released before the credit", TagExactlyOnce, "internal/core/ledger/execution/slices.go",
		"max(channel.Acknowledged, slice.Channel.Channel.Inbox.Size)", "channel.Outbox.Size",
	},
	{
		"nonce not recorded", TagExactlyOnce, "internal/core/ledger/execution/transactions.go",
		"e.accounts.UseNonce(senderIndex, transaction.Nonce)", "protocol.NonceRanges(nil)",
	},
	{
		"stale point unchecked", TagExactlyOnce, "internal/core/ledger/execution/authorization.go",
		"transaction.KeyPoint < keyCount-a.recentKeys.CountKeys(senderIndex)", "keyCount < 0",
	},
	{
		"stale point off by one", TagExactlyOnce, "internal/core/ledger/execution/authorization.go",
		"transaction.KeyPoint < keyCount-", "transaction.KeyPoint+1 < keyCount-",
	},
	{
		"recent keys lost in a rollback", TagExactlyOnce, "internal/core/ledger/recentkeys/recent_keys.go",
		"r.Queue = change.parent", "lostCount := min(change.forgottenCount, len(change.parent))\n" +
			"r.visitKeys(change.parent[:lostCount], 0, r.deleteKey)\n" +
			"r.firstSequence, r.Queue = r.firstSequence+uint32(lostCount*r.segmentLength), change.parent[lostCount:]",
	},
	{
		"recent keys lost in a snapshot", TagExactlyOnce, "internal/core/ledger/manifest.go",
		"recentkeys.NewIndex(genesis, m.keyQueue, coreCount)", "recentkeys.NewIndex(genesis, nil, coreCount)",
	},
	{
		"key conflict reported as not executed", TagExactlyOnce, "lightclient/result.go",
		"if transaction.PaymentKey.IsZero() {", "if true {",
	},
	{"frozen account pays", TagExactlyOnce, "internal/core/ledger/execution/controls.go", "return ErrFrozen", "return nil"},
	{"limit ignores amounts", TagExactlyOnce, "internal/core/ledger/execution/controls.go",
		"controls.RecordSpending(blockTime, amount)", ""},
	{
		"operating key replaces itself", TagExactlyOnce, "internal/core/ledger/execution/controls.go",
		"case kind == protocol.KindSetAccountKeys, kind", "case kind",
	},
	{
		"change of keys resets the day's count", TagExactlyOnce, "internal/core/ledger/execution/controls.go",
		"controls.Quorum, controls.DailyLimit = settings.Quorum, settings.DailyLimit",
		"controls.Quorum, controls.DailyLimit, controls.Spent = settings.Quorum, settings.DailyLimit, 0",
	},
	{"allowance ignores a new day", TagExactlyOnce, "protocol/controls.go", "if computeDay(blockTime) != s.Day {", "if false {"},
	{"spending carries into a new day", TagExactlyOnce, "protocol/controls.go", "s.Day, s.Spent = day, 0", "s.Day = day"},
	{"capture replayed", TagExactlyOnce, "internal/core/ledger/execution/captures.go",
		"e.accounts.ModifyRecord(open.slotIndex).HighestNonce = transaction.Nonce", ""},
	{"capture after the expiry", TagExactlyOnce, "internal/core/ledger/execution/captures.go", " || a.blockTime > open.ExpiresAt", ""},
	{"capture by any key", TagExactlyOnce, "internal/core/ledger/execution/captures.go", " || open.CaptureKey != transaction.Key", ""},
	{"captures forget their sum", TagExactlyOnce, "internal/core/ledger/execution/captures.go",
		"e.storeAuthorization(open.slotIndex, open.Authorization)", ""},
	{"payer releases a hold", TagExactlyOnce, "internal/core/ledger/execution/holds.go",
		"open.IsReserved && e.version.Header.Time <= open.ExpiresAt", "false"},
	{"rollback keeps an attachment", TagExactlyOnce, "internal/core/ledger/accounts/attachments.go",
		"slices.Clone(extended.Attachment)", "slices.Clip(extended.Attachment)"},
	{"order replayed", TagExactlyOnce, "internal/core/ledger/execution/controls.go", "order.Nonce != controls.OrderCount+1", "false"},
	{"wallet ignores its checkpoint", TagLightClient, "lightclient/balance.go", "case checkpoint.Height == 0:", "case true:"},
	{
		"account proof for any address", TagLightClient, "protocol/account.go",
		"p.Account.Address != address || p.Link.AddressHash != addressHash", "false",
	},
}

// reversionMutations each remove one fix of the restart ceremony. The seeds with profileReversion must catch them.
var reversionMutations = []mutation{
	{"absent nodes passed over", TagFinality, "protocol/ceremony/survey.go", "len(awaited) > 0", "false"},
	{"second tier not surveyed", TagFinality, "internal/core/crosscheck/survey.go", "range response.entries", "range response.entries[:0]"},
	{
		"second tier never covered", TagLiveness, "internal/core/crosscheck/survey.go",
		"!entries[holder{id: id}].isCovered", "true",
	},
	{"no gateway awaited", TagFinality, "internal/core/consensus/witnesses.go", "e.config.GetGatewayResponse == nil", "true"},
	{"copied log trusted", TagFinality, "internal/core/replica/replica.go", "IsCopied: r.origin.isCopied", "IsCopied: false"},
	{
		"buffered slice credited", TagExactlyOnce, "internal/core/crosscheck/abandoned_slices.go",
		"(record.precedesRestart(source) && vote.HeaderHash != record.BlockHash) ||", "false ||",
	},
	{
		"slices of a stalled shard credited", TagExactlyOnce, "internal/core/crosscheck/abandoned_slices.go",
		"vote.Shard != record.Shard && min(vote.View, getViewPosition(c.credited[vote.Shard]).view) < record.view", "false",
	},
	{
		"inbox compared by size", TagExactlyOnce, "internal/core/replica/channel_checks.go",
		"head.Inboxes[shard].VerifyPrefix(remote.Outbox, remainder) != nil", "len(remainder) < 0",
	},
	{
		"abandoned blocks fetched", TagLiveness, "internal/core/replica/replica.go", "r.chain.RefuseAbandoned(r.isAbandonedVote)", "",
	},
	{
		"later epoch ignored", TagFinality, "internal/core/consensus/witnesses.go", "epoch.isSuccessorClaimed = isClaimed",
		"isProved, e.config.ListLaterKeys = false, nil",
	},
}

// scenarioMutations each remove a rule that only a rare order of events needs. The test in each key, with its package, must fail.
var scenarioMutations = map[[2]string]mutation{
	{"../../core/crosscheck", "TestWitnessOfAnAbandonedEpochIsIgnored"}: {
		name: "abandoned epoch witnessed", path: "internal/core/crosscheck/query.go",
		original: "c.isOfAbandonedEpoch(response.header)", replacement: "false",
	},
	{".", "TestCeremonyWaitsUntilTheOtherShardHasExecutedTheOrder"}: {
		name: "order confirmed before its execution", path: "internal/core/crosscheck/executed_orders.go",
		original: "isStalled || record.isListedBy(committed)", replacement: "isStalled || true",
	},
	{".", "TestLostNodeWithViewsAboveTheOrderCreatesNoMoney"}: {
		name: "view of a stalled shard trusted", path: "internal/core/crosscheck/abandoned_slices.go",
		original: "min(vote.View, getViewPosition(c.credited[vote.Shard]).view)", replacement: "vote.View",
	},
	{".", "TestForgottenOrderAheadOfTheClockKeepsCreditsReverted"}: {
		name: "higher order taken for a lower one", path: "internal/core/crosscheck/executed_orders.go",
		original: "FindExecutedOrder(r.hash) != nil", replacement: "GetHighestOrderView(r.Shard) >= r.view",
	},
	{".", "TestSliceAfterAForgottenOrderIsNotCredited"}: {
		name: "branch of a slice unconfirmed", path: "internal/core/crosscheck/source_branch.go",
		original: "executed != nil && !executed.IsSettled", replacement: "false",
	},
	{".", "TestOrderExceedsOneThatOnlyAnotherShardRemembers"}: {
		name: "forgotten order not reported", path: "internal/core/crosscheck/checker.go",
		original: "response.requesterOrder = known.Order", replacement: "",
	},
	{".", "TestShardThatBypassesAnOrderAdoptsItsViewInTheNextEpoch"}: {
		name: "bypassed order not adopted", path: "internal/core/replica/application.go",
		original: "max(tip.RestartView, adopted)", replacement: "tip.RestartView + 0*adopted",
	},
	{".", "TestVoteLogOfAnAbandonedEpochDoesNotStopTheShard"}: {
		name: "later epoch reuses abandoned views", path: "internal/core/consensus/epoch.go",
		original: "max(1, t.RestartView)", replacement: "1",
	},
	{".", "TestVoteLogOfTheEpochAfterAnOrdersClosingBlockDoesNotStopTheShard"}: {
		name: "order of a closing block ignored", path: "internal/core/replica/application.go",
		original: "a.checker.FindClosingOrderView(tip.Certified)", replacement: "0",
	},
	{".", "TestEarlierFinalizationOfAnOrdersClosingBlockIsRefused"}: {
		name: "superseded closing certificate accepted", path: "internal/core/consensus/restart.go",
		original: "|| e.isSupersededClosing(vote)", replacement: "",
	},
	{".", "TestMemberThatLearnsTheOrderAfterItsClosingBlockJoinsTheEpoch"}: {
		name: "late order ignored", path: "internal/core/consensus/epoch.go", original: "e.restartEpoch(now, tip)", replacement: "",
	},
	{".", "TestNodeInstallsNoSnapshotOfAnAbandonedEpochBeforeTheFirstNewBlock"}: {
		name: "snapshot of an abandoned epoch installed", path: "internal/core/crosscheck/bypass.go",
		original: "vote.Epoch > r.Epoch && vote.View < r.view", replacement: "false",
	},
}

// clientMutations are bugs of code that the simulator does not run. The proxies' fault test in package cli must catch them.
var clientMutations = []mutation{
	{
		name: "key count signed without a lookup", path: "client/key_history.go",
		original: "isUsed {\n\t\tpoint = 0", replacement: "isUsed {\nisUsed = false",
	},
	{
		name: "key derived from the content", path: "internal/cli/wallet/proxy/payments.go",
		original: "payment.Key = key.Name", replacement: "payment.Key = string(payment.Reference)",
	},
	{
		name: "other amount taken for the same payment", path: "lightclient/result.go",
		original: "receipt.Amount == amount && ", replacement: "",
	},
	{
		name: "debit reported as final", path: "internal/cli/wallet/proxy/payments.go",
		original: "case result.Status.IsFinal():", replacement: "case result.Status.IsFinal(), result.Status == client.StatusDebited:",
	},
}
