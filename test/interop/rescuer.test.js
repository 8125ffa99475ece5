// The rescuer page in Chromium against a running swarm.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { DESKTOP, MARKUP, PHONE, checkLayout, clickButton, createPage, expectText } from "./browser.js";
import { startSwarm, waitUntil } from "./swarm.js";

const swarm = await startSwarm();
after(() => swarm.stop());

// The pattern requires the count, so that it does not match "No drone in range".
const expectCoverage = (page) => expectText(page.locator("#coverage"), /^[1-9]\d* drones? in range$/);

async function openPage(handheld, device = PHONE, fragment = `#token=${swarm.token}`) {
  const page = await createPage(swarm.url, device);
  await page.goto(`${swarm.url}/?as=${handheld}${fragment}`);
  if (fragment) await expectCoverage(page);
  await page.selectOption("#scan-kind", "hotspot", { force: true });
  return page;
}

async function sendChat(page, text, isUrgent = false) {
  await page.fill("#composer-text", text);
  await page.setChecked("#composer-urgent", isUrgent);
  await page.press("#composer-text", "Enter");
}

test("asks for the token when the address has none", async () => {
  const page = await openPage("h2", PHONE, "");
  await page.fill("#token-text", swarm.token);
  await clickButton(page, "Connect");
  await expectCoverage(page);
  await checkLayout(page, "empty");
});

test("draws the boxes of a 16-bit TIFF and reports them to the team", async () => {
  const [page, teammate] = [await openPage("h2"), await openPage("h3")];
  assert.ok(!page.url().includes(swarm.token));
  await page.setInputFiles("#scan-files", swarm.samplePath);
  await expectText(page, /Report to team and command post: delivered/);
  await page.reload();
  // The preview and the report's state arrive separately, and each replaces the card's elements.
  await page.locator(".picture rect").first().waitFor();
  await expectText(page, /Report to team and command post: delivered/);
  await page.locator(".picture img").evaluate((preview) => preview.decode());
  const { jobs: [{ result }] } = await swarm.request("/v1/handhelds/h2/jobs");
  const image = await page.locator(".picture img").boundingBox();
  const boxes = await page.locator(".picture rect:not(.outline)").all();
  assert.equal(boxes.length, result.detections.length);
  for (const [index, { x_min, x_max, y_min, y_max }] of result.detections.entries()) {
    const box = await boxes[index].boundingBox();
    const offsetX = box.x + box.width / 2 - image.x - ((x_min + x_max) / 2 / result.width) * image.width;
    const offsetY = box.y + box.height / 2 - image.y - ((y_min + y_max) / 2 / result.height) * image.height;
    assert.ok(Math.hypot(offsetX, offsetY) < 1.5, `box ${index} is off by (${offsetX}, ${offsetY}) pixels`);
  }
  await checkLayout(page, "scan");
  await clickButton(teammate, "Alerts");
  await teammate.locator("#alert-list .card", { hasText: "h2 ·" }).locator("img").evaluate((thumbnail) => thumbnail.decode());
  await expectText(teammate, "Positions");
  await checkLayout(teammate, "alerts");
});

test("keeps nobody found distinct from not scanned", async () => {
  const page = await openPage("h4");
  await page.setInputFiles("#scan-files", { name: `${MARKUP}.jpg`, mimeType: "image/jpeg", buffer: Buffer.from("no image") });
  await expectText(page, "Not scanned: failed");
  await expectText(page, MARKUP);
  assert.equal(await page.getByText(/nobody found|run it late/i).count(), 0);
  const emptyScene = await page.evaluate(() => {
    const canvas = Object.assign(document.createElement("canvas"), { width: 320, height: 160 });
    const context = canvas.getContext("2d");
    context.fillStyle = context.createLinearGradient(0, 0, 320, 0);
    ["#333", "#999"].forEach((color, index) => context.fillStyle.addColorStop(index, color));
    context.fillRect(0, 0, 320, 160);
    return canvas.toDataURL().split(",")[1];
  });
  await page.setInputFiles("#scan-files", { name: "empty.png", mimeType: "image/png", buffer: Buffer.from(emptyScene, "base64") });
  await expectText(page, /Scanned.*nobody found/);
  await page.locator(".picture img").waitFor();
  await checkLayout(page, "outcomes");
});

