// Alarms of the rescuer page that follow earlier ones or a restore, in Chromium against a running swarm.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { DESKTOP, createPage, expectNoText, expectText, openRescuerPage, pressButton } from "./browser.js";
import { MAYDAY, RESPONSE, SURVIVOR, createGate, startSwarm, waitUntil } from "./swarm.js";

// The cursors of a lost disk are this much higher than those of a handheld that starts 10 minutes slow.
const LOST_CURSOR_OFFSET = 600_000_000;
const FINDING_ALARM_INTERVAL_MS = 30_000; // of the console

const swarm = await startSwarm();
after(() => swarm.stop());

const sendFinding = (recipient, jobID) => swarm.request("/v1/handhelds/h1/messages", {
  to: [recipient], content_type: SURVIVOR, data: { job_id: jobID, detection_count: 1, probability: 0.95 },
});
const sendResponse = (recipient, { id }, data) => swarm.deliverMessage("command-post", { to: [recipient], content_type: RESPONSE, data: { message_ids: [id], ...data } });
const sendUrgentText = (sender, recipient, text) => swarm.deliverMessage(sender, { to: [recipient], text, urgent: true });
const getBanner = (page, text) => page.locator("#banners .banner", { hasText: text });

// expectAlarm runs trigger, and waits until the page starts the named sound.
async function expectAlarm(page, name, trigger) {
  const audio = page.locator(`#${name}`);
  await audio.evaluate((element) => Object.assign(element, { isStarted: false, play: async () => void (element.isStarted = true) }).id);
  const result = await trigger();
  await waitUntil(`the ${name} starts`, () => audio.evaluate((element) => element.isStarted));
  return result;
}

async function readUrgentText(page, text) {
  await pressButton(getBanner(page, text), "Open");
  await expectNoText(page.locator("#banners"), text);
  await pressButton(page, "Back");
}

test("sounds a likely finding after the command post has handled the earlier ones", async () => {
  const page = await openRescuerPage(swarm, "h2");
  for (const jobID of ["first", "second", "third"]) {
    const finding = await expectAlarm(page, "chime", () => sendFinding("h2", jobID));
    await sendResponse("h2", finding, { status: "acknowledged" });
    await expectNoText(page.locator("#banners"), "likely survivor finding");
    if (jobID === "second") await pressButton(page, /^Alerts/);
  }
});

test("sounds a mayday each time it is reopened, and announces each end", async () => {
  const page = await openRescuerPage(swarm, "h4");
  const mayday = await swarm.sendMayday("h3", ["h4"], { text: "Under a slab" });
  await pressButton(getBanner(page, "MAYDAY h3"), "Open");
  for (const sequence of [1, 3]) {
    await sendResponse("h4", mayday, { sequence, status: "closed" });
    await pressButton(getBanner(page, "closed by the command post"), "OK");
    await expectAlarm(page, "siren", () => sendResponse("h4", mayday, { sequence: sequence + 1, status: "acknowledged", text: `Still trapped ${sequence}` }));
    await pressButton(getBanner(page, `Still trapped ${sequence}`), "Open");
  }
  await sendResponse("h4", mayday, { sequence: 5, status: "assigned", assignee: "h9" });
  await expectText(page, /assigned to h9/i);
  assert.equal(await page.locator(".banner.unseen").count(), 0, "an action on an open mayday raises no alarm");
  await swarm.sendMayday("h3", ["h4"], { cancel: true });
  await getBanner(page, "Mayday of h3 cancelled").waitFor();
});

test("shows every open mayday of one sender", async () => {
  const page = await openRescuerPage(swarm, "h6");
  const first = await swarm.sendMayday("h5", ["h6"], { text: "Gas leak" });
  await getBanner(page, "Gas leak").waitFor();
  await sendResponse("h6", first, { sequence: 1, status: "closed" });
  await swarm.deliverMessage("h5", { to: ["h6"], content_type: MAYDAY, data: { text: "Hurry" } });
  await sendResponse("h6", first, { sequence: 2, status: "acknowledged" });
  await waitUntil("h6 has two open maydays", async () => (await swarm.request("/v1/handhelds/h6/alerts")).maydays.filter(({ status }) => status !== "closed").length === 2);
  await pressButton(page, /^Alerts/);
  await page.locator("#alert-list .emergency").nth(1).waitFor();
  for (const text of ["Gas leak", "Hurry"]) await expectText(page.locator("#alert-list .emergency"), text);
});

test("warns of a gap, and raises the new alarms, when it loads with the cursors of a lost disk", async () => {
  const page = await openRescuerPage(swarm, "h8");
  await sendUrgentText("h7", "h8", "Go to the school");
  await readUrgentText(page, "Go to the school");
  const { address, inbox_cursor: inboxCursor } = await swarm.request("/v1/handhelds/h8");
  const sender = await swarm.request("/v1/handhelds/h7");
  const url = page.url();
  await page.goto(`${swarm.url}/healthz`);
  await page.evaluate(([prefix, senderAddress, cursor]) => {
    const values = { "received-cursor": cursor, "seen-alerts": cursor, read: { [senderAddress]: cursor } };
    for (const [name, value] of Object.entries(values)) localStorage.setItem(prefix + name, JSON.stringify(value));
  }, [`swarmnet.${address}.`, sender.address, inboxCursor + LOST_CURSOR_OFFSET]);
  await sendUrgentText("h7", "h8", "Evacuate");
  await sendFinding("h8", "after-restore");
  await page.goto(url);
  for (const text of ["Evacuate", "likely survivor finding", "no longer on the handheld"]) await getBanner(page, text).waitFor();
});

