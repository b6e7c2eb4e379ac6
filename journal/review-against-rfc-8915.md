# Review of the ticket protocol against RFC 8915

**Problem.** The protocol's author had [compared it with the text](datagram-admission.md#the-review-against-rfc-8915), and [another reviewer](review-of-tickets-and-signatures.md) only from memory.
A third, who had not written it, compared c15db8ef with sections 5, 6, 8 and 9. The text was draft 28 from its authors' repository, which became the RFC, so the final editing was not compared. All verdicts are model-labelled.

| Section | Subject | Verdict, by reading |
| --- | --- | --- |
| 5.1 | A key per direction, exported from TLS | Two keys, but random and sent in the response. A listed departure. |
| 5.3, 5.7 | A random ID of 32 bytes, authenticated, and in every response | Holds, also for rejections |
| 5.4, 5.7 | The cookie is opaque, authenticated and clear in a request, and encrypted in a response | Holds |
| 5.6 | The AEAD covers all before it, with a unique nonce | Holds, with random nonces of 12 bytes. Nothing follows the ciphertext. |
| 5.7 | A response needs an outstanding ID and the right key | Holds |
| 5.7 | Avoid reusing a cookie | **The departure was wider than listed:** a refusal in an overload brings no ticket either. Now listed. |
| 5.7 | After a rejection, wait until the next poll for an authentic response | **An unlisted departure**, which the author's table records as fixed: before the first reply, a rejection ends the exchange at once. Whoever can forge one is on the path, and can drop the reply too. Now listed. |
| 5.7 | Keep the cookie until a handshake succeeds, and store it | Holds |
| 5.7 | A handshake discards all older cookies | **A bug**, below |
| 6 | Key ID, nonce and ciphertext; rotation and erasure | Holds. The AEAD does not resist a repeated nonce, which is listed. Erasure replaces the file, and does not overwrite its blocks. |
| 8.2 | Remove a compromised master key | Documented, but **the stated bound did not hold**, below |
| 8.3 | Forged rejections load the handshakes | Each costs at most the HTTPS request that the payment would otherwise have been. Unlike in the RFC, both share one process. |
| 8.4 | No amplification | Three times the bytes, which is listed. A change of address resets the allowance, and a token covers the ID, the address and the port. |
| 8.5, 8.6 | Certificates without a clock; delayed packets | The client uses the usual TLS verification. The use of a reply's time was not traced. |
| 8.7 | No fallback to an unprotected protocol | Holds: the fallback is the gateway's HTTPS URL |
| 9.1 | Unlinkability | **Unlisted:** the clear key ID changes hourly, so a ticket shows the hour of its issue. Now listed. |
| 9.2 | Confidentiality | Only the type, the ID and the ticket are clear. Requests have one size, but a reply's size shows its kind. |

## The bug: a session had no end at the client

The documentation said that a thief of a grant or of `ticket-keys` follows a client until its next handshake. Three things made that wrong. None lets the thief forge a result, but the thief reads the payments and counts as a witness.

| Fault | Since 101d8d71 |
| --- | --- |
| Only the gateway ended a session after 30 days, so a thief who replied in its name could renew without end. The second review had suspected that. | The client stores the time of the handshake, and applies the same bound. |
| A handshake asked for a grant only if the last *renewal* was a day old, so an active client's handshakes replaced nothing. | It asks if the *session* is a day old. |
| The reply to an exchange of the old session overwrote the grant of a handshake that had ended meanwhile. | Its grant is ignored. |

`TestRenewalsPostponeNeitherTheNextGrantNorTheEndOfASession` covers the first two, and `TestReplyOfAnEarlierSessionDoesNotReplaceTheGrantOfAHandshake` the third. Reverting any one of the three fails its test.

## Fuzzing

Each fuzzer ran twice for 120 s on two cores, and found nothing. The parsers are those of 101d8d71.

| Fuzzer | Inputs with the default time for minimizing, on a starved machine | With `-fuzzminimizetime 20x` |
| --- | --- | --- |
| `FuzzRequest` | 15,934 | 1,025,194 |
| `FuzzReply`, which includes grants | 214,211 | 889,175 |
| `FuzzAttestation` | 63,125 | 682,667 |
| `FuzzTicket`, which includes the key file | 1,428,639 | 2,045,568 |
