// Maydays while the rescuer page's other requests hold the six connections that Chromium opens to one HTTP/1.1 server.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer, request as createRequest } from "node:http";
import { after, test } from "node:test";
import { expectCoverage, expectText, openRescuerPage, openTab, pressAndConfirm, sendMayday } from "./browser.js";
import { createGate, getImagePath, startSwarm, waitUntil } from "./swarm.js";

const MIN_REQUEST_TIMEOUT_MS = 4000; // MIN_POST_TIMEOUT_MS of outgoing.js

const swarm = await startSwarm();
after(() => swarm.stop());

// startProxy forwards requests to the swarm. It answers no upload, so each keeps its connection, as on a slow link.
// It also does not forward a request for which interceptRequest returns true.
async function startProxy(context, interceptRequest = () => false) {
  const proxy = { uploadCount: 0 };
  const server = createServer((request, response) => {
    if (request.method === "POST" && /\/(jobs|videos)\?/.test(request.url)) {
      proxy.uploadCount++;
      return;
    }
    if (interceptRequest(request, response)) return;
    const upstream = createRequest(swarm.url + request.url, { method: request.method, headers: request.headers, agent: false }, (answer) => {
      response.writeHead(answer.statusCode, answer.headers);
      answer.on("error", () => response.destroy()).pipe(response);
    });
    upstream.on("error", () => response.destroy());
    response.on("close", () => upstream.destroy());
    request.pipe(upstream);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return Object.assign(proxy, { url: `http://127.0.0.1:${server.address().port}` });
}

const createFile = (name) => ({ name, mimeType: "application/octet-stream", buffer: readFileSync(getImagePath("person-24px.jpg")) });

async function expectMayday(handheld, text) {
  const hasMayday = async () => (await swarm.request(`/v1/handhelds/${handheld}/messages`)).messages.some(({ data }) => data?.text === text);
  await waitUntil(`the handheld has the mayday "${text}"`, hasMayday);
}

// disableTimeouts keeps each request of page running until it is answered, however slow the host is. So a mayday that
// waits for a connection never gets one, and the tests need no time limit. The page can still abort a request.
function disableTimeouts(page) {
  return page.evaluate((minTimeoutMS) => {
    const { setTimeout } = window;
    window.setTimeout = (callback, delayMS) => (delayMS >= minTimeoutMS ? 0 : setTimeout(callback, delayMS));
  }, MIN_REQUEST_TIMEOUT_MS);
}

test("sends two maydays beside two videos and the images of a frozen tab", async (context) => {
  let holdsPolls = false, heldPollCount = 0;
  const proxy = await startProxy(context, (request) => {
    request.url = request.url.replace(/wait=\d+/, "wait=0");
    return holdsPolls && request.url.includes("/inbox?") && ++heldPollCount;
  });
  const frozenTab = await openRescuerPage({ ...swarm, url: proxy.url }, "h1");
  const page = await openTab(frozenTab);
  await expectCoverage(page);
  await Promise.all([frozenTab, page].map(disableTimeouts));
  await frozenTab.setInputFiles("#scan-files", ["0.jpg", "1.jpg", "2.jpg"].map(createFile));
  await waitUntil("three images have started", () => proxy.uploadCount >= 3);
  await frozenTab.setInputFiles("#scan-files", createFile("first.mp4"));
  await waitUntil("the first video has started", () => proxy.uploadCount >= 4);
  const session = await frozenTab.context().newCDPSession(frozenTab);
  await session.send("Debugger.enable");
  await session.send("Debugger.pause");
  await page.setInputFiles("#scan-files", createFile("second.mp4"));
  await waitUntil("the second video has started", () => proxy.uploadCount >= 5);
  holdsPolls = true;
  await waitUntil("a long poll has taken the sixth connection", () => heldPollCount);

  for (const text of ["Roof collapsed", "Water is rising"]) {
    await sendMayday(page, text);
    await expectMayday("h1", text);
  }
});

// Fewer tabs suffice beside their long polls, but those free a connection whenever they end.
test("sends a mayday while six tabs repeat a refused cancellation", async (context) => {
  const TAB_COUNT = 6;
  const refusalGate = createGate();
  let cancellationKey, requestCount = 0, isCancelling = false;
  // The proxy answers long polls at once, refuses each tab's first request of the cancellation, and answers no retry.
  const proxy = await startProxy(context, (request, response) => {
    request.url = request.url.replace(/wait=\d+/, "wait=0");
    if (!isCancelling || request.method !== "POST" || !request.url.endsWith("/messages")) return false;
    cancellationKey ??= request.headers["idempotency-key"];
    if (request.headers["idempotency-key"] !== cancellationKey) return false;
    if (++requestCount <= TAB_COUNT) refusalGate.opened.then(() => response.writeHead(503).end(JSON.stringify({ status: 503, code: "maydays_unknown", detail: "no mayday was cancelled" })));
    if (requestCount === TAB_COUNT) refusalGate.open();
    return true;
  });
  const page = await openRescuerPage({ ...swarm, url: proxy.url }, "h3");
  await sendMayday(page, "Stuck in mud");
  await expectText(page.locator("#own-mayday"), "Delivered to all");
  const tabs = [page];
  while (tabs.length < TAB_COUNT) tabs.push(await openTab(page));
  await Promise.all(tabs.map((tab) => expectCoverage(tab)));
  await Promise.all(tabs.map(disableTimeouts));
  isCancelling = true;
  await pressAndConfirm(page, "I am safe");
  await waitUntil("each tab repeats the cancellation", () => requestCount >= 2 * TAB_COUNT);

  await sendMayday(page, "Roof collapsed");
  await expectMayday("h3", "Roof collapsed");
});
