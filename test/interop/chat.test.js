// The rescuer page's chat and start in Chromium against a running swarm.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import {
  DESKTOP, MARKUP, PHONE, checkLayout, createPage, expectCoverage, expectDecoded, expectNoText, expectText, expectUncovered, openRescuerPage, pressButton, sendChat,
} from "./browser.js";
import { crop, getImagePath, startSwarm, waitUntil } from "./swarm.js";

const swarm = await startSwarm();
after(() => swarm.stop());

async function openConversation(handheld, name, device = PHONE) {
  const page = await openRescuerPage(swarm, handheld, device);
  if (device === PHONE) await pressButton(page, /^Chat/);
  await pressButton(page, name);
  return page;
}

test("asks for a token, and says when it is wrong", async () => {
  const page = await createPage(swarm.url, PHONE);
  await page.goto(`${swarm.url}/?as=h2`);
  await page.getByLabel("Token", { exact: true }).fill("wrong");
  await pressButton(page, "Connect");
  await expectText(page.getByRole("dialog"), "The handheld refused the token");
  await page.getByLabel("Token", { exact: true }).fill(swarm.token);
  await pressButton(page, "Connect");
  await expectCoverage(page);
  await checkLayout(page, "empty");
});

test("works with the functions of Chrome 102, and names an older browser as the cause", async () => {
  const page = await createPage(swarm.url, PHONE);
  await page.addInitScript(() => [[AbortSignal, "timeout"], [Array.prototype, "toReversed"], [CanvasRenderingContext2D.prototype, "reset"]].forEach(([owner, name]) => delete owner[name]));
  await page.goto(`${swarm.url}/?as=h2#token=${swarm.token}`);
  await expectCoverage(page);
  await page.goto(`${swarm.url}/console/`);
  await expectText(page, "24 of 24");
  page.removeAllListeners("pageerror");
  await page.addInitScript(() => delete window.HTMLDialogElement);
  await page.goto(swarm.url);
  await expectText(page, "This browser is too old");
});

test("chats with a team, a person and all hands, and keeps text as text", async () => {
  const [page, teammate] = [await openRescuerPage(swarm, "h2", DESKTOP), await openRescuerPage(swarm, "h3")];
  await pressButton(page, /^Team/);
  await sendChat(page, MARKUP);
  await sendChat(page, "Leave the east wing", true);
  await page.getByText("Delivered to all 9").nth(1).waitFor();
  await expectText(teammate, "Urgent from h2");
  await pressButton(teammate.locator("#banners"), "Open");
  await sendChat(teammate, "W".repeat(120));
  await expectText(teammate, "Delivered to all 9");
  assert.deepEqual(await teammate.locator(".message .text").allTextContents(), [MARKUP, "Leave the east wing", "W".repeat(120)]);
  await checkLayout(teammate, "chat");
  await expectText(page.locator("#message-list"), "W".repeat(120));
  await checkLayout(page, "desktop");

  await pressButton(teammate, "Back");
  await teammate.fill("#contact-search", "H2");
  await teammate.getByRole("button", { name: "All hands" }).waitFor({ state: "detached" }); // the unfiltered list also has h2
  await pressButton(teammate, /^h2$/);
  await sendChat(teammate, "direct");
  await pressButton(teammate, "Back");
  await pressButton(teammate, "All hands");
  await sendChat(teammate, "everybody");
  await pressButton(page, "Back");
  await expectText(page, "h3: direct");
  await expectText(page, "h3: everybody");
  await expectText(teammate.locator("#message-list"), "everybody");
  await checkLayout(teammate, "all-hands");
});

test("finds a team, all hands and the command post by their usual names, and Back leaves only the conversation", async () => {
  const page = await openRescuerPage(swarm, "h2");
  await pressButton(page, /^Chat/);
  const { team } = await swarm.request("/v1/handhelds/h15");
  const teamNumber = team.match(/\d+/)[0];
  for (const [query, title] of [[`Team ${teamNumber}`, `Team ${teamNumber}`], ["all", "All hands"], ["Command Post", /command/i]]) {
    await page.getByLabel("Find a person or team").fill(query);
    await expectText(page.locator(".conversation").first(), title);
  }
  await page.locator(".conversation").first().tap();
  await page.getByRole("textbox", { name: "Message" }).waitFor();
  await page.goBack();
  await expectText(page, "All hands");
});

test("sends a team's answer to the outsider who asked", async () => {
  const { team } = await swarm.request("/v1/handhelds/h15");
  const asker = await openRescuerPage(swarm, "h4", DESKTOP);
  await asker.getByLabel("Find a person or team").fill(team);
  await expectNoText(asker, "All hands");
  await pressButton(asker, /^Team/);
  await sendChat(asker, "Do you have a saw?");
  const member = await openConversation("h15", /Do you have a saw/);
  await expectText(member, "Also goes to h4");
  await sendChat(member, "Yes, at the gate");
  await expectText(asker.getByRole("log"), "Yes, at the gate");
});

