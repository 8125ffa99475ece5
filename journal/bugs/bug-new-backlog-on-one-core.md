# Messages seemed to be lost after a flood on one core

**Found by** the jobs fixer, a model. In [a run of 170 nodes on one core](bug-new-bench-misses-withdrawn-jobs.md), only 41,648 of 77,640 acknowledged messages had arrived after a drain of 300 s.

I repeated that command, which offers 160,150 messages, with longer drains and [the fix of link expiry](bug-new-shared-pause-expires-links.md). Each row is one run, at load averages of 20 to 90.
The first two differed threefold while they still had the same conditions, so the rates are rough.

| Run | Result |
|---|---|
| One core throughout | Every message arrived, after a drain of 382 s |
| Four cores from 150 s on | Every acknowledged message had arrived about 35 s later |
| One core, and an eighth of the retry budget's floor rate; stopped after about 200 s | Drones announced 660 times a second instead of 1,800, and messages arrived no faster |
| One core, on an earlier commit without that fix | 139,707 messages had arrived after a drain of 700 s. The count was still rising, and acknowledged ones were still missing |

So the runs that finished lost no acknowledged message, and the overload ended by itself in the first. Each process of 50 handhelds got 7% of the core, and its ticks took seconds.
Retries and detours around these handhelds were most of the drones' traffic: they forwarded 14,000 datagrams a second for 260 deliveries. I did not try to reduce the detours.
The urgent p99 was 240 s, so P5 does not hold on such a host.

**A bug of the testbed.** The second run reported no rejected message, although 10,735 never arrived. Its handhelds had counted exactly that many rejections, and their stores had refused writes.
The load driver recorded a rejection only if `StartMessage` returned it, but a refused write is reported later.

**Fix.** The driver records the later rejection with the message's ID. The report and the independent check count it as rejected, and as offered once.
The independent check had reported 83 gaps behind such messages in a run at 8,000 a second. It now leaves a rejected message out of its stream, unless it was acknowledged or delivered, or a drone had a copy.

**Tests.** `workload.TestRejectionOfAPendingMessageIsRecordedOnce` and `report.TestMessageThatIsRejectedAfterItsSubmissionIsOfferedOnce` fail without the fix. **Cost.** None.
