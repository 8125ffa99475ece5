// The offline map on both pages, far from the equator, where Web Mercator and the mission's frame differ most.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { DESKTOP, MARKUP, PHONE, checkLayout, createPage, expectCoverage, expectNoText, expectScanned, expectText, expectUncovered, openConsole, openPhonePage, openRescuerPage, pressAndConfirm, pressButton } from "./browser.js";
import { LANDMARK_COLOR, getLandmark, movePosition, readMapColor, writeMapFile } from "./map-file.js";
import { MARKER, SURVIVOR, createAerialImage, createGate, startSwarm, waitUntil } from "./swarm.js";

const ORIGIN = { latitude: 61.2, longitude: -149.9 };
const swarm = await startSwarm({ getArguments: (directory) => ["--set", `origin=${JSON.stringify(ORIGIN)}`, "--map", writeMapFile(directory, "valley", ORIGIN)] });
after(() => swarm.stop());

const [HAZARD_COLOR, HOLLOW_COLOR, MAYDAY_COLOR, TEAM_COLOR] = [[255, 212, 0], [6, 9, 13], [255, 59, 71], [255, 255, 255]];
const getCard = (page) => page.getByRole("region", { name: "Selected spot" });
const getNotes = (page) => page.locator("#map-notes");
const isNear = (color, expected) => color.every((value, index) => Math.abs(value - expected[index]) < 25);
const expectColor = (page, position, expected, scale = 1) => (
  waitUntil(`the map has the color ${expected} at ${JSON.stringify(position)}`, async () => isNear(await page.evaluate(readMapColor, { position, scale }), expected)));
// expectSymbol looks beside the glyph at the symbol's center.
const expectSymbol = (page, position, expected) => expectColor(page, movePosition(position, 6, -3), expected);
const getMetres = (a, b) => 111_195 * Math.hypot(a.latitude - b.latitude, (a.longitude - b.longitude) * Math.cos((a.latitude * Math.PI) / 180));
const readTileStatus = (page) => page.evaluate(async () => (await import("/assets/map-view.js")).map.tiles.status);

async function openMap(handheld) {
  const page = await openRescuerPage(swarm, handheld);
  await pressButton(page, /^Map$/);
  return page;
}

async function tapPosition(page, position, scale = 1) {
  await page.getByRole("button", { name: "Clear the selected spot" }).evaluateAll(([button]) => button?.click());
  await page.evaluate(readMapColor, { position, scale });
  await page.locator("#map").tap();
}

test("draws GDAL's tiles where they belong, at every zoom, and their attribution as text", async (t) => {
  const page = await createPage(swarm.url, PHONE);
  const session = await page.context().newCDPSession(page);
  await session.send("Emulation.setCPUThrottlingRate", { rate: 4 });
  await session.send("Network.emulateNetworkConditions", { offline: false, latency: 20, downloadThroughput: 10e6 / 8, uploadThroughput: 10e6 / 8 });
  await page.goto(`${swarm.url}/?as=h2#token=${swarm.token}`);
  await expectCoverage(page);
  const startedAt = performance.now();
  await pressButton(page, /^Map$/);
  await waitUntil("the tiles have loaded", async () => readTileStatus(page).then(({ hasTiles, isLoading }) => hasTiles && !isLoading));
  t.diagnostic(`the whole map appeared ${Math.round(performance.now() - startedAt)} ms after the tap`);
  assert.equal(await page.locator("#map-attribution").innerText(), "© Valley survey & friends");
  await checkLayout(page, "map");

  const landmark = getLandmark(ORIGIN);
  for (const scale of [0.25, 1, 8]) await expectColor(page, landmark, LANDMARK_COLOR, scale);
  for (const [east, north] of [[7, 7], [-7, -7]]) await expectColor(page, movePosition(landmark, east, north), LANDMARK_COLOR, 4);
  for (const [east, north] of [[17, 0], [-17, 0], [0, 17], [0, -17]]) {
    assert.ok(!isNear(await page.evaluate(readMapColor, { position: movePosition(landmark, east, north), scale: 4 }), LANDMARK_COLOR));
  }
  await waitUntil("a level that the file lacks is drawn", async () => (await page.evaluate(readMapColor, { position: ORIGIN, scale: 0.004 }))[1] > 120);
  await page.evaluate(readMapColor, { position: movePosition(ORIGIN, -50_000, 0), scale: 1 });
  await expectText(getNotes(page), "The offline map has no tiles here.");
  assert.notEqual(await page.title(), "injected");
});

