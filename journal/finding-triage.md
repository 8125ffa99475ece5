# Findings: probability, batches and the review grid

**Problem.** One survey flight opened 389 incidents, and TAK got 781 markers on one point. Each looked as urgent as any other.

## Combining sightings

The detector calibrates one detection. No labelled flight with repeated passes was available, so the rule for several could not be
fitted. The table shows what each candidate would do with a warm rock that scores 30% in every view, and a person at 64%.

| Rule | Rock, 10 frames of one pass | Rock, 10 passes | Person, 3 passes |
|---|---|---|---|
| Maximum | 30% | 30% | 64% |
| Noisy-OR of all sightings | 97% | 97% | 95% |
| Noisy-OR of independent views | 30% | 97% | 95% |
| The same, each view with half the weight of the one before (chosen) | 30% | 51% | 83% |

A false alarm at a fixed position repeats, so an unbounded rule turns every rock under a patrol route into an alarm. The chosen
rule cannot lift anything below 55% over the 80% threshold. Its result ranks findings, but is not calibrated. The commander's
verdicts are exported with the probability, and are the data from which to fit it.

## Batches

A batch could have been one incident with hundreds of sightings. Then a person in it could not be assigned alone or merged with
another flight's sighting. So every finding stays an incident, and a listing groups them by sender and label. Closing 387 findings
takes one response that names their reports; one response each would have been 387 messages to every team mate. The request
carries the revision that the operator saw, so a finding that arrives during the question stays open.

## The grid

A live ranking would replace the tile under the finger many times a second. The grid therefore keeps a page of 24 until it is
judged. "Not a person" is the one action that can lose a survivor, so it is refused until the tile has shown every detection or
the details are open. Pictures are requested only while on screen and three at a time, since each request may cost airtime and a
browser has six connections to an HTTP/1.1 server.

## TAK

TAK cannot rank or fold markers, so the gateway sends the best 100 clusters and deletes the rest. Short stale times would have
removed outdated markers without any state, but also every marker of a rescuer whose device is disconnected. The gateway instead
remembers the last 500 UIDs, and deletes the outdated ones at the next connection.

## Searched ground

Drawing each footprint in the browser grows with the mission, and does not find gaps. The post rasterizes footprints into bit
tiles of 4 m cells, which is 1.1 MB for 12 km × 12 km, finds gaps with shifts, and sends one PNG for the visible area. A pixel
with any gap shows the gap, so zooming out does not hide one.
