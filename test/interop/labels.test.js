// Cards, labels and errors name the right thing. In Chromium against a running swarm.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, afterEach, test } from "node:test";
import { checkLayout, expectNoText, expectScanned, expectText, openConsole, openPhonePage, openRescuerPage, pressAndConfirm, pressButton } from "./browser.js";
import { MARKER, SURVIVOR, createAerialImage, createGate, getImagePath, startSwarm, waitUntil } from "./swarm.js";

const swarm = await startSwarm({ scanCoreCount: 1 });
after(() => swarm.stop());
afterEach(async () => {
  for (const kind of ["mayday", "survivor"]) {
    for (const { id } of (await swarm.request(`/v1/console/incidents?status=open&kind=${kind}`)).incidents) await swarm.request("/v1/console/responses", { incident: id, status: "closed" });
  }
});

const { position } = await swarm.request("/v1/handhelds/h2");
const sendReport = (handheld, data) => swarm.deliverMessage(handheld, { to: ["team", "command-post"], content_type: SURVIVOR, data });

test("counts an image that is uploaded after its batch was withdrawn as withdrawn", async () => {
  const [page, gate, retryGate] = [await openRescuerPage(swarm, "h5"), createGate(), createGate()];
  await page.route(/\/jobs\?retry_of=/, async (route) => retryGate.opened.then(() => route.continue()));
  // Three uploads run at once, so the last image starts only after the withdrawal.
  await page.route(/\/jobs\?.*name=/, async (route) => {
    const url = new URL(route.request().url());
    const name = url.searchParams.get("name");
    if (name.startsWith("held")) await gate.opened;
    // The swarm refuses one image, so the page retries it on the handheld.
    for (const [key, value] of Object.entries(name === "held3.jpg" ? { scan_on: "swarm", deadline: "1ms" } : { allow_late: "true" })) url.searchParams.set(key, value);
    await route.continue({ url: url.href });
  });
  await page.setInputFiles("#scan-files", ["first", "second", "held1", "held2", "held3", "last"].map((name, index) => createAerialImage(`${name}.jpg`, position.latitude + (index + 1) * 1e-2, 40, position.longitude)));
  await expectText(page, "2 with people");
  await pressButton(page, "Latest batch");
  await pressAndConfirm(page, "Withdraw all");
  await expectText(page, "2 withdrawn");
  gate.open();
  await expectText(page, "5 withdrawn");
  await expectNoText(page, "A batch is not yet withdrawn");
  retryGate.open();
  await expectScanned(page, "6 withdrawn");
  await expectNoText(page, "with people");
  assert.ok((await swarm.request("/v1/handhelds/h5/jobs")).jobs.some((job) => job.retry_of), "one image was retried");
});

test("opens the finding's own card on the map, although the viewer stands there", async () => {
  const page = await openRescuerPage(swarm, "h2");
  await sendReport("h2", { job_id: "j-here", image_name: "cellar.jpg", detection_count: 1, position: (await swarm.request("/v1/handhelds/h2")).position });
  await pressButton(page.locator("nav"), /^Alerts/);
  await pressButton(page.locator(".card.report", { hasText: "cellar.jpg" }), "Show on the map");
  await expectText(page.locator("#map-card"), "1 possible survivor");
  await checkLayout(page, "finding-on-map");
  assert.equal(await page.locator("#map-card h3").first().innerText(), "1 possible survivor");
});

test("names the sender, the image and the position of a withdrawn finding on both pages", async () => {
  const { team } = await swarm.request("/v1/handhelds/h6");
  const { handhelds } = await swarm.request("/v1/handhelds");
  const [post, page] = [await openConsole(swarm), await openRescuerPage(swarm, handhelds.find((other) => other.team === team && other.id !== "h6" && other.id !== "h0").id)];
  for (const listener of [post, page]) await waitUntil("the page follows the inbox", () => listener.evaluate(() => Object.keys(localStorage).some((key) => key.endsWith("first-cursor"))));
  await sendReport("h6", { job_id: "j-barn", image_name: "barn.jpg", detection_count: 1, position: { latitude: 40.5, longitude: 20.25 } });
  await swarm.request("/v1/console/responses", { incident: (await swarm.awaitIncident("q=barn")).id, status: "acknowledged", verdict: "person" });
  await sendReport("h6", { job_id: "j-barn", image_name: "barn.jpg", withdrawn: true });
  for (const notice of [post.locator("#endings"), page.locator(".banner", { hasText: "withdrawn as a false alarm" })]) {
    for (const text of ["h6", "barn.jpg", /40\.50000,\s20\.25000/]) await expectText(notice, text);
  }
});

