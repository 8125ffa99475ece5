// A CASEVAC request is urgent on both pages. In Chromium against a running swarm.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { checkLayout, expectNoText, expectSound, expectText, expectUncovered, openConsole, openRescuerPage, pressAndConfirm, pressButton } from "./browser.js";
import { MARKER, startSwarm, waitUntil } from "./swarm.js";

const swarm = await startSwarm();
after(() => swarm.stop());

const { position } = await swarm.request("/v1/handhelds/h2");
const sendMarker = (data) => swarm.deliverMessage("h2", { to: ["all"], content_type: MARKER, urgent: true, data: { position, ...data } });

test("announces a CASEVAC request on both pages, and pins it while it has no task", async () => {
  const [post, page] = [await openConsole(swarm), await openRescuerPage(swarm, "h3")];
  await pressButton(post, "Turn on the alarm sound");
  await pressButton(page.locator("nav"), /^Chat/);
  await sendMarker({ uid: "well", name: "Well" });
  const request = { uid: "casevac-1", name: "MED.1", cot_type: "b-r-f-h-c", remarks: "Two crushed" };
  await sendMarker(request);
  const [pinned, banners] = [post.locator("#pinned"), page.locator("#banners")];
  for (const text of ["1 urgent message", /CASEVAC MED.1 from h2/, "Two crushed"]) await expectText(pinned, text);
  await expectText(banners, "CASEVAC MED.1 from h2");
  for (const [name, listener] of Object.entries({ post, page })) {
    await expectSound(listener, "chime");
    await checkLayout(listener, `casevac-${name}`);
  }
  assert.equal(await pinned.getByText("Well").count() + await banners.getByText("Well").count(), 0);
  assert.equal((await swarm.request("/v1/handhelds/h2/alerts")).casevacs, undefined, "the sender gets no alert");

  await pressButton(banners, "Open");
  await expectUncovered(page.getByRole("heading", { name: "CASEVAC MED.1", exact: true }));
  await expectNoText(banners, "CASEVAC");

  await pressButton(pinned, "Assign");
  await post.getByLabel("Assign to a rescuer or team").fill("h15");
  await pressButton(post.locator("#details"), "Assign h15");
  await expectNoText(pinned, "CASEVAC");
  await pressAndConfirm(post.locator("#details"), "Release");
  await expectText(pinned, "CASEVAC MED.1");
  await sendMarker({ ...request, deleted: true });
  await expectNoText(pinned, "CASEVAC");
});

test("announces a request again once it has other remarks or needs another task, but not for a repetition", async () => {
  const [post, page] = [await openConsole(swarm), await openRescuerPage(swarm, "h4")];
  const [pinned, banners] = [post.locator("#pinned"), page.locator("#banners")];
  await pressButton(post, "Turn on the alarm sound");
  const request = { uid: "casevac-2", name: "MED.2", cot_type: "b-r-f-h-c", remarks: "One burnt" };
  await sendMarker(request);
  await expectSound(post, "chime");
  await pressButton(banners.locator(".banner", { hasText: "MED.2" }), "Open");
  await expectNoText(banners, "CASEVAC");

  const other = { ...request, uid: "casevac-3", name: "MED.3" };
  for (const marker of [request, other]) await sendMarker(marker);
  await expectText(banners, /^CASEVAC MED.3 from h2$/); // a second notice would add "(+1 more)"
  await sendMarker({ ...other, deleted: true });
  await expectText(pinned, "MED.2");
  const { id } = await swarm.awaitIncident("q=MED.2");
  const task = await swarm.request("/v1/console/tasks", { incident: id, assignee: "h15" });
  const expectChimeAfter = async (change) => {
    await swarm.request(`/v1/console/tasks/${task.id}`, { state: "done" });
    await expectNoText(pinned, "CASEVAC");
    await post.locator("#chime").evaluate((audio) => Object.assign(audio, { isRequested: false, play: async () => void (audio.isRequested = true) }));
    await sendMarker({ ...request, ...change });
    await expectText(pinned, "CASEVAC MED.2");
    await waitUntil("the chime plays again", () => post.locator("#chime").evaluate((audio) => audio.isRequested));
  };
  await expectChimeAfter({ position: { ...position, latitude: position.latitude + 0.01 } });
  await expectChimeAfter({ remarks: "Two more burnt" });
  await expectText(banners, "Two more burnt");
});
