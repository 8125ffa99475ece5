// The command post console in Chromium against a running swarm.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { after, test } from "node:test";
import {
  DESKTOP, MARKUP, PHONE, checkLayout, expectDecoded, expectNoText, expectSound, expectText, expectUncovered, openConsole, openRescuerPage, pressButton, sendChat, sendMayday,
} from "./browser.js";
import { MARKER, SURVIVOR, crop, startSwarm, waitUntil } from "./swarm.js";

const swarm = await startSwarm();
after(() => swarm.stop());

const COMMAND_POST = ["command-post"];
// expectSummary matches the whole text of one element, because "16 of 60" contains "6 of 6".
const expectSummary = (page, name, text) => expectText(page.locator(`#${name}-summary`), new RegExp(`^${text}$`));
const getPinned = (page) => page.getByRole("region", { name: "Maydays and urgent messages" });
const getDetails = (page) => page.getByRole("region", { name: "Incident", exact: true });

async function downloadExport(page, format) {
  const [download] = await Promise.all([page.waitForEvent("download"), pressButton(page, format)]);
  const path = join(swarm.directory, download.suggestedFilename());
  await download.saveAs(path);
  return path;
}

test("names a drone that died before the console opened", async () => {
  await swarm.request("/v1/console/testbed", { action: "kill", drone: "d4" });
  await waitUntil("no handheld has a link to d4", async () => (await swarm.request("/v1/handhelds")).handhelds.every(({ drones }) => !drones.includes("d4")));
  const page = await openConsole(swarm);
  await expectText(page.locator("#findings .entry", { hasText: "1 drone never reported" }), "d4");
  await swarm.request("/v1/console/testbed", { action: "restart", drone: "d4" });
  await expectSummary(page, "drone", "6 of 6");
  await expectText(page, /^Scans on time, last \d+ s$/);
  await pressButton(page, "Fleet");
  await expectText(page.getByRole("row", { name: /^d4/ }), /\d [GM]iB/);
  await checkLayout(page, "console-fleet");
});

test("lists a drone with a low battery, no fix, a fault and another version first", async () => {
  const page = await openConsole(swarm);
  await expectSummary(page, "drone", "6 of 6");
  const view = await swarm.request("/v1/console/map");
  Object.assign(view.drones[3], { battery_percent: 12, at: null, version: "v0.9.0", faults: "autopilot fault (no heartbeat)" });
  await page.route("**/v1/console/map", (route) => route.fulfill({ json: { ...view, drones: view.drones.map((drone) => ({ ...drone, state: "reporting" })) } }));
  await pressButton(page, "Fleet");
  for (const text of ["d3", "12%", "no fix", "autopilot fault (no heartbeat)", "version v0.9.0"]) await expectText(page.locator("#fleet tbody").first(), text);
});

test("reassures of nothing with a wrong token or a lost command post", async () => {
  const stranger = await openConsole(swarm, DESKTOP, "wrong");
  await expectText(stranger, "The handheld refused the token");
  assert.doesNotMatch(await stranger.locator("body").innerText(), /None\.|No incident|\b0\b/);

  const page = await openConsole(swarm);
  await swarm.deliverMessage("h7", { to: COMMAND_POST, content_type: MARKER, data: { uid: "zone", name: "Landing zone", position: { latitude: 1, longitude: 2 } } });
  await expectText(page.locator("#incidents"), "Landing zone");
  await page.route("**/v1/**", (route) => route.abort());
  await expectText(page, "No update from the command post");
  for (const name of ["drone", "handheld", "mayday", "on-time"]) await expectSummary(page, name, "unknown");
  await expectNoText(page, "None.");
  const readAge = async () => (await page.locator("#incidents .entry", { hasText: "Landing zone" }).innerText()).match(/\d+ \w+ ago/)[0];
  const firstAge = await readAge();
  await waitUntil("the age grows", async () => (await readAge()) !== firstAge);
});

