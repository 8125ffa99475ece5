# A closed mayday stayed assigned everywhere but at the closing post

**Found by** the incident log and TAK tester, a model. One post's closure crossed a further mayday, and a second post assigned both together. The first post's next closure ended only the later one.

**Cause.** Since the fix of bug 119, the first post dropped the assignment for its closed incident. All others kept it, and no later action named that mayday.

**Fix.** A handheld joins the closed incident to the later one when an open action names both. Naming earlier maydays only in closures would have left a change of assignee wrong in the same way.

**Cost.** The closed incident's ID leaves the listing. Its maydays and actions remain in the joined one.

**Tests.** `console.TestClosureEndsMaydaysThatAnotherPostAssignedTogether` failed before the change.
