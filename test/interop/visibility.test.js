// What must stay on the screen whatever else arrives. In Chromium against a running swarm.

import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";
import { DESKTOP, PHONE, TABLET, checkLayout, expectNoText, expectText, openConsole, openRescuerPage, pressButton } from "./browser.js";
import { SURVIVOR, startSwarm, waitUntil } from "./swarm.js";

const swarm = await startSwarm();
after(() => swarm.stop());
afterEach(() => swarm.closeIncidents());

const LAPTOP = { ...DESKTOP, viewport: { width: 1366, height: 768 } };
const { position } = await swarm.request("/v1/handhelds/h2");
const sendResponse = (incident, response) => swarm.request("/v1/console/responses", { incident: incident.id, ...response });

// listWholeTexts returns the text of each element of locator whose top and bottom are both uncovered.
const listWholeTexts = (locator) => locator.evaluateAll((elements) => elements.filter((element) => {
  const { x, width, top, bottom } = element.getBoundingClientRect();
  return [top + 2, bottom - 2].every((y) => element.contains(document.elementFromPoint(x + width / 2, y)));
}).map((element) => element.innerText));

test("keeps the mission on both maps when positions lie on another continent", async () => {
  const stray = { latitude: position.latitude + 40, longitude: position.longitude - 100 };
  await swarm.deliverMessage("h2", { to: ["team", "command-post"], content_type: SURVIVOR, data: { job_id: "j-stray", detection_count: 1, position: stray } });
  await swarm.sendMayday("h3", ["all"], { text: "Stray", position: { latitude: position.latitude - 30, longitude: position.longitude } });
  await swarm.sendMayday("h2", ["all"], { text: "Nearby", position });
  await swarm.awaitIncident("q=Stray");
  const [{ at }, post, rescuer] = [await swarm.awaitIncident("q=Nearby"), await openConsole(swarm), await openRescuerPage(swarm, "h2")];
  await pressButton(rescuer.locator("nav"), /^Map/);
  for (const [name, page, path] of [["console", post, "/console/map.js"], ["rescuer", rescuer, "/assets/map-view.js"]]) {
    await expectText(page, "Not shown: positions over 100 km from the mission.");
    await pressButton(page, "Fit");
    await waitUntil(`the ${name} map shows the mission`, () => page.evaluate(async ([path, at]) => {
      const { map: { viewport } } = await import(path);
      const [x, y] = viewport.toScreen(at);
      return x > 0 && x < viewport.width && y > 0 && y < viewport.height && viewport.scale > 0.01;
    }, [path, at]));
    await checkLayout(page, `stray-position-${name}`);
  }
});

test("shows a whole new mayday in a burst, lists the new ones first, and dismisses only the cancellations that were visible", async () => {
  const pages = [await openConsole(swarm, LAPTOP), await openConsole(swarm, { ...DESKTOP, viewport: { width: 1024, height: 600 } }), await openConsole(swarm, TABLET), await openConsole(swarm, PHONE)];
  for (const page of pages) await waitUntil("the console follows the inbox", () => page.evaluate(() => Object.keys(localStorage).some((key) => key.endsWith("first-cursor"))));
  const incidents = [];
  for (let index = 1; index <= 18; index++) await swarm.sendMayday(`h${index}`, ["all"], { text: `Aftershock ${index}x, two people are under the stairs`, position });
  for (let index = 1; index <= 7; index++) incidents.push(await swarm.awaitIncident(`q=Aftershock${index}x`));
  await waitUntil("all maydays have arrived", async () => (await swarm.request("/v1/console/incidents?status=open")).incidents.length === 18);
  for (const incident of incidents) await sendResponse(incident, { status: "assigned", assignee: "h19" });
  for (let index = 1; index <= 4; index++) await swarm.sendMayday(`h${index}`, ["all"], { cancel: true });
  await swarm.deliverMessage("h19", { to: ["command-post"], text: "Gas leak at the market", urgent: true });
  for (const page of pages) {
    for (const text of ["11 new maydays", "1 urgent message", "4 ended by the sender", "3 maydays in progress"]) await expectText(page, text);
    await checkLayout(page, `pinned-groups-${page.viewportSize().width}`);
    for (const id of ["new-maydays", "new-messages"]) assert.notDeepEqual(await listWholeTexts(page.locator(`#${id} .entry`)), [], `${id} at ${page.viewportSize().width} px`);
  }

  const [post] = pages;
  await waitUntil("the new maydays are listed first", async () => {
    const areNew = await post.locator("#incidents .entry", { hasText: "Aftershock" }).evaluateAll((cards) => cards.map((card) => card.classList.contains("new")));
    return areNew.lastIndexOf(true) === 10 && areNew.length >= 14;
  });
  const [cards, seenTexts] = [post.locator("#endings .entry"), new Set()];
  for (let count = 4; count > 0; count = await cards.count()) {
    for (const text of await listWholeTexts(cards)) seenTexts.add(text);
    await pressButton(post.locator("#pinned"), "OK");
    await expectNoText(post, `${count} ended by the sender`);
    assert.equal(await cards.count(), 4 - seenTexts.size);
    await post.reload();
    await expectText(post, seenTexts.size < 4 ? `${4 - seenTexts.size} ended by the sender` : "11 new maydays");
    await expectText(post, "3 maydays in progress");
  }
});
