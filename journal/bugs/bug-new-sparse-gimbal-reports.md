# A gimbal that reported once a second misplaced survivors

**Found by** the third clients tester, a model.

**How it showed.** During a pan of 30° a second, 6 of 10 people were up to 31 m off, with an uncertainty of 16 m.

**Cause.** The drone samples the latest message ten times a second, so the samples between two messages looked like a steady view.

**Fix.** Each sample has the age of its direction. An image waits for the first report that was sent after its exposure, and its uncertainty reaches to that report.
If the direction is lost first, an image over 0.2 s after the last report gets no ground position. Adding only the age to the delay was rejected, because that misses a pan that starts just after a report.

**Test.** `camera.TestUncertaintyCoversAPanBetweenTwoGimbalReports` and `TestImageAfterTheLastGimbalReportHasNoGroundPosition`.

**Cost.** An image waits for up to one more interval between reports. In the tester's pan, the uncertainty is about 40 m. A gimbal that turns and returns between two reports leaves no trace in them.