test("raises the new alarms, and keeps the unread ones, when the disk is replaced under an open page", async () => {
  const page = await openRescuerPage(swarm, "h12");
  const restore = createGate();
  let isRestored = false;
  await sendUrgentText("h10", "h13", "Go to the school");
  await sendUrgentText("h11", "h13", "Bring a saw");
  // The inbox of h13 provides entries that the disk of h12 lacks.
  const deliveries = (await swarm.request("/v1/handhelds/h13/inbox")).deliveries.map((delivery) => ({ ...delivery, cursor: delivery.cursor + LOST_CURSOR_OFFSET }));
  const lostCursor = deliveries.at(-1).cursor;
  await page.route(/\/inbox\?.*read_earlier/, async (route) => {
    const cursor = Number(new URL(route.request().url()).searchParams.get("after"));
    if (!isRestored && cursor !== lostCursor) return route.fulfill({ json: { deliveries, next_cursor: lostCursor } });
    await restore.opened;
    return route.continue();
  });
  await swarm.deliverMessage("h14", { to: ["h12"], text: "Ends the pending poll" });
  await getBanner(page, "Bring a saw").waitFor();
  await pressButton(page, /^Chat/);
  await pressButton(page, "h10: Go to the school");
  await expectNoText(page.locator("#banners"), "+1 more");
  await pressButton(page, "Back");
  isRestored = true;
  restore.open();
  await getBanner(page, "no longer on the handheld").waitFor();
  await readUrgentText(page, "Bring a saw");
  for (const sender of ["h10", "h11"]) {
    await sendUrgentText(sender, "h12", `Evacuate with ${sender}`);
    await readUrgentText(page, `Evacuate with ${sender}`);
  }
});

test("warns of a gap, and shows later messages, if the entry after its saved cursor is unreadable", async () => {
  const page = await openRescuerPage(swarm, "h16");
  await waitUntil("the page has saved its cursor", () => page.evaluate(() => Object.keys(localStorage).some((key) => key.endsWith("received-cursor"))));
  const url = page.url();
  await page.goto("about:blank");
  await sendUrgentText("h15", "h16", "Evacuate");
  await page.route(/\/inbox\?after=\d+&limit=1$/, (route) => route.fulfill({ status: 503, json: { status: 503, code: "store_unreadable", detail: "read error" } }));
  await page.goto(url);
  for (const text of ["Evacuate", "no longer on the handheld"]) await getBanner(page, text).waitFor();
});

test("sounds a finding, and counts a message as unread, when the disk is replaced under an open console", async () => {
  await sendFinding("command-post", "before-restore");
  await swarm.deliverMessage("h1", { to: ["command-post"], text: "After the finding" }); // so that the finding is not the latest delivery
  await swarm.deliverMessage("h17", { to: ["command-post"], text: "Before the restore" });
  const [latest] = (await swarm.request("/v1/handhelds/command-post/inbox?tail=1")).deliveries;
  const lostCursor = latest.cursor + LOST_CURSOR_OFFSET;
  const restore = createGate();
  let isRestored = false;
  const page = await createPage(swarm.url, DESKTOP);
  await page.clock.install();
  await page.route("**/v1/console/map", async (route) => {
    const view = await swarm.request("/v1/console/map");
    await route.fulfill({ json: isRestored ? view : { ...view, likely_cursor: lostCursor } }).catch(() => {});
  });
  await page.route(/\/inbox\?.*read_earlier/, async (route) => {
    const cursor = Number(new URL(route.request().url()).searchParams.get("after"));
    if (!isRestored && cursor !== lostCursor) return route.fulfill({ json: { deliveries: [{ ...latest, id: "lost", text: "On the lost disk", cursor: lostCursor }], next_cursor: lostCursor } });
    await restore.opened;
    return route.continue();
  });
  await page.goto(`${swarm.url}/console/#token=${swarm.token}`);
  await pressButton(page, /^Messages/);
  await pressButton(page, "h17: On the lost disk");
  await waitUntil("the message is read", () => page.evaluate((cursor) => Object.values(localStorage).some((value) => value.endsWith(`":${cursor}}`)), lostCursor));
  await pressButton(page, /Back to all/);
  isRestored = true;
  restore.open();
  await waitUntil("the page has the gap", () => page.evaluate(() => import("/assets/state.js").then(({ state }) => state.hasInboxGap)));
  await swarm.deliverMessage("h17", { to: ["command-post"], text: "After the restore" });
  await page.getByRole("button", { name: /h17: After the restore \d+$/ }).waitFor();
  await waitUntil("the view is current", () => page.evaluate((cursor) => import("/console/swarm.js").then((module) => module.swarm.view.likely_cursor < cursor), lostCursor));
  await expectAlarm(page, "chime", async () => {
    await sendFinding("command-post", "after-restore");
    await page.clock.fastForward(FINDING_ALARM_INTERVAL_MS);
  });
});
