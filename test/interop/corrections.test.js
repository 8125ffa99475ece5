// How the rescuer page shows a result that the drones have since doubted or corrected, in Chromium against a running swarm.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { expectScanned, expectText, openRescuerPage } from "./browser.js";
import { getImagePath, startSwarm } from "./swarm.js";

const swarm = await startSwarm();
after(() => swarm.stop());

test("replaces a scan without people by its correction", async () => {
  const page = await openRescuerPage(swarm, "h4");
  await page.setInputFiles("#scan-files", getImagePath("nobody-from-40m.jpg"));
  await expectScanned(page, "Scanned: no person detected");
  const { jobs: [job] } = await swarm.request("/v1/handhelds/h4/jobs");
  let changes = { finding: "not_scanned", correction: { state: "doubted", drone: "d1" } };
  await page.route(/\/jobs\?/, (route) => route.fulfill({ json: { jobs: [{ ...job, ...changes }] } }));
  await expectText(page, "A faulty drone scanned this image");
  assert.doesNotMatch(await page.locator("#scan-list").innerText(), /no person detected/i);
  const result = { ...job.result, verdict: "people_found", detections: [{ x_min: 10, y_min: 10, x_max: 20, y_max: 30, confidence: 0.9 }] };
  changes = { finding: "people", correction: { state: "corrected", drone: "d2", result } };
  await expectText(page, "Corrected: the first result for this image was wrong.");
  await expectText(page, "1 possible survivor");
  changes = { state: "unknown", result: undefined, finding: "people", correction: { state: "recovered", drone: "d2", result } };
  await expectText(page, "A drone still had this result.");
  await expectText(page, "1 possible survivor");
});
