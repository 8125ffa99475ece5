// Several maydays, operators and assignees at once, in Chromium against a running swarm.

import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";
import { PHONE, TABLET, checkLayout, expectNoText, expectText, expectUncovered, openConsole, openRescuerPage, pressButton } from "./browser.js";
import { RESPONSE, SURVIVOR, startSwarm, waitUntil } from "./swarm.js";

const swarm = await startSwarm();
after(() => swarm.stop());

const COMMAND_POST = ["command-post"];
const listIncidents = async (query) => (await swarm.request(`/v1/console/incidents?${query}`)).incidents;
const awaitIncident = (query) => waitUntil(`the command post has ${query}`, async () => (await listIncidents(`status=open&${query}`))[0]);
const sendResponse = (incident, response) => swarm.request("/v1/console/responses", { incident: incident.id, ...response });

afterEach(async () => {
  for (const incident of await listIncidents("status=open")) await sendResponse(incident, { status: "closed" });
});

test("acknowledges only one of two maydays on a double tap", async () => {
  for (const sender of ["h1", "h2"]) await swarm.sendMayday(sender, COMMAND_POST, { text: "Trapped", position: { latitude: 1, longitude: 2 } });
  const page = await openConsole(swarm);
  await expectText(page, "2 new maydays");
  // The second tap comes as soon as the list has reordered, however slow the machine is.
  await page.evaluate(() => {
    window.secondTap = new Promise((resolve) => new MutationObserver((_, observer) => {
      const buttons = document.querySelectorAll("#new-maydays .guarded");
      if (buttons.length !== 1) return;
      observer.disconnect();
      buttons[0].click();
      resolve();
    }).observe(document.getElementById("pinned"), { childList: true, subtree: true }));
  });
  let postCount = 0;
  page.on("request", (request) => (postCount += request.url().endsWith("/responses")));
  await pressButton(page.locator("#pinned"), "Acknowledge");
  await page.evaluate(() => window.secondTap);
  await page.waitForResponse("**/v1/console/map");
  assert.equal(postCount, 1);
  assert.deepEqual((await listIncidents("status=open")).map(({ status }) => status).sort(), ["acknowledged", "new"]);
});

test("shows and counts an urgent message among many maydays", async () => {
  for (let index = 1; index <= 8; index++) await swarm.sendMayday(`h${index}`, ["all"], { text: "The stairs have collapsed" });
  for (const sender of ["h1", "h2", "h3", "h8"]) await sendResponse(await awaitIncident(`q=${sender}`), { status: "assigned", assignee: "h11", text: "Stay where you are" });
  const pages = [await openConsole(swarm), await openConsole(swarm, TABLET), await openConsole(swarm, PHONE), await openRescuerPage(swarm, "h8")];
  await swarm.deliverMessage("h9", { to: [...COMMAND_POST, "h8"], text: "Gas leak at the market", urgent: true });
  for (const [index, page] of pages.entries()) {
    await expectUncovered(page.locator("#pinned, #banners").getByText("Gas leak at the market"));
    await checkLayout(page, `many-maydays-${index}`);
  }
  await expectText(pages[0].locator("#urgent-summary"), /^1$/);
});

test("keeps a mayday's marker and the banner of a lost command post visible on a tablet", async () => {
  await swarm.sendMayday("h4", COMMAND_POST, { text: "Trapped", position: (await swarm.request("/v1/handhelds/h4")).position });
  for (const viewport of [TABLET.viewport, { width: 1024, height: 768 }]) {
    const page = await openConsole(swarm, { ...TABLET, viewport });
    await pressButton(page.locator("#pinned"), "Mayday from h4");
    await page.route("**/v1/**", (route) => route.abort());
    for (const locator of [page.getByText("No update from the command post"), page.locator("#map"), page.getByLabel("Answer to the sender")]) await expectUncovered(locator);
    await checkLayout(page, `console-tablet-${viewport.width}`);
  }
});

test("keeps an assignment when an operator who has not seen it acknowledges", async () => {
  await swarm.sendMayday("h5", COMMAND_POST, { text: "Trapped" });
  const [incident, page] = [await awaitIncident("q=h5"), await openConsole(swarm)];
  await expectText(page, "1 new mayday");
  const staleView = await swarm.request("/v1/console/map");
  await page.route("**/v1/console/map", (route) => route.fulfill({ json: staleView }));
  await page.reload();
  await sendResponse(incident, { status: "assigned", assignee: "h6" });
  await Promise.all([page.waitForResponse("**/responses"), pressButton(page.locator("#pinned"), "Acknowledge")]);
  const { status, assignee, actions } = await awaitIncident("q=h5");
  assert.deepEqual([status, assignee, actions.length], ["assigned", "h6", 1]);
});

