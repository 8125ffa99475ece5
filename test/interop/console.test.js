// The command post console in Chromium against a running swarm.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import { DESKTOP, MARKUP, PHONE, checkLayout, clickButton, createPage, expectText } from "./browser.js";
import { startSwarm } from "./swarm.js";

const swarm = await startSwarm();
after(() => swarm.stop());

async function openConsole(device = DESKTOP, fragment = `#token=${swarm.token}`) {
  const page = await createPage(swarm.url, device);
  await page.goto(`${swarm.url}/console/${fragment}`);
  return page;
}

// expectSummary matches the whole text of one element, because the telemetry summary "1.6 of 64 KB/s" contains "6 of 6".
const expectSummary = (page, name, text) => expectText(page.locator(`#${name}-summary`), new RegExp(`^${text}$`));

async function downloadText(page, buttonName) {
  const [download] = await Promise.all([page.waitForEvent("download"), clickButton(page, buttonName)]);
  return readFileSync(await download.path(), "utf8");
}

test("names the missing token", async () => {
  await expectText(await openConsole(DESKTOP, ""), "No valid access token");
});

test("shows a mayday as text, and exports it with the survivor report", async () => {
  const page = await openConsole();
  await expectSummary(page, "drone", "6 of 6");
  await expectSummary(page, "handheld", "24 of 24");
  await expectText(page.locator("#incidents"), "possible survivors"); // must precede the mayday, because the export is in order of arrival
  const raiseMayday = (mayday) => swarm.request("/v1/handhelds/h3/messages", { to: ["command-post"], content_type: "application/vnd.swarmnet.mayday+json", data: mayday });
  const { position } = await swarm.request("/v1/handhelds/h3");
  await raiseMayday({ text: `=${MARKUP}`, position });
  await expectText(page.locator("#maydays"), MARKUP);
  await page.waitForFunction(() => document.querySelector("#incidents img").naturalWidth > 0);
  assert.match(await page.title(), /^MAYDAY \(1\)/);
  await checkLayout(page, "console-desktop");

  await clickButton(page, "Mayday from h3");
  await page.hover("#map");
  await expectText(page.locator("#tooltip"), MARKUP);
  const { features } = JSON.parse(await downloadText(page, "GeoJSON"));
  assert.deepEqual(features.map(({ properties, geometry }) => [properties.kind, geometry.type]), [["mayday", "Point"], ["survivor", "Point"]]);
  assert.match(await downloadText(page, "CSV"), /,"'=<img src/);

  const phone = await openConsole(PHONE);
  await expectText(phone, MARKUP);
  await checkLayout(phone, "console-phone");
  await raiseMayday({ cancel: true });
  await expectText(page.locator("#incidents"), "(cancelled)");
});

test("learns by radio what the testbed controls do", async () => {
  const page = await openConsole();
  await expectSummary(page, "drone", "6 of 6");
  await page.selectOption("#testbed-drone", "d5");
  await clickButton(page, "Kill");
  await expectText(page, "Drone d5 is silent");
  await clickButton(page, "Restart");
  await expectSummary(page, "drone", "6 of 6");
  await clickButton(page, "Gather a crowd");
  await page.click("#map");
  await expectText(page.locator("#findings"), "Overloaded site");
  await expectText(page.locator("#advice"), "Add capacity");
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
  return { ...view, drones, links, handhelds, findings: [], advice: [], drone_count: droneCount, handheld_count: handheldCount };
}

test("draws and pans 1,000 drones and 16,700 handhelds", async (context) => {
  const page = await openConsole();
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
