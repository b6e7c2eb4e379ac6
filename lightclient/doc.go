// Package lightclient verifies what untrusted gateways say about a ledger.
//
// The verification rules are plain functions without I/O: VerifyBalance, ClassifyReceipt
// and Evidence.Verify, on top of protocol.Chain. A Client applies them to the responses
// of Providers. It keeps one Checkpoint per shard, follows the chain of stake documents from it, has
// witnesses confirm each new epoch, and replaces a gateway that sends invalid data or none.
//
// The package depends on no node code, no network stack and no cgo. docs/internals/light-client.md
// states the trust assumption and the formats.
//
// # Further rules for witnesses
//
// A false closing header can name the true next document. So the client trusts a page's document without its closing header if a
// gateway of another shard names another header, or if any gateway has proved a later epoch.
//
// The client waits 10 s for enough confirmations, and then asks all remaining witnesses for 10 s more. The wait for a witness starts
// anew after a fallback to HTTPS. A witness's proof of its own history gets 3 s, or 5 s if the checkpoint's committee has no bond, plus
// the time that the source's chain took. A witness that has responded is asked again for every later page, source and open epoch of the
// same wake-up, so a source gains nothing by forking after a true page.
//
// A client that follows an epoch change as it happens asks for a proof only from a witness that names another hash, and waits for such
// a proof only once per gateway.
//
// A stake document that comes from another shard's state has no closing header. If a gateway's newest header is that closing header and
// is over 3 s old, the shard has stalled at the boundary. The client then verifies the chain from the genesis to that header, and has
// witnesses confirm it. It refuses the header if any witness names another, or proves a later epoch.
//
// A stall proof below a verified height is refused. From 5 minutes after EndsAt on, witnesses must confirm every 5 minutes that the
// epoch is open. A header is stale 10 s after the client first accepted its height, which is how a feed detects a stall.
//
// # Gateway lists
//
// Before it adopts a list, the client asks gateways of two other operators for theirs, and takes the newest that carries the union
// changes of all of them. If those conflict, it keeps its list. Before a waking client accepts a chain, it waits up to 3 s for any list
// that the source or a witness has announced, and asks that list's witnesses instead. When its requests fail, the client asks a growing
// number of gateways of any shard, until three operators have stated that they have no newer list.
package lightclient
