// What the rescuer page has not yet handed to the handheld, across reloads, tabs and pairings, in Chromium against a running swarm.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import {
  answerQuestion, expectCoverage, expectNoText, expectScanned, expectText, openPhonePage, openRescuerPage, openTab, pressAndConfirm, pressButton, sendChat, sendMayday,
} from "./browser.js";
import { MAYDAY, createGate, getImagePath, startSwarm, waitUntil } from "./swarm.js";

const swarm = await startSwarm();
after(() => swarm.stop());

const listSent = async (handheld) => (await swarm.request(`/v1/handhelds/${handheld}/messages`)).messages.reverse();
const listJobs = async (handheld) => (await swarm.request(`/v1/handhelds/${handheld}/jobs?limit=1000&superseded=false`)).jobs;
const createImages = (source, count) => Array.from({ length: count }, (_, index) => ({ name: `${index}.jpg`, mimeType: "image/jpeg", buffer: readFileSync(getImagePath(source)) }));
const waitUntilSaved = (page) => waitUntil("the browser has saved everything", () => page.evaluate(() => dispatchEvent(new Event("beforeunload", { cancelable: true }))));

// blockMessages fails every attempt of target, a page or a context, to send a message. It returns the function that ends this.
async function blockMessages(target) {
  let isBlocked = true;
  await target.route(/\/messages$/, (route) => (isBlocked ? route.abort() : route.continue()));
  return () => (isBlocked = false);
}

async function openConversation(handheld, name) {
  const page = await openRescuerPage(swarm, handheld);
  await pressButton(page, /^Chat/);
  await pressButton(page, name);
  return page;
}

// createNoisePhoto returns a JPEG that the page cannot make much smaller.
async function createNoisePhoto(page) {
  const base64 = await page.evaluate(() => {
    const canvas = Object.assign(document.createElement("canvas"), { width: 1000, height: 800 });
    const pixels = new ImageData(canvas.width, canvas.height);
    let seed = 1;
    pixels.data.forEach((_, index) => (pixels.data[index] = index % 4 === 3 ? 255 : (seed = (seed * 48_271) % 2_147_483_647) % 256));
    canvas.getContext("2d").putImageData(pixels, 0, 0);
    return canvas.toDataURL("image/jpeg").split(",")[1];
  });
  return { name: "site.jpg", mimeType: "image/jpeg", buffer: Buffer.from(base64, "base64") };
}

test("sends the mayday of a tab that was closed", async () => {
  const page = await openRescuerPage(swarm, "h1");
  const unblock = await blockMessages(page.context());
  const tab = await openTab(page);
  await sendMayday(tab, "From the closed tab");
  await expectText(page.locator("#own-mayday"), "Not yet on the handheld");
  await tab.close();
  unblock();
  await expectText(page.locator("#own-mayday"), "Delivered to all");
  assert.deepEqual((await listSent("h1")).map(({ data }) => data.text), ["From the closed tab"]);
});

test("sends what two tabs write at the same time once each, and in each tab's order", async () => {
  const page = await openRescuerPage(swarm, "h11");
  const tabs = [page, await openTab(page)];
  await expectCoverage(tabs[1]);
  await Promise.all(tabs.map((tab, tabIndex) => tab.evaluate(async (prefix) => {
    const { sendMessage } = await import("/assets/outgoing.js");
    for (let index = 0; index < 30; index++) await new Promise((resolve) => setTimeout(resolve, 2, sendMessage(["h12"], { text: `${prefix} ${index}` })));
  }, tabIndex)));
  const texts = await waitUntil("all are sent", () => listSent("h11").then((sent) => sent.length >= 60 && sent.map(({ text }) => text)));
  for (const prefix of ["0", "1"]) assert.deepEqual(texts.filter((text) => text.startsWith(prefix)), Array.from({ length: 30 }, (_, index) => `${prefix} ${index}`));
});

test("keeps a text and a mayday behind more photos than localStorage holds", async () => {
  const page = await openConversation("h2", /^h3/);
  const [photo, unblock] = [await createNoisePhoto(page), await blockMessages(page)];
  const photoCount = Math.ceil((5 << 20) / photo.buffer.length) + 1;
  for (let index = 0; index < photoCount; index++) {
    await page.setInputFiles("#composer-photo", photo);
    await page.locator(".own .photo").nth(index).waitFor();
  }
  await sendChat(page, "after the photos");
  await sendMayday(page, "Behind the photos");
  await expectText(page, "Your MAYDAY");
  await waitUntilSaved(page);
  await page.reload();
  await expectText(page, "Your MAYDAY");
  unblock();
  const sent = await waitUntil("all are sent", () => listSent("h2").then((messages) => messages.length === photoCount + 2 && messages), 180_000);
  assert.equal(sent.filter(({ content_type: type }) => type !== MAYDAY).at(-1).text, "after the photos");
});

