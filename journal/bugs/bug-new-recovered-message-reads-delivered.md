# A recovered message read `delivered` while a recipient lacked it

**Found by** the second messages tester, a model.

**Cause.** The copy search learns only the recipients that have a later message, and their receipts finished the message.

**Fix.** Such a message now ends without a status, like any other whose record is damaged. Its drones still deliver it to the others.
Asking the drones for the recipients was rejected, because they may be out of reach or have released the copy.

**Test.** `TestRecoveredMessageIsNotReportedDeliveredWhileARecipientLacksIt` fails without the fix. **Cost.** The sender gets 404 even if every recipient has the message.
