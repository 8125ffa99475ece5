# The copy of a survivor report had no pictures

**Found by** the tester of photos, phones, reports and the console, a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A team mate forwarded a report that it had not opened. It read `stored`, and no drone had its pictures | The fix of [bug 105](bug-105-photo-not-stored.md) copied only pictures that the handheld already had | The handheld fetches them for up to 3 s. After that the summary goes with a warning, because a survivor's position must not wait for a picture | `service.TestForwardedReportGetsPicturesThatItsSenderHasNotOpened`, `TestReportIsForwardedWithAWarningIfItsPicturesAreUnavailable` |
| After 2,048 further jobs, the [copy for the next post](bug-218-report-state.md) had neither pictures nor a warning | They were cut again from the preview, whose slot a later job had taken | The copy takes the original's attachments from the disk. Without them and the preview, it has a warning | `service.TestCopyForTheNextPostNeedsNoPreview` |

A new post can also learn of a report from the catch-up before the copy arrives. Its finding then kept the original's references, which the drones had released, so 30 of 30 crops gave 503 once the sender was off.
The copy now replaces those references: `console.TestCopyOfAKnownReportReplacesItsPictures`.

**Cost.** Forwarding a report whose pictures are out of reach takes 3 s longer.
