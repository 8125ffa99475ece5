# Check of the fixes for mayday paths, privacy and clients

An independent tester read the changes for bugs 624, 641, 642, 662, 663 and the relayed team of 671, and compared them with the sixth release. The pages' changes were only read in part, and not tried in a browser.

## What broke

Both are regressions, and both are fixed.

- [The search for other partitions delayed the maydays at a post and behind a gateway](bugs/bug-624-search-delays-maydays.md).
- [`send --mayday` gave up in an outage of 10 s](bugs/bug-662-mayday-gives-up.md).

## What held

- With 9 of 21 enrolled drones in the air and 40 handhelds, two simulated seeds refused 4 of 1,107 standard jobs, and the sixth release 3. With smaller jobs, the searches raised the message p99 from about 0.1 s to up to 0.9 s. No mayday was missing.
- On real processes, answers, three successive assignments and a private edit of a public marker reached only their persons among nine on three handhelds, in the inbox, the incidents, the alerts and the sent list, also after a restart.
  A post of the sixth release still addresses answers to whole handhelds, so that fix needs upgraded posts.

## Changed tests

| Test | Verdict |
|---|---|
| `TestStatusOfAMessageFollowsItsPhone`, `persons.test.js` | The old ones required the quotation that leaked. The Go test now requires the ID and forbids the text |
| The privacy oracle of `TestRandomHistoriesConverge` | Stricter: it exempts only a report with the default audience on its author's own handheld |
| "withdraws a batch together with the images…" | The old count was the wrong claim. The new one accepts 2 to 8 withdrawn, and so tolerates the open case of later uploads. It still requires 8 images and no standing report |
| `claims.test.js` | The same range, with the count that the page shows |
| Calls of `PairPhone` and `newSession` | Only new parameters |
| `sendCall` in `frozen-layout.txt` | The same field and encoding. Its new value `maxCost` is 33, which the sixth release's `Count(33)` accepts |

## Open leads

- After 8 of 12 drones were killed at once, a simulated gateway had no drone for about 16 s in four of six seeds, also without the search. It may try the advertised ones in turn.
- A mayday that no post answers, with any drone unreachable, keeps its sender off its drone for about 30% of the time.
- A long `submit` may now end in an outage of about 10 s that TCP used to outlast.
- A page deletes another mission's unsent messages without a notice.
- Not tried: a chain of relays with both releases, and private words in TAK, event streams and exports.
