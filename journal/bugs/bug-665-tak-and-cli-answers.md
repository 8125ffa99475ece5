# 665: TAK and the command line gave a wrong position, recipient or finding

**Found by** independent tests of the connectors and of file formats.

| How it showed | Cause | Fix |
|---|---|---|
| The end of an old connection moved the rescuer to the handheld | Any session cleared the position | The gateway keeps one report for each device, and publishes the latest current one. A second device without a fix no longer clears it either |
| A chat that was delivered after a reconnection got no mark | The waiter belonged to the session | The pending marks are in the handheld's store, by device, until the device confirms one as it does chat |
| A reply to an outsider went to the own team | Every channel was shown in the device's one team room | That room has only what a member sends to the present team. Other channels' messages are direct chat |
| Two findings shared a marker | The UID had only the handheld and the client's job ID | A finding whose UID is taken uses its incident's ID |
| A post could not send a marker of over 4 KiB | That is the limit of the all-hands channel | It goes to the handhelds as recipients, and its event keeps the scope of all hands. Beyond 64 handhelds it goes to the posts, and the log's repair spreads it |
| An archived marker arrived expired | `client.Marker` had no such field | It has `archived` |
| An emergency omitted the phone's last fix | Only the pages' cards read `sender_start` | `Mayday.GetFullText` names it, and the map has a second symbol |
| `send --mayday` gave the handheld's position as a phone's | It copied the status's position | It sets `paired_handheld` if that position is the handheld's |

## Options

- Adding the team's guests to TAK's team chat would match the page. The page shows who they are and TAK cannot, so a team would write to outsiders for 12 hours without knowing it.
- Simplifying an outline until it fits would change a sector in silence, and does nothing for a CASEVAC request. Raising the channel's limit would break the frozen packets.
- Giving every finding a UID from its message ID would delete and add all markers of the devices at an upgrade.

## Cost

Two lazy writes of the list of marks for each direct chat. A large marker costs one copy for each of up to 64 handhelds.

## Tests

`tak/fidelity_test.go` and `cli.TestMaydayOfAPhoneWithoutAFixNamesItsPositionSource`. The former test of the last fix could never pass, because a handheld discards a client's `sender_start`. It now uses a phone.

## Open

No TAK application was run. The map's second symbol has no browser test. The API still refuses a marker of over 4 KiB to `all`, as documented.
