# An extrapolated position lacked its age in the uncertainty

**Found by** an independent test of the clients and connectors.

**How it showed.** Only `GLOBAL_POSITION_INT` was missing for 4 s while the drone braked. The person was 37 m off, with an uncertainty of 13 m and no warning.

**Cause.** `GetFix` extrapolates for up to 5 s, and the pose had only the ages of the attitude and the gimbal.

**Fix.** A position that is older than 1 s adds the distance of an acceleration of 1 g to its error, and from 5 m a warning. Dropping the position after 1.5 s, as the direction is, would give a person no position at all.

**Tests.** `TestExtrapolationErrorCoversBrakingWithoutPositionMessages`, `TestUncertaintyCoversTheExtrapolationOfThePosition`.

**Open.** The height is not extrapolated, and its error is not added.
