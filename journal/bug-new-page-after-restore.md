# The pages trusted the cursors of a lost disk

The pages tester, a model, restored a rescuer's handheld from a backup. With a clock that was 10 minutes slow, a new urgent text and a likely finding raised nothing.
With any clock, a page that was loaded afterwards showed a cancelled mayday as open, or omitted open ones, without a warning.

**Cause.** The browser records what was read as inbox cursors, and those of the lost disk exceeded the new ones. A page that was loaded after the restore never presented its saved cursor, so it got no `gap`.

**Fix.** A page presents its saved cursor at its start. After a `gap`, then or later, it warns, and lowers every cursor that it holds to the one at which the inbox resumes. Unread messages of the lost disk stay unread.

| Rejected option | Reason |
|---|---|
| Limit the saved cursors to the handheld's latest | What arrived between the restore and the page load would count as read |
| Reload the page after a `gap` | A browser plays no sound after a reload until the next tap |

**Cost.** A page load takes one more request. After a `gap`, messages that were read can be unread again.

**Tests.** The two tests of a lost disk in `test/interop/alarms.test.js` fail without the fix. A third covers a mistake of my first version, which retried an unreadable entry without end. The same correction of the console's chime for findings has no test.

**Still open.** The restored incident log stays as it was at the backup, because only a command post may ask for a catch-up. The answers hold private texts, so a rescuer would need
a request whose answers are limited to what each of its people had received. I did not attempt that. See `TestKnownIssueRestoredRescuerKeepsTheMaydaysOfItsBackup`.
