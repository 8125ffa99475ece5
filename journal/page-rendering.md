# The pages: one keyed renderer, and state with one owner

**Problem.** A trial as a new user found ten faults in the rescuer page and six in the console. Most had one of four causes.

| Cause | What it lost | Now |
|---|---|---|
| State in the DOM or in a variable | Nine images of a batch on reload; a sent draft came back; a retried image was offered again | The upload queue is in localStorage and its files in IndexedDB. A text box is a view of the saved draft. The handheld links a retry to its job |
| Two renderers. One replaced an element whenever its model changed, the other patched fixed lines of text | Presses on a replaced button. The console could not hold a form | One function patches keyed virtual nodes in place |
| The latest message taken as the whole state | A second mayday erased the first one's text | An emergency is a fold over its messages |
| Absence of data shown as a value | "None.", "failed 0" and frozen ages with the command post lost | Figures need current data, or read "unknown" |

## Options for rendering

| Option | Verdict |
|---|---|
| Preact or lit-html | They do this well, but the binary embeds its pages and has no JavaScript build, so the library would have to be copied into the repository |
| Replace by signature, as before | Needs no keys, but every changing age replaces its card, with the focus and the pressed button in it |
| Keyed patching, about 100 lines | Chosen. The console then got chat, the picture viewer and the alarm by importing them |

Patching does not stop a button from moving under a finger, so rendering still pauses during a press.

## Alarms

- A modal dialog lies above everything, which is how an enlarged image hid a mayday. A full-screen alarm dialog would win, but it would
  also interrupt a rescuer who is typing their own mayday. The viewer and the setup are now overlays below the banners.
- Rendering waited for an animation frame, which a hidden page never gets. Notifications need a timer beside it.
- The first version had one audio element and replaced its source: a silent file to unlock it, then the siren. In one of four WebKitGTK
  runs the page froze with the mayday dialog open and GStreamer's threads blocked. The likely trigger was typing, which replaced the
  source while it was loading. Each sound now has its own element, unlocked by `play()` and `pause()`.
- That an audio element sounds despite an iPhone's silent switch was not tested on a device.

## What the tests and screenshots found

- `slices.Concat` of empty slices is nil, so a healthy swarm sent `"findings": null`. The type check could not see it.
- The page loads the latest 1,000 responses, so an older closure would have revived its mayday. It now loads back to the oldest mayday
  that seems active.
- WebKitGTK's WebDriver accepts touch actions, but the page receives them with `pointerType` "mouse". Touch is tested in Chromium only.
- The pairing code appeared below the edge of a phone's screen.
- A phone could not see the progress of its own survivor report, because the handheld sends that under its own name.

Before, headless Chromium showed a raw 400 KB image's boxes after 0.33 s, and the latest chat of a 99,000-message inbox after 0.2 s. These
were not measured again.

## A silent test that heard the chime

The browser test "shows a batch as one silent item" failed in 2 of 40 runs on a busy host. It requires that the chime's position is 0.
The first tap starts and at once pauses both sounds, because Safari needs that to play them later. I suspected a banner of a slow disk, and
24 runs of the whole test did not fail. A loop of only the reload and the tap did: in 3 of 80 rounds the chime or the siren stood at 0.3 to 5.5 ms,
since the audio thread had run between the two calls. The page now rewinds each sound after that pause, and the test is unchanged.
