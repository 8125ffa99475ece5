// Both pages in WebKit, the engine of every browser on an iPhone, in a portrait window. WebKitGTK's
// WebDriver runs under Xvfb. It delivers touch actions as mouse events, so only the Chromium tests cover touch.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { By, WebDriver } from "selenium-webdriver";
import { Executor, HttpClient } from "selenium-webdriver/http/index.js";
import { findFreePort } from "selenium-webdriver/net/portprober.js";
import { LANDMARK_COLOR, getLandmark, readMapColor, writeMapFile } from "./map-file.js";
import { TIMEOUT_MS, getImagePath, startSwarm, waitUntil } from "./swarm.js";

const ORIGIN = { latitude: -1.5, longitude: 29.5 }; // of the demo scenario
const swarm = await startSwarm({ getArguments: (directory) => ["--map", writeMapFile(directory, "valley", ORIGIN, "WEBP")] });
const port = await findFreePort();
// The sandbox needs user namespaces, which containers lack. The browser opens only this test's server.
const env = { ...process.env, WEBKIT_DISABLE_SANDBOX_THIS_IS_DANGEROUS: "1", WEBKIT_DISABLE_COMPOSITING_MODE: "1", XDG_DATA_HOME: swarm.directory, XDG_CACHE_HOME: swarm.directory };
const server = spawn("xvfb-run", ["--auto-servernum", "--server-args=-screen 0 1440x1000x24", "WebKitWebDriver", `--port=${port}`], { env, stdio: "ignore", detached: true });
await waitUntil("WebKitWebDriver listens", () => fetch(`http://127.0.0.1:${port}/status`).then(() => true, () => false));
const driver = WebDriver.createSession(new Executor(new HttpClient(`http://127.0.0.1:${port}`)), { browserName: "MiniBrowser" });
after(async () => {
  process.kill(-server.pid); // also ends a browser that no longer answers
  await Promise.all([once(server, "exit"), swarm.stop()]);
});
// A WebDriver command has no timeout of its own.
const OPTIONS = { timeout: 2 * TIMEOUT_MS };

const readText = (selector) => driver.executeScript((name) => document.querySelector(name)?.innerText ?? "", selector);
const expectText = (selector, pattern) => waitUntil(`${selector} shows ${pattern}`, async () => pattern.test(await readText(selector)));
const findVisible = (selector, text = "") => waitUntil(`${selector} with "${text}" is visible`, () => driver.executeScript(
  (name, part) => [...document.querySelectorAll(name)].find((element) => element.offsetParent && !element.disabled && (element.ariaLabel + element.innerText).includes(part)), selector, text));
const expectDecoded = (selector) => waitUntil(`${selector} is decoded`, () => driver.executeScript((name) => document.querySelector(name)?.naturalWidth > 0, selector));

// clickButton clicks again if a change of the layout moved the button between the lookup and the click.
function clickButton(text) {
  return waitUntil(`a click reaches "${text}"`, async () => {
    const button = await findVisible("button", text);
    await driver.executeScript((element) => {
      element.scrollIntoView({ block: "nearest" });
      window.isClicked = false;
      element.addEventListener("click", () => (window.isClicked = true), { once: true });
    }, button);
    await driver.actions().click(button).perform();
    return driver.executeScript(() => window.isClicked);
  });
}

async function openPage(path) {
  await driver.manage().window().setRect({ width: 430, height: 900 });
  await driver.get(`${swarm.url}${path}#token=${swarm.token}`);
  await driver.executeScript(() => addEventListener("error", ({ message }) => (window.scriptError = message)));
}

async function checkPage(name) {
  const { width, height, scrollWidth, scriptError } = await driver.executeScript(() => (
    { width: innerWidth, height: innerHeight, scrollWidth: document.documentElement.scrollWidth, scriptError: window.scriptError ?? "" }));
  if (process.env.SCREENSHOT_DIRECTORY) writeFileSync(join(process.env.SCREENSHOT_DIRECTORY, `webkit-${name}.png`), await driver.takeScreenshot(), "base64");
  assert.ok(width < height && scrollWidth <= width, `content of ${scrollWidth} px in a window of ${width} × ${height}, expected portrait with no overflow`);
  assert.equal(scriptError, "");
}

