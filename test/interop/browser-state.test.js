// What the rescuer page must get right with several tabs or browsers, and behind many messages, in Chromium against a running swarm.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import { PHONE, createPage, expectCoverage, expectNoText, expectText, expectUncovered, openRescuerPage, openTab, pressAndConfirm, pressButton, sendChat, sendMayday } from "./browser.js";
import { MAYDAY, createGate, getImagePath, startSwarm, waitUntil } from "./swarm.js";

const swarm = await startSwarm();
after(() => swarm.stop());

const waitForRender = (page) => page.evaluate(() => import("/assets/state.js").then(({ onChange }) => new Promise((resolve) => onChange(resolve))));
// The page repeats a request after 1 s. Its own timer orders this wait after that retry.
const waitPastRetryDelay = (page) => page.evaluate(() => new Promise((resolve) => setTimeout(resolve, 2500)));

test("uploads images from one tab at a time, and from the other once that is closed", async () => {
  const page = await openRescuerPage(swarm, "h1");
  const tab = await openTab(page);
  await expectCoverage(tab);
  const uploaders = [];
  await page.context().route(/\/jobs\?/, (route) => (route.request().method() === "POST" ? uploaders.push(route.request().frame().page()) : route.continue()));
  await page.setInputFiles("#scan-files", [0, 1, 2].map((index) => ({ name: `${index}.jpg`, mimeType: "image/jpeg", buffer: readFileSync(getImagePath("person-24px.jpg")) })));
  await waitUntil("three uploads have started", () => uploaders.length >= 3);
  await tab.reload();
  await expectCoverage(tab);
  await tab.waitForResponse(/\/alerts/);
  await tab.waitForResponse(/\/alerts/);
  assert.deepEqual(uploaders.map((uploader) => uploader === page), [true, true, true]);
  await page.close();
  await waitUntil("the other tab uploads", () => uploaders.filter((uploader) => uploader === tab).length >= 3);
});

test("uploads one image at a time while the requests of a frozen tab may be running", async () => {
  const page = await openRescuerPage(swarm, "h7");
  const tab = await openTab(page);
  await expectCoverage(tab);
  const uploaders = [];
  await page.context().route(/\/jobs\?/, (route) => (route.request().method() === "POST" ? uploaders.push(route.request().frame().page()) : route.continue()));
  await page.setInputFiles("#scan-files", [0, 1, 2].map((index) => ({ name: `${index}.jpg`, mimeType: "image/jpeg", buffer: readFileSync(getImagePath("person-24px.jpg")) })));
  await waitUntil("three uploads have started", () => uploaders.length >= 3);
  const session = await page.context().newCDPSession(page);
  await session.send("Debugger.enable");
  await session.send("Debugger.pause");
  await waitUntil("the other tab uploads", () => uploaders.includes(tab));
  await tab.waitForResponse(/\/alerts/);
  await tab.waitForResponse(/\/alerts/);
  assert.equal(uploaders.filter((uploader) => uploader === tab).length, 1);
});

test("keeps an urgent message unread until it was on the screen", async () => {
  const page = await openRescuerPage(swarm, "h2");
  const gate = createGate();
  await page.route(/\/inbox\?/, (route) => gate.opened.then(() => route.continue()).catch(() => {}));
  await page.reload();
  await pressButton(page, /^Chat/);
  await pressButton(page, /All hands/i);
  await expectText(page, "All hands");
  await swarm.deliverMessage("h3", { to: ["all"], text: "EVACUATE", urgent: true });
  await Promise.all(Array.from({ length: 20 }, (_, index) => swarm.deliverMessage("h3", { to: ["all"], text: `Copy ${index}` })));
  gate.open();
  await expectText(page, "Copy 19");
  await waitForRender(page);
  assert.match(await page.locator("#banners").innerText(), /EVACUATE/);
  await pressButton(page.locator("#banners"), "Open");
  await expectNoText(page.locator("#banners"), "EVACUATE");
  await expectUncovered(page.locator("#message-list").getByText("EVACUATE"));
});

