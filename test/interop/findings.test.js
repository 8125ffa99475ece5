// Many survivor findings in the console and on the team's page, in Chromium against a running swarm.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { PHONE, TABLET, checkLayout, expectDecoded, expectNoText, expectScanned, expectSound, expectText, openConsole, openRescuerPage, pressAndConfirm, pressButton } from "./browser.js";
import { SURVIVOR, createAerialImage, crop, getImagePath, startSwarm, waitUntil } from "./swarm.js";

const swarm = await startSwarm();
after(() => swarm.stop());

const { position: origin } = await swarm.request("/v1/handhelds/h2");
const listNames = async (query) => (await swarm.request(`/v1/console/incidents?${query}`)).incidents.map(({ name }) => name).sort();

// sendFinding reports one person in the image INDEX.jpg. Each index has its own location.
function sendFinding(sender, index, probability, fields = { batch: "flight" }) {
  const position = { latitude: origin.latitude + (index % 8) * 5e-4, longitude: origin.longitude + Math.floor(index / 8) * 5e-4, uncertainty_m: 5 };
  const report = { job_id: `j${index}`, image_name: `${index}.jpg`, detection_count: 1, position, position_source: "ground", people: [{ confidence: 0.99, probability, position, crop }] };
  return swarm.deliverMessage(sender, { to: ["command-post", "h3"], content_type: SURVIVOR, data: { ...report, ...fields } });
}

test("shows a batch as one silent item, and sounds once a second sighting makes a finding likely", async () => {
  const [post, teammate] = [await openConsole(swarm), await openRescuerPage(swarm, "h3")];
  await pressButton(post, "Turn on the alarm sound");
  await pressButton(teammate, /^Alerts/);
  await Promise.all(Array.from({ length: 60 }, (_, index) => sendFinding("h2", index, (75 - index) / 100)));
  for (const page of [post, teammate]) {
    await expectText(page, "Batch of 60 findings");
    await expectText(page, "None likely · highest probability 75%");
    assert.equal(await page.locator("#incidents .entry, .card.batch, .card.report, .banner").count(), 1);
    assert.equal(await page.locator("#chime").evaluate((audio) => audio.currentTime), 0);
  }
  await sendFinding("h4", 1, 0.7, { image_name: "second-pass.jpg" });
  for (const [index, page] of [post, teammate].entries()) {
    await expectText(page.locator("#incidents .entry, .card.report, .card.batch").first(), "Probability 86% · 2 sightings");
    await expectSound(page, "chime");
    await checkLayout(page, `batch-${index}`);
  }

  await pressButton(teammate, "Open the batch");
  const names = [];
  for (const range of ["1–20", "21–40", "41–59"]) {
    if (names.length) await pressButton(teammate, "Next");
    await expectText(teammate, `${range} of 59`);
    await expectText(teammate, new RegExp(`^${names.length ? names.length + 1 : 0}\\.jpg$`));
    names.push(...(await teammate.locator("#alert-list").innerText()).match(/\d+(?=\.jpg)/g).map(Number));
  }
  assert.deepEqual(names, [...Array(60).keys()].filter((index) => index !== 1));
});

test("judges a page of crops with one key each, and undoes a verdict", async () => {
  const page = await openConsole(swarm);
  await pressButton(page, "Review findings");
  await expectText(page, "60 to review");
  const judgeFinding = async (index, key) => {
    const images = page.locator(".tile[aria-current=true]", { hasText: new RegExp(`% (.* )?${index}\\.jpg`) }).getByRole("img"); // it names the status "closed" until an undo is confirmed
    for (const image of [images.first(), images.last()]) await expectDecoded(image);
    assert.equal(await images.count(), index === 1 ? 2 : 1); // one for each sighting
    await page.keyboard.press(key);
  };
  await judgeFinding(1, "p");
  await judgeFinding(0, "n");
  await page.keyboard.press("u");
  await judgeFinding(0, "p");
  await judgeFinding(2, "n");
  await checkLayout(page, "review");
  for (let index = 3; index < 25; index++) await judgeFinding(index, "n");
  await expectText(page, "35 to review");
  assert.deepEqual(await listNames("verdict=person&status=open"), ["0.jpg", "1.jpg"]);
  assert.equal((await listNames("verdict=not_person&status=closed")).length, 23);
});

