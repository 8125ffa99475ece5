# An unanswered mayday looked acknowledged

The pages tester, a model, found it in Chromium against `swarmnet up`.

## How it showed

A green "Command post: Acknowledged" stood directly above a new mayday. It was the answer to a cancelled mayday or to a finding.

## Cause

The banner named neither its subject nor its time, and the own mayday's banner said nothing until an answer came. Reading the code showed a
second case: a further mayday that was still in the browser stood above the acknowledgement of the first.

## Fix

The own banner says "Not acknowledged" unless the incident has the shown message and a status for it. Other answers name their subject and
time, and are not green while a mayday is unanswered. A bare status of a cancelled or repeated mayday gets no banner.

The first version titled the banner "Ended mayday of 08:55 · Command post: Acknowledged". A screenshot showed that this still reads as an
acknowledgement, so it became "Answer to an earlier mayday". Dropping such answers was rejected, because their text can still matter.

## Cost

None was measured.

## Tests

The first two tests of `test/interop/answers.test.js`.
