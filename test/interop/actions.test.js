// The console's actions when the operator is quick, the command post is slow or another operator acts too, in Chromium against a running swarm.

import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";
import { DESKTOP, checkLayout, expectDecoded, expectNoText, expectSound, expectText, expectUncovered, openConsole, pressAndConfirm, pressButton } from "./browser.js";
import { SURVIVOR, createGate, crop, startSwarm, waitUntil } from "./swarm.js";

const swarm = await startSwarm();
after(() => swarm.stop());

const COMMAND_POST = ["command-post"];
const { position: origin } = await swarm.request("/v1/handhelds/h2");
const listIncidents = async (query) => (await swarm.request(`/v1/console/incidents?${query}`)).incidents;
const awaitIncident = (text) => waitUntil(`the command post has ${text}`, async () => (await listIncidents(`status=open&q=${text}`))[0]);
const getIncident = ({ id }) => swarm.request(`/v1/console/incident?id=${encodeURIComponent(id)}`);
const sendResponse = (incident, response) => swarm.request("/v1/console/responses", { incident: incident.id, ...response });
const expectHandling = (incident, status, verdict) => waitUntil(`${incident.name} is ${status} with the verdict ${verdict}`, () => (
  getIncident(incident).then((current) => current.status === status && current.verdict === verdict)));
const getTile = (page, { name }) => page.locator(".tile", { hasText: name });
let findingCount = 0;

afterEach(async () => {
  for (const incident of await listIncidents("status=open")) await sendResponse(incident, { status: "closed" });
});

async function createMayday(sender, text) {
  await swarm.sendMayday(sender, COMMAND_POST, { text });
  return awaitIncident(text);
}

// createFindings returns findings of one batch, most probable first.
async function createFindings(count) {
  const [batch, findings] = [`batch-${findingCount}`, []];
  for (let index = 0; index < count; index++) {
    const [name, position] = [`image-${++findingCount}.jpg`, { ...origin, latitude: origin.latitude + findingCount * 5e-4, uncertainty_m: 5 }];
    const data = { job_id: name, image_name: name, batch, detection_count: 1, position, position_source: "ground", people: [{ confidence: 0.9, probability: 0.7 - index / 100, position, crop }] };
    await swarm.deliverMessage("h2", { to: COMMAND_POST, content_type: SURVIVOR, data });
    findings.push(await awaitIncident(name));
  }
  return findings;
}

async function openReview(findings) {
  const page = await openConsole(swarm);
  await pressButton(page, "Review findings");
  for (const finding of findings) await expectDecoded(getTile(page, finding).getByRole("img"));
  return page;
}

async function openMayday(sender) {
  const page = await openConsole(swarm);
  await pressButton(page.locator("#pinned"), `Mayday from ${sender}`);
  return page;
}

// freezeView keeps the page from learning of any change that it has not caused.
async function freezeView(page) {
  const json = await swarm.request("/v1/console/map");
  await page.route("**/v1/console/map", (route) => route.fulfill({ json }));
  for (let count = 0; count < 2; count++) await page.waitForResponse("**/v1/console/map");
}

test("acknowledges one mayday on a double tap at the end of a scrolled list", async () => {
  for (let index = 10; index < 20; index++) {
    const incident = await createMayday(`h${index}`, `Scrolled-${index}`);
    if (index < 16) await sendResponse(incident, { status: "acknowledged" });
  }
  const page = await openConsole(swarm);
  await expectText(page, "4 new maydays");
  const button = page.locator("#new-maydays").getByRole("button", { name: "Acknowledge" }).last();
  await page.locator("#new-maydays").evaluate((list) => (list.scrollTop = list.scrollHeight));
  await waitUntil("no button is guarded", async () => (await page.locator("#pinned [aria-disabled]").count()) === 0);
  // The second tap comes as soon as the list has changed, and reaches the button that has slid down.
  await page.evaluate(() => {
    window.secondTap = new Promise((resolve) => new MutationObserver((_, observer) => {
      const buttons = document.querySelectorAll("#new-maydays .guarded");
      if (buttons.length !== 3) return;
      observer.disconnect();
      buttons[2].click();
      resolve();
    }).observe(document.getElementById("pinned"), { childList: true, subtree: true }));
  });
  await button.click();
  await page.evaluate(() => window.secondTap);
  for (let count = 0; count < 2; count++) await page.waitForResponse("**/v1/console/map");
  assert.equal((await listIncidents("status=new")).length, 3);
});

