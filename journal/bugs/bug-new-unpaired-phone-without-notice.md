# Two cases gave no notice about an unpaired phone

**Found by** the tester of photos, phones, reports and the console, a model, as leads. Go tests on the in-process swarm showed both, and the second clients tester, a model, showed the first on processes.

| Case | Cause | Fix | Test in `api` |
|---|---|---|---|
| A phone was revoked after its assignment, and the post learned nothing | The handheld checked only when a response arrived | Its log also compares the open assignments with the paired phones | `TestPostIsToldWhenAnAssignedPhoneIsUnpaired` |
| A message named a team, or all hands, and an unpaired phone in it | The sender dropped the phone, because naming a person restricts a message to that person | The content lists such phones in a field that restricts nothing | `TestSenderIsToldOfAnUnpairedPhoneThatItNamedBesideItsGroup` |

Both tests failed before the change.

**Cost.** The encoded content has a new optional field, and those phones count towards the limit of 64 named persons. The incident stays `assigned` until an operator acts on the pinned notice,
because the phone has the assignment again as soon as it is paired.