test("pins, sounds and locates a long mayday without a position, and an urgent message", async () => {
  const page = await openConsole(swarm);
  await expectSummary(page, "handheld", "24 of 24");
  await pressButton(page, "Turn on the alarm sound");
  const text = `${MARKUP} ${"water is rising ".repeat(22)}`;
  await swarm.sendMayday("h3", COMMAND_POST, { text: `${text}\nthe last words` });
  await expectText(getPinned(page), /Last known position · \d+ s ago/);
  await expectUncovered(getPinned(page).getByText(/Not acknowledged/));
  assert.ok(await getPinned(page).getByText("the last words").evaluate((element) => element.scrollHeight <= element.clientHeight));
  await expectSound(page, "siren");
  assert.match(await page.title(), /^MAYDAY \(1\)/);
  await pressButton(page, "Mayday from h3");
  await pressButton(page, "Hide the details");
  await page.hover("#map");
  await expectText(page.locator("#tooltip"), MARKUP);

  const phone = await openConsole(swarm, PHONE);
  await pressButton(phone, "Diagnostics");
  await phone.locator("#charts").scrollIntoViewIfNeeded();
  await expectUncovered(getPinned(phone).getByText("Mayday from h3"));
  await checkLayout(phone, "console-phone");
  await swarm.sendMayday("h3", COMMAND_POST, { cancel: true });
  await expectText(page.locator("#incidents"), /Cancelled at \d/);

  await swarm.deliverMessage("h9", { to: COMMAND_POST, text: "Gas leak at the market", urgent: true });
  await expectUncovered(getPinned(page).getByText("Gas leak at the market"));
  await pressButton(getPinned(page), "Acknowledge");
  await expectNoText(getPinned(page), "Gas leak");
});

test("acknowledges, answers, assigns and closes a mayday, which its sender and the assignee see", async () => {
  const [page, sender, assignee] = [await openConsole(swarm), await openRescuerPage(swarm, "h4"), await openRescuerPage(swarm, "h15")];
  await sendMayday(sender, "=1+1, \"trapped\" in the café");
  await pressButton(getPinned(page).locator(".entry", { hasText: "h4" }), "Acknowledge");
  await expectText(sender.locator("#own-mayday"), "Command post: Acknowledged");
  await pressButton(page, "Mayday from h4");
  await page.getByLabel("Answer to the sender").fill("Stay still, ten minutes");
  await page.getByLabel("Assign to a rescuer or team").fill("h15");
  await pressButton(page, "Assign h15");
  await expectText(sender.locator("#own-mayday"), "Command post: Assigned to h15");
  await expectText(sender.locator("#own-mayday"), "Stay still, ten minutes");
  await checkLayout(sender, "answered");
  await pressButton(assignee.locator(".banner", { hasText: "Assigned to you" }), "Open");
  await expectUncovered(assignee.locator(".assignment").getByText("Mayday from h4"));
  await expectText(getDetails(page), "Delivered to all");
  await checkLayout(page, "console-mayday");

  await pressButton(page, "Close incident");
  await expectSummary(page, "mayday", "0");
  await expectText(sender, "Command post: Closed");
  await expectText(assignee, "Mayday of h4 closed by the command post");
  await expectNoText(sender, "Your MAYDAY");
});

