# Bug 624: a mayday does not take a path that exists

Independent tests of delivery and of congestion found seven cases on real processes. The invariant: a mayday or an urgent message takes any path that exists.
No packet has changed. The tests are in `internal/testbed/simulator/mayday_path_test.go`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 4 to 7 of 12 handhelds stayed on two cut-off drones, and the post lacked their maydays | Only a drone that reached no other caused a scan | `access/partition_search.go` | `TestMaydayReachesThePostInEitherPartition`, `TestIdleHandheldsLeave…` |
| A carried text stopped at a drone without a neighbor | With any drone, a carrier ignored the recipients | It delivers each parcel that two submissions have not released | `TestCarrierDeliversParcelsThatALoneDroneRefuses` |
| A medic beside a carrier lacked a mayday to all hands | Only posts got such a parcel | All peers get it once its source is out of reach | `TestCarrierGivesAMaydayToAllHands…` |
| An urgent text behind 16 ordinary ones had no carrier | Predecessors and urgent messages shared 16 slots, on the sender and on the carrier | Separate limits on the sender. A carrier's limit for one sender follows its free slots | `TestCarrierTakesUrgentMessagesBehindABacklog` |
| A post confirmed a parcel and never showed it | The parcel was opened once, and waiting counted only with a drone | It is opened until the inbox has it, also after a restart, and that time counts | `TestCarriedMessageIsShown…` |
| The sixth handheld of a chain had no link | The fifth called itself full | It takes links, and offers the highest cost, which attracts only handhelds without a path | `TestMaydayFromBeyondTheLastRelay…` |
| A picture stayed on its sender beside its recipient | Only a failed submission started announcements | Waiting uploads are announced if a recipient is a direct peer | `TestPictureReachesADirectPeer…` |

## Options and wrong guesses

- **Searching only from a small partition** misses equal halves, and a post in the smaller one. An unanswered message is therefore a second trigger. Searching only for messages would leave a post on two drones, so both exist.
- **One sweep of all channels** takes about 4 s, which outlasts the parking of datagrams. The search returns to the drone after each channel.
- The first version ended a search when the recipient was no longer silent. Each return to the drone resets that silence, so the search never passed its second channel. The need now lasts 5 s.
- **Every carrier giving a parcel to every peer** costs n² parcels in a crowd. A carrier leaves that to the handheld from which it has the parcel, while that is in reach.

## Cost

A search takes a handheld off its drone for about 0.8 s on each other channel. A fleet of which more than half is enrolled but on the ground causes one after 8 s, and at growing intervals up to 5 minutes.
With all drones reachable there is none. Posts and gateways [search less](bug-624-search-delays-maydays.md). In the three tested layouts, the post has all 8 maydays after 11, 12 and 32 s.

`TestRandomCarriedMessagesTakeAnyPathToThePost` draws backlogs, restarts and paths.

## Open

- **A gateway on a channel with radar detection is still not found** (`TestKnownIssueGatewayOnARadarChannelIsNotFound`). No fix was built. The caller may not send there, so only periodic visits of every idle
  handheld to the meeting channel could find it, at about 0.8 s each. `field/wifi` refuses such channels for the access radio, so only the model has the case.
  The caller spends about a quarter of its time on that channel, so finding it within 30 s would take a visit every few seconds, of every handheld on four of eleven channels.
- **Two radios of which one only sends and the other only receives give no link** (`TestKnownIssueOneWayRadiosGiveNoLink`). No fix was built. A node never hears the address to which it could send, and the frozen packets do not carry it.
  Broadcast data would make every other neighbor ask for a new handshake. Deriving the address from the other subnet is untried, and needs a link that answers elsewhere than to a packet's source.
- [Handhelds of a crowd](bug-624-crowd.md#open) can fail to join a drone for many seconds.
- Messages from others to a handheld beyond four relays wait until it has a path again. A sender that has a lone drone gives no parcels to carriers.
