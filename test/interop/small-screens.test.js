// Both pages on small phones and on tablets. In Chromium against a running swarm.

import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";
import { PHONE, TABLET, checkLayout, expectText, expectUncovered, openConsole, openRescuerPage, pressButton, sendMayday } from "./browser.js";
import { SURVIVOR, startSwarm, waitUntil } from "./swarm.js";

const swarm = await startSwarm();
after(() => swarm.stop());
afterEach(() => swarm.closeIncidents());

const SIZES = [[360, 640], [360, 340], [1024, 768], [820, 1180]].map(([width, height]) => ({ width, height }));
const { position } = await swarm.request("/v1/handhelds/h2");
const formatSize = ({ width, height }) => `${width}x${height}`;

// openPageWithBanners returns the page of handheld with its own answered mayday, another's mayday and an urgent message.
async function openPageWithBanners(handheld) {
  const page = await openRescuerPage(swarm, handheld, { ...PHONE, viewport: SIZES[0] });
  await sendMayday(page, `Trapped ${handheld}x`);
  const { id } = await swarm.awaitIncident(`q=Trapped${handheld}x`);
  for (const text of ["We have your position, and look for a team", "Stay where you are"]) await swarm.request("/v1/console/responses", { incident: id, status: "acknowledged", text });
  await swarm.sendMayday("h9", ["all"], { text: "Aftershock", position });
  await swarm.awaitIncident("q=Aftershock"); // afterEach closes only what the command post has
  await swarm.deliverMessage("h10", { to: [handheld], text: "Gas leak at the market", urgent: true });
  for (const text of ["MAYDAY h9", "Urgent from h10"]) await expectText(page.locator("#other-banners"), text);
  await expectText(page.locator("#own-mayday"), "Stay where you are");
  return page;
}

test("shows the latest answer to the own mayday beside other banners", async () => {
  const page = await openPageWithBanners("h3");
  for (const size of SIZES) {
    await page.setViewportSize(size);
    await checkLayout(page, `own-answer-${formatSize(size)}`);
    for (const text of ["I am safe", "Command post: Acknowledged", "Stay where you are"]) await expectUncovered(page.locator("#own-mayday").getByText(text));
    await expectUncovered(page.locator("#other-banners").getByRole("heading", { name: "MAYDAY h9" }));
  }
});

test("keeps the results, the composer and the tabs within reach below banners", async () => {
  const page = await openPageWithBanners("h4");
  await page.setInputFiles("#scan-files", ["a.jpg", "b.jpg", "c.jpg"].map((name) => ({ name, mimeType: "image/jpeg", buffer: Buffer.alloc(0) })));
  await expectText(page, "3 no result");
  const expectTabs = async () => {
    for (const tab of await page.locator("nav button").all()) await expectUncovered(tab);
  };
  for (const size of SIZES.slice(0, 2)) {
    await page.setViewportSize(size);
    await expectTabs();
    const card = page.locator("#scan-list .card").first();
    await card.evaluate((element) => element.scrollIntoView({ block: "start" }));
    await checkLayout(page, `results-${formatSize(size)}`);
    for (const text of ["Not scanned", "a.jpg"]) await expectUncovered(card.getByText(text));
    await pressButton(page.locator("nav"), /^Chat/);
    if (size === SIZES[0]) await page.locator(".conversation").first().tap();
    await page.getByRole("textbox", { name: "Message" }).fill("On my way");
    await checkLayout(page, `composer-${formatSize(size)}`);
    await expectUncovered(page.getByRole("button", { name: "Send", exact: true }));
    await expectTabs();
    await pressButton(page.locator("nav"), "Scan");
  }
});

test("keeps the console's teams near the map, and its titles large enough to touch", async () => {
  for (let index = 0; index < 40; index++) {
    const data = { job_id: `j-${index}`, detection_count: 1, position: { latitude: position.latitude + index * 1e-3, longitude: position.longitude } };
    await swarm.request("/v1/handhelds/h2/messages", { to: ["command-post"], content_type: SURVIVOR, data });
  }
  await swarm.sendMayday("h11", ["all"], { text: "Aftershock", position });
  const post = await openConsole(swarm, TABLET);
  await waitUntil("the list has the findings", async () => await post.locator("#incidents .entry").count() >= 30);
  await expectText(post, "1 new mayday");
  for (const size of [...SIZES].reverse()) {
    await post.setViewportSize(size);
    await checkLayout(post, `console-${formatSize(size)}`);
    const { y } = await post.locator("#teams tr").first().boundingBox();
    assert.ok(y < (size.width > 600 ? size.height - 20 : 4 * size.height), `the first team is at ${y} px on ${formatSize(size)}`);
    for (const list of ["#incidents", "#pinned"]) {
      const { height } = await post.locator(`${list} .entry button.link`).first().boundingBox();
      assert.ok(height >= 44, `a title in ${list} has ${height} px on ${formatSize(size)}`);
    }
  }
});