test("keeps a draft until it is sent, and loses no text that is too long", async () => {
  const page = await openConversation("h12", "All hands");
  const box = page.getByRole("textbox", { name: "Message" });
  await box.fill("first line\nsecond line");
  await pressButton(page, "Back");
  await page.reload();
  await pressButton(page, "All hands");
  assert.equal(await box.inputValue(), "first line\nsecond line");
  await pressButton(page, /^Send$/);
  await expectText(page, "Delivered to all");
  await page.reload();
  assert.equal(await page.locator(".own .text").innerText(), "first line\nsecond line");
  assert.equal(await box.inputValue(), "");

  await box.fill("é".repeat(2100));
  await expectText(page, "Too long by 104 bytes");
  assert.ok(await page.getByRole("button", { name: "Send" }).isDisabled());
  await page.route(/\/messages$/, (route) => route.fulfill({ status: 429, json: { status: 429, code: "outbox_full", detail: "the outbox is full" } }));
  await sendChat(page, "refused\ntext");
  await expectText(page, "Not sent: the outbox is full");
  await pressButton(page, "Edit");
  await expectNoText(page, "Not sent");
  assert.equal(await box.inputValue(), "refused\ntext");
});

test("sends a large photo that the recipient can enlarge", async () => {
  const page = await openConversation("h16", /^h17/);
  const photo = await page.evaluate(() => {
    const canvas = Object.assign(document.createElement("canvas"), { width: 3000, height: 2000 });
    const context = canvas.getContext("2d");
    for (let index = 0; index < 20_000; index++) {
      context.fillStyle = `hsl(${index * 47} 70% 50%)`;
      context.fillRect((index * 7919) % 3000, (index * 104_729) % 1999, 30, 30);
    }
    return canvas.toDataURL("image/jpeg").split(",")[1];
  });
  assert.ok(photo.length > 1_000_000);
  await page.setInputFiles("#composer-photo", getImagePath("person-in-second-frame.seq"));
  await expectText(page, "is not a picture that this browser can read");
  await page.setInputFiles("#composer-photo", { name: "site.jpg", mimeType: "image/jpeg", buffer: Buffer.from(photo, "base64") });
  const recipient = await openConversation("h17", "h16: Photo");
  await expectDecoded(recipient.getByAltText("Photo"));
  await checkLayout(recipient, "photo");
  await pressButton(recipient, "Enlarge: Photo from h16");
  const enlarged = recipient.getByRole("region", { name: "Enlarged picture" }).getByAltText("Photo");
  await expectUncovered(enlarged);
  assert.equal(await enlarged.evaluate((image) => (image.naturalWidth / image.naturalHeight).toFixed(1)), "1.5");
});

// hoverConversation opens a page and points at its conversation with h8.
async function hoverConversation(handheld) {
  await swarm.deliverMessage("h8", { to: [handheld], text: "before the press" });
  const page = await openRescuerPage(swarm, handheld, DESKTOP);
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
  const page = await openRescuerPage(swarm, "h5", DESKTOP);
  let loseResponse;
  const isResponseLost = new Promise((resolve) => (loseResponse = resolve));
  await page.route(/\/messages/, async (route) => {
    if (route.request().method() === "POST") loseResponse(await route.fetch());
    await route.abort();
  });
  await pressButton(page, "All hands");
  await sendChat(page, "once");
  await isResponseLost;
  await expectText(page, "Not yet on the handheld");
  await page.reload(); // with the route still active, so that no retry succeeds before the reload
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
  await swarm.markInboxRead("h10");

  const page = await openRescuerPage(swarm, "h10");
  await expectText(page, "MAYDAY h11");
  await pressButton(page, /^Chat/);
  await expectText(page, "h13: newest"); // the chat history reorders and replaces the conversation buttons
  await pressButton(page, /^h13/);
  const messageList = page.locator("#message-list");
  await expectText(messageList, "newest");
  const fillers = page.getByText("filler", { exact: true });
  assert.equal(await fillers.count(), 299);
  const firstShown = await fillers.first().elementHandle();
  await pressButton(page, "Show earlier messages");
  await fillers.nth(598).waitFor();
  assert.equal(await fillers.count(), 599);
  const { y } = await firstShown.boundingBox();
  assert.ok(y > 0 && y < PHONE.viewport.height, `the message that was first is at y ${y}, expected within the viewport`);
  await checkLayout(page, "earlier");

  await pressButton(page, "Back");
  await pressButton(page, /^h11/);
  await pressButton(page, "Show earlier messages");
  await expectText(messageList, "oldest");
  await expectNoText(messageList, "Show earlier messages");
  await sendText("h11", "live");
  await expectText(messageList, /^live$/);
  assert.deepEqual(await page.locator(".message .text").allTextContents(), ["oldest", "live"]);
});

test("marks as read what arrived while the page was closed, photos beyond the first page included", async () => {
  const photos = Array.from({ length: 31 }, () => ({ to: ["h19"], content_type: "image/jpeg", bytes: crop }));
  for (const message of photos) await swarm.deliverMessage("h18", message);
  const page = await openRescuerPage(swarm, "h19");
  await swarm.deliverMessage("h18", { to: ["h19"], text: "new" });
  await waitUntil("the inbox is read", async () => {
    const status = await swarm.request("/v1/handhelds/h19");
    return status.inbox_read_cursor === status.inbox_cursor;
  });
  await page.close();
});
