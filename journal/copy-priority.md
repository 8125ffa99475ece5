# A priority for late second copies

**Problem.** At its whole load, `wifi.yaml` refused 1.4 to 3.5% of its jobs, while the others had a p99 of 1.4 s. [The time budget](time-budget.md) blamed the capacity of the two wide channels.

The runs are `swarmnet simulate scenarios/wifi.yaml --duration 25s --set drain_s=3`, about 7,400 jobs each. Similar builds differ by about 0.3 points on one seed. A throwaway trace charged each start's wait to its cause.

## Why jobs were refused

Seed 12002, 30 s, at a851817e: 312 of 8,865 jobs.

| Longest stage | Jobs |
|---|---|
| No grant, or a late one, because of the throttle | 171 |
| The same because a copy had waited for 0.5 s | 77 |
| The second copy | 24 |
| The upload, or the wait behind another | 23 |
| Other | 17 |

Four drones refused 62% of them. Each had 5 to 8 jobs a second, and its nearest neighbor 700 to 950 m away. Their uploads took 50 ms and their copies 0.5 to 1.5 s, while a typical copy elsewhere ends long before its scan.
**The channel was not full. It was divided equally,** by one contention window of 255 slots, which in the middle of the area gives a drone a frame every 10 to 20 ms. The throttle then punished the drones that had the least.

## What each change gains

| Step | Seed 12002 | Seed 12003 | Messages delivered a second, seed 12003 |
|---|---|---|---|
| a851817e | 96.95% | | |
| The window halves for each 0.2 s of the oldest waiting job's age | 99.41% | 97.73% | 4,041 |
| The same without any throttle, as a bound | 99.75% | | |
| The throttle starts at 60% busy instead of 40%, and applies at most the neighbors' mean | | 98.77% | 3,903 |
