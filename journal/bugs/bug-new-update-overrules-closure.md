# An update that overtook its maydays kept a closed one open

**Found by** the incidents fixer, a model, in seed 2187 of `TestRandomHistoriesConverge` with 24 operations.

**How it showed.** One post had a person's two maydays as one incident, and the other as two, which it closed. A handheld that got the responses before the maydays kept the second open.

**Cause.** An update names all maydays of its incident, also those that followed its action. A handheld that lacked the second mayday took the update for an action on it, which beat the closure.

**Fix.** Such a handheld takes an unknown action from an update only for the mayday that holds the briefing: the first one, or the one in `first_assigned_id`. No cost was found.

**Test.** `console.TestUpdateThatOvertakesItsMaydaysOverrulesNoClosure` failed before the change.
