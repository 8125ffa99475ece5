# Bug 642: a name or an address stood for an identity

**Found by** independent tests of access, connectors and the mission log. A new person read a former holder's private incidents, a token opened the next handheld on its computer,
and the page sent an exercise's mayday into the next mission.

| Name | Cause | Fix |
|---|---|---|
| A handheld's callsign | Any later member with it counts as the replacement, and `enroll` checked only the members | `Enroll` refuses the callsign of a revoked handheld, and names `replace`. A device list now also skips one that differs in invisible characters |
| A phone's callsign | Only the handheld's own pairing events reserved one | Those of its predecessors do too. That alone failed the first reproduction, so any event that names a phone of a predecessor also reserves its callsign |
| The data directory | Its credentials belonged to a mission | `credentials.device` names their handheld. Without that file, another handheld's store decides |
| The browser's storage | Its keys had only the address, which every mission reuses | The status has `mission`. A page that meets another deletes its values and files |
| A repeated pairing | The API ignored the idempotency key, so the repeat was a second person | The phone's record has the request's digest, also for a revocation |

**Options.** A signed link from a replacement to its predecessor would need a new bulletin, which the sixth release would ignore. The authority is the only source of callsigns, so its refusal suffices.
The mission in each storage key would keep an earlier mission's private texts in the browser for good, and would need a migration of the unsent messages at the upgrade.
A repeated pairing returns the same token while the handheld runs, because a delayed first request would otherwise invalidate the token of its repeat.

**Cost.** One small file in the data directory, and the optional field `request_digest` in a phone's record.

**Tests.** `identity.TestOnlyReplaceContinuesTheCallsignOfARevokedHandheld`, `console.TestReplacementLearnsTheCallsignsOfItsPredecessor`, `TestReplacementLearnsACallsignWhosePairingEventIsLost`,
`field.TestOwnerTokenOpensNoOtherHandheldOfTheMission`,
`api.TestRepeatedPairingAndRevocationChangeNothing`, and "sends nothing that was queued in another mission" of `unsent.test.js`.

## A page that stays open

With one configured token in two missions, a page repeated an unsent message before its next status request. Asking for the status before each attempt would leave a gap between the two requests.
Each request other than a GET now names the page's mission in the header `Swarmnet-Mission`, and the handheld refuses another with 412. The page treats that as no answer, until its next status reloads it and deletes the message.
Tests: `api.TestRequestForAnotherMissionIsRefused`, and "sends nothing from a page that stays open…" of `unsent.test.js`.

## `same_person` cannot be right in every history

Person A holds a callsign and sends a mayday. The disk is lost.

1. A is paired with `same_person` on a blank disk, and sends a mayday from another position.
2. B is paired under that callsign, without coverage, and that disk is lost too. B is paired with `same_person` on a blank disk, and sends the same mayday.

Every surviving disk, request and packet is the same in both. A's incident must move in the first history and must not in the second. A secret on the phone would not decide either, because `same_person` also serves a new phone.
Continuing nobody would be wrong after every single lost disk: the assignee would go to the old position, and the sender could not cancel. Continuing the only known holder is wrong only after two lost disks and a reused callsign, so that rule stays.
Seeds 59001271 and 59002073 of the random histories each showed another person's position once. By their logs, an image with an unidentified person's mayday was put back after a second lost disk, and that person was taken for the only known holder, who came later.
The proof does not cover a pairing of B that a post has but the handheld still lacks. Waiting for a post there would make the first history wrong for as long as none is in reach.
That case is open (`…WrongHolderOutOfReachOfAPost`), and no fix was tried. A handheld completes a cancellation when the old mayday arrives, so a wait would also have to repeat those steps at the end of the catch-up.
The image is a third case (`…ALaterHolderAfterAnImage`): the restored intent of the first mayday sends its position as that of the later holder.
The random histories pair only a callsign's first holder with `same_person`, so they cannot reach the proven case, and their oracle excuses none of the three.

## Open

- A namesake whom an earlier release has enrolled still counts as the replacement.
- Values that the sixth release has saved name no mission, so the first page of this release takes them for its own.
- A new person who is paired on a blank disk or a replacement reads the former holder's messages until the pairing event arrives, and a mayday can show the other's `last_known` until then.
  The five random histories with that position, and the four unexplained ones, were not traced.
