package health

// Conditions of a shard. docs/operate/monitoring.md lists every code of this file.
var (
	CodeQuorumLost = defineCode("quorum_lost", SeverityStall, "the members that can vote hold at most 2/3 of the stake",
		"Restore the members that are not voting. No setting lowers the threshold.")
	CodeStalled = defineCode("stalled", SeverityStall, "the shard certifies no block, although a quorum reports that it can vote",
		"Check the links between the members, and their logs.")
	CodeSlowMembers = defineCode("slow_members", SeverityWarning, "the members that keep up are no quorum without the largest of them",
		"Give the members that trail more CPU time. One failure would make the shard depend on them.")
	CodeBlockTimeAhead = defineCode("block_time_ahead", SeverityWarning, "the shard's block time is ahead of this node's clock",
		"Synchronize all clocks with UTC. The block time waits for them, which does not stop the shard.")
)

// Conditions after the loss or rollback of a shard's disks.
var (
	CodeFork = defineCode("fork", SeverityError, "the shard has two certified histories, so this node has halted",
		"Keep every disk of the shard as it is, and follow 'A fork' in the recovery guide.")
	CodeForgery = defineCode("forgery", SeverityError, "a quorum has certified a forged transaction, so this node has halted",
		"Keep every disk of the shard as it is, run nalora audit on this node, and tell the union.")
	CodeBlocksMissing = defineCode("blocks_missing", SeverityStall, "a certificate names blocks that no reachable node has supplied",
		"Start a validator or gateway that stores them. The shard does not continue without them.")
	CodeVoteLogsLost = defineCode("vote_logs_lost", SeverityStall, "the reachable complete vote logs hold less than 1/3 of the stake",
		"Start the members whose signer directory is intact. If none will return, follow 'The restart ceremony' in the recovery guide.")
	CodeOffsiteGatewayBehind = defineCode("offsite_gateway_behind", SeverityWarning, "the off-site gateway lacks recent final blocks",
		"Start that gateway, or check its CPU, disk and link. Until it has caught up, the shard does not survive the loss of its site.")
	CodeRestartPending = defineCode("restart_pending", SeverityWarning, "the restart order has not taken effect",
		"Read the details in 'nalora validator status', and see 'The restart ceremony' in the recovery guide.")
)

// Conditions of a node's relation to its peers.
var (
	CodeCutOff = defineCode("cut_off", SeverityUnready, "no member of the committee reports to this node",
		"Unless peer_incompatible is reported too, check the network, and that its peers list a gateway in followers. "+
			"If all seeds are gone, replace them by GET /seeds of a running node.")
	CodePeerIncompatible = defineCode("peer_incompatible", SeverityWarning, "a peer shares no protocol version or has another network ID",
		"Install the current release on the older node. If both have it, compare their genesis files.")
	CodeBehind = defineCode("behind", SeverityUnready, "the node lacks the shard's recent blocks",
		"If the lag does not shrink, check the node's CPU, disk and links.")
	CodeClockOffset = defineCode("clock_offset", SeverityWarning, "the clock differs from the committee's by more than 1 s",
		"Synchronize the clock with UTC. If it is correct, the other members' clocks are wrong.")
)

