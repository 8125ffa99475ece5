// Maydays, reports and paired phones on the rescuer page, in Chromium against a running swarm.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import {
  PHONE, cancelMayday, checkLayout, createPage, expectCoverage, expectDecoded, expectNoText, expectScanned, expectSound, expectText, expectUncovered, openConsole, openRescuerPage, pressAndConfirm, pressButton, sendChat, sendMayday,
} from "./browser.js";
import { RESPONSE, SURVIVOR, crop, getImagePath, startSwarm, waitUntil } from "./swarm.js";

const swarm = await startSwarm();
after(() => swarm.stop());

const sendReport = (sender, to, data) => swarm.deliverMessage(sender, { to, content_type: SURVIVOR, data: { job_id: "j", kind: "person", detection_count: 1, confidence: 0.5, ...data } });

test("shows and sounds a mayday over an enlarged picture, keeps its text, and announces its end", async () => {
  const [sender, page] = [await openRescuerPage(swarm, "h2"), await openRescuerPage(swarm, "h15")];
  for (let index = 0; index < 20; index++) await sendReport("h14", ["h15"], { image_name: `${index}.jpg`, thumbnail: crop });
  await pressButton(page, "Alerts");
  await pressButton(page.locator(".card", { hasText: /[^\d]0\.jpg/ }), "Enlarge");
  assert.equal(await page.locator("#siren").evaluate((audio) => audio.currentTime), 0, "a tap alone makes no sound");
  await sendMayday(sender, "Leg pinned under a beam");
  await expectUncovered(page.locator("#banners").getByText("MAYDAY h2"));
  await expectSound(page, "siren");
  await checkLayout(page, "mayday-over-picture");
  await pressButton(page.locator("#banners"), "Open");
  const card = page.locator("#alert-list .card", { hasText: "Leg pinned under a beam" });
  await expectUncovered(card.getByText("MAYDAY h2"));
  await waitUntil("the siren stops", () => page.locator("#siren").evaluate((audio) => audio.paused));

  await sendMayday(sender, "");
  await page.locator(".banner.unseen").getByText("Leg pinned under a beam").waitFor();
  await page.reload();
  await expectText(card, "MAYDAY h2");
  await pressButton(page.locator("#banners"), "Open");
  await checkLayout(page, "mayday");
  await cancelMayday(sender);
  await expectUncovered(page.locator("#banners").getByText("Mayday of h2 cancelled"));
  await expectSound(page, "chime");
  await expectText(page.locator("#alert-list .card").first(), /Mayday of h2 cancelled at \d/);
  await pressButton(page, /^OK$/);
  await expectNoText(page.locator("#banners"), "h2");
});

test("ignores a closure from a rescuer, and finds the command post's behind 1,000 later responses", async () => {
  const sendResponse = (sender, id) => swarm.deliverMessage(sender, { to: ["h7"], content_type: RESPONSE, data: { message_ids: [id], status: "closed" } });
  const { id } = await swarm.sendMayday("h8", ["h7"], { text: "Dizzy" });
  await sendResponse("h9", id);
  const page = await openRescuerPage(swarm, "h7");
  await expectText(page.locator("#banners"), "MAYDAY h8");
  await sendResponse("command-post", id);
  await expectText(page.locator("#banners"), "Mayday of h8 closed by the command post");
  for (let batch = 0; batch < 10; batch++) await Promise.all(Array.from({ length: 101 }, () => sendResponse("command-post", "other")));
  await page.reload();
  await expectText(page.locator("#banners"), "Mayday of h8 closed by the command post");
});

test("keeps a mayday active when a closure that did not know of its assignment arrives last", async () => {
  const { id } = await swarm.sendMayday("h15", ["h14"], { text: "Pinned down" });
  for (const data of [{ status: "assigned", assignee: "h3" }, { status: "closed", text: "Duplicate" }]) {
    await swarm.deliverMessage("command-post", { to: ["h14"], content_type: RESPONSE, data: { message_ids: [id], sequence: 1, ...data } });
  }
  const page = await openRescuerPage(swarm, "h14");
  await pressButton(page, /^Alerts/);
  await expectText(page, "Duplicate");
  await expectText(page, /Command post: assigned to h3/i);
  await expectNoText(page, "Mayday of h15 closed");
});

test("keeps following a chat under a mayday's banner", async () => {
  for (let index = 0; index < 15; index++) await swarm.deliverMessage("h17", { to: ["h16"], text: `line ${index}` });
  const page = await openRescuerPage(swarm, "h16");
  await pressButton(page, /^Chat/);
  await pressButton(page, "h17: line 14");
  await expectUncovered(page.getByText("line 14", { exact: true }));
  await swarm.sendMayday("h18", ["h16"], { text: "Flooding" });
  await expectText(page, "MAYDAY h18");
  await swarm.deliverMessage("h17", { to: ["h16"], text: "after the banner" });
  await expectUncovered(page.getByText("after the banner", { exact: true }));
});

