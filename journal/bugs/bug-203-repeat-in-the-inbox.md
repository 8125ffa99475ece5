# A mayday's repeat was a duplicate in the inbox

**Found by** the field trial `lagging_team_mate`, whose checker had then been loosened to accept it.

**How it showed.** A recipient that was far behind read the same mayday twice in `deliveries`, the first time ahead of earlier messages. That breaks "in order, with no duplicates".

**Cause.** The repeat is a message of its own, and the API listed it like any other.

**Fix.** A repeat now carries a flag in its sealed content. The API returns it in `repeats`, beside `deliveries`, or as the event `repeat`, and it ends a wait. The incident log, and with it the pages
and TAK, still get it. `FollowInbox` and `swarmnet inbox` pass it on with a mark. The checker again accepts no repeat in the list.

**Rejected.** Recognizing a repeat by `repeat_of` would also move the copy for a newly enrolled handheld, which gets no original. Leaving repeats out of `FollowInbox` would silently
delay maydays in existing Go programs.

**Cost.** A program that reads the HTTP API directly must read `repeats` too. A repeat that an earlier release sealed or received stays in `deliveries`.

**Tests.** `api.TestRecipientThatIsFarBehindAlsoGetsARepeatOfAMayday`, and the rules in `test/independent/field_rules.py`.
