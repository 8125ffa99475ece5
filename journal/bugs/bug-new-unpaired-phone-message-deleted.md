# A full inbox deleted the messages of a phone that was not paired

**Found by** the tester of photos, phones, reports and the console, a model. The fix of [bug 129](bug-129-phone-access.md) caused it.

**How it showed.** A message to a revoked phone read `delivered`, and its notice said that it waits. After the inbox had filled and the phone was paired again, nobody had it.

**Cause.** Only the owner and the paired phones counted as readers, so the entry had none to wait for.

**Fix.** The readers of a message to persons are its addressees, paired or not. That also keeps what a phone had not read at its revocation.

**Test.** `api.TestFullInboxKeepsTheMessagesOfAnUnpairedPhone`.

**Cost.** Messages to a callsign that is never paired keep their space for the whole mission. Pairing it and acknowledging them frees it.
