# An overruled closure hid an open mayday

**Found by** the third tester of the incident fixes, a model. One post closed a mayday while another assigned it. The assignment won, but a former team mate of the sender kept the closure, and withheld the mayday from a new post.

**Cause.** An earlier fix sent former team mates only the actions that closed or reopened an incident at their own post. The assigning post had never seen a closure.

**Fix.** That condition is removed. A post sends them the status after each of its actions, so the result does not depend on the closing post's survival.

**Cost.** Each action causes one internal message per former team mate.

**Tests.** `console.TestFormerTeamMateGetsTheActionThatOverrulesAClosure` failed before the change.
