# Every reference scenario after late admission

**Problem.** Admission, the message throttle and the control of shared channels were all replaced after the figures of 7d10bdd. Times are in ms.

## One host

Full-length `peak.yaml`, alternately on an otherwise idle 32-core host. No run had a violation.

| Seed | b029730: job p50 / p99; message p99 | f40269e | Cores per drone, old and new | Cores for the handhelds |
|---|---|---|---|---|
| 15101 | 299 / 594; 238 | 250 / 445; 115 | 0.092, 0.068 | 8.0, 6.4 |
| 15102 | 287 / 533; 221 | 252 / 441; 115 | 0.086, 0.074 | 7.4, 6.9 |
| 15103 | 288 / 529; 203 | 250 / 441; 118 | 0.087, 0.069 | 7.5, 6.5 |

Against 7d10bdd, 25 s runs of 9455956 had a median of 249 to 251 instead of 258 to 272, the same p99 and processor time, 2% fewer syncs and 4 to 7% more bytes written.
In 15 s runs of `capacity.yaml` it had 99.19, 99.44 and 99.80% on time, against 98.74, 99.99 and 99.79%.

## Machines with 8 cores, at f40269e

No run listed a violation. A lag over 20 ms means that a machine was saturated.

| Scenario | Seed | On time | Job p50 / p99 | Refused; after an upload | Failed | Message p99 | In the overload: jobs/s; message p99 | Lag |
|---|---|---|---|---|---|---|---|---|
| capacity | 15044 | 99.92% | 385 / 722 | 56; 7 | 0 | 169 |  | 14.3 |
| capacity | 15022 | 99.97% | 382 / 700 | 17; 1 | 1 | 162 |  | 14.3 |
| city | 15021 | 88.12% | 747 / ∞ | 3783; 221 | 1 | 304 | 655; 327 | 18.9 |
| city | 15031 | 88.52% | 723 / ∞ | 3670; 173 | 1 | 296 | 670; 325 | 17.9 |
| city | 15041 | 88.63% | 730 / ∞ | 3625; 174 | 0 | 296 | 672; 324 | 16.4 |
| corridor | 15033 | 100% | 239 / 398 | 0; 0 | 0 | 201 |  | 2 |
| crash | 15007 | 99.9% | 278 / 526 | 35; 7 | 2 | 161 |  | 13.8 |
| dense | 15024 | 84.1% | 668 / ∞ | 1401; 15 | 0 | 200 | 169; 275 | 4.2 |
| flash | 15005 | 99.98% | 281 / 603 | 8; 1 | 0 | 225 |  | 8.4 |
| hotspot-overload, compressed | 15043 | 98.25% | 283 / ∞ | 839; 85 | 0 | 144 |  | 11.8 |
| hotspot | 15014 | 99.58% | 301 / 1124 | 152; 23 | 0 | 161 |  | 15.1 |
| mixed-faults | 15015 | 99.59% | 274 / 1020 | 142; 113 | 2 | 37830 |  | 10.2 |
| peak | 15001 | 99.94% | 261 / 456 | 21; 2 | 0 | 125 |  | 4.4 |
| peak | 15002 | 99.27% | 283 / 1357 | 257; 64 | 4 | 6677 |  | 35.8 |
| peak | 15003 | 99.86% | 273 / 509 | 52; 10 | 0 | 135 |  | 7.6 |
| capacity at 730 jobs/s | 15023 | 99.84% | 702 / 1256 | 143; 39 | 0 | 201 |  | 23 |
| raw | 15004 | 99.87% | 218 / 390 | 44; 1 | 1 | 168 |  | 16.1 |
| peak, real images | 15034 | 99.99% | 136 / 273 | 2; 0 | 0 | 160 |  | 13.8 |
| reports | 15032 | 99.93% | 284 / 531 | 8; 0 | 0 | 183 |  | 12.8 |
| rough-radio | 15042 | 99.69% | 379 / 1236 | 110; 53 | 3 | 392 |  | 13.3 |
| single-radio | 15006 | 99.62% | 506 / 1251 | 135; 19 | 0 | 182 |  | 4.2 |
| split-custody | 15016 | 99.98% | 276 / 640 | 9; 5 | 0 | 175 |  | 14.6 |
| storm | 15017 | 99.95% | 283 / 542 | 19; 3 | 0 | 173 |  | 13.6 |
| surge | 15011 | 95.11% | 346 / ∞ | 1465; 142 | 0 | 209 | 603; 360 | 14.8 |
| surge | 15012 | 93.72% | 365 / ∞ | 1890; 157 | 0 | 10161 | 560; 16652 | 21 |
| surge | 15013 | 94.27% | 365 / ∞ | 1729; 192 | 1 | 639 | 568; 3038 | 16.9 |

At d5e4089, whose scans have [their drone's priority](scan-isolation.md#the-scans-priority), `surge` finished 630, 648 and 609 jobs/s on seeds 15411 to 15413, with lags of 6 to 13 ms.
Those were other machines, so the gain is not the change's alone. `peak` had 265 / 459 there, and 113 / 216 with real images.

## What became worse

| Figure | 7d10bdd | Now | Evidence |
|---|---|---|---|
| `single-radio`, job p99 | 996 | 1,251 | Other seeds and machines. On one seed the simulator gives 1,018 and 1,100, so part of it is the code. The slowest jobs spend 517 instead of 389 between their scan and their result. I did not find the commit |
| `hotspot`, job p99 in the simulator | 515 | 542 | One seed, 40 s |
| Refusals after an upload in `surge` and `city` | 0.30 and 0.47% | 0.50 and 0.69% | [Late admission](late-admission.md) refuses the jobs that used to fail |
| Message p99 in `surge` | 326 | Up to 12 s | [The throttle](message-throttle.md#releasing-the-senders) |

## The late job in `crash`

Seed 15007 has one late job of 12 on two sets of machines. Its holder was killed 2 ms after the acceptance. The standby took over 0.19 s later, had finished both parts, and repaired its copy.
Its copies were released only after the killed drone had returned, 6 s later. That suggests that the handheld heard no other drone, but I did not read the trace.
