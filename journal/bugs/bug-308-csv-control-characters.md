# Bug 308: CSV passes control characters to a terminal

**Found by** the clients tester, a model. A file name with an escape sequence reached standard output in `--format csv`, although the text format escapes it.

**Cause.** `FormatCell` guarded only against spreadsheet formulas. **Fix.** It writes control characters other than tabs and line ends as Go escapes. That would have changed a custom job's output,
so output with such characters now goes into `output_base64`.

**Test.** `batch.TestCellHasNoCommandForATerminal`. **Cost.** A program must read such output from the other column. [Bug 131](bug-131-unscanned-files-and-unsent-reports.md) has this row's faults of `--watch`.
