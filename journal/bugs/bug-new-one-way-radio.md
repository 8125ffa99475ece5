# A radio that receives but cannot send hides an intact second radio

**Found by** the second core tester, a model. Each device had two access interfaces, and the handheld's first one lost all that it sent. Its mayday did not arrive in 60 s.

**Cause.** A neighbor had one address, from the first copy of each beacon, so every probe repeated the same choice. A handshake did the same with the last copy.

**Fix.** A neighbor keeps up to eight addresses for 10 s each. The probes of a link that is down end with one for each further address, and each unanswered initiation goes to the next address.
A link that is up never tries another radio, because a few lost packets would otherwise move it to a slow one for good.

**Wrong first versions** failed with three radios. A least-recently-tried order returned to the first address, a beacon reset the address in the middle of a series, and on a shared channel each
new handshake began again before it had reached the third address.

**Test.** `link.TestLinkUsesTheOnlyRadioThatWorksInBothDirections` has 160 cases, of which 28 fail without the fix. The tester's script now passes.

**Cost.** One probe for each further radio while a link is down. A link still needs one radio that works in both directions; it does not send on one and receive on another.

## One radio only sends and the other only receives

This stays open, and `link.TestKnownIssueOneWayRadiosGiveNoLink` shows it. Each end must send to an address from which it never hears.

- **Announcing that address** would pass the test and not help a device. A unicast needs an ARP reply on the same interface. Between two network namespaces with two opposite one-way
  interfaces, 0 of 20 unicasts to the right address arrived, and 20 of 20 broadcasts. Without the fault, all arrived.
- **Carrying the link in broadcasts** works, and was not kept. A node cannot tell this fault from a neighbor at the edge of its range, which only broadcasts reach. Uploads to such a
  neighbor would then take the channel at the broadcast rate, which is a likelier fault than this one.
  A prototype changed to broadcasts after four handshake packets, and passed the known-issue test. It also changed 1, 11 and 46 of 100 links with one radio and 25, 40 and 60% loss,
  and failed three tests, two of them on the goodput of a shared channel. It never returned to unicasts. That would need probes of both kinds and a further state that both ends agree on.
