package api

import "time"

// Limits of one request.
const (
	MaxRequestElements  = 4096    // Transactions in Submit, credits in WatchCredits, and addresses in FindAccounts.
	MaxExchangeElements = 1 << 16 // Without a response in one Exchange. A gateway then stops reading it.
	MaxRequestBytes     = 2 << 20 // Of one encoded request message.
	MaxPageKeys         = 1 << 16 // Payment keys in one ListPaymentKeys.
)

// HeartbeatInterval is the longest time for which a working gateway leaves a stream silent, unless a feed permits more.
const HeartbeatInterval = time.Second
