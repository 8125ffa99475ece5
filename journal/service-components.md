# The service's components, and the ways to run a swarm

**`service.Handheld`** had 106 methods and the state of ten jobs in one struct. It now has a component for each: submissions, jobs, reports, the outbox, the inbox,
attachments, phones, positions, records and maydays. Each owns its state, and reaches the others through named fields.

Embedding the components would have left every caller unchanged, but also all 106 methods on the handheld. Named fields were chosen. Their price is an adapter for each of the two
consumers whose interface spans several components, the incident log and the load generator.

**Three ways to run a swarm** remain in the tree, and two in the binary: real processes and the simulator. `testbed/live/inprocess` is a fixture that only tests import.

| Replacement | Why not |
|---|---|
| Real processes | The tests of the interfaces wrap a node's store or outbox to inject faults, which needs one address space |
| The simulator | The HTTP server and the TAK gateway block on real time, and the tests need the real detector, disk and event loop. Pacing the simulator would be a larger third way |

What the three had in common, the wiring of a handheld to the service, is now one function. The fixture still had its own wiring of nodes, radio medium and polled loop.
It now shares the package `nodeset` with the testbed's processes, and the processes share a drone's departure with the simulator.

**Duplicates and dead code.** A search for runs of six equal lines found 240 pairs. The first 200 were almost all import lists and declarations of the same shape, and none was shared logic in product code. The two types that `client` repeats from `compute/thermal` stay,
because `client` is public. `deadcode` with tests finds nothing but the examples of `client`.

**`if` initializers.** About 260 have the form `if err := f(); err != nil`. That is Go's convention, and they stay. Those that assigned, drew a random number or consumed input outside the protocol packages were rewritten.
