# A repeat after a disk loss that nothing shows

## The problem

A blank disk flagged a possible repeat only if a drone in reach had the lost disk's receipt or run. Otherwise the message came again with no mark.

## The two cases cannot be told apart

A message is stored on the drones D and E, and E is then cut off. In one history the recipient takes it from D and loses its disk. In the other the recipient has never run.
In both it starts on a blank disk, with the same credentials, and meets only E. E has had the same inputs in both, so every packet to the recipient is the same, and so is its answer.
It can wait for D, but D may be lost. So every design either leaves a repeat unmarked, or marks a new message on a first start.

## Options

| Option | Verdict |
|---|---|
| Treat a blank disk as a lost one | Rejected on paper. A flagged entry is beside the list, so a first start with no fault would hide its waiting messages to all hands from a program that reads only `deliveries` |
| Mark every message that is older than the disk | Rejected. A backlog whose holders are in touch with each other has not been delivered, apart from a receipt that was lost with the disk |
| **Keep the entry in the list, and mark it** | Chosen. The mark goes to what is older than the disk and comes from a holder that is out of touch. Neither history loses anything |

The disk records the time of day of its first start, so the mark outlasts a restart. That compares two clocks, but only selects a label. No packet changed; the lineage's record grew by one number, and a marked entry by two bytes.
`TestUnwitnessedDiskLossMarksARepeatInTheList` runs both histories, and expects the same inbox.
