# Bug 310: a flood of messages throttles itself

**Found by** the repair fixer, a model. With messages offered at twice the link's rate, `TestGoodputToOneRecipientIsFlat` missed its limit of 0.65 of the link on 7 of the seeds 1 to 20.

**Cause.** A backlog of messages takes grants as an upload does. The drone's throttle took those grants for congestion, and cut submissions to 5% of the radio to make room for uploads that did not exist.
Deliveries continued until the stored backlog was gone. On seed 14, they then fell from 43 to 5 a second.

**Fix.** The link layer reports whether a radio has carried a transfer in the last minute. If it has not, submissions keep 25%, which fills the radio together with their deliveries and receipts.

| Share of submissions without transfers | Failing seeds of 1 to 20 | Worst goodput | Verdict |
|---|---|---|---|
| 5 to 10%, as before | 7 | 0.38 | |
| No limit | 2 | 0.52 | Rejected: about 100 submissions a second displace the deliveries |
| 25% | 0 | 0.72 | Chosen. The seeds 21 to 60, used for no decision, all pass with at least 0.68 |

**Test.** `simulator.TestThrottleKeepsTheGoodputOfARadioWithoutTransfers` runs three of the seeds that failed.

**Cost.** The first upload after a minute without any can meet five times as many submissions. For a minute after any transfer, the old shares apply, and so does the lower goodput.
A mayday in this flood takes a median of 49 ms instead of 44, and at worst 114 instead of 108, on the seeds 1 to 10.
