# The throttle undercut its guaranteed rate on a slow mesh

**Found by** the messages fixer, a model, while checking why ordinary messages wait 15 to 50 s in the [overload trials](bug-310-overload-trials.md).

Those waits need an overload of both jobs and messages. The table has the message p99 in 25 s of `small-host.yaml`, in virtual time, before this fix.

| Load | f086509 | fa08aad |
|---|---|---|
| Normal | 83 ms | 82 ms |
| Five times the jobs | 87 ms | 88 ms |
| The same on 8 Mbit/s access radios | 125 ms | 123 ms |
| The same on 3 Mbit/s mesh links | 97 ms | 97 ms |
| Six times the messages | 84 ms | 85 ms |
| 400 handhelds in one cluster, 48 jobs and 800 messages a second | 83 ms | 82 ms |

**Cause.** Ordinary messages are promised 50 submissions a second or 5% of the access radio. The limit of 5% of a saturated mesh radio had no such floor. On a mesh radio of 3 Mbit/s it allowed 37 messages of 400 bytes a second.

**Fix.** That limit now has the floor.

Seed 18075 then recovered late. The limit ended at once with the shedding of jobs, which let the senders release their backlogs together. It now halves its cost every 2 s.
In 12 runs of that seed with slightly different loss rates, 0 to 12 jobs missed after the overload before the floor, 0 to 17 with it, and 0 or 1 with both changes.

**Cost.** The goodput during the overload was 141 to 150 jobs a second before, and is 130 to 153. The long waits in a double overload remain.

**Tests.** `message.TestSlowMeshLeavesOrdinaryMessagesTheirGuaranteedRate` fails without the floor. `TestSheddingCostEndsGradually` covers the release.
