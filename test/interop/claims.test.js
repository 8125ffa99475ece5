// The pages claim only what has happened, and name who did it. In Chromium against a running swarm.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, test } from "node:test";
import { answerQuestion, checkLayout, expectNoText, expectScanned, expectText, openConsole, openRescuerPage, pressAndConfirm, pressButton, sendMayday } from "./browser.js";
import { MARKER, MAYDAY, SURVIVOR, createAerialImage, crop, getImagePath, startSwarm, waitUntil } from "./swarm.js";

const swarm = await startSwarm();
after(() => swarm.stop());

const { position } = await swarm.request("/v1/handhelds/h2");
const createFile = (name, content) => ({ name, mimeType: "application/octet-stream", buffer: Buffer.from(content) });
const sendResponse = (incident, response) => swarm.request("/v1/console/responses", { incident: incident.id, ...response });
const listOpen = async (query) => (await swarm.request(`/v1/console/incidents?status=open&${query}`)).incidents;
const clip = execFileSync("ffmpeg", [
  "-loglevel", "error", "-loop", "1", "-framerate", "2", "-i", getImagePath("person-24px.jpg"), "-t", "3", "-vf", "format=yuv420p", "-preset", "ultrafast", "-crf", "8", "-f", "matroska", "-"]);

test("tells an assignee to stop after a catch-up", async () => {
  await swarm.deliverMessage("h5", { to: ["all"], text: "Radio check" });
  const getArea = async (handheld) => (await swarm.request(`/v1/handhelds/${handheld}/coverage?bounds=-5000,-5000,5000,5000`)).searched_m2;
  // h0 joins the ground of consecutive scans into one event. h1 must get more events by repair than later by delivery.
  for (let index = 0; index < 8; index++) {
    const previousArea = await getArea("h0");
    const { buffer } = createAerialImage("", position.latitude + index * 1e-3, 40, position.longitude, "nobody.jpg");
    await (await fetch(`${swarm.url}/v1/handhelds/h0/jobs?allow_late=true&wait=30s`, { method: "POST", headers: { Authorization: `Bearer ${swarm.token}` }, body: buffer })).text();
    await waitUntil(`h0 has the ground of scan ${index}`, async () => await getArea("h0") > previousArea);
  }
  await waitUntil("h1 has all of the searched ground", async () => await getArea("h1") === await getArea("h0"));
  // The report nearly fills a message of 48 KiB, so the assignment cannot carry it, and h1 gets it by repair.
  const report = { job_id: "j-stop", image_name: "cellar", detection_count: 1, position, thumbnail: Buffer.concat([Buffer.from(crop, "base64")], 36_500).toString("base64") };
  await swarm.deliverMessage("h14", { to: ["command-post"], content_type: SURVIVOR, data: report });
  await swarm.sendMayday("h14", ["all"], { text: "Collapse", position });
  const [page, { team }] = [await openRescuerPage(swarm, "h1"), await swarm.request("/v1/handhelds/h1")];
  const [finding, mayday] = [await swarm.awaitIncident("q=cellar"), await swarm.awaitIncident("q=Collapse")];
  const assignIncident = async (incident) => {
    await sendResponse(incident, { status: "assigned", assignee: team });
    await pressButton(page.locator(".banner", { hasText: "Assigned to you" }), "Open");
  };
  await assignIncident(finding);
  // The page must advance its cursor to that of the report before it has the mayday's assignment.
  const { cursor } = await waitUntil("h1 has the finding's report", async () => (await swarm.request("/v1/handhelds/h1/alerts")).answered.find(({ kind }) => kind === "survivor"));
  await page.waitForRequest((request) => Number(request.url().match(/alerts\?after=(\d+)/)?.[1]) >= cursor - 1);
  await assignIncident(mayday);
  await sendResponse(mayday, { status: "assigned", assignee: "h15" });
  await expectText(page.locator("#banners"), "Stop: no longer assigned to you");
  await swarm.closeIncidents();
});

