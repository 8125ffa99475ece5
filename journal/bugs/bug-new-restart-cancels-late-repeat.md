# A restart cancelled the late repeat of a mayday

**Found by** the messages tester, a model.

**How it showed.** A handheld queued a mayday behind 1 MB of texts and restarted. Full drones refused the texts, and the absent command post got neither the mayday nor a repeat.

**Cause.** The function that builds a repeat was part of the request, and existed only in memory. So did the knowledge of which repeats had been made.

**Fix.** The record of a mayday ends with the sequence number of its late repeat, or 0. It is written again in the same atomic write as that repeat.
At start, the recipients of the first repeat are read from the next record, and the service supplies the function.

**Test.** `message.TestRestartsOfItsSenderNeitherCancelNorDuplicateTheRepeatsOfAMayday` fails without the fix.

**Cost.** One optional field in the record.
