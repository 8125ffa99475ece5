# `--watch` exited with 0 beside an unscanned file, and repeated a corrected row

**Found by** an independent test of the clients and connectors.

**How it showed.** With the handheld down, an image with a person waited for 25 s, and Ctrl-C gave exit 0 without its name. After a restart, rows said `nobody_found` for jobs that the drones had corrected to `people`.

**Cause.** The final error listed only the files with a failed job, and not those that waited or were in progress. A restart repeated the journal, and looked only for doubted images.

**Fix.** The error also names each listed file that has no outcome in this run and no finished entry in the journal. A start compares the journal with every job that has a correction:
an image gets a new row from its job, even if its file is gone, and a video with a doubted frame or a further detection is submitted again, which finds its other jobs by their keys.
The start reads the whole ledger for that, as the journal's verification already does.

**Tests.** `TestRestartedWatchGivesACorrectedFileANewRow`. The tests that interrupt a video expected exit 0, and now require exit 4 with its name.

**The last second.** A test of this fix added a file just before Ctrl-C, which gave exit 0. The command now lists the directory once more at its end (`TestInterruptedWatchNamesAFileThatNoListingHasHad`).

**Open.** A running `--watch` follows no correction. A copy of a scanned file counts as unfinished until it has been read.
