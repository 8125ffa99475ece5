# Check of the fixes for group keys, closures, pairing, dropped frames and imports

An independent test of the commits from d6548b79 to 26889d1e, on real processes unless a row says otherwise.

## What broke

| Find | State |
|---|---|
| A mayday read `stored` before its repeat for the posts was. If its sender then left, a post without the group key never got it: 2 of 17 runs | [Fixed](bugs/bug-partial-key-table.md); 0 of 17 runs since |
| A hole across the outline added ground to a sector, and two holes gave their overlap back, without a note. A regression | [Fixed](bugs/bug-664-imports-change-files.md) |
| On a replacement, the alert of a phone's mayday stayed with the owner after that phone was paired | [Fixed](bugs/bug-paired-again-phone-lacks-its-mayday.md) |
| `swarmnet-install` made the wrong directory writable if the key `data_directory` had a space before its colon, or a tab after it | Fixed, with a case in `packaging/install_linux_test.go` |

## What held

| Area | Trial |
|---|---|
| Repeats to the posts | A phone's mayday after a revocation was one incident, one alert and one TAK emergency, at a post of this release and one of 843f9177, and on their phones. The finder's scripts for a carrier, a second revocation and a bridging handheld pass |
| Closures | Two senders raised and cancelled maydays while 4,000 findings were closed and both posts were killed. Both posts ended with the right maydays, urgent texts and closures |
| Pairing | After a revocation, a restore and a lost disk, a new person with the callsign read nothing, and the same person got the alert |
| H.264 | A script with the rule of `lost_reference.go` found no false gap in 55 conformance and sample streams of OpenH264's repository. `swarmnet scan` had no new gap in whole, remuxed or trimmed files of x264 with open groups, intra refresh, B-pyramids and interlacing. Two splices without an IDR picture are now gaps, rightly |
| Holes | The cells of 24 polygons with holes covered the plan once, within the stated tolerance, and their exports imported as no new sector. A task's area omits the hole, and TAK gets its outline through 843f9177 |
| Callsigns | A phone and a team named like a revoked ID get none of its messages |
| Subnets | A partial export beside those of 843f9177 works, and is refused after a change of the prefix |

The finders' scripts for the frozen stream and the label of a resent report pass.

## Changed tests

| Test | Verdict |
|---|---|
| `TestRecordedFlights` | As strict, with one more assertion. A separate reader of the logs confirms that exactly the four changed flights start unarmed |
| `samplevideo.FailNextDecoder` | As strict: each fault still hits the decoder, and would otherwise hit the new pass over the headers. No test fails that pass |
| `claims.test.js` | Stricter. The old count included the hole's cell |
| The known issues of holes, slivers, snippets, bounds and subnets | Each became an ordinary test |
| `TestMaydayReachesAPostThatLacksItsGroupKey` | As strict. Its three cases moved past the first minute of a key, and a fourth covers that minute |

## Open leads

- Dropped frames are not detected if the stream sets `gaps_in_frame_num_allowed_flag`, as five of those samples do.
- `swarmnet-install` refuses a `data_directory` on the next line, or a quoted one with ` #`.
- With `DESTDIR`, it creates `/mnt/disk/swarmnet` on the card, where the later mount of that disk hides it. The service would then not start. This was only read.
- The GeoJSON export of a sector with a hole is one ring that touches itself, which a GIS may call invalid.
- Not tried: a changed page in a browser, map bounds, and a repeat while the drones are full.
