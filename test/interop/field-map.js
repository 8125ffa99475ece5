// The map and tasks in field mode: from the operator's file through an export to a phone, across a partition and a crash. field.test.js runs it.

import assert from "node:assert/strict";
import { statSync, truncateSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { ORIGIN, startFieldSwarm } from "./field-swarm.js";
import { LANDMARK_COLOR, getLandmark, movePosition, readMapColor, writeMapFile } from "./map-file.js";
import { createAerialImage, waitUntil } from "./swarm.js";

const getSettings = (id) => ({ mission_directory: `export/${id}`, position: movePosition(ORIGIN, 300 + 100 * Number(id[1]), 200) });
const swarm = await startFieldSwarm(Object.fromEntries(["h0", "h1", "h2"].map((id) => [id, getSettings(id)])), (directory, runCommand) => {
  runCommand("move", "h0", "h1", "--team", "north");
  assert.match(runCommand("map", "add", writeMapFile(directory, "valley", ORIGIN, "JPEG")), /Added the map "valley": \d+ tiles/);
  runCommand("export");
  assert.equal(statSync(join(directory, "mission/maps/valley.mbtiles")).nlink, 5, "the mission and four handhelds share one file");
});
after(() => swarm.stop());
const { DESKTOP, PHONE, expectNoText, expectText, openConsole, openRescuerPage, pressAndConfirm, pressButton } = await import("./browser.js");

const HAZARD_COLOR = [255, 212, 0];
const getNotes = (page) => page.locator("#map-notes");
const hasColor = async (page, position, expected) => (await page.evaluate(readMapColor, { position, scale: 1 })).every((value, index) => Math.abs(value - expected[index]) < 25);
const hasHazard = (page, position) => hasColor(page, movePosition(position, 6, -3), HAZARD_COLOR);

async function openMap(handheld) {
  const page = await openRescuerPage(swarm.getEndpoint(handheld), handheld, { ...PHONE, ignoreHTTPSErrors: true });
  await pressButton(page, /^Map$/);
  return page;
}

test("a hazard that is marked during a partition outlasts a crash and reaches everybody, as does its removal", async () => {
  const [sender, mate, post] = [await openMap("h0"), await openMap("h1"), await openConsole(swarm.getEndpoint("h2"), { ...DESKTOP, ignoreHTTPSErrors: true })];
  const { position } = getSettings("h0");
  swarm.signalDrones("SIGSTOP");
  await expectText(getNotes(sender), "No drone in range");
  await waitUntil("the tiles need no drone", () => hasColor(sender, getLandmark(ORIGIN), LANDMARK_COLOR));
  await pressButton(sender, "Mark a hazard");
  await pressButton(sender, "Gas");
  await expectText(getNotes(sender), "Queued on this handheld: 1 hazard report. Others may not know yet.");
  await swarm.killNode("h0");
  await expectText(getNotes(sender), "No answer from the handheld");
  await swarm.startHandheld("h0");
  await sender.reload();
  await expectText(getNotes(sender), "Queued on this handheld");
  await waitUntil("the sender still has the hazard", () => hasHazard(sender, position));
  assert.ok(!await hasHazard(mate, position));
  swarm.signalDrones("SIGCONT");
  for (const page of [mate, post]) await waitUntil("the hazard has arrived", () => hasHazard(page, position));
  await expectNoText(getNotes(sender), "Queued on this handheld");

  await swarm.restartWithEmptyDisk("h1");
  const blank = await openMap("h1");
  await waitUntil("an empty disk gets the hazard back", () => hasHazard(blank, position));
  await swarm.killNode("h0");
  await blank.locator("#map").tap();
  await pressAndConfirm(blank, "Remove the hazard");
  await swarm.startHandheld("h0");
  await sender.reload();
  await waitUntil("the map has loaded", () => hasColor(sender, getLandmark(ORIGIN), LANDMARK_COLOR));
  for (const page of [sender, post]) await waitUntil("the hazard is removed", async () => !await hasHazard(page, position));
});

test("a task and its answers outlast a partition, a crash and an empty disk", async () => {
  const [rescuer, post] = [await openMap("h1"), await openConsole(swarm.getEndpoint("h2"), { ...DESKTOP, ignoreHTTPSErrors: true })];
  const ring = [[0, 0], [400, 0], [400, 400]].map((offset) => movePosition(ORIGIN, ...offset)).map(({ latitude, longitude }) => [longitude, latitude]);
  await expectText(post.locator("#teams"), "Team north");
  await post.setInputFiles("#sector-file", { name: "b.json", mimeType: "application/json", buffer: Buffer.from(JSON.stringify({ type: "Polygon", coordinates: [ring] })) });
  await pressButton(post.getByRole("alertdialog"), "OK");
  await pressButton(post.locator("#sectors"), "A");
  await swarm.killNode("h0");
  await post.getByLabel("Assign to a rescuer or team").fill("north");
  await pressButton(post, "Assign Team north");
  await pressButton(rescuer.locator(".banner", { hasText: "New task" }), "Open");

  swarm.signalDrones("SIGSTOP");
  await expectText(rescuer.locator("#coverage"), "No drone");
  await pressButton(rescuer.locator("#alert-list"), "Done");
  await expectText(rescuer, "No command post has confirmed this answer yet.");
  await swarm.killNode("h1");
  await swarm.startHandheld("h1");
  await rescuer.reload();
  await expectText(rescuer, "No command post has confirmed this answer yet.");
  await expectText(post.locator("#sectors"), "Not yet accepted");
  await expectText(post.locator("#teams"), "contact unknown");
  swarm.signalDrones("SIGCONT");
  await expectText(post.locator("#sectors"), "Done");
  await expectNoText(rescuer, "No command post has confirmed");

  await swarm.startHandheld("h0");
  const absent = await openMap("h0");
  await pressButton(absent, /^Alerts/);
  await expectText(absent.locator("#alert-list"), "Done · h1");
  await swarm.restartWithEmptyDisk("h2");
  const blank = await openConsole(swarm.getEndpoint("h2"), { ...DESKTOP, ignoreHTTPSErrors: true });
  await expectText(blank.locator("#sectors"), "Done");
});

test("the team's searched ground outlasts a crash, and a damaged map file costs only the tiles", async () => {
  const [page, ground] = [await openMap("h0"), movePosition(ORIGIN, 900, 900)];
  const { name, buffer } = createAerialImage("aerial.jpg", ground.latitude, 85, ground.longitude);
  writeFileSync(join(swarm.directory, name), buffer);
  swarm.runCommand("h0", "submit", "--allow-late", name);
  const readSearchedArea = () => page.evaluate(async () => (await import("/assets/map-view.js")).map.searched?.searched_m2);
  const area = await waitUntil("the ground is searched", readSearchedArea);
  await swarm.killNode("h0");
  truncateSync(join(swarm.directory, "export/h0/maps/valley.mbtiles"), 10_000);
  await swarm.startHandheld("h0");
  await page.reload();
  await expectText(getNotes(page), `The map "valley" is not shown, because its file is damaged`);
  await waitUntil("the ground is searched again", async () => await readSearchedArea() === area);
});