test("chats with a team, a person and all hands, and keeps text as text", async () => {
  const [page, teammate] = [await openPage("h2", DESKTOP), await openPage("h3")];
  await clickButton(page, /^Team/);
  await sendChat(page, MARKUP);
  await sendChat(page, "Leave the east wing", true);
  await page.getByText("Delivered to all 9").nth(1).waitFor();
  await expectText(teammate, "Urgent from h2");
  await clickButton(teammate, "Open");
  await sendChat(teammate, "W".repeat(120));
  await expectText(teammate, "Delivered to all 9");
  assert.deepEqual(await teammate.locator(".message .text").allTextContents(), [MARKUP, "Leave the east wing", "W".repeat(120)]);
  await checkLayout(teammate, "chat");
  await expectText(page.locator("#message-list"), "W".repeat(120));
  await checkLayout(page, "desktop");

  await clickButton(teammate, "Back");
  await teammate.fill("#contact-search", "H2");
  await teammate.getByRole("button", { name: "All hands" }).waitFor({ state: "detached" }); // the unfiltered list also has h2
  await clickButton(teammate, /^h2$/);
  await sendChat(teammate, "direct");
  await clickButton(teammate, "Back");
  await clickButton(teammate, "All hands");
  await sendChat(teammate, "everybody");
  await clickButton(page, "Back");
  await expectText(page, "h3: direct");
  await expectText(page, "h3: everybody");
  await expectText(teammate.locator("#message-list"), "everybody");
  await checkLayout(teammate, "all-hands");
});

// hoverConversation opens a page and points at its conversation with h8.
async function hoverConversation(handheld) {
  await swarm.deliverMessage("h8", { to: [handheld], text: "before the press" });
  const page = await openPage(handheld, DESKTOP);
  await page.getByRole("button", { name: /^h1$/ }).waitFor(); // the roster moves the conversation buttons
  await page.getByRole("button", { name: "h8: before the press" }).hover();
  return page;
}

test("opens a conversation that receives a message while its button is pressed", async () => {
  const page = await hoverConversation("h7");
  await page.evaluate(() => {
    const now = performance.now();
    performance.now = () => now; // keeps the press shorter than MAX_PRESS_MS on a slow machine
  });
  await page.mouse.down();
  await swarm.deliverMessage("h8", { to: ["h7"], text: "during the press" });
  const inboxModule = await page.evaluateHandle(() => import("/assets/inbox.js"));
  await waitUntil("the page receives the message", () => inboxModule.evaluate(({ inbox }) => inbox.chat.deliveries.at(-1).text === "during the press"));
  await page.evaluate(() => new Promise(requestAnimationFrame));
  await page.mouse.up();
  await expectText(page.locator("#message-list"), "during the press");
});

test("resumes rendering while a button stays pressed", async () => {
  const page = await hoverConversation("h9");
  await page.mouse.down();
  await swarm.deliverMessage("h8", { to: ["h9"], text: "during a long press" });
  await expectText(page, "h8: during a long press");
});

test("sends a message once when its response is lost and the page is reloaded", async () => {
  const page = await openPage("h5", DESKTOP);
  let loseResponse;
  const isResponseLost = new Promise((resolve) => (loseResponse = resolve));
  await page.route(/\/messages/, async (route) => {
    if (route.request().method() === "POST") loseResponse(await route.fetch());
    await route.abort();
  });
  await clickButton(page, "All hands");
  await sendChat(page, "once");
  await isResponseLost;
  await expectText(page, "Not yet on the handheld");
  await page.reload(); // with the route still active, so that no retry succeeds before the reload
  await clickButton(page, "All hands");
  await expectText(page, "Not yet on the handheld");
  await page.unrouteAll({ behavior: "wait" });
  await expectText(page, "Delivered to all");
  await page.getByText("Not yet on the handheld").waitFor({ state: "detached" });
  assert.equal((await swarm.request("/v1/handhelds/h5/messages")).messages.length, 1);
});

