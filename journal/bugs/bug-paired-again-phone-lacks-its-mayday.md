# A phone that was paired again had no alert for its mayday

**Found by** an independent test of the operator's tools.

**How it showed.** A restore unpaired Maria's phone, and a mayday for her arrived. After pairing with `same_person` the message moved to her inbox, but the incident and its alert stayed with the owner.

**Cause.** The owner stands in for an unpaired phone. The inbox decides that at each read, while an incident stored its readers.

**Fix.** Such maydays are among the roots that are folded again when the readers may change, which now includes each change of the paired phones.

A check of this fix found the same fault on a replacement, because the mayday names the lost handheld. Its phones now count too (`fold/readers_test.go`).

**Test.** `api.TestMaydayMovesFromTheOwnerToAPhoneThatIsPairedAgain`. **Cost.** A pairing folds the same few roots again as a move to another team.
