# A backward step of the clock misplaced a waiting image

**Found by** a tester who followed up earlier leads, a model.

**How it showed.** An image waited on the card while the drone's clock was set back by 20 s. Its survivor was placed 300 m off, with an uncertainty of 10 m.

**Cause.** The pose history replaced the samples of the repeated interval, and a file's time does not say to which pass it belongs.

**Fix.** The history remembers each repeated interval. An image within 2 s of one gets no ground position, and a warning.

**Test.** `camera.TestTimeThatTheClockRepeatsGivesNoGroundPosition`.

**Cost.** New images lose their ground positions too, until the clock has passed the interval.
