// Statuses that describe a person and not a handheld, and content that is never hidden or cut, in Chromium against a running swarm.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, afterEach, test } from "node:test";
import {
  PHONE, createPage, expectCoverage, expectNoText, expectText, openConsole, openPhonePage, openRescuerPage, pressAndConfirm, pressButton, sendChat, sendMayday,
} from "./browser.js";
import { createGate, startSwarm, waitUntil } from "./swarm.js";

const swarm = await startSwarm();
after(() => swarm.stop());
afterEach(() => swarm.closeIncidents());

async function openConversation(page, name) {
  await pressButton(page, /^Chat/);
  await page.getByLabel("Find a person or team").fill(name);
  await expectNoText(page, "All hands");
  await pressButton(page.locator("#conversation-list"), name);
}

async function openPairing(url) {
  const page = await createPage(swarm.url, PHONE);
  await page.goto(url);
  await expectCoverage(page);
  return page;
}

test("shows at a message whether the phone has it, or is not paired", async () => {
  const [{ url }, sender] = [await swarm.request("/v1/handhelds/h1/phones", { callsign: "Ida" }), await openRescuerPage(swarm, "h2")];
  await openConversation(sender, "Ida");
  await sendChat(sender, "Where are you?");
  for (const text of ["Delivered to the handheld", "Not yet confirmed by the phone of Ida"]) await expectText(sender, text);
  assert.equal(await sender.locator(".message .done").count(), 0);
  await openPairing(url);
  await expectText(sender, "On the phone of Ida");
  await swarm.request("/v1/handhelds/h1/phones/Ida", undefined, "DELETE");
  await sendChat(sender, "Leave the building", true);
  await expectText(sender.locator(".message", { hasText: "Leave the building" }), "NOT received by Ida");
  await expectText(sender.locator("#banners"), "has NOT received your message m-");
});

test("gives a used callsign's messages only to the same person's new phone", async () => {
  await swarm.request("/v1/handhelds/h3/phones", { callsign: "Medic" });
  await swarm.deliverMessage("h4", { to: ["Medic@h3"], text: "For the first medic" });
  const owner = await openRescuerPage(swarm, "h3");
  await pressButton(owner, "Setup");
  await pressAndConfirm(owner, "Revoke");
  await expectText(owner, "not paired");
  await owner.getByLabel("Callsign of the new phone").fill("Medic");
  assert.match(await pressAndConfirm(owner, /^Pair$/), /another person/);
  await expectText(owner, "phone of Medic-2.");
  const other = await openPairing(await owner.locator("#pairing-url").innerText());
  await swarm.deliverMessage("h4", { to: ["Medic-2@h3"], text: "For the second medic" });
  await pressButton(other, /^Chat/);
  await pressButton(other, "For the second medic");
  assert.equal(await other.getByText("first medic").count(), 0);
  await pressAndConfirm(owner.locator(".row", { hasText: "not paired" }), "New phone");
  await expectText(owner, "phone of Medic.");
  const same = await openPairing(await owner.locator("#pairing-url").innerText());
  await pressButton(same, /^Chat/);
  await expectText(same, "For the first medic");
});

test("counts phones at the console, and shows whether one has a whole, long answer", async () => {
  const [phone, post] = [await openPhonePage(swarm, "h5", "Tom"), await openConsole(swarm)];
  await swarm.request("/v1/handhelds/h5/phones", { callsign: "Off" });
  await sendMayday(phone, "Trapped");
  await pressButton(post.locator("#pinned"), "Mayday from Tom");
  const phoneURL = phone.url();
  await phone.goto("about:blank");
  const answer = `${"The north wall is unstable. ".repeat(12)}DO NOT enter`;
  await post.getByLabel("Answer to the sender").pressSequentially(answer);
  await pressButton(post.locator("#details"), "Acknowledge");
  for (const text of ["Delivered to all", "Not yet confirmed by the phone of Tom"]) await expectText(post.locator("#details"), text);
  assert.ok(await post.getByRole("button", { name: "Send answer" }).isDisabled(), "an empty answer cannot be sent");
  await phone.goto(phoneURL);
  await expectText(phone, answer);
  await expectText(post.locator("#details"), "On the phone of Tom");
  await expectText(post.locator("#phone-summary"), /^[1-9]\d* of [2-9]$/);
  for (const [name, expected] of [["Off", /^phone NOT connected · handheld/], ["Tom", /^phone connected · handheld/]]) {
    await post.getByLabel("Find a rescuer, team or drone").fill(name);
    await expectText(post.locator("#search-results"), expected);
  }
});

