// The rescuer page's scans in Chromium against a running swarm.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import { MARKUP, checkLayout, expectDecoded, expectNoText, expectScanned, expectText, expectUncovered, openRescuerPage, pressAndConfirm, pressButton, sendMayday } from "./browser.js";
import { getImagePath, startSwarm, waitUntil } from "./swarm.js";

const swarm = await startSwarm();
after(() => swarm.stop());

const readImage = (source, name = source) => ({ name, mimeType: "application/octet-stream", buffer: readFileSync(getImagePath(source)) });
const listJobs = async (handheld) => (await swarm.request(`/v1/handhelds/${handheld}/jobs?limit=1000`)).jobs;

async function createBlankImage(page, name) {
  const base64 = await page.evaluate(() => Object.assign(document.createElement("canvas"), { width: 320, height: 256 }).toDataURL("image/jpeg").split(",")[1]);
  return { name, mimeType: "image/jpeg", buffer: Buffer.from(base64, "base64") };
}

test("draws the boxes of a 16-bit TIFF, and reports no hot spot as a survivor", async () => {
  const page = await openRescuerPage(swarm, "h8");
  assert.ok(!page.url().includes(swarm.token));
  await page.selectOption("#scan-kind", "hotspot");
  await page.setInputFiles("#scan-files", swarm.samplePath);
  await expectScanned(page, /hot spots?; not searched for people/);
  assert.equal(await page.inputValue("#scan-kind"), "person");
  await page.reload();
  const image = await page.locator(".picture.scan image").boundingBox();
  const [{ result, report_message_id: reportID }] = await listJobs("h8");
  const boxes = await page.locator(".picture.scan rect.stroke").evaluateAll((elements) => elements.map((element) => element.getBoundingClientRect().toJSON()));
  assert.equal(boxes.length, result.detections.length);
  for (const [index, { x_min, x_max, y_min, y_max }] of result.detections.entries()) {
    const box = boxes[index];
    const offsetX = box.x + box.width / 2 - image.x - ((x_min + x_max) / 2 / result.width) * image.width;
    const offsetY = box.y + box.height / 2 - image.y - ((y_min + y_max) / 2 / result.height) * image.height;
    assert.ok(Math.hypot(offsetX, offsetY) < 1.5, `box ${index} is off by (${offsetX}, ${offsetY}) pixels`);
  }
  assert.equal(reportID, undefined);
  assert.equal(await page.locator("#scan").getByText(/survivor|report/).count(), 0);
});

test("reports a person to the team with the image's name, and withdraws the report", async () => {
  const [page, teammate] = [await openRescuerPage(swarm, "h2"), await openRescuerPage(swarm, "h3")];
  await page.setInputFiles("#scan-files", getImagePath("person-24px.jpg"));
  await expectScanned(page, "The command post has the report");
  await page.locator(".picture.crop").first().waitFor();
  await checkLayout(page, "scan");
  await pressButton(teammate, "Alerts");
  const card = teammate.locator("#alert-list .card", { hasText: "person-24px.jpg" });
  await expectDecoded(card.getByAltText("Possible survivor").first());
  await expectText(card, "Sender's position, not the person's");
  await pressButton(card, "Enlarge: Person 1");
  const enlarged = teammate.getByRole("region", { name: "Enlarged picture" }).getByRole("img");
  await expectUncovered(enlarged);
  assert.ok((await enlarged.boundingBox()).width > 300);
  await teammate.goBack();

  await pressAndConfirm(page, "Withdraw the report");
  await expectText(page, "Report withdrawn");
  await card.waitFor({ state: "detached" });
  await pressButton(teammate, "Latest findings");
  await expectText(card, /^Withdrawn/);
});

test("says no person detected only for a thermal image that was scanned", async () => {
  const page = await openRescuerPage(swarm, "h4");
  await page.setInputFiles("#scan-files", [{ name: `${MARKUP}.pdf`, mimeType: "application/pdf", buffer: Buffer.from("%PDF-1.7\n") }, await createBlankImage(page, "blank.png")]);
  await expectScanned(page, "Not scanned: failed");
  await expectScanned(page, "Not scanned: the image is blank");
  await expectText(page, MARKUP);
  assert.doesNotMatch(await page.locator("#scan-list").innerText(), /no person detected|survivor|standby|predicted/i);
  await page.setInputFiles("#scan-files", [readImage("nobody-from-40m.jpg"), readImage("person-in-second-frame.seq")]);
  await expectScanned(page, "Scanned: no person detected");
  await expectScanned(page, /Frame 2 of/);
  await checkLayout(page, "outcomes");
});

test("counts the files that never become jobs", async () => {
  const page = await openRescuerPage(swarm, "h10");
  const createFile = (name, byteCount) => ({ name, mimeType: "image/jpeg", buffer: Buffer.alloc(byteCount) });
  await page.setInputFiles("#scan-files", [readImage("nobody-from-40m.jpg"), createFile("empty.jpg", 0), createFile("large.jpg", 17 << 20)]);
  await expectScanned(page, /^1 nobody detected$/);
  for (const text of ["All 3", "2 no result", "The file is empty.", "the limit is 16 MiB"]) await expectText(page, text);
});

test("says that a document is not a thermal image", async () => {
  const page = await openRescuerPage(swarm, "h7");
  await page.setInputFiles("#scan-files", getImagePath("text-page.png"));
  await expectScanned(page, "Not scanned: not a thermal image");
  assert.doesNotMatch(await page.locator("#scan-list").innerText(), /no person detected|survivor/i);
});