test("marks a hazard with three taps, which another team and the console see and remove", async () => {
  const [sender, other, post] = [await openRescuerPage(swarm, "h2"), await openMap("h13"), await openConsole(swarm)];
  await pressButton(sender, /^Map$/);
  await pressButton(sender, "Mark a hazard");
  await checkLayout(sender, "hazard-dialog");
  await pressButton(sender, "Fire");
  const hazard = await swarm.awaitIncident("kind=marker&q=fire");
  assert.ok(getMetres(hazard.position, (await swarm.request("/v1/handhelds/h2")).position) < 100);
  assert.equal(hazard.text, "Placed where the sender stood.");
  for (const page of [sender, other, post]) await expectSymbol(page, hazard.position, HAZARD_COLOR);
  await tapPosition(other, hazard.position);
  for (const text of ["Hazard: Fire", "h2", "The accuracy of this position is not reported."]) await expectText(getCard(other), text);
  await checkLayout(other, "hazard-card");

  await post.evaluate(readMapColor, { position: hazard.position, scale: 1 });
  await post.click("#map");
  assert.equal(await pressAndConfirm(post, "Remove the hazard"), `Remove "Hazard: Fire" from everybody's map?`);
  await expectNoText(getCard(other), "Hazard: Fire");
  await waitUntil("the sender's map has no hazard", async () => !isNear(await sender.evaluate(readMapColor, { position: movePosition(hazard.position, 6, -3), scale: 1 }), HAZARD_COLOR));
});

test("marks a hazard at a tapped spot, with the uncertainty of a finger and a note that stays text", async () => {
  const [page, spot] = [await openMap("h3"), movePosition(ORIGIN, -800, 2500)];
  await tapPosition(page, spot, 0.1);
  await pressButton(page, "Mark a hazard here");
  await page.getByLabel("Note").fill(MARKUP);
  await page.getByLabel("Note").press("Enter"); // closes a phone's keyboard, and must not choose a kind
  await pressButton(page, "Rockfall");
  const { name, position } = await swarm.awaitIncident("kind=marker&q=injected");
  assert.equal(name, "Hazard: Rockfall or avalanche");
  assert.ok(getMetres(position, spot) < 15 && position.uncertainty_m === 220, JSON.stringify(position));
  for (const text of [MARKUP, "±220", "Delivered to all"]) await expectText(getCard(page), text);
  assert.notEqual(await page.title(), "injected");
  await pressAndConfirm(page, "Remove the hazard");
  await expectText(getCard(page), "Selected spot");
});

test("the console marks a hazard, which a phone opens from its alerts", async () => {
  const [post, phone, spot] = [await openConsole(swarm), await openPhonePage(swarm, "h14", "Anna"), movePosition(ORIGIN, 3000, -900)];
  await waitUntil("the console has its map", async () => (await post.evaluate(readMapColor, { position: spot, scale: 1 }))[0] >= 0);
  await post.click("#map");
  await pressButton(post, "Mark a hazard here");
  await pressButton(post, "Water");
  await pressButton(phone, /^Alerts/);
  await pressButton(phone.locator("article", { hasText: "Hazard: Water" }), "Show on the map");
  await expectText(getCard(phone), "Placed on the map by hand.");
  await expectText(getNotes(phone), "This phone has no GPS fix. The map shows its handheld.");
  await pressButton(phone, "Clear the selected spot");
  await pressButton(phone, "Mark a hazard");
  await expectText(phone, "At your handheld's position, because this phone has no fix");
  await pressButton(phone, "Close");
  await phone.context().grantPermissions(["geolocation"]);
  await phone.context().setGeolocation({ ...movePosition(spot, 100, 0), accuracy: 60 });
  await phone.reload();
  await expectCoverage(phone);
  await expectNoText(getNotes(phone), "no GPS fix");
  await pressButton(phone, "Go to my position");
  await phone.locator("#map").tap();
  for (const text of ["This phone's GPS, from", "±60"]) await expectText(getCard(phone), text);
  assert.equal((await swarm.request("/v1/console/incidents?kind=marker&status=open")).match_count, 1, "Close sends no hazard");
});

