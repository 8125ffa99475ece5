# A former assignee read a later private text

**Found by** the fourth tester of the incident fixes, a model. A mayday was assigned to one phone and then to another of the same handheld. The first phone's alerts had the text of a further mayday.

**Cause.** The alerts list an incident for every earlier assignee. They redacted only the subject of a mayday that the handheld had received.

**Fix.** The alerts also redact the subject of a reference, and the texts of a mayday for a person who is neither its reader nor its assignee.

**Cost.** A former assignee's notice names the kind and the sender, but no longer has the earlier text.

**Tests.** `console.TestFormerAssigneeReadsNoLaterPrivateText` failed before the change.
