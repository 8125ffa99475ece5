# Bug 136: two tests failed on a busy host

**Found by** the reviewer who listed the known bugs, a model, in one of two runs of `go test -count=1 ./...` beside other load.

## A port was taken between its choice and its use

`field.TestAcknowledgedFindingOutlivesTheDroneThatSawIt` failed with "address already in use". `findFreeAddresses` bound a port, closed it
and wrote it into a configuration. Any other test's `127.0.0.1:0` could get the port meanwhile, also while a node was stopped for a restart.
The upgrade test in `cmd/swarmnet` had a copy of the same code.

`loopback.ReserveAddresses` now keeps the socket on 127.0.0.1 open until the test ends, and gives the test the same port on 127.0.78.1. The kernel then
assigns the port to nobody else. Passing open sockets to the nodes would also work, but field mode would need an option that only tests use.
`loopback.TestReservedPortIsAvailableOnlyToItsTest` shows the reservation.

## A test held a speed limit by accident

`api.TestSlowImageHoldsUpNoOtherRequest` got 429 `overloaded`. My first guess was the shedding by lag, but that needs a link to a drone, and this test
has none. The remaining source of that answer is the limit of 1.6 s for taking up a request. The test runs in parallel with a burst of 400 jobs
in the same process, so a busy host can exceed it, and 429 is then the documented answer.

The test now repeats the request after a 429, as a client does. A handheld that waited for the decoder would answer 429 every time, and still fail.
The time limit moved to `service.TestBlockedDecodersDelayNoRequestBeyondPrepareTimeout`, on virtual time. It is stricter: the old test had two slow images for four
slots, so it could never have blocked the third request. The new one has eight, and fails when `prepareUntil` waits for the decoder.
A second model found that both tests passed if `SubmitJob` applied no limit, or one of 1.8 s. `service.TestRequestsWithBlockedDecodersReachTheLoopInHalfTheRefusalTimeout` fails in both cases.

**Cost.** None; only tests changed.
