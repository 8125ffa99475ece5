// Sectors and tasks, from the console to a rescuer's phone and back.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { MARKUP, PHONE, answerQuestion, checkLayout, expectNoText, expectScanned, expectText, openConsole, openPhonePage, openRescuerPage, pressAndConfirm, pressButton } from "./browser.js";
import { movePosition, readMapColor, writeMapFile } from "./map-file.js";
import { MARKER, createAerialImage, startSwarm, waitUntil } from "./swarm.js";

const ORIGIN = { latitude: -1.5, longitude: 29.5 }; // of the demo scenario
const swarm = await startSwarm({ getArguments: (directory) => ["--map", writeMapFile(directory, "valley", ORIGIN)] });
after(() => swarm.stop());

const getDetails = (page) => page.getByRole("region", { name: "Incident", exact: true });
const getRow = (page, table, name) => page.locator(`#${table} tr`).filter({ has: page.locator("th").getByText(name, { exact: true }) });
const getTaskCard = (page, title) => page.locator("#alert-list article", { hasText: title });
const getBanner = (page, text) => page.locator(".banner", { hasText: text });
const listSectors = async () => (await swarm.request("/v1/console/incidents?kind=sector&status=open")).incidents;
const createRing = (west, south, east, north) => [[west, south], [east, south], [east, north], [west, north], [west, south]]
  .map((offset) => movePosition(ORIGIN, ...offset)).map(({ latitude, longitude }) => [longitude, latitude]);

async function openPost(device) {
  const page = await openConsole(swarm, device);
  await expectText(page.locator("#drone-summary"), "6 of 6");
  await page.getByLabel("Operator's name").fill("Kim");
  return page;
}

async function assignSelected(post, query, button, instruction) {
  if (instruction) await getDetails(post).getByLabel("Instruction for the assignee").fill(instruction);
  await getDetails(post).getByLabel("Assign to a rescuer or team").fill(query);
  await pressButton(getDetails(post), button);
}

test("draws an area, splits it, and follows a team through a sector with one tap for each answer", async () => {
  const [post, rescuer, mate, outsider] = [await openPost(), await openRescuerPage(swarm, "h2"), await openPhonePage(swarm, "h3", "Anna"), await openRescuerPage(swarm, "h13")];
  await pressButton(post, "Draw a sector");
  for (const [index, [longitude, latitude]] of [...createRing(200, 800, 1700, 1800).slice(0, 4), [29.4, -1.4]].entries()) {
    await post.evaluate(readMapColor, { position: { latitude, longitude }, scale: 0.5 });
    await post.click("#map");
    await expectText(post, `${index + 1} corner`);
  }
  await pressButton(post, "Undo a corner");
  await post.getByLabel("Name of the sector").fill("North");
  await post.reload();
  await pressButton(post, "Save the sector");
  await expectText(getDetails(post), "1.5 km² · 0% searched by scans");
  await expectText(getDetails(post), "By Kim at command-post");
  await pressAndConfirm(getDetails(post), "Split into a grid");
  await expectText(post.locator("#sectors"), "North-C2");
  assert.deepEqual((await listSectors()).map(({ name }) => name).sort(), ["A1", "A2", "B1", "B2", "C1", "C2"].map((cell) => `North-${cell}`));

  assert.equal(await post.locator("#incidents").getByText("Sector").count(), 0, "a grid does not bury the incidents");
  await pressButton(post.locator("#sectors"), "North-B2");
  await assignSelected(post, "team 0", "Assign Team 0", MARKUP);
  await expectText(getRow(post, "teams", "Team 0"), "Not yet accepted");
  for (const page of [rescuer, mate]) {
    await expectText(getBanner(page, "New task"), "Sector North-B2");
    await pressButton(getBanner(page, "New task"), "Open");
    await expectText(getTaskCard(page, "North-B2"), MARKUP);
  }
  await expectText(getTaskCard(rescuer, "North-B2"), "Assigned · Kim at command-post");
  for (const [page, answer] of [[rescuer, "Accepted"], [mate, "Done"], [mate, "On scene"]]) { // the second tap is a mistake
    await pressButton(getTaskCard(page, "North-B2"), answer);
    await expectText(getRow(post, "sectors", "North-B2"), answer);
  }
  await expectText(getTaskCard(rescuer, "North-B2"), "On scene · Anna (h3)");
  await checkLayout(rescuer, "task-card");
  await pressButton(getTaskCard(rescuer, "North-B2"), "Show on the map");
  await expectText(rescuer.locator("#map-attribution"), "Valley");
  await rescuer.locator("#map").tap();
  await expectText(rescuer.getByRole("region", { name: "Selected spot" }), "Your task: Sector North-B2");
  await checkLayout(rescuer, "task-map");

  const ground = movePosition(ORIGIN, 950, 1050);
  await pressButton(mate, /^Scan$/);
  await mate.setInputFiles("#scan-files", createAerialImage("aerial.jpg", ground.latitude, 85, ground.longitude));
  await expectScanned(mate, "possible survivor");
  await expectText(getRow(post, "sectors", "North-B2"), /^1% searched by scans/); // 0.4 of 25 ha
  await expectText(getRow(post, "sectors", "North-A2"), "0% searched by scans");
  await checkLayout(post, "console-task");
  await pressButton(rescuer.getByRole("region", { name: "Selected spot" }), "Done");
  await expectText(getRow(post, "teams", "Team 0"), "Done");
  await pressButton(getDetails(post), "Release");
  await expectText(getRow(post, "teams", "Team 0"), "No task");
  await expectText(getRow(post, "sectors", "North-B2"), "Done");
  await expectNoText(rescuer, "Your task");
  assert.equal(await rescuer.getByText("Stop:").count(), 0, "a task that was done needs no stop");
  assert.deepEqual((await swarm.request("/v1/handhelds/h13/tasks")).tasks, []);
  for (const page of [post, rescuer, outsider]) assert.notEqual(await page.title(), "injected");
});