test("exports the closed mayday so that GDAL and a spreadsheet read it", async () => {
  const page = await openConsole(swarm);
  const { incidents } = await swarm.request("/v1/console/incidents");
  const expected = incidents.find(({ status }) => status === "closed");
  await page.getByText("Export, catch up").click();
  const csvPath = await downloadExport(page, "CSV");
  for (const source of [[await downloadExport(page, "GeoJSON")], [csvPath, "-oo", "X_POSSIBLE_NAMES=longitude", "-oo", "Y_POSSIBLE_NAMES=latitude"]]) {
    const { features } = JSON.parse(execFileSync("ogr2ogr", ["-f", "GeoJSON", "/vsistdout/", ...source]));
    assert.equal(features.length, incidents.length);
    const { geometry, properties } = features.find((feature) => (feature.id ?? feature.properties.id) === expected.id);
    assert.deepEqual(geometry.coordinates.map((value) => value.toFixed(6)), [expected.position.longitude, expected.position.latitude].map((value) => value.toFixed(6)));
    assert.deepEqual([properties.status, properties.assignee, properties.answers], ["closed", "h15", "Stay still, ten minutes"]);
    assert.ok(Date.parse(properties.closed_at) >= Date.parse(properties.acknowledged_at));
  }

  // Gnumeric evaluates the CSV as a user's spreadsheet would, and openpyxl reads the type of each cell.
  const workbookPath = join(swarm.directory, "incidents.xlsx");
  execFileSync("ssconvert", [csvPath, workbookPath], { stdio: "pipe", env: { ...process.env, LC_ALL: "C.UTF-8" } });
  const script = "import json, sys, openpyxl; print(json.dumps([[(c.data_type, c.value) for c in row] for row in openpyxl.load_workbook(sys.argv[1]).active], default=str))";
  const [header, ...rows] = JSON.parse(execFileSync("/usr/bin/python3", ["-W", "ignore", "-c", script, workbookPath]));
  const getCell = (name) => rows.find(([[, id]]) => id === expected.id)[header.findIndex(([, title]) => title === name)];
  assert.deepEqual(getCell("text"), ["s", expected.text]);
  assert.equal(getCell("latitude")[0], "n");
  assert.ok(rows.flat().every(([type]) => type !== "f"), "no cell is a formula");
});

test("merges two sightings of one person, opens their pictures, and reaches every incident", async () => {
  const { position } = await swarm.request("/v1/handhelds/h12");
  for (const [index, sender] of ["h12", "h13"].entries()) {
    const seen = { ...position, latitude: position.latitude + index * 2e-5, uncertainty_m: 5 };
    const report = { job_id: "j", kind: "person", image_name: `pass-${index}.jpg`, detection_count: 1, confidence: 0.9, position: seen, position_source: "ground" };
    await swarm.deliverMessage(sender, { to: COMMAND_POST, content_type: SURVIVOR, data: { ...report, people: [{ confidence: 0.9, position: seen, crop }] } });
  }
  await Promise.all(Array.from({ length: 110 }, (_, index) => swarm.deliverMessage("h7", { to: COMMAND_POST, content_type: MARKER, data: { uid: `m${index}`, position } })));
  const page = await openConsole(swarm);
  const entries = page.locator("#incidents .entry");
  await waitUntil("the log has every marker", async () => (await swarm.request("/v1/console/incidents?kind=marker")).incidents.length > 110);
  await page.reload();
  for (let pageIndex = 0; pageIndex < 2; pageIndex++) {
    await entries.nth(49).waitFor();
    const first = await entries.first().elementHandle();
    await pressButton(page, "Next");
    await first.waitForElementState("hidden");
  }
  await expectText(entries, "Landing zone");
  await page.selectOption("#filter-kind", "survivor");
  await page.getByLabel("Text in incidents").fill("PASS-1");
  await expectNoText(entries, "Marker");
  await expectText(entries, "2 sightings");
  await pressButton(page, "1 possible survivor");
  await expectText(getDetails(page), "pass-1.jpg");
  await pressButton(getDetails(page).locator(".sighting").last(), "Enlarge");
  await expectDecoded(page.getByRole("region", { name: "Enlarged picture" }).getByRole("img"));
});

test("finds a rescuer, a team and a drone with their coordinates, and writes to the rescuer", async () => {
  const [page, rescuer] = [await openConsole(swarm), await openRescuerPage(swarm, "h17")];
  const { team, position } = await swarm.request("/v1/handhelds/h17");
  const [search, results] = [page.getByLabel("Find a rescuer, team or drone"), page.locator("#search-results .entry")];
  await search.fill("Drone 3");
  await expectText(results.filter({ hasText: "Drone d3" }), /\d\.\d{5},\s-?\d+\.\d{5}/);
  await search.fill(team.replace("-", " "));
  await expectText(results.first(), "10 members");
  await expectText(results, `h17 (${team})`);
  await search.fill("H17");
  await expectNoText(results, "members");
  await expectText(results.first(), "in contact");
  const latitude = Number((await results.first().innerText()).match(/-?\d+\.\d{5}/)[0]);
  assert.ok(Math.abs(latitude - position.latitude) < 0.001, `latitude is ${latitude}, expected about ${position.latitude}`);
  await checkLayout(page, "console-search");
  await pressButton(results.first(), "Message");
  await sendChat(page, "Return to base", true);
  await pressButton(rescuer.locator(".banner", { hasText: "Return to base" }), "Open");
  await sendChat(rescuer, "On my way");
  await expectText(page.getByRole("log"), "On my way");
  await checkLayout(page, "console-chat");
});

