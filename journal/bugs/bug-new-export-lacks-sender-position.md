# The exports had only the first position of a mayday's sender

**Found by** a clients tester, a model, as a lead from the code.

**How it showed.** The console and the assignee followed a sender who had moved 600 m, but the CSV and GeoJSON files did not show the move.

**Cause and fix.** No column held the sender's present position. Two columns at the end now do, so that the others keep their meaning and their order.

**Test.** `console.TestExportHasThePresentPositionOfAMaydaysSender` fails without the fix. **Cost.** Two columns.
