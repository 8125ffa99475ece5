# Clients lost messages in silence

**Found by** two independent tests of the connectors and clients.

**How it showed.** Urgent chat that the TAK gateway wrote during a Wi-Fi outage of 8 s reached no device. `inbox --follow` printed nothing for good after the handheld got a new certificate. With dropped packets, `send --mayday` printed nothing, and sent at 69 s after an outage of 40 s.

**Cause.** The gateway took any event or FIN as the receipt of all that it had written, although the device had queued it during the outage. The client retried a certificate error like an outage, reported neither, and left dialing and retransmission to the kernel's backoff.

**Fix.** The gateway saves a cursor only when the device's kernel has acknowledged the bytes before it (`TCP_INFO`), and an event is then read on a connection that is still open. The client bounds the dial (4 s), the TLS handshake, unacknowledged bytes and keepalive probes (5 s). `RetryUntilAvailable` is the one unbounded retry: it reports an outage and its end, and returns a certificate error.

**Options.** Repeating the last minutes of chat on each connection would repeat messages on a second device. Waiting for an empty send queue could starve on a busy connection, so the gateway keeps stream offsets. `TCP_USER_TIMEOUT` also ends a connection whose peer does not read, so bodies above 32 KiB go without it.

**Cost.** One `getsockopt` for each event of a device, and a keepalive probe every 2 s on an idle client connection. Neither was timed. A command now exits with 5 in an outage that it used to wait out in silence, except [`send --mayday`](bug-662-mayday-gives-up.md).

**Tests.** `tak.TestChatOfAnOutageReachesTheNextConnection`, `client.TestDroppedPacketsEndACallBeforeTheSilenceTimeout`, `cli.TestFollowReportsAnOutageAndItsEnd` and `cli.TestFollowEndsOnAnUntrustedCertificate`.

**Open.** An outage during the upload of a large body, or outside Linux during any request's transmission, is left to the kernel and the silence timeout. The macOS query of acknowledged bytes is compiled but was not run.