test("says that a photo is damaged", async () => {
  const page = await openRescuerPage(swarm, "h7");
  await swarm.deliverMessage("h8", { to: ["h7"], content_type: "image/jpeg", bytes: Buffer.from("no picture").toString("base64") });
  await pressButton(page.locator("nav"), /^Chat/);
  await page.locator(".conversation", { hasText: "Photo" }).tap();
  await expectText(page, "This photo is damaged and cannot be shown.");
  await expectText(page, "Save the file");
  assert.equal(await page.locator("#message-list .picture").count(), 0);
});

test("does not call an image both scanned and not scanned, and explains a damaged file", async () => {
  const page = await openRescuerPage(swarm, "h9");
  const image = readFileSync(getImagePath("person-24px.jpg"));
  const blank = Buffer.concat([Buffer.from("P5 640 512 255\n"), Buffer.alloc(640 * 512, 128)]);
  for (const [name, body] of Object.entries({ blank, cut: Buffer.concat([image.subarray(0, image.length >> 1), Buffer.from([0xff, 0xd9])]) })) {
    await page.route(/\/jobs\?.*name=/, (route) => route.continue({ url: `${route.request().url()}&scan_on=handheld` }), { times: 1 });
    await page.setInputFiles("#scan-files", { name, mimeType: "application/octet-stream", buffer: body });
    const card = page.locator("#scan-list .card", { hasText: name }).filter({ hasText: /Not scanned/ });
    await card.waitFor();
    assert.doesNotMatch(await card.innerText(), /scanned locally|entropy/);
  }
  await expectText(page, "the image data is truncated or damaged");
});

test("gives the real reason for a refused assignment", async () => {
  await swarm.deliverMessage("h2", { to: ["all"], content_type: MARKER, data: { uid: "mill", name: "Mill", position } });
  await swarm.request("/v1/console/tasks", { incident: (await swarm.awaitIncident("q=Mill")).id, assignee: "h15", text: "Check the roof" });
  const post = await openConsole(swarm);
  await pressButton(post.locator("#incidents"), /Mill/);
  await post.getByLabel("Assign to a rescuer or team").fill("h15");
  await pressButton(post.locator("#details"), "Assign h15");
  await expectText(post, "h15 already has it");
  assert.equal(await post.getByText("has changed").count(), 0);
});

test("draws one label for maydays at one spot", async () => {
  for (const handheld of ["h11", "h13", "h14", "h15"]) await swarm.sendMayday(handheld, ["all"], { text: "Aftershock", position });
  const post = await openConsole(swarm);
  await expectText(post, "4 new maydays");
  // The map has no size before its first frame.
  const labels = await waitUntil("the map labels a mayday", () => post.evaluate(async () => {
    const [{ map }, context, texts] = [await import("/console/map.js"), document.getElementById("map").getContext("2d"), []];
    const { fillText } = context;
    context.fillText = (text, ...position) => texts.push(text) && fillText.call(context, text, ...position);
    map.drawLayers(context);
    delete context.fillText;
    return texts.filter((text) => text.startsWith("MAYDAY")).join();
  }));
  assert.match(labels, /^MAYDAY h1\d and 3 more$/);
});

test("names the phones that are not connected among the console's alerts", async () => {
  const [phone, post] = [await openPhonePage(swarm, "h16", "Anna"), await openConsole(swarm)];
  await expectText(post.locator("#phone-summary"), "1 of 1");
  assert.equal(await post.locator("#findings").getByText("Anna").count(), 0);
  await phone.close();
  await post.route("**/positions*", async (route) => {
    const page = await (await route.fetch()).json();
    for (const report of page.positions) if (report.phone) report.contact_age_ms += 600_000;
    await route.fulfill({ json: page });
  });
  for (const text of ["1 phone is not connected", "Anna (h16)"]) await expectText(post.locator("#findings"), text);
  await post.unrouteAll({ behavior: "ignoreErrors" });
});

test("shows the cells of a finished sector as done", async () => {
  const outline = [[0, 0], [0.004, 0], [0.004, 0.002], [0, 0.002]].map(([x, y]) => [29.5 + x, -1.5 + y]);
  for (const name of ["North", "South"]) {
    const { ids: [id] } = await swarm.request("/v1/console/sectors", { name, outline });
    const task = await swarm.request("/v1/console/tasks", { incident: id, assignee: "h19" });
    for (const state of name === "North" ? ["done", "released"] : ["released"]) await swarm.request(`/v1/console/tasks/${task.id}`, { state });
    await swarm.request("/v1/console/sector-grids", { sector: id, cell_m: 250 });
  }
  const rows = (await openConsole(swarm)).locator("#sectors tr");
  await expectText(rows.filter({ hasText: "North-B1" }), "Done");
  await expectText(rows.filter({ hasText: "South-B1" }), "Not assigned");
});