test("assigns a mayday right after its acknowledgement while the command post is slow, and sends the answer once", async () => {
  const [incident, page, resumed] = [await createMayday("h3", "Slow"), await openMayday("h3"), createGate()];
  await page.getByLabel("Answer to the sender").fill("h15 is coming");
  await page.getByLabel("Assign to a rescuer or team").fill("h15");
  await page.route("**/responses", (route) => resumed.opened.then(() => route.continue()));
  await pressButton(page.locator("#details"), "Acknowledge");
  await pressButton(page, "Assign h15");
  resumed.open();
  await expectText(page.locator("#details"), /^Assigned to h15 · received/);
  assert.deepEqual((await getIncident(incident)).actions.map(({ status, text }) => [status, text]), [["acknowledged", "h15 is coming"], ["assigned", undefined]]);
});

test("keeps a typed assignee when Enter sends the answer", async () => {
  await createMayday("h4", "Enter");
  const page = await openMayday("h4");
  await page.getByLabel("Assign to a rescuer or team").fill("h15");
  await page.getByLabel("Answer to the sender").fill("Wait");
  await page.keyboard.press("Enter");
  await waitUntil("the answer is sent", async () => (await page.getByLabel("Answer to the sender").inputValue()) === "");
  assert.equal(await page.getByLabel("Assign to a rescuer or team").inputValue(), "h15");
  await expectText(page, "Not assigned until you choose a name");
});

test("keeps showing a failed assignment after the operator has moved on and reloaded", async () => {
  const [incident] = [await createMayday("h5", "Failing"), await createMayday("h6", "Next")];
  const [page, resumed] = [await openMayday("h5"), createGate()];
  await page.route("**/responses", (route) => resumed.opened.then(() => route.continue()));
  await page.getByLabel("Assign to a rescuer or team").fill("h15");
  await Promise.all([page.waitForRequest("**/responses"), pressButton(page, "Assign h15")]);
  await pressButton(page.locator("#pinned"), "Mayday from h6");
  await sendResponse(incident, { status: "acknowledged" });
  resumed.open();
  await expectUncovered(page.getByText("Assignment failed: Mayday from h5"));
  await checkLayout(page, "console-failure");
  await page.reload();
  await pressButton(page, "Assignment failed");
  await pressButton(page, "Assign h15");
  await expectText(page.locator("#details"), /^Assigned to h15 · received/);
  await expectNoText(page, "Assignment failed");
});

