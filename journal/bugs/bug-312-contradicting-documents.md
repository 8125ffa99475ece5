# Bug 312: the documents contradict each other

**Found by** a model that read the promises and listed sixteen pairs.

**Cause.** A promise stood in one page and its exception in another, or a figure was not updated with the code.

| Resolution | Pairs |
|---|---|
| The system changed | A mayday no longer arrives twice in the inbox's list ([bug 203](bug-203-repeat-in-the-inbox.md)) |
| A figure was wrong or lacked its unit | The packet version, the packet size, the background check's period, the direction in which control traffic is counted, and the size of a team |
| The promise now names its exception | Keys of deleted messages, P5's need for processor time, a large input at 2 s, a recovering job without coverage, what a captured drone or handheld reveals, the plaintext of an enrollment, the 10,000 incidents of a handheld, and the 40 crops of a report |
| A run was explained | The comparison with other systems ended before its last messages could arrive |

The third row changes no behavior, so it is no fix. Teams above 128 handhelds still use the group key, because their wrapped keys do not fit a datagram.

**Test.** None; the change is only text. **Cost.** None.
