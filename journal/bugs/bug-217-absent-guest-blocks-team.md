# One revoked phone kept a team's chat from being sent

The pages tester, a model, found it in Chromium against `swarmnet up`.

## How it showed

After an outsider's phone had written to a team and was revoked, each message to that team read `Not sent: unknown recipient`.

## Cause

The page adds recent outsiders as recipients, and the handheld refuses a message if one of its addresses is unknown.

## Fix

After such a refusal, the page sends the message to the team and to each outsider separately, so only the absent one's copy fails. Predicting the refusal
from the roster was rejected, because the page's roster is up to 30 s old. A refused message now also has a Retry button.

## Cost

In that case the other outsiders get the answer as a private message.

## Tests

"sends a team's answer although an outsider who wrote to it is gone" in `test/interop/answers.test.js`.
