# Bug 210: marker edits were lost, and `resend` duplicated or reopened

**Found by** the incidents, operator's tools, clients and messages testers, all models, in eight scripts.

**Cause.** Neither a marker's edit nor a resent message had an identity. Edits applied in the order of arrival or of wall clocks, and a copy counted as a new message.

| Fix | Test |
|---|---|
| The sender gives each edit a `version` above every one that it knows. It is at least the wall time, because with a plain counter a handheld that lost its disk could not edit | `console.TestMarkerEditsAgreeAndKeepTheirReaders` |
| A resent report carries `repeat_of`, and every handheld keeps withdrawals | `console.TestResentReportCountsOnceAndStaysWithdrawn` |
| `resend` leaves out the replacements that already have a copy | `api.TestResendGivesEachReplacementOneCopy` |
| A resent urgent text joins the open incident that the catch-up has brought | `console.TestResentUrgentTextJoinsTheIncidentOfTheCatchUp` |

Each test named here failed on f086509, with stubs for the functions that it lacks.

**Cost.** A plain text has no field for its original's ID, so the post pairs it by person and wording. It might be a new message with the same words. It therefore needs
a new acknowledgement, and makes a new incident if the first is closed.

**A regression that the scripts showed.** Since the fix of bug 201, a sender asks the drones for receipts before it names a recipient as revoked. Meanwhile `resend` answered that nobody had missed
a message. It now waits for that query for up to 5 s, and then resends regardless. `cli.TestResendIncludesARevokedRecipientWhoseReceiptIsStillQueried` failed before the change.
