# Revoking a destroyed post deleted a stored picture that nobody had

**Found by** the second core tester, a model.

**How it showed.** The only post was destroyed. A rescuer's photo to all hands read `stored`, and the rescuer was lost. When the operator revoked the post, both drones deleted the picture, and the other rescuers had only its thumbnail.

**Cause.** The posts are the only recipients of such an attachment, and keep it for everybody else. A revocation counted as a receipt. The pictures of a survivor report had the same fault for the sender's team.

**Fix.** An attachment names *substitutes*: up to four team mates, and for a photo also the first four handhelds. They become its recipients if revocations leave none and none has sent a receipt. A fetch asks them too.

The first receipt of a substitute releases the copies. Waiting for all would let a handheld that is switched off hold the backlog of a destroyed post on the drones for the whole mission.
The substitutes are not part of the reference, so a repeated request gives the same message as before.

**Tests.** `service.TestPhotoToAllHandsOutlivesItsSenderAndTheRevocationOfAnAbsentPost` fails without the fix. `attachment.TestSubstituteGetsAnAttachmentOnlyIfNoRecipientHadIt` covers restarts and the release.

**Cost.** Up to nine more node IDs in a submission. A fetch asks up to 24 sources instead of 12. Pictures that an earlier release stored have no substitutes.
