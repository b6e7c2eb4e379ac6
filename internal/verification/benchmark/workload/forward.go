package workload

// FindForwarders returns the senders of the forwards among rows.
func FindForwarders(rows []Row) (forwarders AccountSet) {
	for index := range rows {
		if rows[index].Kind == KindForward {
			forwarders.Add(rows[index].Sender)
		}
	}
	return forwarders
}

// FindFundingRows maps the index of each forward among rows to that of the newest earlier transfer or forward to its sender, or to -1.
func FindFundingRows(rows []Row) map[int]int {
	forwarders := FindForwarders(rows)
	if forwarders.Count() == 0 {
		return nil
	}
	fundingRows, newestCredits := map[int]int{}, map[uint32]int{}
	for index := range rows {
		row := &rows[index]
		if row.Kind == KindForward {
			fundingRows[index] = -1
			if credit, exists := newestCredits[row.Sender]; exists {
				fundingRows[index] = credit
			}
		}
		if (row.Kind == KindTransfer || row.Kind == KindForward) && forwarders.Contains(row.Recipient) {
			newestCredits[row.Recipient] = index
		}
	}
	return fundingRows
}

// groupForwarders joins the sender of each forward with that of its funding row, and maps each account to its group's first.
func groupForwarders(rows []Row) map[uint32]uint32 {
	leaders, fundingRows := map[uint32]uint32{}, FindFundingRows(rows)
	findLeader := func(account uint32) uint32 {
		leader := account
		for parent, exists := leaders[leader]; exists; parent, exists = leaders[leader] {
			leader = parent
		}
		for account != leader { // This keeps later searches short.
			account, leaders[account] = leaders[account], leader
		}
		return leader
	}
	for index := range rows { // The order of a map would differ between hosts.
		if funding, isForward := fundingRows[index]; isForward {
			if forwarder, payer := findLeader(rows[index].Sender), findLeader(rows[funding].Sender); forwarder != payer {
				leaders[forwarder] = payer
			}
		}
	}
	for account := range leaders {
		findLeader(account)
	}
	return leaders
}
