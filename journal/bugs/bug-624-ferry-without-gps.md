# Bug 624: a message missed a ferry without GPS

**Found by** further seeds of `TestMessagesCrossAPartitionWithoutGPS`.

**How it showed.** In 4 of the seeds 31 to 46 of `shuttle.yaml`, a message or a receipt stayed behind and waited 200 s for the shuttle's next visit. Two of those messages were acknowledged 5 and 6 s before the shuttle turned.

**Cause.** A drone without GPS offered itself as a ferry only once its signal levels gave it a 10% chance of losing all links within 10 s. Polls are 5 to 11 s apart, and each loads only the likeliest drone, so that sign can come too late.

**Fix.** For three minutes after it has been without a link to any drone for 10 s, such a drone reports a chance of at least 25%. It is then loaded during its whole visit. No packet has changed.

**Options.** A lower threshold for all drones would load the patrols, each of which gets all waiting messages. A chance above 50% would take the place of a drone that is really leaving.

**Cost.** A drone that returns and stays gets copies for three minutes. Seeds 31 and 33 have 1,256 and 2,056 extra copies, against 1,256 and 2,016.

**Tests.** `TestMessageCatchesAReturnedFerryWithoutGPS` has the four seeds. All seeds from 31 to 60 passed once.

**Open.** The first departure of a drone, and that of a group, still depend on the signal levels. Nothing else shows them without a position.
