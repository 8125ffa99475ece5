// Field mode from another host, in a Chromium that trusts only the certificates installed here. field.test.js runs it.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { X509Certificate } from "node:crypto";
import { mkdirSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { ORIGIN, startFieldSwarm } from "./field-swarm.js";
import { SURVIVOR, getImagePath, waitUntil } from "./swarm.js";

const swarm = await startFieldSwarm();
after(() => swarm.stop());

const decodeQRCode = (png) => execFileSync("zbarimg", ["--quiet", "--raw", "--nodbus", "png:-"], { input: png, encoding: "utf8" }).trim();
const pairPhone = (handheld, callsign) => JSON.parse(swarm.runCommand(handheld, "phone", "pair", "--json", callsign));

// installCertificate follows the first QR code of a pairing, and compares the SHA-256.
async function installCertificate(handheld, database) {
  const pairing = pairPhone(handheld, `${handheld} phone`);
  const certificate = await (await fetch(decodeQRCode(Buffer.from(pairing.certificate_qr_code.split(",")[1], "base64")))).text();
  assert.equal(new X509Certificate(certificate).fingerprint256.replaceAll(":", " "), pairing.certificate_sha256);
  execFileSync("certutil", ["-d", `sql:${database}`, "-A", "-t", "C,,", "-n", handheld, "-a"], { input: certificate });
}

// Chromium reads the user's certificate database at its start.
process.env.HOME = swarm.directory;
const database = join(swarm.directory, ".pki/nssdb");
mkdirSync(database, { recursive: true });
execFileSync("certutil", ["-d", `sql:${database}`, "-N", "--empty-password"]);
for (const handheld of ["h0", "h2", "h3"]) await installCertificate(handheld, database);
const { DESKTOP, PHONE, checkLayout, createPage, expectCoverage, expectDecoded, expectText, openConsole, openRescuerPage, pressButton, sendMayday } = await import("./browser.js");

const getPinned = (page) => page.getByRole("region", { name: "Maydays and urgent messages" });
const getDetails = (page) => page.getByRole("region", { name: "Incident", exact: true });

test("a browser refuses a handheld whose certificate it lacks, and plain HTTP takes no token", async () => {
  const { url, token } = swarm.getEndpoint("h1");
  await assert.rejects((await createPage(url, PHONE)).goto(url), /ERR_CERT_AUTHORITY_INVALID/);
  const response = await fetch(`${url.replace("https", "http")}/v1/roster`, { headers: { Authorization: `Bearer ${token}` } });
  assert.equal((await response.json()).code, "https_required");
});

test("a phone pairs by QR code, sends a mayday with its own position, and is revoked", async () => {
  const handheld = swarm.getEndpoint("h0");
  const owner = await openRescuerPage(handheld, "h0", DESKTOP);
  await pressButton(owner, "Setup");
  await owner.getByLabel("Callsign of the new phone").fill("María");
  await pressButton(owner, /^Pair$/);
  const code = owner.getByAltText("Pairing code of María");
  await expectDecoded(code);
  const geolocation = { latitude: ORIGIN.latitude + 0.00123, longitude: ORIGIN.longitude, accuracy: 7 };
  const phone = await createPage(handheld.url, { ...PHONE, geolocation, permissions: ["geolocation", "screen-wake-lock", "notifications"] });
  await phone.goto(decodeQRCode(await code.screenshot()));
  await expectCoverage(phone);
  await pressButton(phone, "Setup");
  for (const text of ["This phone's GPS is accurate to 7 m", "The screen stays on", "On, while the browser keeps this page running"]) await expectText(phone, text);
  await checkLayout(phone, "field-setup");
  await pressButton(phone, "Close");

  await sendMayday(phone, "Fell into a shaft");
  const post = await openConsole(swarm.getEndpoint("h2"));
  for (const text of ["María", "Fell into a shaft", "6.15877"]) await expectText(getPinned(post), text);
  await pressButton(getPinned(post), "Acknowledge");
  await expectText(phone, /Command post: acknowledged/i);
  await checkLayout(phone, "field-mayday");

  swarm.runCommand("h0", "phone", "revoke", "maría");
  await expectText(phone, "The handheld refused the token");
  await expectCoverage(owner);
});

test("two command posts that act while cut off from each other end with one status", async () => {
  swarm.runCommand("h1", "send", "--mayday", "Under a slab");
  const posts = await Promise.all(["h2", "h3"].map((id) => openConsole(swarm.getEndpoint(id))));
  for (const post of posts) await pressButton(getPinned(post), /h1/);
  swarm.signalDrones("SIGSTOP");
  await posts[0].getByLabel("Assign to a rescuer or team").fill("h0");
  await pressButton(getDetails(posts[0]), /^Assign h0$/);
  await expectText(getDetails(posts[0]), /assigned to h0/i);
  await pressButton(getDetails(posts[1]), "Close incident");
  await expectText(getDetails(posts[1]), "Reopen");
  swarm.signalDrones("SIGCONT");
  for (const post of posts) {
    await getDetails(post).locator(".response").nth(1).waitFor();
    await expectText(getPinned(post).locator("article", { hasText: "Under a slab" }), /assigned to h0/i);
  }
  await checkLayout(posts[1], "field-two-posts");
});

test("the console shows the battery that an autopilot reports, and the hand-over when it is low", async () => {
  const post = await openConsole(swarm.getEndpoint("h2"));
  await pressButton(post, "Fleet");
  await expectText(post.getByRole("row", { name: /^d0/ }), "87%");
  await expectText(post.getByRole("row", { name: /^d1/ }), "unknown");
  swarm.setBatteryPercent(12);
  for (const text of ["12%", /hand/i]) await expectText(post.getByRole("row", { name: /^d0/ }).locator(".alarm"), text);
  await checkLayout(post, "field-battery");
});

test("a command post that was paused reports no partition", async () => {
  const post = await openConsole(swarm.getEndpoint("h2"));
  const kinds = [];
  const awaitCurrentView = () => waitUntil("the command post has collected reports", async () => {
    const view = await post.evaluate(async () => (await import("/assets/api.js")).requestJSON("/v1/console/map"));
    kinds.push(...view.findings.map(({ kind }) => kind));
    return !view.is_collecting;
  });
  await awaitCurrentView();
  swarm.signalNode("h2", "SIGSTOP");
  await expectText(post, /The last one came [1-9]\d s ago/);
  swarm.signalNode("h2", "SIGCONT");
  await awaitCurrentView();
  assert.ok(!kinds.includes("partition"), `alerts are ${kinds}, expected no partition`);
});

test("a command post with an empty disk catches up from the rescuers after both posts are lost", async (context) => {
  const rescuer = await openRescuerPage(swarm.getEndpoint("h0"), "h0", DESKTOP);
  swarm.runCommand("h1", "submit", "--allow-late", getImagePath("person-24px.jpg"));
  await rescuer.evaluate(async (contentType) => {
    const { requestJSON } = await import("/assets/api.js");
    await Promise.all(Array.from({ length: 10 }, async (_, lane) => {
      for (let index = lane; index < 780; index += 10) {
        const body = JSON.stringify({ to: ["command-post"], content_type: contentType, data: { job_id: `j${index}`, detection_count: 1, probability: 0.1 } });
        await requestJSON("/v1/handhelds/h0/messages?wait=30s", { method: "POST", body });
      }
    }));
  }, SURVIVOR);
  swarm.signalNode("h3", "SIGSTOP");
  await swarm.restartWithEmptyDisk("h2");
  const [startedAt, post] = [performance.now(), await openConsole(swarm.getEndpoint("h2"))];
  await expectText(post.locator("#survivor-summary"), /^781$/);
  await expectText(getPinned(post).locator("article", { hasText: "Under a slab" }), /assigned to h0/i);
  await expectText(getPinned(post).locator("article", { hasText: "María" }), "Acknowledged");
  context.diagnostic(`783 incidents shown ${Math.round(performance.now() - startedAt)} ms after the command post was ready`);
  await pressButton(post, "Review findings");
  await expectDecoded(post.locator(".tile", { hasText: "person-24px.jpg" }).getByRole("img").first());
});
