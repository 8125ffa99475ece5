# Wrong states and notices around a revocation

**Found by** the messages tester, the operator tester and the tester of leads, all models.

| How it showed | Cause | Fix |
|---|---|---|
| A message that its recipient had read `rejected` | The sender was off during the delivery, and gave up without asking the drones | It asks the custodians three times, and all drones once, while it has coverage. The text now says that the recipient did not confirm delivery, which is all that a sender can know |
| No notice for a backlog, or one that named an early message | Only messages in memory gave notices | A backlog gives one from its latest message, at any start |
| No notice with a full outbox | The refusal was ignored | A notice is exempt from the quotas, uses the store's reserve, is written before the messages are given up, and is retried |
| A notice about an internal message | The latest message counted, whoever wrote it | The latest message that a person wrote counts |

**Wrong guess.** The first version flooded all three queries. Floods share one rate limit with the flood of a mayday, so now only one is flooded.

**Cost.** A revocation takes effect in a message's state about 2 s later, and not before the sender has coverage.

**Tests.** `message.TestMessageThatWasDeliveredBeforeTheRevocationReadsDelivered`, `TestNoticeNamesTheLatestMessageOfABacklogOnce` and `TestNoticeIsSentAlthoughTheOutboxAndTheDiskRefuseMessages`.