test("claims no withdrawal that the handheld lacks, and sends it after a reload", async () => {
  const page = await openRescuerPage(swarm, "h3");
  await page.setInputFiles("#scan-files", [createFile("first.mkv", clip), createFile("second.mkv", clip)]);
  await waitUntil("both videos have people", async () => await page.locator(".card.video.found").count() === 2);
  await swarm.awaitIncident("kind=survivor&q=first.mkv");
  await page.route("**/jobs/withdraw?*", (route) => route.abort());
  await pressButton(page, "Latest batch");
  await pressAndConfirm(page, "Withdraw all");
  await page.reload();
  await expectText(page, "A batch is not yet withdrawn");
  await page.locator(".card.video.found").first().waitFor();
  await checkLayout(page, "unconfirmed-withdrawal");
  assert.equal(await page.getByText("its reports are withdrawn").count(), 0);
  await page.unroute("**/jobs/withdraw?*");
  await expectText(page, "its reports are withdrawn");
  await expectNoText(page, "A batch is not yet withdrawn");
  await waitUntil("the command post has no open finding", async () => (await listOpen("kind=survivor&q=.mkv")).length === 0);
});

test("shows frames and their video as withdrawn once each report is", async () => {
  const page = await openRescuerPage(swarm, "h4");
  await page.setInputFiles("#scan-files", [createFile("frames.mkv", clip), createFile("empty.jpg", "")]);
  await page.locator(".card.video.found").waitFor();
  const { jobs } = await swarm.request("/v1/handhelds/h4/jobs?finding=people");
  for (const { id } of jobs) await swarm.request(`/v1/handhelds/h4/jobs/${id}/withdraw`, undefined, "POST");
  for (const text of ["Video: its reports are withdrawn", "Withdrawn: 1 possible survivor", `${jobs.length} withdrawn`]) await expectText(page, text);
  await expectNoText(page, "with people");
  await checkLayout(page, "withdrawn-frames");
  assert.equal(await page.locator("#scan-list .card.found").count(), 0);
});

test("counts unusable videos, and lists only those of the latest batch", async () => {
  const page = await openRescuerPage(swarm, "h6");
  await page.setInputFiles("#scan-files", createFile("earlier.mp4", "text"));
  await expectText(page, "unreadable video");
  await page.setInputFiles("#scan-files", [createFile("a.mp4", "a"), createFile("b.mov", "b"), ...["c.jpg", "d.jpg", "e.jpg"].map((name) => createFile(name, ""))]);
  await pressButton(page, "Latest batch");
  for (const text of [/^All 5$/, /^5 no result$/]) await expectScanned(page, text);
  await expectNoText(page, "earlier.mp4");
  await pressButton(page, "5 no result");
  for (const text of ["a.mp4", "b.mov", "e.jpg"]) await expectText(page, text);
  await checkLayout(page, "unusable-videos");
});

test("shows another team the last fix of a phone whose mayday has its handheld's position", async () => {
  const { token } = await swarm.request("/v1/handhelds/h7/phones", { callsign: "Ravi" });
  const requestAsPhone = (method, path, body) => fetch(`${swarm.url}/v1/handhelds/h7/${path}`, { method, headers: { Authorization: `Bearer ${token}` }, body: JSON.stringify(body) });
  await requestAsPhone("PUT", "position", { latitude: -1.48123, longitude: 29.52345 });
  await requestAsPhone("POST", "messages", { to: ["all"], content_type: MAYDAY, data: { text: "No sky", position, position_source: "paired_handheld" } });
  const page = await openRescuerPage(swarm, "h17");
  await pressButton(page, /^Alerts/);
  for (const text of ["Last known position", /-1\.48123/]) await expectText(page.locator(".card.emergency"), text);
  await checkLayout(page, "last-fix");
  await swarm.closeIncidents();
});