test("answers a team's guest whose message is behind 1,000 others", async () => {
  const { handhelds } = await swarm.request("/v1/handhelds");
  const member = handhelds.findLast(({ team }) => team);
  const guest = handhelds.find(({ team }) => team !== member.team);
  const expectGuest = async (page) => {
    await pressButton(page, /^Chat/);
    await pressButton(page.locator("#conversation-list"), /^team/i);
    await expectText(page, `Also goes to ${guest.callsign}`);
    await pressButton(page, /Back to all/);
  };
  await swarm.deliverMessage(guest.id, { to: [`team:${member.team}`], text: "Report" });
  const page = await openRescuerPage(swarm, member.id);
  await expectGuest(page);
  for (let index = 0; index < 1010; index++) await swarm.request(`/v1/handhelds/${guest.id}/messages`, { to: [member.id], text: `Status ${index}` });
  await swarm.deliverMessage(guest.id, { to: [member.id], text: "Last status" });
  await expectText(page, "Last status");
  await swarm.markInboxRead(member.id);
  await page.route(/\/inbox\/history/, (route) => route.abort());
  await page.reload();
  await expectGuest(page);
  const secondPage = await openRescuerPage(swarm, member.id);
  await expectGuest(secondPage);
  const loadedCount = await secondPage.evaluate(() => import("/assets/inbox.js").then(({ inbox }) => inbox.chat.deliveries.length));
  assert.ok(loadedCount <= 1000, `the page loaded ${loadedCount} texts to find the guest, expected at most one page`);

  // The history of a new browser does not load until it has answered twice and reloaded.
  const newPage = await openRescuerPage(swarm, member.id);
  await newPage.context().route(/\/(inbox\/history|guests)\?/, (route) => route.abort());
  await pressButton(newPage, /^Chat/);
  await pressButton(newPage.locator("#conversation-list"), /^team/i);
  await sendChat(newPage, "Searched", true);
  await newPage.setInputFiles("#composer-photo", getImagePath("person-24px.jpg"));
  const listAnswers = async (path, field) => (await swarm.request(`/v1/handhelds/${path}`))[field].filter(({ from }) => from.id === member.id);
  await waitUntil("the team's messages do not wait for the history", async () => (await listAnswers(`${member.id}/messages`, "messages")).length === 2);
  await newPage.reload();
  await openTab(newPage, `${swarm.url}/?as=${member.id}`);
  await newPage.context().unroute(/\/(inbox\/history|guests)\?/);
  await expectText(newPage, `Also goes to ${guest.callsign}`);
  await sendChat(newPage, "Last answer");
  const answers = await waitUntil("the guest has the last answer", async () => {
    const deliveries = await listAnswers(`${guest.id}/inbox?tail=10`, "deliveries");
    return deliveries.at(-1)?.text === "Last answer" && deliveries;
  });
  assert.deepEqual(answers.map(({ text, content_type: type, urgent = false }) => [text ?? type, urgent]), [["Searched", true], ["image/jpeg", false], ["Last answer", false]]);
});

