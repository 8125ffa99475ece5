// Measures the console with many incidents and 300 reports a second. It takes minutes, so `npm test` omits it.
// Run it with `node --test console-load.js`; $INCIDENT_COUNT replaces the 100,000.

import { randomUUID } from "node:crypto";
import { Agent, request } from "node:http";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { checkLayout, expectText, openConsole } from "./browser.js";
import { SURVIVOR, startSwarm, waitUntil } from "./swarm.js";

const INCIDENT_COUNT = Number(process.env.INCIDENT_COUNT ?? 100_000);
const [REPORTS_PER_SECOND, ROUND_COUNT, MAX_BACKLOG] = [300, 20, 2000];

const swarm = await startSwarm();
after(() => swarm.stop());
const { position: center } = await swarm.request("/v1/handhelds/h0");
const agent = new Agent({ keepAlive: true, maxSockets: 48 });
const countOpen = async () => (await swarm.request("/v1/console/map")).open_survivor_count;
let sentCount = 0;

// sendReport reports one person on a 20 m grid over 12 km. One report in four belongs to a batch.
function sendReport() {
  const index = sentCount++;
  const cell = (index * 104_729) % 360_000;
  const position = { latitude: center.latitude + ((cell % 600) - 300) * 18e-5, longitude: center.longitude + (Math.floor(cell / 600) - 300) * 18e-5, uncertainty_m: 5 };
  const data = {
    job_id: randomUUID(), image_name: `DJI_${index}_T.jpg`, batch: index % 4 ? undefined : `flight-${index >> 13}`, detection_count: 1,
    position, position_source: "ground", people: [{ confidence: 0.9, probability: 0.05 + 0.94 * (((index * 7919) % 10_007) / 10_007) ** 8, position }],
  };
  return new Promise((resolve, reject) => {
    const options = { method: "POST", agent, headers: { Authorization: `Bearer ${swarm.token}` } };
    request(`${swarm.url}/v1/handhelds/h${index % 11}/messages`, options, (response) => (response.resume().statusCode < 300 ? resolve() : reject(new Error(`status ${response.statusCode}`))))
      .on("error", reject).end(JSON.stringify({ to: ["command-post"], content_type: SURVIVOR, data }));
  });
}

// measureInPage returns the milliseconds from the statement action until the frame in which the expression condition holds.
function measureInPage(page, action, condition) {
  return page.evaluate(`(async () => {
    const find = (selector) => document.querySelector(selector);
    const type = (selector, value) => Object.assign(find(selector), { value }).dispatchEvent(new Event("input"));
    const start = performance.now();
    ${action};
    do await new Promise(requestAnimationFrame); while (!(${condition}));
    return performance.now() - start;
  })()`);
}

test("console under load", async (context) => {
  const startedAt = performance.now();
  while (sentCount < INCIDENT_COUNT) {
    await Promise.all(Array.from({ length: 500 }, sendReport));
    await waitUntil("the backlog is short", async () => sentCount - (await countOpen()) < MAX_BACKLOG);
  }
  await waitUntil("every report has arrived", async () => (await countOpen()) === sentCount);
  context.diagnostic(`${sentCount} incidents at ${Math.round((1000 * sentCount) / (performance.now() - startedAt))} a second`);

  const [openedAt, page] = [performance.now(), await openConsole(swarm)];
  await expectText(page.locator("#incidents"), "Probability");
  context.diagnostic(`first list after ${Math.round(performance.now() - openedAt)} ms`);
  for (let step = 0; step < 4; step++) await page.click("#zoom-out");
  await page.evaluate(() => {
    window.frameTimes = [];
    const recordFrame = (time) => window.frameTimes.push(time) && requestAnimationFrame(recordFrame);
    requestAnimationFrame(recordFrame);
  });
  const [floodedAt, firstIndex] = [performance.now(), sentCount];
  const flood = setInterval(() => {
    while (sentCount - firstIndex < ((performance.now() - floodedAt) * REPORTS_PER_SECOND) / 1000) sendReport();
  }, 10).unref();

  const samples = {};
  const addSample = (name, value) => (samples[name] ??= []).push(Math.round(value));
  for (let round = 0; round < ROUND_COUNT; round++) {
    const name = `DJI_${round * 401 + 1}_T`;
    addSample("search, ms", await measureInPage(page, `type("#filter-q", "${name}")`, `find("#incidents").children.length === 1 && find("#incidents").textContent.includes("${name}")`));
    addSample("ranked list, ms", await measureInPage(page, `type("#filter-q", "")`, `find("#incidents").children.length > 50`));
    addSample("review grid, ms", await measureInPage(page, `find("#review-open").click()`, `document.querySelectorAll(".tile").length === 24`));
    const pressedAt = performance.now();
    await Promise.all([page.waitForResponse((response) => response.url().endsWith("/responses") && response.ok()), page.keyboard.press("p")]);
    addSample("verdict on disk, ms", performance.now() - pressedAt);
    await measureInPage(page, `find("#review-open").click()`, `find("#review").hidden`);
    await setTimeout(1500 + 37 * round);
    const shown = measureInPage(page, "", `find("#pinned").textContent.includes("round ${round}.")`);
    await swarm.sendMayday("h15", ["command-post"], { text: `round ${round}.` });
    addSample("mayday on screen, ms", await shown);
    addSample("reports not yet in the log", sentCount - (await countOpen()));
  }
  clearInterval(flood);
  context.diagnostic(`${sentCount - firstIndex} further reports in ${Math.round((performance.now() - floodedAt) / 1000)} s`);
  (await page.evaluate(() => window.frameTimes)).forEach((time, index, times) => index && addSample("frame interval, ms", time - times[index - 1]));
  for (const [name, values] of Object.entries(samples)) {
    values.sort((a, b) => a - b);
    context.diagnostic(`${name}: median ${values[values.length >> 1]}, maximum ${values.at(-1)}`);
  }
  await expectText(page.locator("#survivor-summary"), sentCount.toLocaleString("en"));
  await checkLayout(page, "console-load");
  const exportedAt = performance.now();
  const table = await (await fetch(`${swarm.url}/v1/console/incidents.csv`, { headers: { Authorization: `Bearer ${swarm.token}` } })).text();
  context.diagnostic(`CSV of ${table.match(/,survivor,/g).length} findings in ${Math.round(performance.now() - exportedAt)} ms`);
});
