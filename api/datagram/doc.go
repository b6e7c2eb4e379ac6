// Package datagram defines the UDP transport of the requests of the package single, with which a returning wallet gets its result in
// one round trip.
//
// It is built as Network Time Security (RFC 8915) is. An HTTPS response gives the client a Grant: a key for each direction, and a
// ticket that holds those keys under a key that only the gateway knows. A request carries the ticket and a random exchange ID in the
// clear, and its content under an AEAD that also covers those. A reply repeats the ID, and brings a new Grant in its encrypted part.
// A gateway that cannot open a ticket sends an unauthenticated rejection, which counts only with the ID of an open exchange.
//
// It departs from that RFC in these points:
//
//   - The keys are random and travel in the HTTPS response instead of being exported from TLS, so a reverse proxy can terminate TLS.
//   - A client holds one ticket instead of eight. It reuses that until a reply brings another, which a refusal in an overload does not,
//     and repeats an exchange's ID. So an observer can link those datagrams across a change of address.
//   - A master key seals for an hour instead of a day, so a ticket shows an observer the hour in which it was issued.
//   - A rejection before the first reply ends the exchange at once instead of at the next repetition, because a payer waits. The client
//     then uses HTTPS, and keeps its ticket until that has brought another.
//   - Each Grant has new keys, so a stolen key exposes no earlier exchange.
//   - The AEAD is AES-256-GCM with random nonces, because the standard library has no AES-SIV.
//   - A gateway keeps an exchange until it can push the result. A rising counter keeps a replay from redirecting that push.
//   - A reply can exceed its request. As in QUIC (RFC 9000, section 8), an address gets at most three times the bytes that it has sent
//     until it has echoed a token.
//
// A client without a ticket can send a Query, whose response is public. As in Roughtime, the gateway signs one hash tree of its
// statements to many queries, each with its nonce. It signs with the key of its TLS certificate, so the client trusts a Statement
// exactly as it trusts an HTTPS response.
package datagram
