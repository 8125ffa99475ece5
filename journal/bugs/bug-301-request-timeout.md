# Bug 301: repeated requests fill a narrow link for ever

**Found by** the network tester, a model. Messages needed half of a 1 Mbit/s link between two drones. After one cut of 12 s, only 59 to 95 of 133 arrived, with about 100 duplicates.

**Cause.** A recipient timed its requests by its own link. The relay's queue held 4 s, so each request expired while its answer waited, and each repeated request added a further copy.

**Fix.** An answer to an expired request proves that the timeout was too short. The recipient then waits twice that answer's latency for this holder, up to 16 s, and shortens the wait by an eighth with
each timely answer. Urgent and ordinary requests are timed apart. The script now delivers 133 of 133, with 6 duplicates.

**Rejected.** Doubling the timeout at each expiry, as TCP does, would also slow the recovery from plain loss, which is the common case on links that last 40 s.

**Test.** `message.TestBacklogBehindANarrowRelayLinkClearsAfterAnOutage`. At 480 kbit/s it had 62 duplicates and did not clear; it now has 9.

**Cost.** If an answer is lost on a path that has just been slow, its request is repeated later than before.

## Second copies on the narrow link

A later tester, a model, saw the script fail in 3 of 7 runs. Further runs failed 4 of 18 times, and 1 of 10 times at fa08aad.
Traces showed the link at about 70 to 100% of its capacity without any backlog, where the messages need 54%. The relay chooses its custody partner without regard to the rate,
so second copies cross the narrow link too. The outage's backlog then drains slowly or not at all.

**Attempt.** Lowering by 0.2 the score of a link with under a sixth of the best rate passed the script 14 times of 14. It was not kept, because overload trial 1 then missed its limit
on recovery, with 588 of 630 jobs on time.

**Fix.** The network fixer, a model, restored that change and traced the miss. It is no late recovery: all 42 misses are upload timeouts on a mesh of 3 Mbit/s, spread over the whole 31 s,
and the run without an overload has 26. With six slightly different loss rates, 95.1 to 96.7% of those jobs were on time before (mean 95.8%), and 94.9 to 96.8% with this change and
[that of the directory](bug-new-stale-directory.md) (mean 95.7%). The trial allows a difference of 1%, which is less than that spread. It fails with this change alone and passes with both,
by chance, so another change can fail it again. Its limits and seed are unchanged. Of the new seeds 52000 to 52059, the same three fail with and without this change.

The script passed 10 of 10 runs, nine of them with all 133 messages. Beside them, the earlier code passed 8 of 9, one with all messages.

**Test.** `custody.TestSecondCopyAvoidsANarrowLink`. **Cost.** A partner's link can be up to 0.2 less durable than a narrow one that was passed over.
