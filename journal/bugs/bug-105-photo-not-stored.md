# Bug 105: a photo reads `stored` while its picture is on no drone

**Found by** the messages tester, the clients tester and the tester of the leads, all models, with seven scripts.

**Cause.** A message counted as stored once the attachments that its handheld still had queued were stored. Nothing was queued in three cases.

| Case | Fix |
|---|---|
| The only command post sent a photo to all hands. The picture went to the other posts, so to nobody | It goes to the sender's team, or else to the first four handhelds, and viewers ask those |
| A forwarded or resent photo named the original's attachment, which the drones had released | It gets an attachment of its own. Without the picture, forwarding is refused and `resend` sends the thumbnail |
| An attachment names at most 256 recipients, and the others asked nobody who had it | The holders of all-hands pictures come first in that list. A fetch also asks the drones and the viewer's team |

**Tests.** `service.TestPhotoOfTheOnlyPostToAllHandsOutlivesIt`, `TestForwardedPhotoNeedsNeitherOfItsSenders`, `TestResentPhotoOutlivesItsSender`, `TestPictureForMoreRecipientsThanAnAttachmentHasReachesTheCommandPost`
and `attachment.TestManyRecipientsDoNotKeepAFetchFromAskingTheDrones`. The first version of the fix left `resend` out; the two scripts for it showed that.

**Cost.** A forwarded picture is transmitted and stored again, up to 58 KiB, and its request can wait 10 s for it.
