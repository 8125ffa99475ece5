# The console acknowledged, lost or repeated an action

The pages tester, a model, found it in Chromium against `swarmnet up`.

## How it showed

- A double tap at the end of a scrolled list acknowledged two maydays.
- Acknowledge and then Assign on a slow post sent "Team 0 is coming", assigned nobody and showed no error.
- An answer whose response was lost went out twice, and a stale Acknowledge reopened a closed mayday (both in row 221).

## Cause

The guard ignored all scrolling, also the one that a shorter list causes. Two responses of one page raced, and the second was refused for not
knowing the first. An error lived beside its button, which the first response had removed. The idempotency key depended on the latest action,
which the poll changed. An acknowledgement named no latest action at all.

## Fix

The guard compares screen positions from just before and after a rendering, so the user's own scrolling still does not count. Comparing them
between renderings was rejected, because it would disable buttons at a random time after each scroll.

`responses.js` sends the responses to one incident in order, and counts the page's own actions as seen. Only the first that succeeds carries the
typed answer. Failures, and requests that a reload interrupts, stay listed. An unanswered request is repeated with its own key and body.
An acknowledgement first reads the incident, and is then conditional on it. Refusing it on the server was rejected, because programs reopen
an incident with that same request.

## Cost

An acknowledgement takes one more request to the command post. Its time is not measured.

## Tests

The first six tests of `test/interop/actions.test.js`.