test("tells an assignee where the sender has moved, and to stop after a withdrawal", async () => {
  const [page, { position }] = [await openRescuerPage(swarm, "h15"), await swarm.request("/v1/handhelds/h15")];
  const getPositionNorth = (degrees) => ({ ...position, latitude: position.latitude + degrees });
  const { token } = await swarm.request("/v1/handhelds/h3/phones", { callsign: "Ivo" });
  const requestAsPhone = (method, path, body) => fetch(`${swarm.url}/v1/handhelds/h3/${path}`, { method, headers: { Authorization: `Bearer ${token}` }, body: JSON.stringify(body) });
  await requestAsPhone("POST", "messages", { to: COMMAND_POST, content_type: "application/vnd.swarmnet.mayday+json", data: { text: "Swept away", position: getPositionNorth(0.05) } });
  await sendResponse(await awaitIncident("q=Swept"), { status: "assigned", assignee: "h15" });
  await pressButton(page.locator(".banner", { hasText: "Assigned to you" }), "Open");
  await expectText(page.locator(".assignment"), /5\.\d km N$/);
  await requestAsPhone("PUT", "position", getPositionNorth(-0.05));
  await expectText(page.locator(".assignment"), /Sender's present position · 5\.\d km S$/);
  await checkLayout(page, "assignment-moved");
  await pressButton(page.locator(".banner", { hasText: "Assigned to you: new position" }), "Open");
  await swarm.request("/v1/handhelds/h3/phones/Ivo/mayday", undefined, "DELETE");
  await pressButton(page.locator(".banner", { hasText: "Stop: cancelled by its sender" }), "OK");

  const sendReport = (data) => swarm.deliverMessage("h3", { to: COMMAND_POST, content_type: SURVIVOR, data: { job_id: "j", detection_count: 1, position, ...data } });
  await sendReport({});
  await sendResponse(await awaitIncident("kind=survivor"), { status: "assigned", assignee: "h15" });
  await expectText(page.locator(".assignment"), "1 possible survivor from h3");
  await sendReport({ withdrawn: true });
  await expectUncovered(page.locator("#banners").getByText("Stop: withdrawn by its sender"));
  await expectNoText(page, "Assigned to you");
});

test("finds a team by its shown name, sends an answer on Enter, and keeps filters and text across a reload", async () => {
  await swarm.deliverMessage("h13", { to: COMMAND_POST, text: "Need a saw", urgent: true });
  const [page, { team }] = [await openConsole(swarm), await swarm.request("/v1/handhelds/h13")];
  const query = `Team ${team.match(/\d+/)[0]}`;
  await page.selectOption("#filter-kind", "message");
  await page.getByLabel("Text in incidents").fill(query);
  await pressButton(page.locator("#pinned"), "Urgent from h13");
  await page.getByLabel("Answer to the sender").fill("It is on the truck");
  await page.reload();
  await expectText(page.locator("#incidents"), "Need a saw");
  assert.deepEqual([await page.inputValue("#filter-kind"), await page.inputValue("#filter-q")], ["message", query]);
  await page.getByLabel("Answer to the sender").press("Enter");
  await expectText(page.locator("#details"), "“It is on the truck”");
});

test("keeps an unread answer and an unread message behind 2,000 later ones", async () => {
  const page = await openRescuerPage(swarm, "h17");
  await swarm.deliverMessage("h17", { to: COMMAND_POST, text: "Is the bridge safe?", urgent: true });
  await sendResponse(await awaitIncident("q=bridge"), { status: "closed", text: "Do not cross" });
  await swarm.deliverMessage("h4", { to: ["h17"], text: "The key is under the mat" });
  for (let batch = 0; batch < 21; batch++) {
    await Promise.all(Array.from({ length: 50 }, () => [
      swarm.deliverMessage("h16", { to: ["h17"], text: "filler" }),
      swarm.deliverMessage("command-post", { to: ["h17"], content_type: RESPONSE, data: { message_ids: ["other"], status: "closed" } }),
    ]).flat());
  }
  await waitUntil("the page has acknowledged the inbox", () => swarm.request("/v1/handhelds/h17").then((status) => status.inbox_read_cursor === status.inbox_cursor));
  await page.reload();
  await expectText(page.locator("#banners"), "Do not cross");
  await pressButton(page, /^Chat/);
  await expectText(page.locator(".conversation", { hasText: "h4: The key is under the mat" }), /^1$/);
  await pressButton(page, "h4: The key");
  await expectText(page.getByRole("log"), "The key is under the mat");
});
