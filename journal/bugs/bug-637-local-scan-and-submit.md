# 637: One input excluded a handheld, and `submit` ended without a result or its batch

Found by independent tests of scans and of the connectors.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| A row stream with a wrong checksum stopped all local scans for 5 min | Every mismatch counted against the processor, although a user can write that checksum | A mismatch in a prepared input fails its job with `executor_crashed`, as on the swarm. The check of the known image still follows | `TestWrongChecksumInAUsersRowStreamBlamesNoProcessor` |
| `submit` gave up at a second restart during one local scan | Only a long poll that had been served renewed the retry timeout | So does a request that may scan | `TestEachDisconnectionOfALocalScanGetsTheWholeRetryTimeout` |
| An interrupted `submit` did not print the name that `withdraw` needs | It returned first | It prints the name before the error | `TestInterruptedSubmitNamesItsBatch` |

The first fix has a cost: a fault that strikes only the pixels of one retry from the handheld's cache now fails that job, and excludes nobody.
