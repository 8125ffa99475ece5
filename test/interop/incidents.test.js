// Undone, repeated, tied and ended incidents and a marker's fields on both pages, in Chromium against a running swarm.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, afterEach, test } from "node:test";
import { expectDecoded, expectScanned, expectText, openConsole, openRescuerPage, pressAndConfirm, pressButton } from "./browser.js";
import { MARKER, MAYDAY, SURVIVOR, crop, getImagePath, startSwarm, waitUntil } from "./swarm.js";

const swarm = await startSwarm();
after(() => swarm.stop());
afterEach(async () => {
  for (const { id } of await listIncidents("status=open&kind=survivor&limit=1000")) await swarm.request("/v1/console/responses", { incident: id, status: "closed" });
});

const { position } = await swarm.request("/v1/handhelds/h2");
const listIncidents = async (query) => (await swarm.request(`/v1/console/incidents?${query}`)).incidents;
const waitForMatches = (query, count) => waitUntil(`${count} incidents match ${query}`, async () => (await swarm.request(`/v1/console/incidents?${query}`)).match_count === count);
const waitForFirstCursor = (page) => waitUntil("the page follows the inbox", () => page.evaluate(() => Object.keys(localStorage).some((key) => key.endsWith("first-cursor"))));

function sendFinding(sender, name, fields) {
  const data = { job_id: `j-${name}`, image_name: name, detection_count: 1, people: [{ confidence: 0.9, probability: 0.9, crop }], ...fields };
  return swarm.deliverMessage(sender, { to: ["team", "command-post"], content_type: SURVIVOR, data });
}

test("makes a finding new again when its verdict is undone", async () => {
  await sendFinding("h2", "undone.jpg");
  const [post, sender] = [await openConsole(swarm), await openRescuerPage(swarm, "h2")];
  await pressButton(post, "Review findings");
  await pressButton(sender, /^Alerts/);
  for (const key of ["p", "n"]) {
    await expectDecoded(post.locator(".tile").getByRole("img").first());
    await post.keyboard.press(key);
    await waitForMatches("q=undone&verdict=none", 0);
    await post.keyboard.press("u");
    await waitForMatches("q=undone&verdict=none", 1);
    assert.equal((await listIncidents("q=undone"))[0].status, "new");
    await expectText(post, "1 to review");
  }
  await expectText(sender.locator("#alert-list"), "Command post: Not acknowledged");
});

test("shows one finding for an image that two rescuers have scanned", async () => {
  const buffer = readFileSync(getImagePath("person-24px.jpg"));
  for (const handheld of ["h3", "h16"]) {
    const page = await openRescuerPage(swarm, handheld);
    await page.setInputFiles("#scan-files", { name: `twice-${handheld}.jpg`, mimeType: "image/jpeg", buffer });
    await expectScanned(page, "1 possible survivor");
  }
  await waitUntil("the post has both reports", async () => (await listIncidents("status=open")).flatMap(({ sightings }) => sightings).length === 2);
  const post = await openConsole(swarm);
  await pressButton(post, "Review findings");
  await expectText(post, /^1 to review/);
  assert.equal((await swarm.awaitIncident("kind=survivor")).detection_count, 1);
});

test("orders findings that tie at 99% by confidence, then by their number of people", async () => {
  for (const [name, confidence, count] of [["third.jpg", 0.91, 1], ["first.jpg", 0.97, 1], ["second.jpg", 0.91, 2], ["fourth.jpg", 0.91, 1]]) {
    await sendFinding("h4", name, { confidence, detection_count: count, people: Array(count).fill({ confidence, probability: 0.99, crop }) });
  }
  const post = await openConsole(swarm);
  await pressButton(post, "Review findings");
  await expectText(post, "4 to review");
  assert.deepEqual((await post.locator("#tiles").innerText()).match(/\w+(?=\.jpg)/g), ["first", "second", "third", "fourth"]);
});

