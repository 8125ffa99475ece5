# A new post shows closed incidents as open

**Found by** the fourth tester of the incident fixes, a model. A mayday and a finding went to the posts and to a named rescuer of another team, and were closed. After the loss of the sender and the only post, the new post had both open.

**Cause.** Since `for_posts`, the named rescuer answers a catch-up, but it gets no closure.

**Not fixed.** Without `for_posts`, the rescuer withholds an open mayday, which is worse. Forwarding the closure from the sender was considered and not built: a rescuer who got the closure would miss a reopening after the sender's loss, and withhold an open incident.

**Tests.** `console.TestKnownIssueNamedRescuerGivesClosedIncidentsToANewPostAsOpen` shows it.

**Why it stays.** A post could send the closure to named rescuers too. A rescuer with that closure has the same messages whether or not a reopening was lost with the posts. It must therefore either report a closed incident as open, or withhold a reopened one. The first is the safe error, so no attempt was made.