test("imports a KMZ file of GDAL once, names what it leaves out, and refuses other files", async () => {
  const [post, source, archive] = [await openPost(), join(swarm.directory, "plan.geojson"), join(swarm.directory, "plan.kmz")];
  const createFeature = (name, type, coordinates) => ({ type: "Feature", properties: { name }, geometry: { type, coordinates } });
  writeFileSync(source, JSON.stringify({ type: "FeatureCollection", features: [createFeature(MARKUP, "Polygon", [createRing(1800, 0, 2400, 700)]), createFeature("Base", "Point", [29.5, -1.5])] }));
  execFileSync("ogr2ogr", [archive, source]);
  const importFile = (path) => answerQuestion(post, () => post.setInputFiles("#sector-file", path), "OK");
  assert.equal(await importFile(archive), "Added 1 sector.\nPoints and lines are no sectors, so it has left out 1.");
  assert.match(await importFile(source), /^Added 0 sectors\. The map already had the other 1\./);
  await expectText(post.locator("#sectors"), MARKUP);
  await post.setInputFiles("#sector-file", { name: "plan.csv", mimeType: "text/csv", buffer: Buffer.from("name;lat") });
  await expectText(post.locator("#sector-tools"), "expected a GeoJSON, KML or KMZ file");
  await post.setInputFiles("#sector-file", { name: "large.kml", mimeType: "text/xml", buffer: Buffer.alloc(17 << 20) });
  await expectText(post.locator("#sector-tools"), "over 16 MiB");

  writeFileSync(source, JSON.stringify(await swarm.request("/v1/console/incidents.geojson?kind=sector&q=injected")));
  assert.match(await importFile(source), /^Added 0 sectors/, "the console's own export is the same sector");
  await pressButton(post.locator("#sectors"), "<img");
  await pressAndConfirm(getDetails(post), "Delete");
  await expectNoText(post.locator("#sectors"), MARKUP);
  assert.notEqual(await post.title(), "injected");
});

