# A gateway kept the feeds of vanished clients for over 7 minutes

**Found by** an independent test of the gateway at 48128eb.

**How it showed.** Five feeds whose clients had lost their network were still open after 420 s.

**Cause.** A feed's proofs fit the socket's buffer, so no write timed out, and the kernel retransmits for 15 minutes.

**Fix.** On Linux, the API's sockets have a `TCP_USER_TIMEOUT` of 60 s.

**Cost.** A client that acknowledges nothing for a minute must connect again.

**Test.** `TestAcceptedConnectionBoundsItsRetransmissions`.