test("names unknown and inconclusive outcomes, a recovering handheld and a revoked one", async () => {
  const page = await openRescuerPage(swarm, "h9");
  const status = await swarm.request("/v1/handhelds/h9");
  const job = { id: "j", state: "unknown", name: "lost.jpg", submitted_at: new Date().toISOString(), explanation: "The disk lost the outcome." };
  const unsuitableJobs = ["not_thermal", "inconclusive"].map((verdict) => (
    { ...job, id: verdict, state: "succeeded", finding: "not_scanned", result: { verdict, width: 64, height: 64, detections: [] } }));
  await page.route(/\/jobs\?/, (route) => route.fulfill({ json: { jobs: [job, ...unsuitableJobs] } }));
  await page.route(/\/handhelds\/h9$/, (route) => route.fulfill({ json: { ...status, recovering: true, revoked: true, faults: { disk: "input/output error" } } }));
  for (const text of ["Outcome unknown", "The handheld is recovering", "Handheld revoked", "Handheld fault (disk): input/output error"]) await expectText(page, text);
  for (const text of ["Not scanned: not a thermal image", "Inconclusive"]) await expectText(page, text);
  await sendMayday(page, "");
  await expectText(page, "It reaches nobody: this handheld is revoked");
  // Only the page takes h9 for revoked. While its mayday is open, it can take the banner of a later test's more distant one.
  await swarm.awaitIncident("kind=mayday");
  await swarm.closeIncidents();
});

test("gives every image of a batch of 60 one outcome across a reload, with a summary, a filter and pages", async () => {
  const page = await openRescuerPage(swarm, "h5");
  let postCount = 0;
  await page.route(/\/jobs\?.*name=/, (route) => (++postCount > 10 ? route.abort() : route.continue()));
  const names = Array.from({ length: 60 }, (_, index) => `image-${index}.jpg`);
  const blank = await createBlankImage(page, names[30]);
  await page.setInputFiles("#scan-files", names.map((name, index) => (index === 30 ? blank : readImage("nobody-from-40m.jpg", name))));
  await expectText(page, "50 images not yet on the handheld");
  await waitUntil("the browser has saved the files", () => page.evaluate(() => dispatchEvent(new Event("beforeunload", { cancelable: true }))));
  await page.reload();
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await expectScanned(page, /^59 nobody detected$/);
  await expectScanned(page, /^1 unsuitable$/);
  await checkLayout(page, "batch");
  assert.deepEqual((await listJobs("h5")).filter((job) => job.state === "succeeded").map(({ name }) => name).sort(), [...names].sort());

  const readNames = async () => (await page.locator("#scan-list").innerText()).match(/image-\d+\.jpg/g);
  const firstNames = await readNames();
  await pressButton(page, "Earlier");
  await expectNoText(page, firstNames[0]);
  assert.deepEqual([...firstNames, ...(await readNames())].sort(), [...names].sort());
  await pressButton(page, "1 unsuitable");
  await expectNoText(page, "Scanned: no person detected");
  assert.deepEqual(await readNames(), ["image-30.jpg"]);
});

test("without coverage, refuses scans, retries each once, and shows who lacks a mayday", async () => {
  const [page, other] = [await openRescuerPage(swarm, "h6"), await openRescuerPage(swarm, "h15")];
  await swarm.controlAllDrones("kill");
  await expectText(page, "No drone in range");
  await page.setInputFiles("#scan-files", ["a.jpg", "b.jpg", "c.jpg"].map((name) => readImage("nobody-from-40m.jpg", name)));
  await expectText(page, "3 no result");
  await expectText(page, "no drone is in radio range");
  assert.doesNotMatch(await page.locator("#scan-list").innerText(), /Retry in/);
  await sendMayday(page, "Trapped on the second floor");
  await expectText(page, "Queued on this handheld · received by 0 of 23");
  await expectText(page, "Not yet received by h0, h1");
  await checkLayout(page, "refused");

  await page.reload();
  await page.locator(".card", { hasText: "a.jpg" }).getByRole("button", { name: "Run it late" }).evaluate((button) => [button.click(), button.click()]);
  await expectText(page, "1 in progress");
  await page.reload();
  await expectText(page, "2 no result");
  assert.equal(await page.locator(".card", { hasText: "a.jpg" }).getByRole("button", { name: "Run it late" }).count(), 0);
  // Neither the browser nor, as after its restart, the handheld has the second image.
  await page.evaluate(() => localStorage.removeItem("swarmnet.h6.inputs"));
  await page.reload();
  await page.route(/retry_of/, (route) => route.fulfill({ status: 410, json: { status: 410, code: "input_gone", detail: "gone" } }), { times: 1 });
  await pressButton(page.locator(".card", { hasText: "b.jpg" }), "Run it late");
  for (const [source, expected] of [["person-24px.jpg", "That file is another image"], ["nobody-from-40m.jpg", "2 in progress"]]) {
    const [chooser] = await Promise.all([page.waitForEvent("filechooser"), pressButton(page, "Choose the image again")]);
    await chooser.setFiles(readImage(source, "b.jpg"));
    await expectText(page, expected);
  }
  await pressButton(page, "Retry all");
  await expectText(page, "3 in progress");

  await swarm.controlAllDrones("restart");
  await expectText(page, "3 nobody");
  assert.equal((await listJobs("h6")).length, 6);
  await expectText(page.locator("#own-mayday"), "Delivered to all 23");
  await expectText(other, "MAYDAY h6");
});
