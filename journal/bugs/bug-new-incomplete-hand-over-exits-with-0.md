# A drone exited with 0 although it had the only copies

**Found by** the core tester, a model, as a suspicion: one run on 2 Mbit/s links lost 429 of 3,522 stored deliveries after orderly stops and wipes.

**How it showed.** Two drones held 200 texts of 40 KB, which need over 30 s on such a link. Each was stopped, exited with 0 after 10 s, and was wiped. Only 114 texts arrived.
The only sign was a warning in the log. The docs did not say what follows from it, and `/healthz` ends with the process.

**Cause.** The timeout of the hand-over stopped the process without an error.

**Fix.** The drone exits with 1, and its error gives the count of copies and says to keep the data directory. The same script wipes a drone only after the status 0, and otherwise
restarts it. Each drone then needed four stops, and all 200 texts arrived.

| Option | Why not |
|---|---|
| Fail only for copies without a confirmed partner | Two partners that are stopped together would both exit with 0 |
| Go on while copies still move | An upgrade is documented to take 10 s, and the service manager kills the process after 20 s. An isolated drone would still need the status |

**Cost.** A stop of the whole swarm with undelivered messages, or of one of only two drones, now leaves the service `failed`. A restart is not affected.
`systemctl stop` returns 0 either way, so the operator has to read the status or the log.

**Test.** `field.TestStopAbandonsTheHandOverAfterTenSeconds` had required no error. It now requires this one, with the same limit of 10 s.

**Cameras.** The next tester, a model, noted that a camera drone exits with 0 while its camera has pending jobs. The status stays as it is, and the manual now says what it covers.
A camera submits images until the process ends, and a draining drone scans none, so a status that counted them would be 1 at nearly every stop of a recording drone, however often it is repeated.
