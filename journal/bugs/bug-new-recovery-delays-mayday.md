# Recovery answers held back a new mayday

**Finder.** An incidents tester, a model, asked what 2,500 recovery requests cost. The model that measured it found the delay.

**How it showed.** A post had 50 open and 300 closed maydays to all hands, and 2,500 waiting requests that named the open ones. The log ran over the real store and event loop, with a simulated inbox and outbox, on a busy host.

| Case | Longest wait of a new mayday | Time for all answers |
|---|---|---|
| Before, with all incidents in the cache | 1.5 s | 181 s |
| Before, after a restart of the post | 10.9 s, in the first pass | 16 answers took 12 s |
| After, after a restart of the post | 0.34 s | 94 s |

After the fix, an acknowledgement took at most 0.32 s more.

**Cause.** The cache held only changed incidents. Each answer therefore read every open and closed mayday with a call of its own, which took about 2 ms, and 16 answers made one pass.
Each change of a mayday read the closed ones again, since they have a repeat state after any recovery. Each answer also encoded all of those states.

**Fix.** These incidents are read in one call and cached. A pass starts no answer after 250 ms. A repeat state is encoded when it is written.

**Wrong guess.** The summary record was the suspect. It reached 3.4 MB, and 20 MB with 300 open maydays, but the store refused no write. My first measurement had no restart, and missed the reads.

**Tests.** `console.TestWaitingRecoveryRequestsDoNotHoldBackANewMayday` and `console.TestMaydaysThatARecoveryOmittedDoNotHoldBackANewMayday` run in virtual time, and failed before the fix.

**Remaining cost.** The post wrote 742 MB for the 2,500 requests, and the answers had 21 MB, of an outbox of 64 MiB. With 300 open maydays an answer had about 36 KB, so about 1,800 undelivered ones would fill that outbox for ordinary messages.
The cache holds 2,048 incidents, and any further maydays are read one at a time. A nearly full disk and the radio were not measured.
