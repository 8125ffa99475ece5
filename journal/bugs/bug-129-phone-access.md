# Bug 129: a revoked phone still acts, and a private message reaches somebody else

**Found by** the clients tester and the pages tester, both models.

| How it showed | Cause | Fix | Test in `api` |
|---|---|---|---|
| A revoked phone finished open uploads, and the post got its order and reports | The token was checked when the request began | Each read of the body fails once the token is invalid, also a blocked one | `TestRevocationEndsTheUploadOfAPhone`, `TestRevocationAnswersAStalledUpload` |
| One phone held all 4,096 connections, so the owner could neither send a mayday nor revoke it | Every authenticated request protected its connection | A phone protects at most 64 | `TestOnePhoneCannotTakeEveryConnection` |
| A message to a phone that was not paired went to the handheld's owner, and read `delivered` | The owner stood in for any unknown callsign | The message waits for that callsign, and its sender gets a notice. The owner still gets a mayday or a response | `TestMessageToAnUnpairedPhoneReachesNobodyElseAndItsSenderIsTold`, `TestNoticeOfAnUnpairedPhoneSurvivesAFullOutboxAndARestart` |

`delivered` still means that the recipient's handheld has the message. A state for each person would have changed the receipts of every message.

**Cost.** One notice for each such message.
