# A tab showed one person's chat under another's name

The pages tester, a model, found it in Chromium against `swarmnet up`.

## How it showed

After a pairing link was opened in a new tab, the old tab showed the new callsign above the former user's private chat.

## Cause

Each request read the token from `localStorage`, while the loaded messages stayed in memory.

## Fix

A page keeps the token with which it started, and reloads when the stored one differs or the handheld answers with another address. A reload alone
was rejected: a request can start before the `storage` event, and a frozen tab gets no event.

## Cost

None was measured.

## Tests

"reloads every tab when a pairing link replaces the token" in `test/interop/unsent.test.js`.
