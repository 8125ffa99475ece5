// The rescuer page's videos in Chromium against a running swarm.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, test } from "node:test";
import { checkLayout, expectNoText, expectText, openRescuerPage, pressButton } from "./browser.js";
import { getImagePath, startSwarm } from "./swarm.js";

const swarm = await startSwarm();
after(() => swarm.stop());

const TELEMETRY = "1\n00:00:00,000 --> 00:00:09,000\n[focal_len: 40.00] [latitude: 1.5] [longitude: 2.5] [rel_alt: 60.0] [gb_yaw: 0.0 gb_pitch: -90.0 gb_roll: 0.0]\n";
const createFile = (name, content) => ({ name, mimeType: "application/octet-stream", buffer: Buffer.from(content) });
const encodeClip = (filter) => execFileSync("ffmpeg", [
  "-loglevel", "error", "-loop", "1", "-framerate", "2", "-i", getImagePath("person-24px.jpg"), "-t", "6", "-vf", filter, "-preset", "ultrafast", "-crf", "8", "-f", "matroska", "-"]);

test("shows one card for a video and its subtitle file, with each person and each gap", async () => {
  const page = await openRescuerPage(swarm, "h2");
  const clip = encodeClip("format=yuv420p,drawbox=t=fill:enable='gte(t,4)'");
  await page.setInputFiles("#scan-files", [createFile("DJI_0001_T.SRT", TELEMETRY), createFile("DJI_0001_T.MKV", clip)]);
  const card = page.locator(".card.video");
  await expectText(card, "Video: ");
  await page.reload();
  await expectText(card, "Video: 1 possible survivor");
  await expectText(card, "Not scanned from 0:04 to 0:06");
  await card.locator(".picture.crop").waitFor();
  assert.equal(await card.count(), 1);
  await checkLayout(page, "video");
  await expectText(page.locator("#scan-list .card").first(), "Video: ");
  await page.setInputFiles("#scan-files", getImagePath("person-24px.jpg"));
  await expectText(page.locator("#scan-list .card[data-state]").first(), "person-24px.jpg");
  await pressButton(card, "Dismiss");
  await expectNoText(page, "Video: ");
});

test("says why a video was not scanned", async () => {
  const page = await openRescuerPage(swarm, "h3");
  await page.setInputFiles("#scan-files", [createFile("broken.mp4", "text"), createFile("other.srt", TELEMETRY)]);
  await expectText(page, "unreadable video");
  await expectText(page, "together with the video of the same name");
  await page.route("**/videos?*", () => {}); // the upload stalls
  await page.setInputFiles("#scan-files", createFile("slow.mp4", "text"));
  await expectText(page, "Video not yet on the handheld");
  await checkLayout(page, "video-upload");
  page.once("dialog", (dialog) => dialog.accept());
  await page.reload();
  await expectText(page, "The page was closed during the upload");
});

test("shows no sightings of a video whose reports are withdrawn, also in another browser", async () => {
  const page = await openRescuerPage(swarm, "h4");
  await page.setInputFiles("#scan-files", createFile("false-alarm.mkv", encodeClip("format=yuv420p")));
  await page.locator(".card.video .picture.crop").waitFor();
  const { videos: [{ batch }] } = await swarm.request("/v1/handhelds/h4/videos");
  await swarm.request(`/v1/handhelds/h4/jobs/withdraw?batch=${encodeURIComponent(batch)}`, undefined, "POST");
  for (const card of [page, await openRescuerPage(swarm, "h4")].map((opened) => opened.locator(".card.video"))) {
    await expectText(card, "Video: its reports are withdrawn");
    assert.equal(await card.locator(".picture.crop").count(), 0);
  }
});
