# Smaller wrong states on the pages

The pages tester, a model, found it in Chromium against `swarmnet up`.

## Finds, causes and fixes

| Find | Cause | Fix |
|---|---|---|
| A phone's queued images failed for good after a new pairing. | 401 was final. | They wait for the new token, and any refused upload has Retry. |
| After a reload, scanned files were also listed as not scanned. | A file was posted before it was saved. | The upload waits up to 5 s for the saving. |
| A phone was not told that the owner had cancelled its mayday. | The cancellation looks like its own. | The browser remembers its own, and announces any other. |
| A conversation lacked a photo between two texts. | Texts, photos and the outbox reach back to different times. | The open conversation loads each list back to its first shown message. |
| A further mayday had the first one's age and rank. | Both came from the incident. | They come from its latest mayday. |
| A link cut off with an ellipsis gave no token dialog. | `fetch` throws for such a header. | The characters are replaced, and the handheld refuses the token. |
| The CSV dropped a carriage return, and had cells too long for Excel. | `csv.Writer` drops it, and nothing bounded a cell. | It becomes a line break. A long text has a note in place of its middle, and is whole in GeoJSON. |

Finding a missing file's job by its name was rejected, because cameras reuse names. The cancellation that ended only a
reopened mayday was already fixed with the order of maydays, and has a browser test now.

## Cost

None was measured.

## Tests

`unsent.test.js`, `answers.test.js` and `actions.test.js` in `test/interop`, and `internal/ui/console/presentation_test.go`.