test("keeps a hazard that the handheld has not got across a reload, says so, and sends it once", async () => {
  const [page, spot] = [await openMap("h4"), movePosition(ORIGIN, -900, -900)];
  await page.route("**/messages", (route) => (route.request().method() === "POST" ? route.abort() : route.fallback()));
  await tapPosition(page, spot);
  await pressButton(page, "Mark a hazard here");
  await pressButton(page, "Collapse");
  await expectText(getNotes(page), "Hazard: Collapse · Not yet on the handheld");
  await page.reload();
  await expectText(getNotes(page), "Hazard: Collapse · Not yet on the handheld");
  await expectSymbol(page, spot, HOLLOW_COLOR);
  await page.unroute("**/messages");
  await expectSymbol(page, spot, HAZARD_COLOR);
  await expectNoText(getNotes(page), "Not yet on the handheld");
  await swarm.awaitIncident("kind=marker&q=collapse");
  assert.equal((await swarm.request("/v1/console/incidents?kind=marker&q=collapse")).match_count, 1);
});

test("shows an old position hollow with its age, and names what has no position", async () => {
  const page = await openMap("h5");
  const [fresh, old] = [movePosition(ORIGIN, 3000, 2000), movePosition(ORIGIN, 3000, 2200)];
  const createReport = (id, position, ageMS) => ({ id, address: id, callsign: id, position, age_ms: ageMS });
  await page.route("**/positions", (route) => route.fulfill({ json: { positions: [createReport("h6", fresh, 0), createReport("h7", old, 600_000), createReport("h8", undefined, 0)] } }));
  await expectSymbol(page, fresh, TEAM_COLOR);
  await expectSymbol(page, old, HOLLOW_COLOR);
  await tapPosition(page, old);
  await expectText(getCard(page), "position from 10 min ago");
  const { contacts } = await swarm.request("/v1/roster");
  const teamSize = contacts.filter(({ team, phone }) => !phone && team === contacts[5].team).length;
  await expectText(getNotes(page), `Without a position, and not on the map: ${teamSize - 3} team mates.`);

  const status = { ...await swarm.request("/v1/handhelds/h5"), position: undefined, handheld_position: undefined, drones: [] };
  await page.route("**/v1/handhelds/h5", (route) => route.fulfill({ json: status }));
  await pressButton(page, "Clear the selected spot");
  for (const text of ["Your position is unknown.", "No drone in range. Newer hazards and findings may be missing."]) await expectText(getNotes(page), text);
  for (const name of ["Go to my position", "Tap the map to mark a hazard"]) assert.ok(await page.getByRole("button", { name }).isDisabled());
  await page.route("**/v1/**", (route) => route.abort());
  await expectText(getNotes(page), /No answer from the handheld\. The map is from \d+ s ago\./);
  await checkLayout(page, "map-unknown");
});

test("shows the team's searched ground, its finding, a camera's position, a mayday and an assignment", async () => {
  const [scanner, mate, post] = [await openRescuerPage(swarm, "h15"), await openMap("h16"), await openConsole(swarm)];
  const [ground, camera, trapped] = [[1500, 1900], [1500, 2100], [1750, 2000]].map((offset) => movePosition(ORIGIN, ...offset));
  await scanner.setInputFiles("#scan-files", createAerialImage("aerial.jpg", ground.latitude, 85, ground.longitude));
  await expectScanned(scanner, "possible survivor");
  await swarm.request("/v1/handhelds/h15/messages", { to: ["h16"], content_type: SURVIVOR, data: { job_id: "by-hand", detection_count: 1, confidence: 0.9, position: camera, position_source: "image" } });
  await swarm.sendMayday("h1", ["all"], { text: "Trapped", position: { ...trapped, uncertainty_m: 80 } });
  await pressButton(scanner, /^Map$/);
  for (const page of [scanner, mate]) {
    await page.locator("#legend summary").tap();
    await page.getByLabel("Offline map").uncheck();
    await page.locator("#legend summary").tap();
    await waitUntil("the ground is green", async () => page.evaluate(readMapColor, { position: movePosition(ground, -25, 18), scale: 4 }).then(([, green, blue]) => green > blue + 15));
  }
  await expectSymbol(mate, trapped, MAYDAY_COLOR);
  await expectSymbol(mate, camera, HOLLOW_COLOR);
  await tapPosition(mate, camera);
  await expectText(getCard(mate), "Camera's position, not the person's");
  const finding = await swarm.awaitIncident("kind=survivor&q=aerial.jpg");
  await swarm.request("/v1/console/responses", { incident: finding.id, status: "assigned", assignee: "h16" });
  await tapPosition(mate, finding.position);
  for (const text of ["Assigned to you", "On the ground"]) await expectText(getCard(mate), text);
  assert.ok(await mate.evaluate(async () => {
    const { map } = await import("/assets/map-view.js");
    const [{ left, top }, [x, y]] = [map.canvas.getBoundingClientRect(), map.viewport.toScreen(map.spot.at)];
    return document.elementFromPoint(left + x, top + y) === map.canvas;
  }), "the card does not hide its spot");
  await pressButton(mate, "Clear the selected spot");
  await mate.locator("#legend summary").tap();
  await mate.getByLabel("Offline map").check();
  await checkLayout(mate, "map-legend");
  await mate.locator("#legend summary").tap();
  await mate.evaluate(readMapColor, { position: movePosition(ground, 110, 80), scale: 0.8 });
  await waitUntil("the tiles have loaded", async () => !(await readTileStatus(mate)).isLoading);
  await checkLayout(mate, "map-findings");
  await expectText(post.locator("#drone-summary"), "6 of 6");
  await checkLayout(post, "console-map");
  await swarm.sendMayday("h1", ["all"], { cancel: true });
});