test("says at once that the browser could not save a message, and still sends it", async () => {
  const page = await openConversation("h4", /^h5/);
  const unblock = await blockMessages(page);
  await page.evaluate(() => {
    for (let length = 1 << 22; length >= 1; length >>= 1) {
      try {
        localStorage.setItem(`filler ${length}`, "x".repeat(length));
      } catch { /* a shorter one may fit */ }
    }
  });
  await sendChat(page, "without storage");
  await expectText(page, "keep this page open");
  unblock();
  await expectText(page, /^Delivered to the handheld$/);
});

test("sends the messages that an earlier version has queued", async () => {
  const page = await openRescuerPage(swarm, "h13");
  const unsent = ["first", "second"].map((text) => ({ id: text, state: "pending", sent_at: new Date().toISOString(), to: ["h14"], text }));
  await page.evaluate((value) => localStorage.setItem("swarmnet.h13.unsent", value), JSON.stringify(unsent));
  await page.reload();
  assert.deepEqual(await waitUntil("both are sent", () => listSent("h13").then((sent) => sent.length === 2 && sent.map(({ text }) => text))), ["first", "second"]);
});

test("sends nothing that was queued in another mission", async () => {
  const page = await openRescuerPage(swarm, "h19");
  await page.evaluate(() => {
    const value = { id: "old", state: "pending", sent_at: new Date().toISOString(), to: ["h14"], text: "of the exercise" };
    localStorage.setItem("swarmnet.mission", "0123456789abcdef");
    localStorage.setItem("swarmnet.h19.unsent.old", JSON.stringify({ order: 1, value }));
  });
  await page.reload();
  await pressButton(page, /^Chat/);
  await pressButton(page, /^h18/);
  await sendChat(page, "of this mission");
  await waitUntil("the new text is sent", () => listSent("h19").then((sent) => sent.some(({ text }) => text === "of this mission")));
  assert.deepEqual((await listSent("h19")).map(({ text }) => text), ["of this mission"]);
});

test("sends nothing from a page that stays open while its handheld joins another mission", async () => {
  const page = await openRescuerPage(swarm, "h19");
  // The page reads the status of an earlier mission, and its other requests reach the present one.
  await page.route(/\/v1\/handhelds\/h19$/, async (route) => route.fulfill({ json: { ...(await swarm.request("/v1/handhelds/h19")), mission: "0123456789abcdef" } }));
  await page.reload();
  await pressButton(page, /^Chat/);
  await pressButton(page, /^h18/);
  const answered = page.waitForResponse((response) => response.request().method() === "POST" && response.url().endsWith("/messages"));
  await sendChat(page, "from the open page");
  assert.equal((await answered).status(), 412);
  await page.close();
  assert.ok((await listSent("h19")).every(({ text }) => text !== "from the open page"));
});

test("sends an urgent photo whose conversation is left while it is encoded", async () => {
  const page = await openConversation("h5", /^h6/);
  await page.evaluate(() => {
    const [decode, released] = [HTMLImageElement.prototype.decode, new Promise((resolve) => (window.releaseDecoder = resolve))];
    HTMLImageElement.prototype.decode = function () { return released.then(() => decode.call(this)); };
  });
  await page.check("#composer-urgent");
  await page.setInputFiles("#composer-photo", getImagePath("text-page.png"));
  await pressButton(page, "Back");
  await expectText(page, "All hands");
  await page.evaluate(() => window.releaseDecoder());
  const [sent] = await waitUntil("the photo is sent", () => listSent("h5").then((messages) => messages.length && messages));
  assert.deepEqual([sent.urgent, sent.recipients[0].address], [true, "h6"]);
});

test("keeps a draft urgent across a reload", async () => {
  const page = await openConversation("h6", /^h7/);
  await page.getByRole("textbox", { name: "Message" }).fill("Leave now");
  await page.check("#composer-urgent");
  await page.reload();
  await pressButton(page, /^Send$/);
  await expectText(page.locator(".own"), "URGENT");
  assert.equal(await page.isChecked("#composer-urgent"), false);
});

test("repeats a mayday within seconds when its request hangs", async () => {
  const page = await openRescuerPage(swarm, "h7");
  await page.clock.install();
  const [first, second] = [createGate(), createGate()];
  await page.route(/\/messages$/, (route) => route.continue().then(second.open));
  await page.route(/\/messages$/, first.open, { times: 1 });
  await sendMayday(page, "Hanging");
  await first.opened;
  const startedAt = await page.evaluate(() => Date.now());
  await page.clock.pauseAt(startedAt + 6000);
  await page.clock.runFor(4000);
  await waitUntil("the mayday is sent by second 10 of the page's clock", async () => (await listSent("h7")).length);
});

test("shows a message once while its response is missing", async () => {
  const page = await openConversation("h8", /^h9/);
  await page.route(/\/messages$/, async (route) => route.fetch().then(() => route.abort()).catch(() => {}));
  await sendChat(page, "only once");
  const stateModule = await page.evaluateHandle(() => import("/assets/state.js"));
  await waitUntil("the page has polled the message", () => stateModule.evaluate(({ state }) => state.outbox.length));
  await page.evaluate(() => new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve))));
  assert.equal(await page.locator(".own").count(), 1);
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await expectText(page, /^Delivered to the handheld$/);
  assert.equal(await page.locator(".own").count(), 1);
});