test("learns by radio what the testbed controls do", async () => {
  const page = await openConsole(swarm);
  await expectSummary(page, "drone", "6 of 6");
  await page.getByText("Testbed controls").click();
  await page.selectOption("#testbed-drone", "d5");
  await pressButton(page, "Kill");
  await expectText(page, "Drone d5 is silent");
  await pressButton(page, "Restart");
  await expectSummary(page, "drone", "6 of 6");
  await pressButton(page, "Gather a crowd");
  await page.click("#map");
  await expectText(page.locator("#findings"), "Overloaded site");
  await expectText(page.locator("#advice"), "Add capacity");
  await expectSummary(page, "on-time", "\\d+% of [\\d,]+");
  await checkLayout(page, "console-overload");
});

// buildLargeView places drones and handhelds on a 31 km square at the density of large.yaml.
function buildLargeView(view) {
  const [droneCount, handheldCount, columnCount, spacing] = [1000, 16_700, 32, 970];
  const drones = Array.from({ length: droneCount }, (_, index) => ({
    ...view.drones[0], id: `d${index}`, state: "reporting",
    at: { x: (index % columnCount) * spacing + ((index * 389) % 600), y: Math.floor(index / columnCount) * spacing + ((index * 577) % 600) },
  }));
  const links = drones.flatMap((_, index) => [1, columnCount - 1, columnCount, columnCount + 1]
    .filter((offset) => index + offset < droneCount && Math.abs(((index + offset) % columnCount) - (index % columnCount)) <= 1)
    .map((offset) => [index, index + offset, [2, 10, 20, 40, 40][(index * offset) % 5]]));
  const handhelds = Array.from({ length: handheldCount }, (_, index) => [index, (index * 7919) % 31_013, (index ** 2 * 613) % 30_011, 1, 0]);
  return { ...view, drones, links, handhelds, findings: [], advice: [], drone_count: droneCount, handheld_count: handheldCount, contact_count: handheldCount };
}

test("draws and pans 1,000 drones and 16,700 handhelds", async (context) => {
  const page = await openConsole(swarm);
  const body = JSON.stringify(buildLargeView(await swarm.request("/v1/console/map")));
  await page.route("**/v1/console/map", (route) => route.fulfill({ contentType: "application/json", body }));
  await expectSummary(page, "handheld", "16,700 of 16,700");
  await checkLayout(page, "console-large");
  const frames = await page.evaluate(async () => {
    const canvas = document.getElementById("map");
    await new Promise(requestAnimationFrame); // the frame that fits the view, which a key press would prevent
    const results = [];
    for (let index = 0; index < 40; index++) {
      const start = performance.now();
      canvas.dispatchEvent(new KeyboardEvent("keydown", { key: index % 2 ? "ArrowLeft" : "ArrowRight" }));
      await new Promise(requestAnimationFrame);
      const row = canvas.getContext("2d").getImageData(0, canvas.height / 2, canvas.width, 1).data; // waits for rasterization
      results.push({ durationMS: performance.now() - start, pixels: row.join() });
    }
    return results;
  });
  assert.ok(frames.every((frame, index) => frame.pixels !== frames[index - 1]?.pixels), "every key press redraws the map");
  const durations = frames.map(({ durationMS }) => Math.round(durationMS)).sort((a, b) => a - b);
  context.diagnostic(`frame time: median ${durations[20]} ms, maximum ${durations.at(-1)} ms; body ${body.length} bytes`);
});