test("shows every person of a report with its own ground position", async () => {
  const { position } = await swarm.request("/v1/handhelds/h10");
  const people = [0.003, -0.003].map((offset, frame) => (
    { confidence: 0.9 - frame / 5, frame, crop, position: { ...position, latitude: position.latitude + offset, uncertainty_m: 6 } }));
  await sendReport("h11", ["h10"], { image_name: "DJI_0042.jpg", detection_count: 2, people, position: people[0].position, position_source: "ground" });
  const page = await openRescuerPage(swarm, "h10", { ...PHONE, permissions: ["clipboard-read", "clipboard-write"] });
  await pressButton(page.locator(".banner", { hasText: "1 likely survivor finding" }), "Open");
  const figures = page.locator(".card", { hasText: "DJI_0042.jpg" }).getByRole("figure");
  await expectText(figures.nth(0), /90% · frame 1 · \d+ m N/);
  await expectText(figures.nth(1), /70% · frame 2 · \d+ m S/);
  await expectDecoded(figures.nth(1).getByRole("img"));
  await pressButton(figures.nth(1), "Copy");
  await expectText(page, "Copied");
  assert.equal(await page.evaluate(() => navigator.clipboard.readText()), `${people[1].position.latitude.toFixed(5)}, ${position.longitude.toFixed(5)}`);
  await checkLayout(page, "alerts");
});

test("notifies of a mayday while the page is hidden", async () => {
  const page = await openRescuerPage(swarm, "h13", { ...PHONE, permissions: ["notifications"] });
  await waitUntil("the service worker is active", () => page.evaluate(async () => (await navigator.serviceWorker.getRegistrations())[0]?.active?.state === "activated"));
  await page.evaluate(() => {
    Object.defineProperty(document, "hidden", { value: true });
    window.requestAnimationFrame = () => 0;
    document.dispatchEvent(new Event("visibilitychange"));
  });
  await swarm.sendMayday("h11", ["h13"], { text: "Smoke in the cellar" });
  const readBodies = () => page.evaluate(async () => (await (await navigator.serviceWorker.getRegistrations())[0].getNotifications()).map(({ body }) => body));
  await waitUntil("the notification is shown", async () => (await readBodies()).includes("Smoke in the cellar"));
});

test("says that the mayday of a phone without a fix has its handheld's position", async () => {
  const { url } = await swarm.request("/v1/handhelds/h19/phones", { callsign: "Noor" });
  const phone = await createPage(swarm.url, PHONE);
  await phone.goto(url);
  await expectCoverage(phone);
  await pressButton(phone, "MAYDAY");
  await expectText(phone, "This phone has no GPS fix");
  await pressButton(phone, "SEND MAYDAY");
  const [rescuer, post] = [await openRescuerPage(swarm, "h0"), await openConsole(swarm)];
  await pressButton(rescuer, /^Alerts/);
  for (const page of [rescuer, post]) await expectText(page.locator("article", { hasText: "Noor" }), "Handheld's position; the phone has no fix");
  await cancelMayday(phone);
});

test("pairs two phones with one handheld, each with its own callsign, GPS and revocable token", async () => {
  const owner = await openRescuerPage(swarm, "h5");
  await pressButton(owner, "Setup");
  await expectText(owner, "A locked phone");
  const pairPhone = async (callsign, geolocation) => {
    await owner.getByLabel("Callsign of the new phone").fill(callsign);
    await pressButton(owner, /^Pair$/);
    await expectDecoded(owner.getByAltText(`Pairing code of ${callsign}`));
    await expectUncovered(owner.getByAltText(`Pairing code of ${callsign}`));
    const phone = await createPage(swarm.url, { ...PHONE, geolocation, permissions: ["geolocation", "screen-wake-lock"] });
    await phone.goto(await owner.locator("#pairing-url").innerText());
    await expectCoverage(phone);
    await expectText(phone.locator("h1"), callsign);
    await pressButton(phone, "Setup");
    await expectText(phone, "This phone's GPS is accurate to 7 m");
    await expectText(phone, "The screen stays on");
    assert.equal(await phone.getByText("Phones of this handheld").count(), 0);
    await checkLayout(phone, "setup");
    await pressButton(phone, "Close");
    return phone;
  };
  const { position } = await swarm.request("/v1/handhelds/h5");
  const maria = await pairPhone("María", { latitude: position.latitude + 0.01, longitude: position.longitude, accuracy: 7 });
  const ben = await pairPhone("Ben", { latitude: position.latitude, longitude: position.longitude, accuracy: 7 });
  await checkLayout(owner, "pairing");

  await sendMayday(maria, "Fell into a shaft");
  await expectText(ben, "MAYDAY María (h5) · 1.1 km N");
  await cancelMayday(maria);
  await pressButton(ben, /^Chat/);
  await ben.getByLabel("Find a person or team").fill("maria");
  await pressButton(ben, "María");
  await sendChat(ben, "Glad you are out", true);
  await expectText(maria, "Urgent from Ben");

  await pressButton(ben, "Scan");
  await ben.setInputFiles("#scan-files", getImagePath("person-24px.jpg"));
  await expectScanned(ben, "The command post has the report");
  const { incidents } = await waitUntil("the command post has the report", () => (
    swarm.request("/v1/console/incidents?kind=survivor&q=Ben").then((list) => list.incidents.length && list)));
  await swarm.request("/v1/console/responses", { incident: incidents[0].id, status: "acknowledged", text: "Team on its way" });
  await expectText(ben.locator("#banners"), "Team on its way");

  await pressAndConfirm(owner.locator("#pairing .row", { hasText: "María" }), "Revoke");
  await expectText(maria, "The handheld refused the token");
  await expectCoverage(ben);
});