test("does not send a phone's old fix as its handheld's position", async () => {
  const [{ url, token }, { position }] = [await swarm.request("/v1/handhelds/h6/phones", { callsign: "Ravi" }), await swarm.request("/v1/handhelds/h6")];
  await fetch(`${swarm.url}/v1/handhelds/h6/position`, { method: "PUT", headers: { Authorization: `Bearer ${token}` }, body: JSON.stringify({ latitude: 1, longitude: 2 }) });
  await sendMayday(await openPairing(url), "Lost");
  // The incident itself takes the phone's fix with the next position report.
  const [mayday] = (await swarm.awaitIncident("q=Lost")).maydays;
  assert.equal(mayday.position_source, "paired_handheld");
  assert.ok(Math.abs(mayday.position.latitude - position.latitude) < 0.01, `the mayday has the latitude ${mayday.position.latitude}, expected ${position.latitude}`);
});

test("finds a person at the position of a mayday that is newer than the last report", async () => {
  const { token } = await swarm.request("/v1/handhelds/h7/phones", { callsign: "Noor" });
  const request = (path, method, body) => fetch(`${swarm.url}/v1/handhelds/h7/${path}`, { method, headers: { Authorization: `Bearer ${token}` }, body: JSON.stringify(body) });
  await request("position", "PUT", { latitude: 1, longitude: 2 });
  const post = await openConsole(swarm);
  await post.getByLabel("Find a rescuer, team or drone").fill("Noor");
  await expectText(post.locator("#search-results"), "1.00000,");
  await request("messages", "POST", { to: ["all"], content_type: "application/vnd.swarmnet.mayday+json", data: { position: { latitude: 1.01, longitude: 2 } } });
  await expectText(post.locator("#search-results"), "1.01000,");
});

test("shows a voice clip, a document and a text that is no UTF-8, and saves their bytes", async () => {
  const bytes = Buffer.from([0xff, 0, 1, 2]);
  await swarm.deliverMessage("h9", { to: ["h8"], content_type: "audio/ogg; codecs=opus", bytes: bytes.toString("base64") });
  const page = await openRescuerPage(swarm, "h8");
  for (const type of ["text/csv", "Application/PDF"]) await swarm.deliverMessage("h9", { to: ["h8"], content_type: type, bytes: bytes.toString("base64"), urgent: type !== "text/csv" });
  await expectText(page.locator("#banners"), "File (Application/PDF, 1 kB)");
  await pressButton(page.locator("#banners"), "Open");
  for (const type of ["audio/ogg", "text/csv"]) await expectText(page, `File (${type}, 1 kB)`);
  assert.equal(await page.locator(".message audio").count(), 1);
  const [download] = await Promise.all([page.waitForEvent("download"), pressButton(page.locator(".message", { hasText: "PDF" }), "Save the file")]);
  assert.match(download.suggestedFilename(), /\.pdf$/);
  assert.deepEqual(readFileSync(await download.path()), bytes);
});

