# A valid photo was refused when its converter died

**Found by** the camera tester, a model.

**How it showed.** One SIGKILL gave "unreadable photo" and status 415, which clients do not retry.

**Cause.** Every error of the child process counted as an error of the file.

**Fix.** A converter that dies is started once more. One that cannot start or is stalled gives 503. A second death still gives 415, because a client would retry a file that always crashes the converter without end.

**Test.** `photo.TestPhotoIsConvertedAfterItsConverterWasKilled` and `TestFailedStartOfTheConverterIsNoErrorOfThePhoto`.

**Cost.** A file that crashes the converter, or exceeds its timeout, occupies it twice.
