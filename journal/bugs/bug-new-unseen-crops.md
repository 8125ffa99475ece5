# N closed a survivor whose crop was never shown

**Found by** the second clients tester, a model, in Chromium. A finding had two faint spots in one image and a 99% person in the next. Its tile said "99%", showed only the spots, and N closed it.

**Cause.** The tile took the sighting with the most detections for the whole finding. A search for the same mistake found four more ways to dismiss a crop without seeing it.

| Case | Fix |
|---|---|
| One sighting stood for all, in the tile, the list and the rescuer's card | A tile shows the crops of all sightings. All three put the most probable first |
| Open details allowed N, although their crops were out of sight or had not loaded | `crops.js` records each crop that was decoded and uncovered on the screen, and N requires all |
| A crop that could not be decoded counted as shown | The same |
| The buttons of the details checked nothing, also after a further sighting | They name the number of unseen crops and ask. They do not refuse, since a crop may never arrive |
| The text of a refusal lay over the first crops | It is below the buttons |

The tester suggested adding the most probable detection to the tile. That would still hide a faint person who matches the position of a more probable warm object.

**Close all** already left out the findings that changed after its button was pressed. Its question for a single finding now gives the probability, and that of **Withdraw all** says that it
covers images that were not seen or not yet scanned. A tile also waits 1.5 s after a refused verdict has brought it a new sighting. These three changes have no test.

**Tests.** The four tests of `test/interop/dismissal.test.js` failed before the fix.

**Cost.** The grid requests up to nine crops for a finding where one may have sufficed; the airtime was not measured. A finding with more than nine must be opened before N works.
