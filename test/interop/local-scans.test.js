// The rescuer page's scans on the handheld, in Chromium against a running swarm.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import { checkLayout, expectText, openRescuerPage } from "./browser.js";
import { getImagePath, startSwarm } from "./swarm.js";

const swarm = await startSwarm({ scanCoreCount: 2 });
after(() => swarm.stop());

const readImage = (source, name = source) => ({ name, mimeType: "application/octet-stream", buffer: readFileSync(getImagePath(source)) });
const listJobs = async (handheld) => (await swarm.request(`/v1/handhelds/${handheld}/jobs?limit=1000`)).jobs;

test("without coverage, scans a refused image and a batch on the handheld, and reports once a drone is back", async () => {
  const page = await openRescuerPage(swarm, "h6");
  await swarm.controlAllDrones("kill");
  await expectText(page, "No drone in range");
  await page.setInputFiles("#scan-files", readImage("person-24px.jpg", "refused.jpg"));
  await expectText(page, "1 possible survivor");
  await expectText(page, "scanned locally, on the handheld");
  await checkLayout(page, "local-scan");
  assert.deepEqual((await listJobs("h6")).map(({ state, local }) => [state, local]), [["succeeded", true], ["refused", undefined]]);

  await page.setInputFiles("#scan-files", ["a.jpg", "b.jpg", "c.jpg"].map((name) => readImage("nobody-from-40m.jpg", name)));
  await expectText(page, "3 nobody");
  await swarm.controlAllDrones("restart");
  await swarm.awaitIncident("kind=survivor");
  assert.equal((await listJobs("h6")).length, 5);
});