test("shows a marker's fields and patients on both pages and in the exports", async () => {
  const data = { uid: "casevac", name: "Clinic", position, fields: { litter_patients: "2" }, patients: [{ injury: "open fracture" }] };
  await swarm.deliverMessage("h5", { to: ["all"], content_type: MARKER, data });
  const [post, page] = [await openConsole(swarm), await openRescuerPage(swarm, "h6")];
  await pressButton(page, /^Alerts/);
  await pressButton(post.locator("#incidents"), /Clinic/);
  for (const scope of [page, post.locator("#details")]) {
    for (const text of ["litter patients: 2", "Patient 1: injury: open fracture"]) await expectText(scope, text);
  }
  await post.getByText("Export, catch up").click();
  for (const name of [/^CSV$/, /^GeoJSON$/]) {
    const [download] = await Promise.all([post.waitForEvent("download"), pressButton(post, name)]);
    assert.match(readFileSync(await download.path(), "utf8"), /litter_patients[^]*open fracture/);
  }
});

test("announces the withdrawal of an assigned finding that hundreds of others have followed", async () => {
  const names = Array.from({ length: 230 }, (_, index) => `${index}.jpg`);
  await Promise.all(["assigned.jpg", ...names].map((name) => sendFinding("h17", name, { people: undefined })));
  await swarm.request("/v1/console/responses", { incident: (await swarm.awaitIncident("q=assigned.jpg")).id, status: "assigned", assignee: "h7" });
  const [post, mate] = [await openConsole(swarm), await openRescuerPage(swarm, "h18")];
  for (const page of [post, mate]) await waitForFirstCursor(page);
  await sendFinding("h17", "assigned.jpg", { withdrawn: true });
  await Promise.all(names.map((name) => sendFinding("h17", name, { people: undefined, withdrawn: true })));
  await waitForMatches("status=open&kind=survivor", 0);
  await post.reload();
  await expectText(post.locator("#pinned"), "It was assigned to h7.");
  await expectText(mate.locator("#banners"), "231 findings withdrawn");
});

test("does not understate how many maydays have ended", async () => {
  const [post, page] = [await openConsole(swarm), await openRescuerPage(swarm, "h1")];
  for (const opened of [post, page]) await waitForFirstCursor(opened);
  const phones = await Promise.all(Array.from({ length: 210 }, async (_, index) => {
    const path = `/v1/handhelds/h${8 + (index % 7)}`;
    return { path, ...await swarm.request(`${path}/phones`, { callsign: `P${index}` }) };
  }));
  for (const [data, openCount] of [[{ position }, phones.length], [{ cancel: true }, 0]]) {
    const body = JSON.stringify({ to: ["all"], content_type: MAYDAY, data });
    await Promise.all(phones.map(({ path, token }) => fetch(`${swarm.url}${path}/messages`, { method: "POST", headers: { Authorization: `Bearer ${token}` }, body })));
    await waitForMatches("status=open&kind=mayday", openCount);
  }
  await expectText(post.locator("#pinned"), "210 ended by the sender");
  await expectText(page.locator("#banners"), "20 or more maydays have ended");
});

test("withdraws from a batch's card no finding that another card shows", async () => {
  const image = readFileSync(getImagePath("person-24px.jpg"));
  for (const [batch, names] of [["first", ["real"]], ["second", ["real", "false-1", "false-2"]]]) {
    for (const name of names) {
      const headers = { Authorization: `Bearer ${swarm.token}`, "Idempotency-Key": name };
      await fetch(`${swarm.url}/v1/handhelds/h19/jobs?allow_late=true&name=${name}&batch=${batch}`, { method: "POST", headers, body: Buffer.concat([image, Buffer.from(name)]) });
    }
  }
  await waitForMatches("status=open&kind=survivor", 3);
  const page = await openRescuerPage(swarm, "h19");
  await pressButton(page, /^Alerts/);
  await expectText(page, "Batch of 2 findings");
  await Promise.all([page.waitForResponse(/jobs\/withdraw/), pressAndConfirm(page, "Withdraw all")]);
  const { jobs } = await swarm.request("/v1/handhelds/h19/jobs");
  assert.deepEqual(jobs.filter((job) => job.report_withdrawn).map(({ name }) => name).sort(), ["false-1", "false-2"]);
});
