// Closing findings whose crops the operator has not all seen, in Chromium against a running swarm.

import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";
import { answerQuestion, checkLayout, expectDecoded, expectText, openConsole, openRescuerPage, pressAndConfirm, pressButton } from "./browser.js";
import { SURVIVOR, crop, startSwarm, waitUntil } from "./swarm.js";

const swarm = await startSwarm();
after(() => swarm.stop());

const { position: origin } = await swarm.request("/v1/handhelds/h2");
const listOpenFindings = async () => (await swarm.request("/v1/console/incidents?status=open")).incidents;
const expectClosed = () => waitUntil("no finding is open", async () => (await listOpenFindings()).length === 0);
const expectOpen = async () => assert.equal((await listOpenFindings()).length, 1);
let [findingIndex, sightingCount] = [0, 0];

afterEach(async () => {
  for (const { id } of await listOpenFindings()) await swarm.request("/v1/console/responses", { incident: id, status: "closed" });
  findingIndex++;
});

// addSighting adds an image with one detection for each of probabilities to the test's finding, and returns the sighting.
async function addSighting(...probabilities) {
  const [name, position] = [`image-${++sightingCount}.jpg`, { ...origin, latitude: origin.latitude + findingIndex * 1e-3, uncertainty_m: 5 }];
  const people = probabilities.map((probability) => ({ confidence: 0.9, probability, position, crop }));
  const data = { job_id: name, image_name: name, detection_count: people.length, position, position_source: "ground", people };
  await swarm.deliverMessage("h2", { to: ["command-post", "h3"], content_type: SURVIVOR, data });
  return waitUntil(`the finding has ${name}`, async () => (await listOpenFindings())[0]?.sightings.find(({ job_id: jobID }) => jobID === name));
}

async function openReview(handlePicture = (route) => route.continue()) {
  const page = await openConsole(swarm);
  await page.route("**/incidents/picture*", handlePicture);
  await page.reload();
  await pressButton(page, "Review findings");
  await page.locator(".tile img[src]").first().waitFor();
  return page;
}

async function showImages(images) {
  for (const image of await images.all()) {
    await image.evaluate((element) => element.scrollIntoView({ block: "center" }));
    await expectDecoded(image);
    await image.evaluate(() => new Promise(requestAnimationFrame));
  }
}

test("shows the most probable crop first, although another sighting has more detections", async () => {
  await addSighting(0.47, 0.36);
  const { people: [{ picture }], image_name: imageName } = await addSighting(0.99);
  let isBlocked = true;
  const page = await openReview((route) => (isBlocked && decodeURIComponent(route.request().url()).includes(picture) ? route.abort() : route.continue()));
  assert.equal(await page.locator(".tile img").count(), 3);
  for (const selector of [".tile img", "#incidents img"]) assert.ok(decodeURIComponent(await page.locator(selector).first().getAttribute("data-path")).includes(picture));
  await page.keyboard.press("n");
  await expectText(page, "Its pictures have not arrived yet");
  await checkLayout(page, "review-refusal");
  const [pictureBox, alertBox] = [await page.locator(".tile .picture").boundingBox(), await page.locator(".tile").getByRole("alert").boundingBox()];
  assert.ok(alertBox.y >= pictureBox.y + pictureBox.height, "the refusal covers no crop");
  await expectOpen();
  isBlocked = false;
  await showImages(page.locator(".tile img"));

  const teammate = await openRescuerPage(swarm, "h3");
  await pressButton(teammate, /^Alerts/);
  await expectText(teammate.locator(".card.report"), imageName);
  assert.equal(await teammate.locator(".card.report figure").count(), 3);
  await page.keyboard.press("n");
  await expectClosed();
});

test("refuses N until the details were scrolled to the crops that do not fit the tile", async () => {
  for (let index = 0; index < 12; index++) await addSighting(0.5 - index / 100);
  const page = await openReview();
  await showImages(page.locator(".tile img"));
  await page.keyboard.press("n");
  await expectText(page, "Open it first");
  await page.keyboard.press("Enter");
  await page.locator("#details img").first().waitFor();
  await page.keyboard.press("n");
  await expectText(page, "You have not seen 3 pictures");
  await expectOpen();
  await showImages(page.locator("#details img"));
  await page.keyboard.press("n");
  await expectClosed();
});

test("takes no undecodable crop for a shown one, and closes its finding only after a question", async () => {
  await addSighting(0.9);
  const page = await openReview((route) => route.fulfill({ contentType: "image/jpeg", body: "truncated" }));
  await page.keyboard.press("n");
  await expectText(page, "You have not seen 1 picture");
  await page.keyboard.press("Enter");
  assert.match(await pressAndConfirm(page.locator("#details"), "Not a person"), /not seen 1 picture/);
  await expectClosed();
});

test("asks in the details about a later sighting, and closes none that arrives during the question", async () => {
  await addSighting(0.3);
  let isBlocked = false;
  const page = await openReview((route) => (isBlocked ? route.abort() : route.continue()));
  const details = page.locator("#details");
  await page.keyboard.press("Enter");
  await expectDecoded(details.locator("img"));
  isBlocked = true;
  await expectText(details, (await addSighting(0.99)).image_name);
  assert.match(await answerQuestion(page, () => pressButton(details, "Not a person"), "No"), /not seen 1 picture/);
  await answerQuestion(page, async () => {
    await pressButton(details, "Close incident");
    await expectText(details, (await addSighting(0.98)).image_name);
  });
  await expectText(page, "it has a new message");
  await expectOpen();
});
