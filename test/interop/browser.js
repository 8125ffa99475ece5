// Runs Chromium for one test file. $CHROMIUM names the browser, and $SCREENSHOT_DIRECTORY keeps the
// screenshots.

import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { join } from "node:path";
import { after, afterEach } from "node:test";
import { chromium } from "playwright-core";
import { TIMEOUT_MS, waitUntil } from "./swarm.js";

export const PHONE = { viewport: { width: 390, height: 844 }, deviceScaleFactor: 2, hasTouch: true, isMobile: true };
export const TABLET = { viewport: { width: 820, height: 1180 }, hasTouch: true, isMobile: true };
export const DESKTOP = { viewport: { width: 1440, height: 900 }, colorScheme: "dark" };
export const MARKUP = `<img src=x onerror="document.title='injected'"> & "text"`;

const browser = await chromium.launch({ executablePath: process.env.CHROMIUM ?? execSync("command -v chromium").toString().trim(), args: ["--disable-quic"] });
const faults = [];
const touchPages = new WeakSet();
after(() => browser.close());
afterEach(async () => {
  await Promise.all(browser.contexts().map((context) => context.close()));
  assert.deepEqual([...new Set(faults.splice(0))], []);
});

// createPage returns a page that fails the test on a script error or a request outside origin.
export async function createPage(origin, device, context) {
  const page = await (context ?? (await browser.newContext(device))).newPage();
  page.setDefaultTimeout(TIMEOUT_MS);
  if (device.hasTouch) touchPages.add(page);
  page.on("pageerror", (error) => faults.push(error.stack));
  page.on("console", (entry) => entry.text().includes("Content Security Policy") && faults.push(entry.text()));
  page.on("request", (request) => !request.url().replace("blob:", "").startsWith(origin) && faults.push(`request to ${request.url()}`));
  return page;
}

// openTab opens url in another tab of the browser of page.
export async function openTab(page, url = page.url()) {
  const tab = await createPage(new URL(url).origin, touchPages.has(page) ? PHONE : DESKTOP, page.context());
  await tab.goto(url);
  return tab;
}

export const expectText = (scope, text) => scope.getByText(text).filter({ visible: true }).first().waitFor();
export const expectNoText = (scope, text) => scope.getByText(text).filter({ visible: true }).first().waitFor({ state: "detached" });

// pressButton taps on a touch screen, and clicks elsewhere.
export async function pressButton(scope, name) {
  const button = scope.getByRole("button", { name }).first();
  await (touchPages.has(button.page()) ? button.tap() : button.click());
}

// expectUncovered waits until the center of locator is on the screen, and nothing lies over it.
export function expectUncovered(locator) {
  return waitUntil(`${locator} is uncovered`, () => locator.evaluate((element) => {
    const { x, y, width, height } = element.getBoundingClientRect();
    return element.contains(document.elementFromPoint(x + width / 2, y + height / 2));
  }));
}

// An image has its width before it is complete, and the console counts only a complete one as seen.
export const expectDecoded = (image) => waitUntil(`${image} is decoded`, () => image.evaluate((element) => element.complete && element.naturalWidth > 0));

// expectSound waits until the page has played the named sound.
export function expectSound(page, name) {
  return waitUntil(`the ${name} plays`, () => page.locator(`#${name}`).evaluate((audio) => audio.played.length > 0 && audio.played.end(0) > 0.2));
}

export async function checkLayout(page, name) {
  assert.ok(await page.evaluate(() => [document.documentElement, ...document.querySelectorAll(".list, section")].every((element) => element.scrollWidth <= element.clientWidth)), "no horizontal overflow");
  if (process.env.SCREENSHOT_DIRECTORY) await page.screenshot({ path: join(process.env.SCREENSHOT_DIRECTORY, `${name}.png`) });
}

// The pattern requires the count, so that it does not match "No drone in range".
export const expectCoverage = (page) => expectText(page.locator("#coverage"), /^[1-9]\d* drones? in range$/);

export async function openRescuerPage(swarm, handheld, device = PHONE) {
  const page = await createPage(swarm.url, device);
  await page.goto(`${swarm.url}/?as=${handheld}#token=${swarm.token}`);
  await expectCoverage(page);
  return page;
}

export async function openPhonePage(swarm, handheld, callsign) {
  const { url } = await swarm.request(`/v1/handhelds/${handheld}/phones`, { callsign });
  const page = await createPage(swarm.url, PHONE);
  await page.goto(url);
  await expectCoverage(page);
  return page;
}

export async function openConsole(swarm, device = DESKTOP, token = swarm.token) {
  const page = await createPage(swarm.url, device);
  await page.goto(`${swarm.url}/console/#token=${token}`);
  return page;
}

export async function sendChat(page, text, isUrgent = false) {
  await page.getByRole("textbox", { name: "Message" }).fill(text);
  await page.setChecked("#composer-urgent", isUrgent);
  await pressButton(page, /^Send$/);
}

export async function sendMayday(page, text) {
  await pressButton(page, "MAYDAY");
  await page.getByLabel("What happened").fill(text);
  await pressButton(page, "SEND MAYDAY");
}

// answerQuestion runs ask, answers the question that the page then shows, and returns its text.
export async function answerQuestion(page, ask, answer = "Yes") {
  await ask();
  const dialog = page.getByRole("alertdialog");
  const question = await dialog.locator("p").innerText();
  await pressButton(dialog, answer);
  return question;
}

export const pressAndConfirm = (scope, name) => answerQuestion(scope.page?.() ?? scope, () => pressButton(scope, name));

export async function cancelMayday(page) {
  await pressAndConfirm(page, "I am safe");
  await page.locator("#own-mayday").waitFor({ state: "detached" });
}

// expectScanned waits for text. It retries, as a rescuer would, a scan that a busy machine makes the swarm refuse.
export function expectScanned(page, text) {
  return waitUntil(`the page shows ${text}`, async () => {
    await page.getByRole("button", { name: /Retry all|Run it late/ }).evaluateAll(([button]) => button?.click());
    return page.getByText(text).filter({ visible: true }).count();
  });
}
