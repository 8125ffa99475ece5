// Bursts, endings and small screens: nothing leaves a screen or hides a control unannounced. In Chromium against a running swarm.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, afterEach, test } from "node:test";
import {
  DESKTOP, PHONE, checkLayout, expectNoText, expectSound, expectText, expectUncovered, openConsole, openRescuerPage, pressButton, sendMayday,
} from "./browser.js";
import { SURVIVOR, getImagePath, startSwarm, waitUntil } from "./swarm.js";

const swarm = await startSwarm();
after(() => swarm.stop());
afterEach(() => swarm.closeIncidents());

const LAPTOP = { ...DESKTOP, viewport: { width: 1366, height: 768 } };
const sendResponse = (incident, response) => swarm.request("/v1/console/responses", { incident: incident.id, ...response });
const getBox = (page, selector) => page.locator(selector).boundingBox();
const expectSilence = (page) => waitUntil("the siren has stopped", () => page.locator("#siren").evaluate((audio) => audio.paused));

test("raises one alarm with a count for a burst of maydays, and keeps the console's list in sight", async () => {
  const [page, post] = [await openRescuerPage(swarm, "h1"), await openConsole(swarm, LAPTOP)];
  for (let index = 2; index < 14; index++) await swarm.sendMayday(`h${index}`, ["all"], { text: "Aftershock", position: (await swarm.request(`/v1/handhelds/h${index}`)).position });
  await expectText(page, "12 new MAYDAYS");
  await pressButton(page.locator("#banners"), "Open");
  await page.locator(".banner.unseen").waitFor({ state: "detached" });
  assert.equal(await page.locator(".card.emergency").count(), 12);
  await expectSilence(page);

  await expectText(post, "12 new maydays");
  await checkLayout(post, "console-burst");
  await expectUncovered(post.locator("#incidents .link").first());
  assert.ok((await getBox(post, "#legend")).height < 50, "the legend is closed");
  await pressButton(post, "Silence the siren");
  await expectNoText(post, "Silence the siren");
  await expectSilence(post);
  await expectText(post, "12 new maydays");
  await swarm.sendMayday("h14", ["all"], { text: "One more" });
  await expectText(post, "Silence the siren");
  await swarm.closeIncidents();
  await expectText(page, /^\d+ maydays have ended/);
});

test("tells the operator that an assigned mayday was cancelled", async () => {
  await swarm.sendMayday("h15", ["all"], { text: "Trapped" });
  await sendResponse(await swarm.awaitIncident("q=Trapped"), { status: "assigned", assignee: "h16" });
  const post = await openConsole(swarm);
  await expectText(post, "1 mayday in progress");
  await waitUntil("the console follows the inbox", () => post.evaluate(() => Object.keys(localStorage).some((key) => key.endsWith("first-cursor"))));
  await swarm.sendMayday("h15", ["all"], { cancel: true });
  for (const text of ["Cancelled: h15", "It was assigned to h16."]) await expectText(post.locator("#pinned"), text);
  await post.reload();
  await pressButton(post.locator("#pinned"), "OK");
  await expectNoText(post, "Cancelled: h15");
});

test("names a team's members before an assignment, and gives a finding its new state back on undo", async () => {
  await swarm.deliverMessage("h3", { to: ["command-post"], content_type: SURVIVOR, data: { job_id: "j-undo", detection_count: 1 } });
  const [post, { team }, { contacts }] = [await openConsole(swarm), await swarm.request("/v1/handhelds/h15"), await swarm.request("/v1/roster")];
  await pressButton(post.locator("#incidents"), "1 possible survivor");
  await post.getByLabel("Assign to a rescuer or team").fill(team);
  await expectText(post.locator("#details"), `would get the whole text: ${contacts.filter((contact) => contact.team === team).map(({ callsign }) => callsign).join(", ")}`);
  await pressButton(post, "Review findings");
  await waitUntil("the finding is confirmed", async () => {
    // A tile that has just appeared takes no verdict, and one that has taken it disappears before the API shows the verdict.
    await post.locator("#tiles").getByRole("button", { name: /^Person/ }).first().click({ timeout: 5000 }).catch(() => {});
    return (await swarm.awaitIncident("kind=survivor")).verdict === "person";
  });
  await pressButton(post, "Undo");
  assert.equal(await waitUntil("the verdict is undone", async () => {
    const { verdict, status } = await swarm.awaitIncident("kind=survivor");
    return !verdict && status;
  }), "new");
});

