# A status describes the person, not the handheld

Up to 32 phones share a handheld, but every state in the system was that of the handheld. Tried as a user would:

- A phone that was paired under a revoked callsign read the former holder's messages.
- A message to a revoked phone, and the answer to the mayday of a phone that was off, read "Delivered".
- A phone that had been off for minutes read "in contact".
- A team's answer reached an outsider only while a page was open, and could be overtaken.

## Whose callsign it is

| Option | Verdict |
|---|---|
| Keep the callsign, and hide what is older than the pairing | Rejected. It needs a cut-off in six places: inbox, outbox, jobs, videos, incidents and the browser's storage. No cut-off protects a message in transit, because only the sender's clock dates it. Worst, the new holder's "I am safe" would end the former holder's mayday |
| A pairing ID beside the callsign, in addresses and events | Rejected. Senders outside the team never learn it, and it changes every stored format |
| Refuse a used callsign without a flag | Rejected. A lost phone's token would stay valid for a program that replaces it by pairing again |
| Never give a callsign to a second person; number it | Chosen. One function, and nothing that is filed under a callsign can leak, on any node |

The cost is that a role's callsign, such as "Medic", becomes "Medic-2" at a change of shift. A message to the old one is refused or reads "not paired".
If the handheld loses its disk, it also forgets which callsigns were used.

## Whether the phone has it

[Bug 129](bugs/bug-129-phone-access.md) rejected a state for each person, because it would have changed the receipts of every message. That was the wrong place to look.
A phone already acknowledges its inbox. Its handheld now sends an ordinary, internal message to the senders of the entries that name the phone, answer it or assign it.
Messages to groups cost nothing more, and `delivered` keeps its documented meaning. A lost receipt leaves the state `unconfirmed`, which is still true, so the receipt needs no recovery of its own.

Holding back `delivered` until the phone has the message was rejected: drones would keep copies for a phone that is off, and `--until delivered` would block for hours.

The time of a phone's last request travels in its handheld's position report, in at most ten more bytes.

## Guests of a team

[The first fix](bugs/bug-new-team-answer-misses-guest.md) rejected adding guests in the handheld, because each message would wait for a scan of 12 hours of the inbox. It then grew
a queue of copies in the browser, and four more fixes. The scan was never needed: the handheld sees each delivery as it arrives, and keeps ten guests for each team. A guest is then a recipient of the team's
message itself, so there is no copy to lose or to reorder. One scan after the upgrade finds the earlier guests. The page's 150 lines for copies became 20.

## A reduced photo

Its original size is a parameter of the content type, as its attachment is. A comment inside the thumbnail would have survived forwarding with no code, but it changes the body,
so a request that is repeated across the upgrade would have conflicted with its own idempotency key.

## Wrong guesses

- The banner of a burst of maydays first had the ID of its nearest mayday as its key. A button that is replaced ignores taps for 0.7 s, so at 50 maydays a second it could never have been pressed. Reading the code showed that; the key is now constant.
- Sharing the banners' height equally kept "I am safe" in sight, but a screenshot showed that it cut off an unread urgent message. The own mayday now shrinks first.
