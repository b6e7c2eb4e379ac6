// Package retry decides whom to ask for missing data, and when to ask again.
//
// It is deterministic, sends nothing and knows no message format. A caller keeps one Request per missing item, calls
// Fetcher.SelectSources in every tick, and sends its own message to the sources that it returns.
//
// Invariants:
//   - A Request asks no source twice before it has asked every source. So f faulty sources delay it by at most f
//     timeouts, whatever the penalties are.
//   - No timeout exceeds MaxTimeout, so no back-off outlasts a partition.
//   - A penalty lasts at most minPenalty longer than the time since its source's first failure.
package retry