test("shows a message of an undefined type with swarmnet's prefix as a file, on both pages and at its sender", async () => {
  const [earlierType, laterType] = ["application/vnd.swarmnet.triage+json", "Application/vnd.swarmnet.mayday"];
  const deliverToBoth = (type) => swarm.deliverMessage("h18", { to: ["h17", "command-post"], content_type: type, data: { count: 3 } });
  await deliverToBoth(earlierType);
  const [recipient, post] = [await openRescuerPage(swarm, "h17"), await openConsole(swarm)];
  await openConversation(recipient, "h18");
  await pressButton(post.locator("nav"), /^Messages/);
  await pressButton(post.locator("#conversation-list"), "h18");
  await deliverToBoth(laterType);
  const sender = await openRescuerPage(swarm, "h18");
  await openConversation(sender, "h17");
  for (const page of [recipient, post, sender]) {
    for (const type of [earlierType, laterType]) await expectText(page.locator("#message-list"), `File (${type}`);
    const [download] = await Promise.all([page.waitForEvent("download"), pressButton(page.locator(".message", { hasText: "triage" }), "Save the file")]);
    assert.deepEqual(JSON.parse(readFileSync(await download.path(), "utf8")), { count: 3 });
  }
});

test("offers a picture that browsers cannot show as a file", async () => {
  for (const type of ["image/heic", "image/tiff"]) await swarm.deliverMessage("h16", { to: ["h15"], content_type: type, bytes: "AAEC" });
  const page = await openRescuerPage(swarm, "h15");
  await openConversation(page, "h16");
  for (const type of ["image/heic", "image/tiff"]) await expectText(page.locator("#message-list"), `File (${type}, 1 kB)`);
});

test("tells both ends that a picture was reduced", async () => {
  const [sender, recipient] = [await openRescuerPage(swarm, "h10"), await openRescuerPage(swarm, "h11")];
  const plan = await sender.evaluate(() => Object.assign(document.createElement("canvas"), { width: 4960, height: 3508 }).toDataURL().split(",")[1]);
  await openConversation(sender, "h11");
  await sender.setInputFiles("#composer-photo", { name: "plan.png", mimeType: "image/png", buffer: Buffer.from(plan, "base64") });
  await openConversation(recipient, "h10");
  for (const page of [sender, recipient]) await expectText(page, "Reduced from 4960×3508 pixels");
});

test("sends a long mayday text whole, and names the excess of one that is too long", async () => {
  const [page, text] = [await openRescuerPage(swarm, "h12"), `${"Third floor. ".repeat(50)}Two children`];
  await pressButton(page, "MAYDAY");
  await page.getByLabel("What happened").fill(text.repeat(5));
  assert.match(await page.getByLabel("What happened").evaluate((input) => input.validationMessage), /Too long by \d+ bytes/);
  await page.getByLabel("What happened").fill(text);
  await pressButton(page, "SEND MAYDAY");
  await waitUntil("the post has the whole text", async () => (await swarm.awaitIncident("q=Third")).text === text);
});

test("labels a message that is out of order or delayed, and moves an early one behind its predecessor", async () => {
  await swarm.deliverMessage("h14", { to: ["h13"], text: "Template" });
  const template = (await swarm.request("/v1/handhelds/h13/inbox?tail=20")).deliveries.find(({ text }) => text === "Template"); // the closure of an earlier test's mayday may follow it
  const createEntry = (text, offset, fields) => ({ ...template, id: text, text, cursor: template.cursor + offset, ...fields });
  const pages = [
    { deliveries: [], repeats: [createEntry("Stay out", 1, { flag: "early" }), createEntry("Old order", 2, { flag: "late", sent_at: "2027-01-01T10:00:00Z" })] },
    { deliveries: [createEntry("Go in", 3), createEntry("Stay out", 4, { was_early: true })] },
  ];
  const [page, gate] = [await createPage(swarm.url, PHONE), createGate()];
  await page.route(/\/inbox\?.*wait/, async (route) => {
    if (pages.length === 1) await gate.opened;
    if (pages.length) await route.fulfill({ json: { ...pages.shift(), next_cursor: template.cursor + 4 } });
  });
  await page.goto(`${swarm.url}/?as=h13#token=${swarm.token}`);
  await expectCoverage(page);
  await openConversation(page, "h14");
  for (const text of ["Earlier messages are missing", /Arrived after later messages · Sent at Jan 1/]) await expectText(page, text);
  gate.open();
  await expectNoText(page, "Earlier messages are missing");
  assert.deepEqual(await page.locator(".message .text").allInnerTexts(), ["Template", "Old order", "Go in", "Stay out"]);
});
