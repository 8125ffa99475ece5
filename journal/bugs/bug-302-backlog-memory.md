# Each backlog kept 2 MiB in memory

**Found by** the tester of leads, a model.

**How it showed.** With 48 handhelds that had returned briefly and still lacked the same 8 MB, a post took 126 to 132 MiB. It now takes 18 MiB.

**Cause.** Each backlog kept a page of decoded messages of its own, also for a recipient that had left again.

**Fix.** A page holds only the summaries, and the content is read when the recipient requests it. The pages of all backlogs share about 65,000 summaries, with at least 16 for each.

**Rejected.** Sharing decoded messages between backlogs helps only while the recipients are equally far behind. Dropping the page of a silent recipient does nothing when thousands return at once.

**Cost.** Two more reads of each deferred message, which are not measured.

**Tests.** `message.TestBacklogsOfAbsentRecipientsKeepNoContentInMemory`. `TestBacklogSkipsAnAnnouncedMessageWhoseRecordIsLost` covers a read that can now fail later.
