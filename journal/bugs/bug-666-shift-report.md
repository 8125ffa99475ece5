# 666: The shift report and the exports came from the present state

A tester who ran a two-day operation by the documents found these, and a test of wrong clocks the last.

| How it showed | Cause | Fix |
|---|---|---|
| A further mayday read as acknowledged, a cancellation had no author and its arrival's time, and sectors had no rows | One row for each incident, from its present fields | `fold.History` makes one row from each event. An action's subject has only the roots that it names |
| "Not a person" erased a finding's rows | The log used the query of the table | It takes every finding that was ever likely, confirmed or assigned |
| A marker's first report moved to its latest edit | The replica links only the latest edits | A post lists each edit under `view/edit/`, apart from repetitions |
| The column "Instruction" was empty for incidents | Their tasks had no text | It has the answers of the present assignment |
| Assigned markers were exported as `new`, and the cells of a finished sector read "never assigned" | Markers have tasks and no actions | The exports and their filter take the status from the tasks, and a cell shows those of its sector |
| A slow clock hid a mayday | Rows were selected by the author's time | The arrival counts too, and such a row names it |

## Cost

The report reads the record of every finding, where it read only the likely ones: 2.6 s for 100,000 doubtful findings (`BenchmarkQueries`, without the disk, on a loaded host; not timed before). A replaced post's first log has all earlier events, because they have just arrived.

## Tests

`console/report_test.go`. In the random histories, `checkShiftLog` and `checkExports` compare the log and both exports with what was sent.

## Open

- The listing of incidents still gives a marker the status `new`; its tasks have their own listing.