test("ends only the maydays that the page knew with a cancellation that has waited", async () => {
  const page = await openRescuerPage(swarm, "h4");
  await sendMayday(page, "Stuck in mud");
  await expectText(page.locator("#own-mayday"), "Delivered to all");
  let isBlocked = true;
  await page.route(/\/v1\//, (route) => (isBlocked ? route.abort() : route.continue()));
  await sendMayday(page, "Still stuck");
  await expectText(page.locator("#own-mayday"), "Not yet on the handheld");
  await pressAndConfirm(page, "I am safe");
  await expectText(page, "Cancelling your mayday");
  const later = await swarm.sendMayday("h4", ["all"], { text: "Roof collapsed" });
  isBlocked = false;
  await expectNoText(page, "Cancelling your mayday");
  const { maydays } = await swarm.request("/v1/handhelds/h4/alerts");
  assert.deepEqual(maydays.filter(({ state }) => state === "active").flatMap((incident) => incident.message_ids), [later.id]);
  await expectText(page.locator("#own-mayday"), "Your MAYDAY");
});

test("keeps a mayday that overtakes a cancellation's request", async () => {
  const page = await openRescuerPage(swarm, "h5");
  await sendMayday(page, "Stuck in mud");
  await expectText(page.locator("#own-mayday"), "Delivered to all");
  const gate = createGate();
  await page.route(/\/messages$/, (route) => gate.open(route.request().postDataJSON()));
  await pressAndConfirm(page, "I am safe");
  const cancellation = await gate.opened;
  const later = await swarm.sendMayday("h5", ["all"], { text: "Roof collapsed" });
  await swarm.request("/v1/handhelds/h5/messages", cancellation);
  const { maydays } = await swarm.request("/v1/handhelds/h5/alerts");
  assert.equal(maydays.find((incident) => incident.message_ids.includes(later.id)).state, "active");
});

test("cancels a mayday while the page's requests for alerts fail", async () => {
  const page = await openRescuerPage(swarm, "h6");
  await sendMayday(page, "Stuck in mud");
  await expectText(page.locator("#own-mayday"), "Delivered to all");
  await page.route(/\/alerts/, (route) => route.abort());
  await pressAndConfirm(page, "I am safe");
  await waitUntil("the mayday is cancelled", async () => (await swarm.request("/v1/handhelds/h6/alerts")).maydays.some(({ id, state }) => id.includes("-h6-") && state === "cancelled"));
});

test("leaves connections free while two tabs upload videos beside images", async () => {
  const page = await openRescuerPage(swarm, "h8");
  const tab = await openTab(page);
  await expectCoverage(tab);
  let uploadCount = 0;
  await page.context().route(/\/(jobs|videos)\?/, (route) => (route.request().method() === "POST" ? uploadCount++ : route.continue()));
  const createFile = (name) => ({ name, mimeType: "application/octet-stream", buffer: readFileSync(getImagePath("person-24px.jpg")) });
  await tab.setInputFiles("#scan-files", createFile("first.mp4"));
  await expectText(page, "first.mp4");
  await page.setInputFiles("#scan-files", ["second.mp4", "0.jpg", "1.jpg", "2.jpg"].map(createFile));
  await waitUntil("three uploads have started", () => uploadCount >= 3);
  await page.waitForResponse(/\/alerts/);
  await page.waitForResponse(/\/alerts/);
  assert.equal(uploadCount, 3);
});

test("sends a text behind a photo that the handheld cannot convert, and the photo after Retry", async () => {
  const page = await openRescuerPage(swarm, "h9");
  const json = { status: 503, code: "unavailable", detail: "the photo converter did not start" };
  await page.route(/\/messages$/, (route) => (route.request().postDataJSON()?.bytes ? route.fulfill({ status: 503, json }) : route.continue()));
  await pressButton(page, /^Chat/);
  await pressButton(page.locator("#conversation-list"), /^team/i);
  await page.setInputFiles("#composer-photo", getImagePath("person-24px.jpg"));
  await page.locator("#message-list img").waitFor();
  await sendChat(page, "Need a medic", true);
  const listSent = async () => (await swarm.request("/v1/handhelds/h9/messages")).messages;
  await waitUntil("the handheld has the text", async () => (await listSent()).some(({ text }) => text === "Need a medic"));
  await expectText(page, json.detail);
  await page.unroute(/\/messages$/);
  await pressButton(page, "Retry");
  await waitUntil("the handheld has the photo", async () => (await listSent()).some(({ bytes }) => bytes));
});

// answerUnloadedGuest answers "Yes, go in" to a team from a new browser that cannot load the guest's question.
async function answerUnloadedGuest(memberID, handlePost = (route) => route.continue()) {
  const { handhelds } = await swarm.request("/v1/handhelds");
  const member = handhelds.find(({ id }) => id === memberID);
  const guest = handhelds.find(({ team }) => team !== member.team);
  const askTeam = (text) => swarm.deliverMessage(guest.id, { to: [`team:${member.team}`], text });
  await askTeam("May we go in?");
  const page = await createPage(swarm.url, PHONE);
  await page.route(/\/(inbox\/history|guests)\?/, (route) => route.abort());
  await page.route(/\/messages$/, handlePost);
  await page.goto(`${swarm.url}/?as=${member.id}#token=${swarm.token}`);
  await expectCoverage(page);
  await pressButton(page, /^Chat/);
  await pressButton(page.locator("#conversation-list"), /^team/i);
  await sendChat(page, "Yes, go in");
  const listAnswers = async () => (await swarm.request(`/v1/handhelds/${guest.id}/inbox?tail=10`)).deliveries.filter(({ from }) => from.id === member.id).map(({ text }) => text);
  return { page, guest, askTeam, listAnswers };
}

test("sends a guest no answer ahead of an earlier one", async () => {
  const { page, askTeam, listAnswers } = await answerUnloadedGuest("h12");
  await askTeam("Are you sure?");
  await expectText(page, "Are you sure?");
  await sendChat(page, "No, stay out");
  await page.unroute(/\/(inbox\/history|guests)\?/);
  const texts = await waitUntil("the guest has both answers", async () => {
    const answers = await listAnswers();
    return answers.length >= 2 && answers;
  });
  assert.deepEqual(texts, ["Yes, go in", "No, stay out"]);
});

// disableMaydayTimeout keeps an attempt of a mayday or cancellation running until it has a response, however slow the host is.
function disableMaydayTimeout(page) {
  return page.evaluate((contentType) => {
    const { fetch } = window;
    window.fetch = (path, options) => fetch(path, String(options?.body).includes(contentType) ? { ...options, signal: undefined } : options);
  }, MAYDAY);
}

test("suspends the photos and images of every tab while the request of a mayday is running", async () => {
  const page = await openRescuerPage(swarm, "h10");
  const tab = await openTab(page);
  await expectCoverage(tab);
  await Promise.all([page, tab].map(disableMaydayTimeout));
  const [runningUploads, maydayGate] = [new Set(), createGate()];
  let isStalled = true;
  page.context().on("requestfailed", (request) => runningUploads.delete(request));
  await page.context().route(/\/(jobs\?|messages$)/, (route) => {
    const request = route.request();
    if (request.method() !== "POST" || !isStalled) return route.continue();
    if (request.url().includes("/jobs?") || request.postDataJSON().bytes) return runningUploads.add(request);
    return maydayGate.opened.then(() => route.continue()).catch(() => {});
  });
  await page.setInputFiles("#scan-files", [0, 1, 2].map((index) => ({ name: `${index}.jpg`, mimeType: "image/jpeg", buffer: readFileSync(getImagePath("person-24px.jpg")) })));
  await pressButton(page, /^Chat/);
  await pressButton(page.locator("#conversation-list"), /^team/i);
  await page.setInputFiles("#composer-photo", getImagePath("person-24px.jpg"));
  await waitUntil("three images and each tab's photo are being uploaded", () => runningUploads.size === 5);
  await sendMayday(tab, "Trapped");
  await waitUntil("no upload takes a connection", () => runningUploads.size === 0);
  await Promise.all([page, tab].map(waitPastRetryDelay));
  assert.equal(runningUploads.size, 0);
  isStalled = false;
  maydayGate.open();
  await waitUntil("the handheld has the photo", async () => (await swarm.request("/v1/handhelds/h10/messages")).messages.some(({ bytes }) => bytes));
  await waitUntil("the handheld has the images", async () => (await swarm.request("/v1/handhelds/h10/jobs")).jobs.length === 3);
});

test("sends and shows a mayday that waited behind a refused cancellation", async () => {
  const page = await openRescuerPage(swarm, "h11");
  await sendMayday(page, "Stuck in mud");
  await expectText(page.locator("#own-mayday"), "Delivered to all");
  const [gate, json] = [createGate(), { status: 503, code: "maydays_unknown", detail: "no mayday was cancelled" }];
  const refusedKeys = new Set(); // those of the first two cancellations; Retry uses a new key
  await page.route(/\/messages$/, (route) => {
    const key = route.request().headers()["idempotency-key"];
    if (route.request().postDataJSON()?.data?.cancel && refusedKeys.size < 2) refusedKeys.add(key);
    return refusedKeys.has(key) ? gate.opened.then(() => route.fulfill({ status: 503, json })).catch(() => {}) : route.continue();
  });
  await pressAndConfirm(page, "I am safe");
  await sendMayday(page, "Roof collapsed");
  gate.open();
  await waitUntil("the handheld has the mayday", async () => (await swarm.request("/v1/handhelds/h11/messages")).messages.some(({ data }) => data?.text === "Roof collapsed"));
  await expectText(page.locator("#own-mayday"), "Your MAYDAY");
  await pressAndConfirm(page, "I am safe");
  await expectText(page.locator("#own-mayday"), json.detail);
  await pressButton(page.locator("#own-mayday"), "Retry");
  await waitUntil("the mayday is cancelled", async () => (await swarm.request("/v1/handhelds/h11/alerts")).maydays.some(({ id, state }) => id.includes("-h11-") && state === "cancelled"));
});

// refuseCancellation confirms "I am safe", and answers its first refusalCount requests with maydays_unknown. Later ones wait for gate.
async function refuseCancellation(handheld, refusalCount, gate) {
  const page = await openRescuerPage(swarm, handheld);
  await disableMaydayTimeout(page);
  await sendMayday(page, "Stuck in mud");
  await expectText(page.locator("#own-mayday"), "Delivered to all");
  const requests = [];
  await page.route(/\/messages$/, (route) => {
    if (!route.request().postDataJSON()?.data?.cancel) return route.continue();
    if (requests.push(route.request()) > refusalCount) return gate.opened.then(() => route.continue());
    return route.fulfill({ status: 503, json: { status: 503, code: "maydays_unknown", detail: "no mayday was cancelled" } });
  });
  await pressAndConfirm(page, "I am safe");
  await waitUntil("the page repeats the cancellation", () => requests.length > refusalCount);
  return { page, requests };
}

test("repeats a cancellation until the incident log has loaded", async () => {
  const gate = createGate();
  const { page } = await refuseCancellation("h18", 3, gate);
  gate.open();
  await page.locator("#own-mayday").waitFor({ state: "detached" });
  const { messages } = await swarm.request("/v1/handhelds/h18/messages");
  assert.equal(messages.filter(({ data }) => data?.cancel).length, 1);
  assert.doesNotMatch(await page.locator("#banners").innerText(), /The mayday that you sent was cancelled/);
});

test("neither delays nor ends a mayday with the retry of an earlier cancellation", async () => {
  const gate = createGate();
  const { page, requests } = await refuseCancellation("h19", 1, gate);
  await sendMayday(page, "Roof collapsed");
  const later = await waitUntil("the handheld has the mayday", async () => (await swarm.request("/v1/handhelds/h19/messages")).messages.find(({ data }) => data?.text === "Roof collapsed"));
  gate.open();
  assert.equal((await requests[1].response()).status(), 202);
  await waitPastRetryDelay(page);
  assert.equal(requests.length, 2);
  const { maydays } = await swarm.request("/v1/handhelds/h19/alerts");
  assert.equal(maydays.find((incident) => incident.message_ids.includes(later.id)).state, "active");
  await expectText(page.locator("#own-mayday"), "Your MAYDAY");
});

test("sends a guest a team's answer although the page is closed before it knows that guest", async () => {
  const { page, guest, listAnswers } = await answerUnloadedGuest("h13");
  await expectText(page.locator("#message-list"), "Delivered");
  await page.goto("about:blank");
  await swarm.deliverMessage("h13", { to: [guest.id], text: "Later text" });
  assert.deepEqual(await listAnswers(), ["Yes, go in", "Later text"]);
});

test("sends a guest a direct message after an earlier answer to its team", async () => {
  const { page, guest, listAnswers } = await answerUnloadedGuest("h14");
  await swarm.deliverMessage(guest.id, { to: ["h14"], text: "Are you sure?" });
  await pressButton(page, /Back to all/);
  await pressButton(page.locator("#conversation-list"), /Are you sure/);
  await sendChat(page, "No, stay out");
  await waitUntil("the direct message does not wait for the history", async () => (await listAnswers()).includes("No, stay out"));
  await page.unroute(/\/(inbox\/history|guests)\?/);
  await waitUntil("the guest has both", async () => (await listAnswers()).length === 2);
  assert.deepEqual(await listAnswers(), ["Yes, go in", "No, stay out"]);
});

test("cancels a mayday that another tab has sent while the confirmation was open", async () => {
  const page = await openRescuerPage(swarm, "h15");
  await page.route(/\/v1\//, (route) => route.abort());
  await sendMayday(page, "Stuck in mud");
  await pressButton(page, "I am safe");
  await openTab(page);
  await waitUntil("the other tab has sent the mayday", () => page.evaluate(() => import("/assets/outgoing.js").then(({ listUnsent }) => listUnsent().length === 0)));
  await pressButton(page.getByRole("alertdialog"), "Yes");
  const cancellation = await waitUntil("the handheld has the cancellation", async () => (await swarm.request("/v1/handhelds/h15/messages")).messages.find(({ data }) => data?.cancel));
  assert.equal(cancellation.data.except, undefined);
});

test("sends a guest a refused answer only after its retry", async () => {
  const refusedTexts = new Set(["Yes, go in", "Bring a rope"]);
  const json = { status: 429, code: "outbox_full", detail: "a team mate's queue is full" };
  const { page, listAnswers } = await answerUnloadedGuest("h16", (route) => {
    const { to = [], text } = route.request().postDataJSON() ?? {};
    return to[0]?.startsWith("team:") && refusedTexts.has(text) ? route.fulfill({ status: 429, json }) : route.continue();
  });
  await pressButton(page, "Discard");
  await sendChat(page, "Bring a rope");
  await expectText(page, json.detail);
  await sendChat(page, "No, stay out");
  await page.unroute(/\/(inbox\/history|guests)\?/);
  await waitUntil("the guest has the accepted answer", async () => (await listAnswers()).includes("No, stay out"));
  refusedTexts.clear();
  await pressButton(page, "Retry");
  await waitUntil("the guest has the retried answer", async () => (await listAnswers()).includes("Bring a rope"));
  assert.deepEqual(await listAnswers(), ["No, stay out", "Bring a rope"]);
});

test("does not refuse a photo whose file another tab has deleted before its entry", async () => {
  const page = await openRescuerPage(swarm, "h17");
  const key = "swarmnet.h17.unsent.photo";
  const savedEntry = await page.evaluate(async (key) => {
    const [{ loadFile }, { sleep }, { listUnsent }] = await Promise.all(["files", "api", "outgoing"].map((name) => import(`/assets/${name}.js`)));
    const value = { id: "photo", state: "pending", sent_at: new Date().toISOString(), to: ["h18"], content_type: "image/jpeg", has_file: true };
    localStorage.setItem(key, JSON.stringify({ order: 1, value }));
    dispatchEvent(new StorageEvent("storage", { key }));
    await new Promise(requestAnimationFrame); // the rendering starts to load the file
    await loadFile("photo");
    await sleep(0);
    return listUnsent()[0];
  }, key);
  assert.equal(savedEntry.state, "pending");
  await waitUntil("a file that stays missing is reported", () => page.evaluate((key) => localStorage.getItem(key).includes("no longer has the photo"), key));
});