test("judges a crop with one tap, but dismisses none whose picture has not arrived", async () => {
  for (const [index, device] of [[25, TABLET], [26, PHONE]]) {
    const page = await openConsole(swarm, device);
    let isBlocked = true;
    await page.route("**/incidents/picture*", (route) => (isBlocked ? route.abort() : route.continue()));
    await page.reload();
    await pressButton(page, "Review findings");
    const tile = page.locator(".tile", { hasText: `${index}.jpg` });
    await pressButton(tile, "Not a person");
    await expectText(tile, "Its pictures have not arrived yet");
    isBlocked = false;
    // A tap may scroll its button to the top, and only an image on the screen is requested.
    await tile.evaluate((element) => element.scrollIntoView({ block: "center" }));
    await expectDecoded(tile.getByRole("img"));
    await pressButton(tile, "Not a person");
    await waitUntil("the finding is closed", async () => (await listNames("status=closed")).includes(`${index}.jpg`));
    await checkLayout(page, `review-${device.viewport.width}`);
  }
});

test("requests a crop again when its request stalls", async () => {
  const page = await openConsole(swarm);
  let requestCount = 0;
  await page.route("**/incidents/picture*", (route) => ++requestCount > 3 && route.continue());
  await page.reload();
  requestCount = 0;
  await pressButton(page, "Review findings");
  await expectDecoded(page.locator(".tile", { hasText: "27.jpg" }).getByRole("img"));
});

test("closes the rest of the batch as one, and keeps the confirmed findings", async () => {
  const [post, teammate] = [await openConsole(swarm), await openRescuerPage(swarm, "h3")];
  await pressButton(teammate, /^Alerts/);
  await expectText(teammate, "Batch of 33 findings");
  assert.match(await pressAndConfirm(post, "Close all"), /all 33 open findings/);
  await expectText(post.locator("#survivor-summary"), /^2$/);
  await expectNoText(teammate, "Batch of");
  assert.equal(await teammate.getByText("Confirmed: 1 possible survivor").count(), 2);
});

test("shows the crops of real scans, and withdraws their batch as one", async () => {
  const [post, sender] = [await openConsole(swarm), await openRescuerPage(swarm, "h16")];
  const buffer = readFileSync(getImagePath("person-24px.jpg"));
  await sender.setInputFiles("#scan-files", ["a.jpg", "b.jpg", "c.jpg"].map((name) => ({ name, mimeType: "image/jpeg", buffer: Buffer.concat([buffer, Buffer.from(name)]) }))); // equal images are one finding
  await expectScanned(sender, /^3 with people$/);
  await pressButton(post.locator(".entry", { hasText: "Batch of 3 findings from h16" }), "Review");
  await expectText(post, "3 to review in one batch");
  await expectDecoded(post.locator(".tile").last().getByRole("img").first());
  await pressButton(sender, /^Alerts/);
  await pressAndConfirm(sender, "Withdraw all");
  await expectText(post, "0 to review in one batch");
  await expectNoText(sender, "Batch of");
});

test("maps the ground of a scan, and exports its footprint and its person so that GDAL reads them", async () => {
  const [post, sender] = [await openConsole(swarm), await openRescuerPage(swarm, "h17")];
  await sender.setInputFiles("#scan-files", createAerialImage("too-high.jpg", 10.1, 800));
  await expectScanned(sender, "too far to search");
  await sender.setInputFiles("#scan-files", createAerialImage("aerial.jpg", 10, 85));
  await expectScanned(sender, "aerial.jpg");
  await expectText(post.locator("#searched-summary"), /^0\.[45]\d* ha, gaps 0 ha$/);
  await pressButton(post.locator("#incidents .entry", { hasText: "aerial.jpg" }), "possible survivor");
  for (let step = 0; step < 6; step++) await pressButton(post, "Zoom in");
  await waitUntil("the ground beside the person is green", () => post.locator("#map").evaluate((canvas) => {
    const [, green, blue] = canvas.getContext("2d").getImageData(canvas.width / 2, canvas.height / 2 + 20, 1, 1).data;
    return green > blue;
  }));
  await checkLayout(post, "searched-ground");
  const collection = await waitUntil("the footprint is on disk", () => swarm.request("/v1/console/search.geojson?q=aerial.jpg").then((body) => body.features.length > 2 && body));
  assert.deepEqual(collection.features.flatMap(({ properties }) => properties.quality ?? []).sort(), ["good", "inconclusive"]);
  const path = join(swarm.directory, "search.geojson");
  writeFileSync(path, JSON.stringify(collection));
  const query = "SELECT ST_Contains(a.geometry, b.geometry) AS is_inside FROM search a, search b WHERE a.quality = 'good' AND b.kind = 'person'";
  assert.match(execFileSync("ogrinfo", ["-q", "-dialect", "sqlite", "-sql", query, path], { encoding: "utf8" }), /is_inside \(Integer\) = 1/);
});
