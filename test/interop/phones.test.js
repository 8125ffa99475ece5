// The owner of a handheld and its paired phones as separate people, in Chromium against a running swarm.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import {
  answerQuestion, cancelMayday, checkLayout, expectNoText, expectText, openConsole, openPhonePage, openRescuerPage, pressAndConfirm, pressButton, sendChat, sendMayday,
} from "./browser.js";
import { startSwarm, waitUntil } from "./swarm.js";

const swarm = await startSwarm();
after(() => swarm.stop());

test("gives the owner and a phone each their own mayday, also in a new browser", async () => {
  const [owner, phone] = [await openRescuerPage(swarm, "h2"), await openPhonePage(swarm, "h2", "Lea")];
  await sendMayday(phone, "Fell");
  await expectText(owner, "MAYDAY Lea (h2)");
  assert.equal(await owner.getByText("Your MAYDAY").count(), 0);
  await sendMayday(owner, "Fell too");
  await expectText(phone, "MAYDAY h2");
  await cancelMayday(phone);
  await expectText(owner, "Mayday of Lea (h2) cancelled");
  await expectText(owner, "Your MAYDAY");
  await Promise.all(Array.from({ length: 201 }, () => swarm.request("/v1/handhelds/h2/messages", { to: ["h3"], text: "filler" })));
  const other = await openRescuerPage(swarm, "h2");
  await expectText(other.locator("#own-mayday"), "Delivered to all");
  await cancelMayday(other);
  await expectNoText(owner, "Your MAYDAY");
});

test("shows a private message only to its author and its recipient", async () => {
  const people = { h6: await openRescuerPage(swarm, "h6"), "Kai@h6": await openPhonePage(swarm, "h6", "Kai"), "Uma@h6": await openPhonePage(swarm, "h6", "Uma") };
  for (const [address, page] of Object.entries(people)) {
    await swarm.deliverMessage("h7", { to: [address], text: `for ${address}` });
    await pressButton(page, /^Chat/);
    await pressButton(page, `h7: for ${address}`);
    await sendChat(page, `from ${address}`);
    await expectText(page, /^Delivered to the handheld$/);
  }
  for (const [address, page] of Object.entries(people)) {
    await page.reload();
    for (const text of [`for ${address}`, `from ${address}`]) await expectText(page, text);
    assert.equal(await page.locator(".message").count(), 2);
  }
  const recipient = await openRescuerPage(swarm, "h7");
  await pressButton(recipient, /^Chat/);
  for (const text of ["h6: from h6", "Kai (h6): from Kai@h6", "Uma (h6): from Uma@h6"]) await expectText(recipient, text);
});

test("distinguishes two phones with one callsign, and lets the owner end the mayday of a revoked one", async () => {
  const [first, post, owner] = [await openPhonePage(swarm, "h4", "Anna"), await openConsole(swarm), await openRescuerPage(swarm, "h4")];
  await sendMayday(first, "Trapped");
  await expectText(owner.locator("#banners"), "MAYDAY Anna (h4)");
  await pressButton(owner, "Setup");
  assert.match(await pressAndConfirm(owner, "Revoke"), /Anna has an active MAYDAY/);
  await expectText(first, "This phone is not paired with the handheld");
  assert.doesNotMatch(await first.locator("body").innerText(), /Authorization|Bearer/);
  // A handheld refuses the callsign of a phone that it knows of.
  const second = await waitUntil("the callsign is free", () => openPhonePage(swarm, "h14", "Anna").catch((error) => assert.match(error.message, /would be confused/)));
  await sendMayday(second, "Trapped");
  for (const handheld of ["h4", "h14"]) await expectText(post.locator("#pinned"), `Mayday from Anna (${handheld},`);
  await pressButton(owner, /^Alerts/);
  await checkLayout(owner, "revoked-mayday");
  await pressAndConfirm(owner, "Anna is safe");
  await expectNoText(post.locator("#pinned"), "Mayday from Anna (h4,");
  await expectText(post.locator("#pinned"), "Cancelled: Anna (h4,");
  await cancelMayday(second);
});

test("asks before a pairing link replaces the owner's token", async () => {
  const [owner, { url }] = [await openRescuerPage(swarm, "h0"), await swarm.request("/v1/handhelds/h0/phones", { callsign: "Omar" })];
  for (const [answer, expectedCallsign] of [["No", "h0"], ["Yes", "Omar"]]) {
    const question = await answerQuestion(owner, () => owner.goto(url), answer);
    assert.match(question, /acts as h0\. Sign out, and act as Omar/);
    await expectText(owner.locator("h1"), expectedCallsign);
  }
});