test("scans an image and enlarges the person", OPTIONS, async () => {
  await openPage("/?as=h2");
  await expectText("#coverage", /\d drones? in range/);
  await driver.findElement(By.id("scan-files")).sendKeys(getImagePath("person-24px.jpg"));
  await expectText("#scan-list", /possible survivor|Run it late/);
  if (/Run it late/.test(await readText("#scan-list"))) await clickButton("Run it late"); // refused on a busy machine
  await expectText("#scan-list", /The command post has the report/);
  await findVisible(".picture.crop");
  await checkPage("scan");
  await clickButton("Enlarge: Person 1");
  await expectText("#viewer", /Person 1 of/);
});

test("sends a text and a photo", OPTIONS, async () => {
  await openPage("/?as=h13"); // outside the team of h2, whose finding raises a banner that moves the list
  await clickButton("Chat");
  await clickButton("h14");
  await (await findVisible("textarea")).sendKeys("From WebKit");
  await clickButton("Send");
  await expectText("#message-list", /From WebKit\s+Delivered/);
  await driver.findElement(By.id("composer-photo")).sendKeys(getImagePath("text-page.png"));
  await expectDecoded(".photo img");
  await expectText("#message-list", /Delivered[^]*Delivered/);
  await checkPage("chat");
});

test("shows the offline map, and marks a hazard on it", OPTIONS, async () => {
  await openPage("/?as=h8");
  await expectText("#coverage", /\d drones? in range/);
  await clickButton("Map");
  await expectText("#map-attribution", /© Valley survey & friends/);
  await checkPage("map");
  await clickButton("Mark a hazard");
  await findVisible("#hazard-dialog button:not([aria-disabled])", "Power line");
  await clickButton("Power line");
  assert.equal((await swarm.awaitIncident("kind=marker")).name, "Hazard: Power line");
  await waitUntil("the landmark is drawn at its position", async () => (
    (await driver.executeScript(`return (${readMapColor})(arguments[0])`, { position: getLandmark(ORIGIN), scale: 1 })).every((value, index) => Math.abs(value - LANDMARK_COLOR[index]) < 25)));
});

test("answers a task", OPTIONS, async () => {
  const { ids: [sector] } = await swarm.request("/v1/console/sectors", { outline: [[29.5, -1.5], [29.51, -1.5], [29.51, -1.49]] });
  await swarm.request("/v1/console/tasks", { incident: sector, assignee: "h9" });
  await openPage("/?as=h9");
  await expectText("#banners", /New task/);
  await clickButton("Alerts");
  await findVisible(".answers button:not([aria-disabled])", "On scene");
  await clickButton("On scene");
  await waitUntil("the command post has the answer", async () => (await swarm.request("/v1/console/tasks")).tasks[0].state === "on_scene");
  await clickButton("Map");
  await expectText("#map-attribution", /Valley/);
  await checkPage("task");
});

test("sends a mayday, and decodes the siren for another's", OPTIONS, async () => {
  await openPage("/?as=h5");
  await clickButton("MAYDAY");
  await (await findVisible("#mayday-text")).sendKeys("Stuck on the roof");
  await clickButton("SEND MAYDAY");
  await expectText("#own-mayday", /Delivered to all/);
  await swarm.sendMayday("h6", ["h5"], { text: "Trapped" });
  await expectText("#banners", /MAYDAY h6/);
  await waitUntil("WebKit decodes the siren", () => driver.executeScript(() => document.getElementById("siren").duration === 1.5));
  await checkPage("mayday");
});

test("shows the swarm in the console, and acknowledges that mayday", OPTIONS, async () => {
  await openPage("/console/");
  await expectText("#drone-summary", /^6 of 6$/);
  await expectText("#pinned", /Stuck on the roof/);
  await clickButton("Acknowledge");
  await expectText("#pinned", /Acknowledged/);
  await checkPage("console");
});
