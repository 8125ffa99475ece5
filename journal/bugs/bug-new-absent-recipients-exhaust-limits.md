# Absent recipients used up the limits of everybody

**Found by** two core testers, both models. Most cases need a mission with many enrolled handhelds that are switched off.

| How it showed | Cause | Fix |
|---|---|---|
| After 419 urgent all-hands texts of a phone, its handheld refused the owner's mayday | The outbox refused everything at twice its limit of open deliveries, and urgent messages never went to a backlog | They and their repeats go to backlogs at higher limits, and that count refuses no urgent message |
| After 216 all-hands texts, the fifth direct message was refused | Near that limit every stream could have only four messages | The share grows as the recipients get fewer, and direct messages are exempt |
| One phone's urgent messages to one absent handheld filled the outbox | Urgent messages had no share | They start a backlog once the outbox is 7/8 full |
| The drones stored nobody's all-hands message | A drone's open deliveries included team messages, which that limit did not stop, and one sender could take all | Only messages that the byte quota does not cover count. Senders with few deliveries, and urgent messages, have reserves |
| A post that returned got a mayday only after minutes | It shared the sender's 2.5 probes a second with 500 absent handhelds | Reachable recipients have a probe budget of their own. A sender that has to skip probes asks a drone which recipients are reachable |
| A mayday did not cross a partition | 110 urgent all-hands texts for 1,250 absent handhelds had filled the ferry. Ordinary ones could take its urgent reserve too | A ferry keeps 4 MiB for senders that have little on it, and 4 MiB for recipients that are behind a partition |

**Rejected.** More probes would only move the limit: 2,500 absent handhelds would need hundreds a second.

**Cost.** Two new datagram kinds, and one small query every 2 s from such a sender. An urgent message in a backlog stays `queued`, unless it is a mayday, whose repeat is stored. A drone still
refuses all-hands maydays beyond 524,288 open deliveries, and their sender then delivers them.

**Tests.** Those in `message/absence_test.go` from `TestUrgentMessagesToAnAbsentRecipientLeaveTheOutboxToOthers` on. Each fails without the fix.
