# A TAK device that connected late missed a request or a withdrawal

**Found by** an independent test of the clients and connectors.

**How it showed.** An open CASEVAC request arrived after its stale time as an expired, temporary marker. A device kept the chat of a finding without a position that was withdrawn while it was disconnected.

**Cause.** The gateway removed `archive` from every stale marker, and sent the ends of such findings only on a running connection.

**Fix.** An open request whose stale time is over gets the default lifetime, and keeps `archive`. The gateway stores the IDs of the last 500 findings that it sent as chat, and a new connection gets their withdrawals. Sending all withdrawals would announce findings that no device had.

**Cost.** One more listing for each connection, and a synced write of at most 500 ms before the chat of new findings. Neither was timed.

**Tests.** `tak.TestOpenCasevacRequestDoesNotExpire` and `tak.TestReconnectionGetsTheWithdrawalOfAFindingThatWasSentAsChat`.

**Open.** Another marker that its sender had archived still arrives expired after its stale time. The closure of a finding without a position has no chat of its own.