test("shows a mayday from before the latest 1,000 messages, and loads earlier chat", async () => {
  const to = ["h10"];
  const sendText = (sender, text) => swarm.request(`/v1/handhelds/${sender}/messages`, { to, text });
  await swarm.deliverMessage("h11", { to, content_type: "application/vnd.swarmnet.mayday+json", data: { text: "Under the stairs" } });
  await swarm.deliverMessage("h11", { to, text: "oldest" });
  for (let batch = 0; batch < 22; batch++) await Promise.all(Array.from({ length: 50 }, () => sendText("h13", "filler")));
  await swarm.deliverMessage("h13", { to, text: "newest" });

  const page = await openPage("h10");
  await expectText(page, "MAYDAY h11");
  await clickButton(page, /^Chat/);
  await expectText(page, "h13: newest"); // the chat history reorders and replaces the conversation buttons
  await clickButton(page, /^h13/);
  const messageList = page.locator("#message-list");
  await expectText(messageList, "newest");
  const fillers = page.getByText("filler", { exact: true });
  assert.equal(await fillers.count(), 299);
  const firstShown = await fillers.first().elementHandle();
  await clickButton(page, "Show earlier messages");
  await fillers.nth(598).waitFor();
  assert.equal(await fillers.count(), 599);
  const { y } = await firstShown.boundingBox();
  assert.ok(y > 0 && y < PHONE.viewport.height, `the message that was first is at y ${y}, expected within the viewport`);
  await checkLayout(page, "earlier");

  await clickButton(page, "Back");
  await clickButton(page, /^h11/);
  await clickButton(page, "Show earlier messages");
  await expectText(messageList, "oldest");
  await messageList.getByRole("button").waitFor({ state: "detached" }); // not by name, which is "Loading…" during the request
  await sendText("h11", "live");
  await expectText(messageList, /^live$/);
  assert.deepEqual(await page.locator(".message .text").allTextContents(), ["oldest", "live"]);
});

test("loads earlier survivor reports", async () => {
  const content = { to: ["h19"], content_type: "application/vnd.swarmnet.survivor+json", data: { job_id: "j", kind: "person", detection_count: 1, confidence: 0.5 } };
  await Promise.all(Array.from({ length: 120 }, () => swarm.deliverMessage("h18", content)));
  const page = await openPage("h19", DESKTOP);
  const reports = page.locator("#alert-list .found");
  await reports.nth(99).waitFor();
  assert.equal(await reports.count(), 100);

  let heldRoute;
  await page.route(/\/inbox\/history\?.*survivor/, (route) => (heldRoute = route));
  await clickButton(page, "Show earlier reports");
  const loadingButton = page.getByRole("button", { name: "Loading…", disabled: true });
  await loadingButton.waitFor();
  await waitUntil("the page requests the earlier reports", () => heldRoute);
  await heldRoute.continue();
  await reports.nth(119).waitFor();
  assert.equal(await reports.count(), 120);
  assert.equal(await page.locator("#alert-list button").count(), 0);
});

test("without coverage, refuses a scan, runs it late, and shows who lacks a mayday", async () => {
  const [page, other] = [await openPage("h6"), await openPage("h15")];
  await swarm.controlAllDrones("kill");
  await expectText(page, "No drone in range");
  await page.setInputFiles("#scan-files", swarm.samplePath);
  await expectText(page, "Not scanned: refused");
  await expectText(page, "no drone is in radio range");
  await clickButton(page, "MAYDAY");
  await page.fill("#mayday-text", "Trapped on the second floor");
  await checkLayout(page, "mayday-dialog");
  await clickButton(page, "SEND MAYDAY");
  await expectText(page, "Queued on this handheld · received by 0 of 23");
  await expectText(page, "Not yet received by h0, h1");
  await checkLayout(page, "refused");
  await clickButton(page, "Run it late");
  await page.locator("[data-state=pending]").waitFor();
  await checkLayout(page, "late");

  await swarm.controlAllDrones("restart");
  await expectText(page, /possible survivor/);
  await expectText(page.locator("#own-mayday"), "Delivered to all 23");
  await expectText(other, "MAYDAY h6");
  await clickButton(other, "Open");
  await checkLayout(other, "mayday");
  page.once("dialog", (dialog) => dialog.accept());
  await clickButton(page, "I am safe");
  await expectText(other, "Mayday cancelled");
  await page.locator("#own-mayday").waitFor({ state: "detached" });
});