// Conditions of a validator.
var (
	CodeRecovering = defineCode("recovering", SeverityUnready, "restart recovery has not finished",
		"It needs replies from voting members with 1/3 of the stake, or from members with more than 2/3 and a gateway, "+
			"the off-site one if there is one. Start those that are down.")
	CodeNotVoting = defineCode("not_voting", SeverityUnready, "the member has voted for none of the recent blocks",
		"Check its CPU, disk and links to the leaders, and its log for rejected proposals.")
	CodeClockBehind = defineCode("clock_behind", SeverityError, "the clock is too far behind the committee's to vote for its blocks",
		"Synchronize the clock with UTC. If it is correct, the other members' clocks are wrong.")
	CodeKeyMissing = defineCode("key_missing", SeverityError, "the consensus key of this epoch is missing",
		"Restore signer/consensus.key and restart, or run 'nalora validator rotate-keys'.")
	CodeNextKeyMissing = defineCode("next_key_missing", SeverityWarning, "the consensus key of the next epoch is missing",
		"Run 'nalora validator rotate-keys' with this node's configuration.")
	CodeKeyNotErased = defineCode("key_not_erased", SeverityWarning, "a superseded consensus key cannot be erased",
		"Make the key files in signer/ regular files that the node's user can write.")
	CodeDuplicateProcess = defineCode("duplicate_process", SeverityError, "two processes run with these keys, and only one votes",
		"Stop one of the two processes for good.")
	CodeEjected = defineCode("ejected", SeverityError, "the validator was ejected for conflicting votes, and forfeits its bond",
		"Stop any second process with its keys. To join again it needs a new admission and a new bond.")
	CodeNotRegistered = defineCode("not_registered", SeverityUnready, "the validator is neither a member nor a candidate",
		"Run 'nalora validator join'. If it has left, stop it once 'nalora validator status --can-stop' succeeds.")
)

// Conditions of a node's configuration and storage.
var (
	CodeConfigNotApplied = defineCode("config_not_applied", SeverityWarning,
		"the configuration file differs from the running configuration",
		"Correct the file if it is invalid. Keys other than followers and seeds need a restart.")
	CodeWriteFailed = defineCode("write_failed", SeverityError, "a write to the disk failed",
		"Free space or repair the disk. The node resumes by itself.")
	CodeDataDamaged = defineCode("data_damaged", SeverityWarning, "stored data is damaged",
		"Check the disk. The node recomputes the data or fetches it from its peers.")
	CodeDataLost = defineCode("data_lost", SeverityWarning, "no reachable node has a copy of damaged data",
		"Start a node of the shard that stores it. The node keeps asking.")
	CodeArchiveFailing = defineCode("archive_failing", SeverityWarning, "a copy of the archive cannot be written or verified",
		"Restore the store that the details name. The node keeps its data until two copies are verified.")
	CodeDiskFilling = defineCode("disk_filling", SeverityWarning, "the disk budget will be reached within 14 days",
		"Give the node an archive with two working copies, or a larger disk and disk_budget_mib.")
	CodeDiskBudgetReached = defineCode("disk_budget_reached", SeverityWarning, "the disk budget has no room for new transfers",
		"Restore or configure the archive, or enlarge the disk and disk_budget_mib. Transfers resume by themselves.")
	CodeHistoryMissing = defineCode("history_missing", SeverityWarning, "old blocks or receipts are missing",
		"The node fetches them from its peers. If that makes no progress, start a node that stores them.")
)

// Conditions of a gateway.
var (
	CodeCatchingUp = defineCode("catching_up", SeverityUnready, "the gateway has not reached the shard's newest block since its start",
		"Wait while its height grows.")
	CodeTooFewGateways = defineCode("too_few_gateways", SeverityWarning, "the failure of one gateway would stop clients' results",
		"Have the union publish a gateway list with the gateway or the operator that the details ask for.")
	CodeCertificateExpiring = defineCode("certificate_expiring", SeverityWarning, "the TLS certificate expires soon",
		"Renew the files of gateway.tls_certificate and gateway.tls_key. They are loaded without a restart.")
	CodeCertificateInvalid = defineCode("certificate_invalid", SeverityError, "the TLS certificate has expired or is not yet valid",
		"Renew the files of gateway.tls_certificate and gateway.tls_key. They are loaded without a restart.")
	CodeCertificateUnreadable = defineCode("certificate_unreadable", SeverityWarning,
		"the TLS files cannot be loaded, so the previous certificate stays in use",
		"Correct the files of gateway.tls_certificate and gateway.tls_key.")
)
