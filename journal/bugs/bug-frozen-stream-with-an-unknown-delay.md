# With the default settings, a frozen stream cleared ground

**Found by** an independent test of the clients.

**How it showed.** A stream repeated one picture for 3.6 s while the drone flew 55 m over a person. The drone showed no fault, and the post's map showed that ground as searched. With `delay_ms` set, the freeze was found.

**Cause.** A picture counts as frozen once the view has moved by more than its uncertainty, which allows for the drift of a hovering drone's position. Without `delay_ms`, that uncertainty includes 3 s of flight.

**Fix.** The check subtracts the part that comes from timing. A delayed picture stops after the drone does, so no delay explains a picture that stops while the drone flies on.

**Test.** `video.TestUnknownDelayHidesNoFreezeButAPoorFixExplainsADrift`. **Cost.** A camera with a long undeclared delay can read as frozen if the drone stops and starts again within that delay.
