# A sender missed the receipt of a message that had moved

**Found by** the fault trial with the seed 9207644 at 0ac77bb.

**How it showed.** A ferry delivered a message across a lasting partition. A minute after the last fault, its sender still showed it as undelivered.

**Cause.** Drones 3 and 5 had acknowledged the message, and a repair had replaced drone 5. Drone 3 was later released by its partner, which sends the sender no report. With each probe, the sender asked one of the
two original drones at random, and drew drone 5 four times in a row. Had both been replaced, it would never have learned of the delivery during the partition.

**Wrong guess.** The probes that were dropped as `no_route` were addressed to the recipient, to which there really was no route.

**Fix.** A drone that holds the message says so. The sender asks that drone, then both original ones, and then all drones.

**Cost.** One small answer for each probe. A sender that finds no holder floods a query in the background class, every 20 s to 5 minutes.

**Test.** `message.TestSenderFindsTheReceiptOfAMessageThatWasHandedOver` fails without the fix. The seed itself had stopped failing through unrelated changes.
