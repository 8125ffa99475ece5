# 668: A device misstated its condition

**Found by** a new user's trial, and an independent test of access rights.

| How it showed | Cause | Fix |
|---|---|---|
| A drone that was switched on while disarmed took work, and never said `handed over` | The hand-over needed an earlier arming in the same run | It hands over whenever its autopilot reports that it is disarmed. `autopilot.ground_test` restores the earlier rule |
| A revoked drone showed only that it had no link | Only a handheld's message endpoint set the fault | The bulletins' replicator sets `revoked` on a drone |
| `--json` printed DEL and the C1 controls | `encoding/json` escapes only C0 | `safejson` escapes them and the bidirectional controls, for every `--json` and for a scan's GeoJSON |

**Options.** Correcting the documents would have kept ground tests as they were. But after each battery swap, the crew would still wait for `handed over` in vain, and a spare that is switched off again
would take copies with it. A drone that has not heard its autopilot still works, because a broken cable must not remove it from the swarm.

**A regression,** found by an independent check: an autopilot that fell silent between its boot and the arming left its drone in the hand-over for the whole flight.
"Not yet armed" now needs a current heartbeat. A landing still outlasts the silence, because a battery swap causes one. `TestAutopilotThatFallsSilentBeforeTheFirstArmingEndsTheHandOver` shows both.

**Cost.** A swarm that is entirely on the ground stores nothing without the setting.

**Tests.** `TestDisarmingStartsAHandOverUntilTheNextArming`, `TestRevokedDroneShowsAFault`, `TestJSONOutputHasNoControlCharacters` and `safejson`'s. The heartbeats of the tests' flying drones now say "armed".

## Open

The other rows under "Devices" in the known issues.
