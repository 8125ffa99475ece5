# Withdraw all missed the images that were still in the browser

The pages tester, a model, found it in Chromium against `swarmnet up`.

## How it showed

Of 60 chosen images, 3 were withdrawn, and 57 were reported afterwards.

## Cause

The handheld withdraws the jobs that it has, and the page went on uploading the rest.

## Fix

The browser remembers the withdrawn batches. Their remaining images and videos are submitted with `report=false`. An earlier attempt may have arrived
with a report, so the page repeats the withdrawal after each acceptance. Discarding the files was rejected, because the handheld also finishes the scans.

## Cost

One more request for each remaining image, not measured.

## Tests

The last test of `test/interop/unsent.test.js`.
