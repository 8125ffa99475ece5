// What the rescuer page says about answers, cancellations and a conversation's history, in Chromium against a running swarm.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { cancelMayday, checkLayout, expectNoText, expectSound, expectText, openPhonePage, openRescuerPage, pressButton, sendChat, sendMayday } from "./browser.js";
import { SURVIVOR, crop, startSwarm, waitUntil } from "./swarm.js";

const swarm = await startSwarm();
after(() => swarm.stop());

async function acknowledgeIncident(query, text) {
  const incident = await waitUntil(`the command post has ${query}`, async () => (await swarm.request(`/v1/console/incidents?status=new&${query}`)).incidents.find(({ state }) => state === "active"));
  await swarm.request("/v1/console/responses", { incident: incident.id, status: "acknowledged", text });
}

async function expectUnanswered(page) {
  await expectText(page.locator("#own-mayday"), "Command post: Not acknowledged");
  assert.doesNotMatch(await page.locator("#own-mayday").innerText(), /: Acknowledged/);
  assert.equal(await page.locator(".banner.good").count(), 0);
  assert.deepEqual((await page.locator(".banner h3").allInnerTexts()).filter((title) => title.startsWith("Command post")), []);
}

test("shows no answer to an earlier mayday or to a finding as that to an unanswered mayday", async () => {
  const page = await openRescuerPage(swarm, "h1");
  await sendMayday(page, "First");
  await acknowledgeIncident("q=First", "Stay there");
  await expectText(page.locator(".banner.good"), "Stay there");
  await cancelMayday(page);
  await sendMayday(page, "Second");
  await expectText(page.locator("#own-mayday"), "Delivered to all");
  await expectUnanswered(page);
  await checkLayout(page, "earlier-answer");
  await pressButton(page.locator(".banner", { hasText: "Answer to an earlier mayday" }), "OK");

  await swarm.deliverMessage("h1", { to: ["command-post"], content_type: SURVIVOR, data: { job_id: "j", detection_count: 1 } });
  await acknowledgeIncident("kind=survivor");
  await expectText(page, /^Finding of \d\d:\d\d · Command post: Acknowledged/);
  await expectUnanswered(page);
  await cancelMayday(page);
});

test("shows a further mayday as unanswered, also before the handheld has it", async () => {
  const page = await openRescuerPage(swarm, "h2");
  await sendMayday(page, "Stuck");
  await acknowledgeIncident("q=Stuck");
  await expectText(page.locator("#own-mayday"), "Command post: Acknowledged");
  await page.route(/\/messages$/, (route) => route.abort());
  await sendMayday(page, "The water is rising");
  await expectText(page.locator("#own-mayday"), "Not yet on the handheld");
  await expectUnanswered(page);
  await page.unrouteAll();
  await expectText(page.locator("#own-mayday"), "Delivered to all");
  await expectUnanswered(page);
  await cancelMayday(page);
});

test("tells a phone that the owner has cancelled its mayday, but not of its own cancellation", async () => {
  const phone = await openPhonePage(swarm, "h3", "Pia");
  await sendMayday(phone, "Lost");
  await cancelMayday(phone);
  assert.equal(await phone.getByText("was cancelled").count(), 0);
  await sendMayday(phone, "Lost again");
  await expectText(phone.locator("#own-mayday"), "Delivered to all");
  await swarm.request("/v1/handhelds/h3/phones/Pia/mayday", undefined, "DELETE");
  await expectText(phone.locator("#banners"), /The mayday that you sent was cancelled at \d/);
  await expectSound(phone, "chime");
  await pressButton(phone.locator(".banner", { hasText: "that you sent" }), "OK");
  await expectNoText(phone, "that you sent");
});

test("shows a conversation's photo that 31 photos of another have followed", async () => {
  const photo = { to: ["h5"], content_type: "image/jpeg", bytes: crop };
  for (const message of [{ to: ["h5"], text: "before" }, photo, { to: ["h5"], text: "after" }]) await swarm.deliverMessage("h4", message);
  await Promise.all(Array.from({ length: 31 }, () => swarm.deliverMessage("h6", photo)));
  await swarm.markInboxRead("h5");
  const page = await openRescuerPage(swarm, "h5");
  await pressButton(page, /^Chat/);
  await pressButton(page, "h4: after");
  await page.locator(".message .photo").waitFor();
  assert.deepEqual(await page.locator(".message").evaluateAll((cards) => cards.map((card) => card.querySelector(".text")?.textContent ?? "photo")), ["before", "photo", "after"]);
});

test("sends a team's answer although an outsider who wrote to it is gone", async () => {
  const { team } = await swarm.request("/v1/handhelds/h15");
  await swarm.request("/v1/handhelds/h7/phones", { callsign: "Stays" });
  const guest = await openPhonePage(swarm, "h7", "Gone");
  await pressButton(guest, /^Chat/);
  await guest.getByLabel("Find a person or team").fill(team);
  await expectNoText(guest, "All hands");
  await pressButton(guest, /^Team/);
  await sendChat(guest, "Anybody there?");
  await expectText(guest, "Delivered to all");
  await swarm.request("/v1/handhelds/h7/phones/Gone", undefined, "DELETE");
  await waitUntil("the roster lacks the phone", async () => !(await swarm.request("/v1/roster")).contacts.some(({ callsign }) => callsign === "Gone"));
  const [member, teammate] = [await openRescuerPage(swarm, "h15"), await openRescuerPage(swarm, "h16")];
  await pressButton(member, /^Chat/);
  await pressButton(member, "Anybody there?");
  await sendChat(member, "We are at the gate");
  await pressButton(teammate, /^Chat/);
  await expectText(teammate, "h15: We are at the gate");
  const { deliveries } = await swarm.request("/v1/handhelds/h7/inbox?after=0&limit=1000");
  assert.ok(!deliveries.some(({ text }) => text === "We are at the gate"), "the owner of the guest's handheld does not get it");
});

test("tells a replaced assignee to stop, however many actions have followed", async () => {
  await swarm.deliverMessage("h1", { to: ["command-post"], content_type: SURVIVOR, data: { job_id: "reassigned", image_name: "reassigned", detection_count: 1 } });
  const [{ id }] = (await swarm.request("/v1/console/incidents?q=reassigned")).incidents;
  for (const action of [{ status: "assigned", assignee: "h2" }, { status: "assigned", assignee: "h3" }, { status: "acknowledged", text: "Use the north door" }]) {
    await swarm.request("/v1/console/responses", { incident: id, ...action });
  }
  await waitUntil("h2 has the last action", async () => JSON.stringify(await swarm.request("/v1/handhelds/h2/alerts")).includes("north door"));
  const page = await openRescuerPage(swarm, "h2");
  await expectText(page.locator(".banner.warning"), "Stop: no longer assigned to you");
  await expectNoText(page.locator(".banner.warning"), "north door");
});