test("tells a team mate that a finding was withdrawn", async () => {
  const [page, data] = [await openRescuerPage(swarm, "h18"), { job_id: "j-withdrawn", image_name: "roof.tif", detection_count: 1 }];
  await swarm.deliverMessage("h17", { to: ["team", "command-post"], content_type: SURVIVOR, data });
  await swarm.deliverMessage("h17", { to: ["team", "command-post"], content_type: SURVIVOR, data: { ...data, withdrawn: true } });
  await expectText(page.locator("#banners"), "Finding withdrawn as a false alarm");
  await pressButton(page.locator(".banner", { hasText: "roof.tif" }), "OK");
  await expectNoText(page, "Finding withdrawn");
});

test("fits a distant mayday and a distant finding into the map", async () => {
  const { position } = await swarm.request("/v1/handhelds/h2");
  await swarm.sendMayday("h2", ["command-post"], { text: "Far", position: { ...position, latitude: position.latitude + 0.3 } });
  const ground = { ...position, longitude: position.longitude + 0.6 };
  await swarm.deliverMessage("h3", { to: ["command-post"], content_type: SURVIVOR, data: { job_id: "j-far", detection_count: 1, position: ground } });
  const [post, incidents] = [await openConsole(swarm), [await swarm.awaitIncident("q=Far&kind=mayday"), await swarm.awaitIncident("kind=survivor")]];
  await waitUntil("both are on the map", () => post.evaluate(async (points) => {
    const { map: { viewport } } = await import("/console/map.js");
    return points.map((point) => viewport.toScreen(point)).every(([x, y]) => x > 0 && x < viewport.width && y > 0 && y < viewport.height);
  }, incidents.map(({ at }) => at)));
});

test("sounds the siren when the console loses its command post", async () => {
  const post = await openConsole(swarm);
  await expectText(post.locator("#drone-summary"), " of 6");
  await pressButton(post, "Turn on the alarm sound");
  await post.route("**/v1/**", (route) => route.abort());
  await expectSound(post, "siren");
  await post.locator("h1").click();
  await expectSilence(post);
});

test("keeps the chat and \"I am safe\" usable on small screens with many banners", async () => {
  const [landscape, narrow] = await Promise.all([[844, 340], [360, 640]].map(([width, height]) => openRescuerPage(swarm, "h19", { ...PHONE, viewport: { width, height } })));
  await sendMayday(narrow, "Stuck");
  await sendResponse(await swarm.awaitIncident("q=Stuck"), { status: "acknowledged", text: "Stay where you are, and keep away from the north wall" });
  await expectText(narrow.locator("#own-mayday"), "Stay where you are");
  await sendMayday(narrow, "The water is rising");
  await expectText(narrow.locator("#own-mayday"), /^Earlier answer, \d\d:\d\d: “Stay where you are/);
  await swarm.sendMayday("h4", ["all"], { text: "Trapped" });
  await swarm.deliverMessage("h5", { to: ["h19"], text: "Gas leak", urgent: true });
  await swarm.deliverMessage("h6", { to: ["h19"], text: "The bridge is open" });
  await pressButton(landscape, /^Chat/);
  await pressButton(landscape, /The bridge is open/);
  for (const page of [landscape, narrow]) {
    await waitUntil("four banners are shown", async () => await page.locator(".banner").count() >= 4);
    await checkLayout(page, `banners-${page.viewportSize().width}`);
    const [button, area] = [await page.getByRole("button", { name: "I am safe" }).boundingBox(), await getBox(page, "#banners")];
    assert.ok(button.y + button.height <= area.y + area.height, "the whole button is in sight");
    await expectUncovered(page.getByRole("button", { name: "I am safe" }));
  }
  for (const locator of [landscape.locator("#message-list").getByText("The bridge is open"), landscape.locator("#composer-text")]) await expectUncovered(locator);
  assert.ok((await getBox(landscape, "#message-list")).height >= 150);
});

test("scans an image that an outage has refused once a drone is back", async () => {
  const page = await openRescuerPage(swarm, "h7");
  await swarm.controlAllDrones("kill");
  await expectText(page, "No drone in range");
  await page.setInputFiles("#scan-files", { name: "a.jpg", mimeType: "image/jpeg", buffer: readFileSync(getImagePath("person-24px.jpg")) });
  await expectText(page, "submits it again as soon as a drone is in range");
  await page.reload();
  await swarm.controlAllDrones("restart");
  await expectText(page.locator("#scan-list"), "possible survivor");
});
