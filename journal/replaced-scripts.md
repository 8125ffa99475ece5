# Three reproduction scripts that correct fixes outdated

The bugs of f086509 came with 230 scripts, which are not in this repository. Three of them observe something that a fix changed on purpose, and fail as they are.
[replaced-scripts.patch](replaced-scripts.patch) holds their replacements. It changes no load, fault, seed or time limit.

| Script | What changed | Replacement |
|---|---|---|
| `cancelled_mayday_stays_open` | The inbox lists the early repeat of a mayday under `repeats`, so that `deliveries` keeps its order | It reads both lists |
| `concurrent_revokes_keep_group_key` | A key table has an entry with the ID 0, which is the secret's digest | It skips that entry |
| `mixed_load`, rule A14 | The handheld adds `after` to a mayday and `version` to a marker | It ignores that one field of each type |
| `mixed_load`, rule A7 | A post [sends an assignee the whole of a long private text](bugs/bug-new-assignee-lacks-text.md) as chat | It accepts each part of an assigned text once for each assignment, at the assignee and the assigning post |

**Second readers**, all models, confirmed that the first two scripts still show their bugs on f086509. They found two of my rules too weak. A14 first ignored every field that the request lacked.
A7 first accepted a text that was never assigned, and a second copy of a part. It now rejects both of that reader's doctored records. A14 accepts any value of the added field.

`mixed_load` also requires the exit status 0 after every SIGTERM. A drone now exits with 1 after an incomplete hand-over, so that rule fails for such a stop. The script's default run had none, and the rule is unchanged.

**A fourth script** requires `nobody_found` for a TIFF without a height before its own check: `watch_skips_new_image_with_same_metadata`. That answer is [bug 634](bugs/bug-634-nobody-without-a-search.md#a-file-without-a-height), so both cannot hold, and the script now ends with an error.
A copy that expects `inconclusive` there passes. The scripts on damaged files without a height now pass trivially, so their Go tests compare the verdict apart from the resolution.