test("tells another team's rescuer where a casualty is, that it has moved, and when to stop", async () => {
  const [post, rescuer] = [await openPost(PHONE), await openRescuerPage(swarm, "h14")];
  const sendCasualty = (fields) => swarm.deliverMessage("h4", { to: ["command-post"], content_type: MARKER, data: { uid: "casualty", name: "MED.1", remarks: "Two on litters", cot_type: "b-r-f-h-c", ...fields } });
  await sendCasualty({ position: { latitude: -1.49, longitude: 29.51 } });
  await pressButton(post.locator("#incidents"), "MED.1");
  await assignSelected(post, "h14", "Assign h14");
  await pressButton(getBanner(rescuer, "New task"), "Open");
  for (const text of ["Two on litters", /-1\.49000/]) await expectText(getTaskCard(rescuer, "MED.1"), text);
  await sendCasualty({ position: { latitude: -1.48, longitude: 29.51 } });
  await pressButton(getBanner(rescuer, "Your task has changed"), "Open");
  await expectText(getTaskCard(rescuer, "MED.1"), /-1\.48000/);

  await getDetails(post).getByText("Record an answer that you have heard").tap();
  await pressButton(getDetails(post), "On scene");
  await expectText(getTaskCard(rescuer, "MED.1"), "On scene · Kim at command-post");
  await post.locator("#work").scrollIntoViewIfNeeded();
  await checkLayout(post, "console-work-phone");
  assert.equal(await pressAndConfirm(getDetails(post), "Release"), "Tell h14 to stop? The task is not done.");
  await expectText(getBanner(rescuer, "Stop: no longer assigned to you"), "MED.1");
  await rescuer.reload();
  await pressButton(getBanner(rescuer, "Stop: no longer assigned to you"), "OK");

  await assignSelected(post, "h14", "Assign h14");
  await expectText(getTaskCard(rescuer, "MED.1"), "Not yet accepted");
  await rescuer.route("**/tasks", (route) => route.fulfill({ json: { tasks: [] } })); // as after a move to another team
  await rescuer.reload();
  await expectText(getBanner(rescuer, "The handheld no longer lists this task"), "MED.1");
  await rescuer.unroute("**/tasks");
  await sendCasualty({ deleted: true });
  await expectText(getBanner(rescuer, "Stop: its marker is deleted"), "MED.1");
  for (const text of ["Your task:", "no longer lists"]) await expectNoText(rescuer, text);
});

test("an assignee answers a mayday, learns of a failed tap, and the shift report has it all", async () => {
  const [post, rescuer] = [await openPost(), await openRescuerPage(swarm, "h15")];
  await swarm.sendMayday("h5", ["command-post"], { text: `Trapped ${MARKUP}`, position: movePosition(ORIGIN, 1400, 1500) });
  await pressButton(post.locator("#pinned"), "Mayday from h5");
  await assignSelected(post, "h15", "Assign h15");
  await expectText(getDetails(post), "Assigned to h15 · Kim at command-post");
  await pressButton(getBanner(rescuer, "Assigned to you"), "Open");
  await rescuer.route("**/tasks/*", (route) => route.abort());
  await pressButton(getTaskCard(rescuer, "Assigned to you"), "Accepted");
  await expectText(rescuer, "Failed: no answer. Check the state, and tap again.");
  await rescuer.unroute("**/tasks/*");
  await pressButton(getTaskCard(rescuer, "Assigned to you"), "On scene");
  await expectText(getRow(post, "teams", "h15"), "On scene");
  await expectText(post.locator("#pinned"), "On scene · Assigned to h15");
  await waitUntil("the answer is confirmed", async () => !await rescuer.getByText("No command post has confirmed").count());
  await pressButton(getTaskCard(rescuer, "Assigned to you"), "Done");
  await expectText(getRow(post, "teams", "h15"), "Done");
  await swarm.sendMayday("h5", ["command-post"], { text: "A second slide" });
  for (const scope of [getRow(post, "teams", "h15"), getTaskCard(rescuer, "Assigned to you")]) await expectText(scope, "Done before the latest change");

  const [download] = await Promise.all([post.waitForEvent("download"), pressButton(post, "Shift report")]);
  const report = await post.context().newPage();
  await report.setContent(readFileSync(await download.path(), "utf8"));
  for (const text of ["Team 0: done, released", "never assigned", `Trapped ${MARKUP}`, "h15: on scene", "Kim at command-post", "Anna (h3)", "h14: released"]) await expectText(report, text);
  assert.match(await report.title(), /^Shift report of command-post/);
  await checkLayout(report, "shift-report");

  await pressButton(post, "Diagnostics");
  await expectText(post.locator("#charts"), "Backlog on drones");
  await checkLayout(post, "console-diagnostics");
});

test("shows 484 sectors of one grid", async (context) => {
  const post = await openPost();
  const { ids: [sector] } = await swarm.request("/v1/console/sectors", { name: "Wide", outline: createRing(-8000, -8000, 14_000, 14_000) });
  const startedAt = performance.now();
  assert.equal((await swarm.request("/v1/console/sector-grids", { sector, cell_m: 1000 })).added_count, 484);
  const splitAt = performance.now();
  const { shares } = await swarm.request("/v1/console/tasks");
  context.diagnostic(`the split took ${Math.round(splitAt - startedAt)} ms, and the shares of 484 km² ${Math.round(performance.now() - splitAt)} ms`);
  assert.equal(Object.values(shares).filter(({ area_m2: area }) => Math.abs(area - 1e6) < 1e4).length, 484);
  await pressButton(post.locator("#sectors"), "Wide-V22");
  await expectText(getDetails(post), "Sector Wide-V22");
  await pressButton(post, "Fit");
  await checkLayout(post, "console-grid");
});