test("names the markers that it leaves out", async () => {
  const [page, spot] = [await openMap("h9"), movePosition(ORIGIN, -30_000, 0)];
  for (let index = 0; index < 302; index++) {
    await swarm.request("/v1/handhelds/h9/messages", { to: ["h8"], content_type: MARKER, data: { uid: `tree-${index}`, name: `Tree ${index}`, position: movePosition(spot, 0, index * 5) } });
  }
  await page.evaluate(readMapColor, { position: spot, scale: 0.1 });
  await expectText(getNotes(page), "Not shown: 2 older markers, which may be hazards. Zoom in.");
  await page.evaluate(readMapColor, { position: spot, scale: 2 });
  await expectNoText(getNotes(page), "Not shown");
});

test("leaves connections for a mayday while tiles hang, and loads failed tiles again", async () => {
  const page = await openRescuerPage(swarm, "h10");
  const gate = createGate();
  let requestCount = 0;
  await page.route("**/v1/maps/*/**", async (route) => {
    requestCount++;
    await gate.opened;
    await route.fulfill({ contentType: "image/png", body: "damaged" });
  });
  await pressButton(page, /^Map$/);
  await waitUntil("tiles are requested", () => requestCount >= 2);
  await page.evaluate(readMapColor, { position: getLandmark(ORIGIN), scale: 1 });
  assert.equal(requestCount, 2);
  gate.open();
  await expectText(getNotes(page), "Some map tiles could not be loaded.");
  await page.unroute("**/v1/maps/*/**");
  await expectColor(page, getLandmark(ORIGIN), LANDMARK_COLOR);
  await expectNoText(getNotes(page), "could not be loaded");
});

test("works without tiles, on a phone on its side, and on a wide screen", async () => {
  const sizes = { portrait: PHONE, landscape: { ...PHONE, viewport: { width: 844, height: 390 } }, wide: DESKTOP };
  for (const [name, device] of Object.entries(sizes)) {
    const page = await createPage(swarm.url, device);
    await page.route("**/v1/maps", (route) => route.fulfill({ json: { origin: ORIGIN, maps: [], faults: name === "wide" ? ["The map is damaged."] : [] } }));
    await page.goto(`${swarm.url}/?as=h11#token=${swarm.token}`);
    if (name === "wide") await expectText(getNotes(page), "The map is damaged.");
    else await pressButton(page, /^Map$/);
    await expectText(page, "No offline map is installed.");
    for (const label of ["Mark a hazard", "Go to my position", "MAYDAY"]) await expectUncovered(page.getByRole("button", { name: label }).first());
    await checkLayout(page, `map-without-tiles-${name}`);
    await pressButton(page, "Mark a hazard");
    await page.getByRole("button", { name: "Other" }).scrollIntoViewIfNeeded();
    await expectUncovered(page.getByRole("button", { name: "Other" }));
  }
});
