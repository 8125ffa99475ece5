# Two tests failed now and then, and the product was right

## The page that showed no mayday

**Found by** CI, in 2 of about 49 runs of "without coverage, refuses scans, retries each once, and shows who lacks a mayday". The page of h15 showed no "MAYDAY h6" for 60 s, although the mayday was delivered to all.

**Wrong guess.** It was taken for a missed alarm after the drones' restart, and 160 probes of the handhelds' alerts found nothing.

**Cause.** An earlier test of that file leaves a mayday of h9 open. The banner names the nearest unseen mayday, in steps of 100 m, and counts the others. The demo's rescuers walk, and from about 40 to 110 s after the start
h6 is over 600 m from h15 while h9 is not. Only a slow run reaches the test that late. With a delay of 50 s, the banner read "MAYDAY h9 · 580 m E (+1 more)".

**Fix.** The earlier test closes its mayday. The later one is unchanged, and passes with the same delay.

## The kill that hit no job

**Found by** CI: `TestJobSurvivesTheKillOfItsLeaseHolder` counted no affected job.

**Cause.** The test assumed that a scan takes a second. Two drones share it, so it takes 0.56 s, and the launcher selects the holder from a status that is some milliseconds old. On a stalling host the kill came after the job's end,
or before its handheld had heard of the acceptance, or found no holder. With random stops of its processes, 150 ms on average, 4 of 48 runs had no affected job. None of them broke a promise.

**Fix.** The jobs now arrive in the first 2.1 s and take 6 s, and the kill comes at 4.5 s. The assertions are the same. With the same stops, 48 of 48 runs pass.
