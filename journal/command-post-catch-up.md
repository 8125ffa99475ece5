# A new command post catches up

**Problem.** A second or replacement command post showed 0 of 783 open incidents. Messages name their recipients when they are
sent, and the drones delete them on delivery.

| Option | Verdict |
|---|---|
| Copy the log from another post | It fails when the only post is lost, which is the case that matters |
| Handhelds resend when the roster gains a post | It misses a post that returns under its old identity with an empty disk |
| Resend the original messages | Each copy has a new ID, so no earlier response names it, and 783 reports are 783 messages |
| The post asks all hands, and each answers with a compressed snapshot of its own open incidents | Chosen. Another post answers with everything, which covers handhelds that are lost |

In field mode on loopback, a post with an empty disk showed all 783 incidents 2.0 s after it was ready, with the other post
stopped. Assignments and crops were there too. Only this option was built.

**A snapshot can be older than a direct message.** The sender's cancellation may reach the new post before another post's snapshot
of the mayday. The post therefore keeps an end that it cannot match, and ignores a snapshot of anything that it already knows. This
needs no clock: once one message of a sender has come directly, all later ones do too.

**Trust.** A rescuer's snapshot counts only for messages that the rescuer sent, so it cannot close another's incident.

**Cameras were missed at first.** A drone's camera is not among all hands and got no responses, so its findings died with the post.
Asking every drone would leave an undeliverable message for each one without a camera. The post now asks each camera that it hears
from, and an idle camera with open findings announces itself once a minute. Cameras now also get the responses, since otherwise
every dismissed finding would return.

**Not covered.** Closed incidents and footprints are not sent again. A rescuer's log holds 10,000 incidents, so older unconfirmed
findings return only from another post.
