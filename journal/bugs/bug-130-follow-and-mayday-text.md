# Bug 130: `inbox --follow` ends, and a mayday loses its text

**Found by** the clients tester, a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `--follow` exited with "unexpected EOF" | The client read a response's body outside its retry loop | One attempt now includes the body | `client.TestCutResponseAndStoppingHandheldAreRetriedWithTheSameKey` |
| `--follow --save-photos` exited during a restart | Only `FollowInbox` waited for the handheld, and not the fetch of a picture | Every call of a following command waits | `cli.TestFollowOutlastsALongOutageAndAPhotoThatCannotBeSaved` |
| `send --mayday -` sent the text "-" | The mayday had its own code for the text | It reads standard input | `cli.TestMaydayReadsStandardInputAndCanBeRepeatedAfterAMove` |

The same mistake was in two more places. Printing the backlog did not wait for the handheld either, and a photo that the local disk refused ended the command. That is now a warning.

I first wanted to give a following client an unlimited `RetryTimeout`. One picture that always answers 503 would then hide every later mayday, so only an unreachable API is waited for.

**Cost.** None.
