# Bug 125: a phone could hide another person's mayday or report

**Found by** the clients tester and the tester of the leads, both models.

**Cause.** A client's field was trusted without a check of its owner, in three places. The fixes have no known cost.

| How it showed | Fix | Test |
|---|---|---|
| A phone's `repeat_of` named the owner's next message, whose mayday was then skipped | The handheld discards a client's values for the fields that it sets | `api.TestHandheldReplacesTheFieldsThatOrderMessages`, which failed on f086509 |
| A closure by a post's phone stopped the repeats for new devices | The log decides on repeats, and ignores such a response | `console.TestClosureByAPhoneOfThePostStopsNoRepeat`, which fails without that check |
| A phone withdrew another phone's report | Only the report's sender or the handheld's owner can | `console.TestPhoneWithdrawsOnlyItsOwnReport`, which failed on f086509 |