test("tells the sender of a closed mayday to send it again if help is still needed", async () => {
  const page = await openRescuerPage(swarm, "h18");
  await sendMayday(page, "Under the bridge");
  await sendResponse(await swarm.awaitIncident("q=bridge"), { status: "closed" });
  const banner = page.locator(".banner.warning", { hasText: "Command post: Closed" });
  await expectText(banner, "If you still need help, send it again.");
  assert.doesNotMatch(await banner.innerText(), /Under the bridge/);
  await checkLayout(page, "closed-mayday");
});

test("names the remover of a hazard on the console and in the shift report", async () => {
  await swarm.deliverMessage("h0", { to: ["all"], content_type: MARKER, data: { uid: "hazard-fire", name: "Hazard: Fire", position } });
  await swarm.deliverMessage("h9", { to: ["all"], content_type: MARKER, data: { uid: "hazard-fire", deleted: true } });
  const post = await openConsole(swarm);
  await post.getByLabel("Text in incidents").fill("Fire");
  await expectText(post.locator("#incidents"), "Removed by h9");
  const report = await (await fetch(`${swarm.url}/v1/console/report.html`, { headers: { Authorization: `Bearer ${swarm.token}` } })).text();
  assert.match(report, /h9<\/td>\s*<td[^>]*>Hazard: Fire/);
});

test("imports no sector over its own cells, and names a hole on the task", async () => {
  const createRing = (low, high) => [[low, low], [high, low], [high, high], [low, high], [low, low]].map(([x, y]) => [29.5 + x, -1.5 + y]);
  const plan = { type: "Feature", properties: { name: "Lakeside" }, geometry: { type: "Polygon", coordinates: [createRing(0, 0.009), createRing(0.003, 0.006)] } };
  const post = await openConsole(swarm);
  const importFile = (content) => answerQuestion(post, () => post.setInputFiles("#sector-file", createFile("plan.geojson", JSON.stringify(content))), "OK");
  assert.match(await importFile(plan), /^Added 1 sector/);
  const { ids } = await swarm.request("/v1/console/sector-grids", { sector: (await listOpen("kind=sector"))[0].id, cell_m: 333 });
  assert.match(await importFile(plan), /^Added 0 sectors[^]*"Lakeside": it is split into cells/);
  assert.equal(ids.length, 8, "the hole gets no cell");
  await swarm.request(`/v1/console/sectors?id=${ids[0]}`, undefined, "DELETE");
  assert.match(await importFile(await swarm.request("/v1/console/incidents.geojson?kind=sector")), /^Added 0 sectors/);
  assert.equal((await listOpen("kind=sector")).length, 7);
  await swarm.request("/v1/console/tasks", { incident: ids[4], assignee: "h19" });
  const page = await openRescuerPage(swarm, "h19");
  await pressButton(page, /^Alerts/);
  await expectText(page.locator("#alert-list"), /The plan excludes an area of 33\d x 33\d m around -1\.49550, 29\.50450/);
  await checkLayout(page, "sector-hole");
});

test("counts the refusals of an outage against the scans on time", async () => {
  const post = await openConsole(swarm);
  await expectText(post.locator("#drone-summary"), "6 of 6");
  await expectNoText(post, "Collecting reports");
  await swarm.controlAllDrones("kill");
  await waitUntil("h12 has no drone", async () => (await swarm.request("/v1/handhelds/h12")).drones.length === 0);
  await Promise.all(Array.from({ length: 200 }, async (_, index) => {
    await (await fetch(`${swarm.url}/v1/handhelds/h12/jobs?wait=10s`, { method: "POST", headers: { Authorization: `Bearer ${swarm.token}` }, body: `input ${index}` })).text();
  }));
  const { states: { refused } } = await swarm.request("/v1/handhelds/h12/jobs/summary");
  assert.ok(refused > 50, `${refused} jobs were refused, expected over 50`);
  await swarm.controlAllDrones("restart");
  await waitUntil("the console counts the refusals", async () => {
    const { recent_job_count: count, on_time_job_count: onTimeCount } = await swarm.request("/v1/console/map");
    return count - onTimeCount >= refused;
  });
  await expectText(post.locator("#on-time-summary"), /^(\d|[1-4]\d)% of \d+$/);
});
