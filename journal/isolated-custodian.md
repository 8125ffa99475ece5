# A drone that hears the handheld but no other drone

**Problem.** The requester abandoned an attempt only when no drone answered its queries. A drone that had lost its mesh links still answered, so the
requester waited although other drones were in range. The independent check found it: its first P5 rule had to leave these refusals out.

| Option | Verdict |
|---|---|
| The requester places the job again when the second copy is overdue | It cannot tell a cut-off ingress from a busy one, so under overload it would add uploads to the queue that causes the delay |
| A new message by which the ingress withdraws | Faster by up to 300 ms, but a handheld of the earlier release would ignore it during a rolling upgrade |
| The ingress reports that it cannot finish, in the existing field | Chosen. The requester already counts such a report as no answer |

Simulator, `test/independent/scenario.yaml` with 40 jobs/s and 20 messages/s, seeds 7 / 8 / 9 / 10. The faults choose drones that hold jobs, so each version meets different faults.

| Version | Refused with `upload_timeout` | On time on stable links, % | Slowest success without a handheld restart, ms |
|---|---|---|---|
| Before | 2 / 5 / 2 / 3 | 99.06 / 98.33 / 99.31 / 98.79 | 2,282 |
| An isolated ingress reports that it cannot finish | none | 99.33 / 98.48 / 99.43 / 98.88 | 2,353 |
| The same for a holder without the input | none | 99.10 / 98.54 / 99.43 / 98.89 | 1,711 |

The second change came from the slowest jobs of the first. The planned holder was cut off before it had the input, and the ingress paired with a third drone.
The requester took the ingress for a drone of an abandoned attempt and postponed its takeover by 8 s, and the holder's answers kept it from counting as lost. The job
waited 1.5 s for the holder's reservation to expire.

**Wrong guess.** I expected this to lift the scenario above 99% on every seed. It gains 0.1 to 0.2 points. Most of the remaining late jobs
were open when their own handheld was killed; see [restarts.md](restarts.md).