test("sends an answer once when its response is lost, also after a reload", async () => {
  const [incident, page] = [await createMayday("h7", "Lost-response"), await openMayday("h7")];
  await page.route("**/responses", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await page.getByLabel("Answer to the sender").fill("Ten minutes");
  await page.keyboard.press("Enter");
  await expectText(page.locator("#details"), "“Ten minutes”");
  await page.reload();
  await expectText(page.locator("#details"), "“Ten minutes”");
  await page.getByLabel("Answer to the sender").press("Enter");
  await waitUntil("the answer is sent", async () => (await page.getByLabel("Answer to the sender").inputValue()) === "");
  assert.equal((await getIncident(incident)).actions.length, 1);
});

test("assigns again after a lost response and another operator's release, and sends the answer once", async () => {
  const [incident, page] = [await createMayday("h7", "Released"), await openMayday("h7")];
  await page.route("**/responses", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await page.getByLabel("Answer to the sender").fill("Hurry");
  await page.getByLabel("Assign to a rescuer or team").fill("h15");
  await pressButton(page, "Assign h15");
  await expectText(page, "Assignment failed");
  await sendResponse(incident, { status: "acknowledged", assignee: "", text: "Stand by" });
  await expectText(page.locator("#details"), "“Stand by”");
  await pressButton(page, "Assign h15");
  await waitUntil("the answer is sent", async () => (await page.getByLabel("Answer to the sender").inputValue()) === "");
  assert.deepEqual((await getIncident(incident)).actions.map(({ status, text }) => [status, text]), [["assigned", "Hurry"], ["acknowledged", "Stand by"], ["assigned", undefined]]);
});

test("reopens no mayday by an acknowledgement that has not seen its closure", async () => {
  const [incident, page] = [await createMayday("h8", "Closed-elsewhere"), await openConsole(swarm)];
  await expectText(page, "1 new mayday");
  await freezeView(page);
  await sendResponse(incident, { status: "closed" });
  await pressButton(page.locator("#pinned"), "Acknowledge");
  await expectText(page.locator("#pinned"), "it has been closed");
  assert.equal((await getIncident(incident)).status, "closed");
});

test("gives a further mayday its own age", async () => {
  const incident = await createMayday("h1", "Further");
  await sendResponse(incident, { status: "acknowledged" });
  await swarm.sendMayday("h1", COMMAND_POST, { text: "It is getting worse" });
  await awaitIncident("worse");
  const [page, view] = [await openConsole(swarm), await swarm.request("/v1/console/map")];
  const [pinned] = view.pinned;
  const getEarlierTime = (minutes) => new Date(Date.parse(view.time) - minutes * 60_000).toISOString();
  for (const [message, minutes] of [[pinned, 20], [pinned.maydays[0], 20], [pinned.maydays[1], 2]]) Object.assign(message, { sent_at: getEarlierTime(minutes), received_at: getEarlierTime(minutes) });
  await page.route("**/v1/console/map", (route) => route.fulfill({ json: view }));
  await expectText(page.locator("#pinned"), "Not acknowledged · received 2 min ago · first 20 min ago");
});

test("ends a reopened mayday and its sender's later one with one cancellation", async () => {
  const first = await createMayday("h17", "Earlier-one");
  await sendResponse(first, { status: "closed" });
  await createMayday("h17", "Later-one");
  const page = await openConsole(swarm);
  await pressButton(page.locator("#incidents .entry", { hasText: "Earlier-one" }), "Mayday from h17");
  await pressButton(page, "Reopen");
  await expectText(page.locator("#mayday-summary"), /^2$/);
  await swarm.sendMayday("h17", COMMAND_POST, { cancel: true });
  await expectText(page.locator("#mayday-summary"), /^0$/);
});

test("sounds a mayday while a question is open", async () => {
  await createFindings(2);
  const page = await openConsole(swarm);
  await pressButton(page, "Close all");
  await expectText(page.getByRole("alertdialog"), "all 2 open findings");
  await createMayday("h9", "Question");
  await expectSound(page, "siren");
  await expectText(page.locator("#pinned"), "Mayday from h9");
  await checkLayout(page, "console-question");
  await pressButton(page.getByRole("alertdialog"), "No");
  assert.equal((await listIncidents("status=open&kind=survivor")).length, 2);
});

test("shows a conversation beside five maydays in a low window, and marks no message read that is out of sight", async () => {
  for (let index = 1; index <= 5; index++) await createMayday(`h${index}`, `Low-${index}`);
  await swarm.deliverMessage("h18", { to: COMMAND_POST, text: "First line" });
  const page = await openConsole(swarm, { ...DESKTOP, viewport: { width: 1366, height: 650 } });
  await pressButton(page, /^Messages/);
  await pressButton(page, "h18: First line");
  await swarm.deliverMessage("h18", { to: COMMAND_POST, text: "Readable" });
  await expectUncovered(page.getByRole("log").getByText("Readable"));
  await checkLayout(page, "console-low-window");
  assert.ok((await page.getByRole("log").boundingBox()).height >= 80);
  await expectUncovered(page.locator("#pinned").getByText("Mayday from h5"));
  await expectNoText(page.locator("#chat-count"), /\d/);

  await page.setViewportSize({ width: 800, height: 500 });
  await page.evaluate(() => scrollTo(0, 0));
  await swarm.deliverMessage("h18", { to: COMMAND_POST, text: "Below the map" });
  await expectText(page.getByRole("log"), "Below the map");
  await page.waitForResponse("**/v1/console/map");
  assert.equal(await page.locator("#chat-count").innerText(), "1");
});

test("judges no finding by keys that are typed outside the grid", async () => {
  const findings = await createFindings(3);
  await swarm.deliverMessage("h19", { to: COMMAND_POST, text: "Anything?" });
  const page = await openReview(findings);
  await pressButton(page, /^Messages/);
  await pressButton(page, "h19: Anything?");
  await page.getByRole("textbox", { name: "Message" }).waitFor();
  await page.keyboard.type("no person");
  await page.locator("#review h2").click();
  await page.keyboard.press("p");
  await expectHandling(findings[0], "acknowledged", "person");
  assert.equal((await listIncidents("status=new&kind=survivor")).length, 2);
});

test("gives a key's verdict to the finding that the details show", async () => {
  const findings = await createFindings(3);
  const page = await openReview(findings);
  for (const key of ["Enter", "ArrowRight"]) await page.keyboard.press(key);
  await expectText(page.locator("#details"), findings[1].name);
  await page.keyboard.press("p");
  await expectHandling(findings[1], "acknowledged", "person");
  assert.equal((await listIncidents("status=new&kind=survivor")).length, 2);
});

test("opens the current tile on Enter, whichever button was clicked or had the focus before", async () => {
  const findings = await createFindings(3);
  const page = await openReview(findings);
  await pressButton(getTile(page, findings[0]), "Not a person");
  await expectHandling(findings[0], "closed", "not_person");
  await page.keyboard.press("Enter");
  await expectText(page.locator("#details"), findings[1].name);
  await getTile(page, findings[0]).getByRole("button", { name: "Not a person" }).focus();
  for (const key of ["u", "p"]) await page.keyboard.press(key);
  await expectHandling(findings[0], "acknowledged", "person");
  await page.keyboard.press("Enter");
  await expectText(page.locator("#details"), findings[1].name);
  assert.equal((await getIncident(findings[0])).verdict, "person");
});

test("judges no finding by the rest of an answer that a reload has interrupted", async () => {
  const findings = await createFindings(3);
  const page = await openReview(findings);
  await pressButton(getTile(page, findings[0]), "Details of");
  await page.getByLabel("Answer to the sender").fill("h15 is ");
  await page.reload();
  for (const finding of findings) await expectDecoded(getTile(page, finding).getByRole("img"));
  await page.keyboard.type("coming now");
  await pressButton(getTile(page, findings[2]), /^Person/);
  await expectHandling(findings[2], "acknowledged", "person");
  assert.equal((await listIncidents("status=new&kind=survivor")).length, 2);
});

test("undoes no verdict of another operator", async () => {
  const findings = await createFindings(3);
  const page = await openReview(findings);
  await freezeView(page);
  await sendResponse(findings[0], { status: "acknowledged", verdict: "person" });
  await page.keyboard.press("n");
  await expectText(getTile(page, findings[0]), "another operator");
  await page.keyboard.press("u");
  await Promise.all([page.waitForResponse("**/responses"), pressButton(getTile(page, findings[1]), "Not a person")]);
  await sendResponse(findings[1], { status: "acknowledged", verdict: "person" });
  await pressButton(page, "Undo");
  await expectText(getTile(page, findings[1]), "another operator");
  for (const finding of findings.slice(0, 2)) assert.equal((await getIncident(finding)).verdict, "person");
});

test("shows in the grid what the details, another operator and Close all have done", async () => {
  const findings = await createFindings(4);
  const page = await openReview(findings);
  await pressButton(getTile(page, findings[0]), "Details of");
  await page.getByLabel("Assign to a rescuer or team").fill("h15");
  await pressButton(page, "Assign h15");
  await expectText(getTile(page, findings[0]), "Assigned to h15");
  await pressButton(getTile(page, findings[0]), /^Person/);
  await expectHandling(findings[0], "assigned", "person");
  await sendResponse(findings[1], { status: "closed", verdict: "not_person" });
  await getTile(page, findings[1]).getByRole("button", { name: "Not a person", pressed: true }).waitFor();
  await pressAndConfirm(page, "Close all");
  await expectText(page, "0 to review");
  await page.locator(".tile").first().waitFor({ state: "detached" });
});

test("corrects a verdict after a reload", async () => {
  const [finding] = await createFindings(1);
  await sendResponse(finding, { status: "acknowledged", verdict: "person" });
  const page = await openConsole(swarm);
  await pressButton(page.locator("#incidents .entry", { hasText: finding.name }), "Confirmed");
  await pressButton(page.locator("#details"), "Not a person");
  await expectHandling(finding, "closed", "not_person");
  await pressButton(page.locator("#details"), /^Person/);
  await expectHandling(finding, "acknowledged", "person");
});

test("asks for a token after a link that was cut off", async () => {
  const page = await openConsole(swarm, DESKTOP, `${swarm.token.slice(0, 10)}…`);
  await expectText(page.getByRole("dialog"), "The handheld refused the token");
});
