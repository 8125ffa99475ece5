# Bug 214: invisible characters and stray rows in a device list

**Found by** the operator's tools tester and the reviewer who listed the known bugs, both models.

**How it showed.** A direction mark from a messenger made a second team "north", so an order to north read `delivered` without one rescuer. The rows `# night shift`,
`SOUTH SECTOR,,` and `bo;handheld;south` each became a handheld.

**Cause.** Names kept Unicode format characters, and any row with a first cell was a device.

**Fix.** Device names lose their invisible characters when they are entered. Team names also lose them when a roster or bulletin is read, which joins a team that an earlier release split.
A joiner between two non-ASCII characters stays, because Persian needs it. Comments and rows with another separator are refused. So is a row with a callsign alone, unless
most handhelds have no more than that: such a row could be a heading or a rescuer without a team, and a role settles it.

My first plan was to change `FoldCallsign`. Phones are stored under that function's result, and their pairing relies on it to keep direction marks visible to its check, so it stays as it is.

**Tests.** `identity.TestInvisibleCharactersMakeNoOtherTeamOrCallsign`, `TestRowsThatAreNoDevicesAreRefused`.

**Cost.** A list with a few rescuers who have neither team nor role now needs the role `handheld` in those rows.

## Still open: one export on two devices

Both devices have the same key, so whichever a drone reaches can acknowledge a message. [The detector](../duplicate-keys.md) raises `duplicate_key` on both. I considered two fixes and built neither.
If both stopped acknowledging during the fault, `delivered` would be true, but neither rescuer would get an order or a mayday behind the stream's window. Delivering to both needs an identity for each
device, and a cloned card has none that differs. Before the detection, and across a partition, no system can tell the two from one device that restarts.

**A fault of the fix.** The second operator's tools tester, a model, showed that I had removed invisible characters from new names, but not from addresses. `resend` then missed the replacement of
such a callsign, and a team's old spelling got 422. The test is `service.TestInvisibleCharactersOfAnEarlierReleaseChangeNoAddress`.

`TestKnownIssueExportOnTwoDevicesSplitsDeliveredOrders` shows what stays open: in one run, 4 of 30 orders reached one device and 26 the other.
