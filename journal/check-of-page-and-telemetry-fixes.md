# Check of the fixes for the pages and "Scans on time"

An independent test used both pages in Chromium against real processes, on a host with a load of 64 to 145.
It covered the fixes since d6548b79 for [the pages](bugs/bug-663-pages.md) and the [CASEVAC alarm](bugs/bug-new-casevac-without-alarm.md).

## What broke

| Find | State |
|---|---|
| A CASEVAC request that was edited after "done", or deleted and sent again, was pinned without a chime. A rescuer who had opened it got no banner | Fixed. The second test of `casevac.test.js` failed without the fix |
| A teammate's page announces a finished request like an open one, because it knows no task of another | Open, and among the known issues |

Neither is a regression: d6548b79 announced no request.

## What held

- A repeated request sounds no further chime, and a task ends the pin.
- A page stayed open with an unsent text and mayday while its handheld joined another mission with the same token. Neither arrived, and a new mayday did. In the same mission both arrived.
- A batch of 14 images and a video was withdrawn while all drones were down, and the page was reloaded. All 53 images and frames with people counted as withdrawn, and the post had no open finding.
- A withdrawn batch that had sent no reports counts as withdrawn. The same image in a later batch is reported.
- An image or a video without a height and without people reads "Inconclusive".
- Screenshots at 360×640, 360×340, 820×1180 and 1024×768 showed the answer to a mayday, the composer and the tabs.

A spare drone ended an outage with four refusals among 12 jobs, once for each row. All three drones kept reporting in each mix.

| Nodes of 843f9177 | Jobs that the console counted |
|---|---|
| None | 12, and 8 with d6548b79 on all nodes |
| The other two drones and the handheld | 12 |
| All drones, or the post | 8, because the fix needs a new spare and a new post |

## The new browser tests

No run failed with the fix: 25 of `casevac`, 19 of `labels` and 20 of `small-screens`. Reading found three dependencies on timing, of which none was seen to fail. They were removed, and the assertions are the same.

- `labels` drew the map once, possibly before its first frame had given it a size.
- Its first test left a finding where h2 had started, and its second reported one where h2 had walked since.
- `small-screens` could close the post's incidents before the mayday of h9 had arrived there.

## Changed tests

| Change | Verdict |
|---|---|
| `nobody-from-40m.jpg` replaces `nobody.jpg` in four files | As strict. The old file has no height, so it is now inconclusive |
| `claims.test.js` expects 7 open sectors, not 8 | As strict. It also asserts that the hole gets no cell |

## Open leads

- Each repetition of a CASEVAC request resets "received … ago" on its pinned card. That was seen through the API, and not tried with a TAK device.
- A request without a position follows its sender, so a walk may pin it again after "done". That was only read in the code.
- At 360×640 beside another mayday, an answer shows three lines, and nothing says that it scrolls.
- The summary counts an inconclusive image as "unsuitable", together with blank and visible-light images.
- WebKit was not tried.
