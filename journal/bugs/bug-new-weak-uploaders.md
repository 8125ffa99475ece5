# Uploads over weak links make a drone refuse a good link's jobs

**Found by** a network tester, a model. While two handhelds uploaded over independent links of 2 Mbit/s, their drone refused all 20 jobs of a handheld with 20 Mbit/s.

**Cause.** Two slow links show the same delays and rates as one slow radio. Both the link layer and the job protocol's meter assumed the radio, and the job that would have corrected them was refused.

**Fix.** A drone admits a job from another handheld as a probe, unless that handheld's latest upload, or a probe of the last 5 s, has failed to raise the total rate.
The link layer raises its estimate when four packets of the new flow pass the queues of the others. The script's jobs now succeed 18 to 20 times of 20.

**Wrong guesses.** The probe alone did not help: the youngest flow gets what the older ones leave, so it timed out before the estimate rose. Ignoring the common delay meanwhile did not help either.
Applied to any number of senders, the fix failed two overload trials and ten more of 200 link seeds. It is therefore limited to three weak senders.

**Tests.** `simulator.TestUploadsOverWeakLinksLeaveTheRadioToAGoodLink` had 0 of 20 successes with two and with three weak links, and now has 20 and 19.
`job.TestOnlyAProbeThatRaisesTheRateIsRepeated` covers the limits on probes.

**Cost.** On a radio that really is slow, a probe wastes airtime. In 24 simulated overloads of one radio of 3 to 12 Mbit/s, 1,698 jobs succeeded instead of 1,713, and all others were refused.

**The fix held only for one open job on each weak link**, as the third tester of the core, a model, found. One weak handheld with four open jobs caused the refusal of 9 to 15 of 15 jobs.
The probe's plan counted every queued byte as a backlog, although the weak links could deliver few of them meanwhile, and it added the time by which those jobs were overdue.
It now counts only what arrives at the measured rate during its own upload.

My first version corrected only the access radio's backlog. It helped in the simulator, but real processes still refused 7 to 15 jobs, because the second copies of the same bytes counted as a backlog of the mesh.
With both corrected, 15 of 15 jobs succeeded in each of five settings, with one to three weak handhelds and two to eight open jobs each.
`simulator.TestSeveralOpenJobsOnEachWeakLinkLeaveTheRadioToAGoodLink` had as few as 0 of 20 successes, and now has 17 to 20.
In 96 simulated overloads of one radio of 2 to 12 Mbit/s, 4,899 jobs succeeded instead of 4,928, and two admitted jobs failed in both versions.

**Not covered.** Four or more handhelds that upload continuously over weak links are still taken for a slow radio.

## A second attempt at four or more uploaders, which changed nothing

The figures are successes among the good link's 20 jobs in the simulator, with one and with four open jobs on each weak link.

| Change | 4 weak links | 5 | 6 | 8 |
|---|---|---|---|---|
| None | 0, 1 | 0, 0 | 0, 0 | 0, 1 |
| A probe beside any number of senders | 0, 5 | 0, 0 | 0, 5 | 0, 1 |
| The link layer's new estimate beside any number of flows | 1, 1 | 0, 0 | 0, 0 | 0, 1 |
| Both | 18, 19 | 20, 20 | 13, 3 | 5, 5 |
| Both, and the other flows' queues must exceed the new flow's whole round trip, which no wrong baseline can hide | 17, 17 | 17, 18 | 5, 5 | 1, 1 |

With both limits lifted, the known-issue test would pass, and so did the ten overload trials of `go test`. The link tests failed no further case on twelve seeds, too few to rule out the earlier ten failures in 200.
I kept neither version. Each only moves the fault to six uploaders, and nothing shows that the first is safe on a radio that really is slow. The stricter one misses the test's limit of 18.