test("reloads every tab when a pairing link replaces the token", async () => {
  const page = await openPhonePage(swarm, "h9", "Ida");
  await swarm.deliverMessage("h8", { to: ["Ida@h9"], text: "only for Ida" });
  await pressButton(page, /^Chat/);
  await expectText(page, "only for Ida");
  const { url } = await swarm.request("/v1/handhelds/h9/phones", { callsign: "Jon" });
  const tab = await openTab(page, `${swarm.url}/healthz`);
  await answerQuestion(tab, () => tab.goto(url));
  await expectText(page.locator("h1"), "Jon");
  await expectText(page, "All hands");
  assert.doesNotMatch(await page.locator("body").innerText(), /only for Ida/);
  assert.doesNotMatch(await page.evaluate(() => localStorage.getItem("swarmnet.Jon@h9.unread") ?? ""), /only for Ida/);
});

test("submits a phone's waiting images and messages after it is paired again", async () => {
  const page = await openPhonePage(swarm, "h10", "Kim");
  let isOffline = true;
  await page.route(/\/(jobs\?.*name=|messages$)/, (route) => (isOffline ? route.abort() : route.continue()));
  await page.setInputFiles("#scan-files", createImages("nobody-from-40m.jpg", 2));
  await sendMayday(page, "Paired twice");
  await waitUntilSaved(page);
  const { url } = await swarm.request("/v1/handhelds/h10/phones", { callsign: "Kim", same_person: true });
  const refusals = [/name=0/, /name=1/, /messages$/].map((pattern) => page.waitForResponse((response) => pattern.test(response.url()) && response.status() === 401));
  isOffline = false;
  await Promise.all(refusals);
  await page.goto(url);
  await expectText(page.locator("#own-mayday"), "Delivered to all");
  await expectScanned(page, /^2 nobody detected$/);
});

test("retries an image that the handheld has refused to store", async () => {
  const page = await openRescuerPage(swarm, "h14");
  await page.route(/\/jobs\?.*name=/, (route) => route.fulfill({ status: 507, json: { status: 507, code: "store_full", detail: "the disk is full" } }), { times: 1 });
  await page.setInputFiles("#scan-files", createImages("nobody-from-40m.jpg", 1));
  await expectText(page, "the disk is full");
  await pressButton(page, /^Retry$/);
  await expectScanned(page, "Scanned: no person detected");
});

test("counts each image once after a reload that interrupts their saving", async () => {
  const page = await openRescuerPage(swarm, "h15");
  await page.clock.install();
  await page.evaluate(() => new Promise((resolve) => {
    indexedDB.open("swarmnet").onsuccess = ({ target }) => { // a transaction that never ends holds back the page's own
      const store = target.result.transaction("files", "readwrite").objectStore("files");
      (function extendTransaction() { store.count().onsuccess = extendTransaction; })();
      resolve();
    };
  }));
  await page.clock.pauseAt(await page.evaluate(() => Date.now() + 10_000));
  await page.route(/\/jobs\?.*name=/, (route) => route.fetch().catch(() => {})); // the response arrives after the reload
  await page.setInputFiles("#scan-files", createImages("nobody.jpg", 5));
  await page.clock.runFor(500);
  await expectText(page, "5 images not yet on the handheld");
  await swarm.deliverMessage("h15", { to: ["h16"], text: "gives an upload the time to arrive" });
  page.on("dialog", (dialog) => dialog.accept());
  await page.reload();
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.clock.resume();
  await expectNoText(page, "not yet on the handheld");
  await expectText(page, /^All 5$/);
  await expectText(page, /^5 no result$/);
  assert.deepEqual(await listJobs("h15"), []);
});

test("withdraws a batch together with the images that are still in the browser", async () => {
  const page = await openRescuerPage(swarm, "h16");
  const withdrawn = createGate();
  await page.route(/\/jobs\?.*name=[2-7]/, (route) => withdrawn.opened.then(() => route.continue()).catch(() => {}));
  await page.setInputFiles("#scan-files", createImages("person-24px.jpg", 8));
  await expectScanned(page, /^2 with people$/);
  await pressButton(page, "Latest batch");
  await Promise.all([page.waitForResponse(/jobs\/withdraw/), pressAndConfirm(page, "Withdraw all")]);
  withdrawn.open();
  await expectScanned(page, /^[2-8] withdrawn$/);
  await waitUntil("all images are scanned, and count as withdrawn or with people", async () => {
    await page.getByRole("button", { name: /Retry all|Run it late/ }).evaluateAll(([button]) => button?.click());
    const labels = await page.locator("#scan-summary").getByText(/^\d+ (withdrawn|with people)$/).allInnerTexts();
    return labels.reduce((sum, label) => sum + parseInt(label), 0) === 8;
  });
  await expectNoText(page, "not yet on the handheld");
  await waitUntil("no job has a standing report", async () => (await listJobs("h16")).every((job) => job.report_withdrawn || !job.report));
  await waitUntil("the command post has no open finding", async () => (await swarm.request("/v1/console/incidents?kind=survivor&status=open&q=h16")).incidents.length === 0);
});
