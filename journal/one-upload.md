# One upload for both copies

**Problem.** A job's input crosses the air twice, once for each drone that stores it. Where neighbors share a channel, airtime is the
limit, and one transmission that both drones receive would save 46% of it.

**What was built.** Commit a99388a has both variants, and 7832f04 removes them. The handheld seals its upload under its beacon key, so
that every neighbor can open it. The first drone acknowledges as usual. The standby only listens, and afterwards asks the handheld for
the chunks that it has missed, about 7%. The packets are either *broadcast*, or sent to the first drone and *overheard*.

Share of jobs on time, and the median in ms, on seeds 1 to 3. The simulator ran the 24 drones of `shared-air.yaml` for 30 s at a constant rate.

| Second copy | 1 ideal channel, 4 jobs/s | 3 ideal channels, 9 jobs/s | One mesh and one access channel, 802.11a, 2 jobs/s |
|---|---|---|---|
| Over the mesh | 77 to 79%; 961 to 1,109 | 91 to 97%; 547 to 667 | 86 to 95%; 681 to 780 |
| The planner's choice, mostly a second upload | 75 to 86%; 738 to 867 | 92 to 98%; 623 to 729 | 71 to 86%; 1,017 to 1,223 |
| Broadcast | 96 to 100%; 411 to 494 | 85 to 93%; 646 to 750 | 54 to 63%; 1,660 to 2,142 |
| Overheard | 96 to 100%; 411 to 494 | 100%; 361 to 388 | 90 to 100%; 664 to 703 |

Over ns-3 at 1 job/s (seeds 11 and 12, about 100 jobs each), the mesh copy had 99 and 100% on time with medians of 304 and 314 ms.
The broadcast had 44 and 58% on time. The overheard upload could not run there.

**Chosen: two transmissions.**

- The broadcast wins only on a single channel whose broadcasts are as fast as its unicasts. At 802.11's 6 Mbit/s, one broadcast takes
  longer than two unicasts. On several channels, the model repeats it on each drone's channel.
- Overhearing wins everywhere, but only in a simulator that I changed to allow it. A UDP socket receives no frame that is addressed to
  another node, so it needs a monitor interface and a second receive path, which nobody can test without radios. Its largest gain also
  assumes that every drone hears all channels. With one mesh and one access channel, the mesh copy takes no access airtime, and the gain is
  4 to 11 points.
- Both let every neighbor read an upload, and forge the handheld's packets. A product version needs a key for each job.

Overhearing is the largest gain that remains for shared air, and worth another try on hardware.

**A wrong guess.** I expected the planner's choice to be at least as good as the mesh copy. In the last column it sent both copies over
the access channel while the mesh channel was idle. It now uses the mesh where no handheld shares that channel.
