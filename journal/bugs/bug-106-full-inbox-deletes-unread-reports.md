# Bug 106: a full inbox deleted unread reports, markers and responses

**Found by** the storage, messages and clients testers, all models, independently. A reader paused, the inbox reached its limit or the disk was
full for a few seconds, and the reader's next page lacked survivor reports. It had no `gap`.

**Cause.** `listReaders` named only the incident log as the reader of these three types, and the log acknowledges at once. The exception was
meant to keep a command post from filling up, but no document had it, and the persons do see those entries in their inbox.

**Fix.** Every person who can see an entry is its reader. I expected to need an acknowledgement for a post that is used only through its console,
but the console already follows the inbox with `read_earlier=true`. The exception stays for a drone's camera, which has no person, and only for
its own reports and the responses to them. Setting `gap` and keeping the exception was rejected, because the reports would still be gone.

**Cost.** A post whose console is closed and whose inbox no client acknowledges now fills up at 1 GiB with reports too, as it did with texts.
`/healthz` names the person, and ordinary messages then wait on the drones. Speed is not measured.

**Test.** `api.TestFullInboxKeepsUnreadMarkersAndDrainsForAReaderThatAcknowledges`. Its first version waited for the fault `inbox`, and passed without
the fix, because the fault also shows while the log lags. It now requires that the last marker is not delivered while the reader pauses.

## An idle phone then stopped a post's reports

The tester of the store and upgrades, a model, paired a phone with a post and did not use it. The console acknowledged everything, and still got only 30 of 60 reports at a limit of 30.
The fix had made every phone a reader of every report.

A finite inbox cannot both keep each report for an idle reader and take new ones. Admitting a report on any one reader's allowance only postpones the stop until the store is full.
A full post now waits only for its owner and the incident log before it deletes a survivor report that names no person. A phone that had not acknowledged the report gets `gap`, and the incident stays in its list.
Texts, markers, responses, and everything on a rescuer's handheld still wait for every person.

**Cost.** That is an exception to the rule that every person must acknowledge an entry, and one record for each such phone.

**Tests.** `api.TestIdlePhoneOfACommandPostBlocksNoReport` and `message.TestOptionalReaderIsToldOfADeletedEntryAfterARestart`.
