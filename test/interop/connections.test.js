// The rescuer page's use of the six connections that Chromium opens to one HTTP/1.1 server.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer, request as createRequest } from "node:http";
import { after, test } from "node:test";
import { expectCoverage, expectText, openRescuerPage, openTab, pressAndConfirm, sendMayday } from "./browser.js";
import { createGate, getImagePath, startSwarm, waitUntil } from "./swarm.js";

const MAYDAY_LIMIT_MS = 5000;
const CANCELLATION_TIMEOUT_MS = 4000; // MIN_POST_TIMEOUT_MS of outgoing.js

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

test("sends a mayday beside two videos and the images of a frozen tab", { todo: true }, async (context) => {
  const proxy = await startProxy(context);
  const frozenTab = await openRescuerPage({ ...swarm, url: proxy.url }, "h1");
  const page = await openTab(frozenTab);
  await expectCoverage(page);
  await frozenTab.setInputFiles("#scan-files", ["0.jpg", "1.jpg", "2.jpg"].map(createFile));
  await waitUntil("three images have started", () => proxy.uploadCount >= 3);
  await frozenTab.setInputFiles("#scan-files", createFile("first.mp4"));
  await waitUntil("the first video has started", () => proxy.uploadCount >= 4);
  const session = await frozenTab.context().newCDPSession(frozenTab);
  await session.send("Debugger.enable");
  await session.send("Debugger.pause");
  await swarm.deliverMessage("h2", { to: ["h1"], text: "Ends the frozen tab's long poll" });
  await page.setInputFiles("#scan-files", createFile("second.mp4"));
  await waitUntil("the second video has started", () => proxy.uploadCount >= 5);

  // The page's long poll takes the sixth connection.
  await sendMayday(page, "Roof collapsed");
  const hasMayday = async () => (await swarm.request("/v1/handhelds/h1/messages")).messages.some(({ data }) => data?.text === "Roof collapsed");
  await waitUntil("the handheld has the mayday", hasMayday, MAYDAY_LIMIT_MS);
});

// disableRetryTimeout keeps each retry of a cancellation running, however slow the host is. The page can still abort it.
function disableRetryTimeout(page) {
  return page.evaluate((timeoutMS) => {
    const { setTimeout } = window;
    window.setTimeout = (callback, delayMS) => (delayMS === timeoutMS ? 0 : setTimeout(callback, delayMS));
  }, CANCELLATION_TIMEOUT_MS);
}

// Fewer tabs suffice beside their long polls, but those free a connection whenever they end.
test("sends a mayday while six tabs repeat a refused cancellation", { todo: true }, async (context) => {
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
  await Promise.all(tabs.map(disableRetryTimeout));
  isCancelling = true;
  await pressAndConfirm(page, "I am safe");
  await waitUntil("each tab repeats the cancellation", () => requestCount >= 2 * TAB_COUNT);

  await sendMayday(page, "Roof collapsed");
  const hasMayday = async () => (await swarm.request("/v1/handhelds/h3/messages")).messages.some(({ data }) => data?.text === "Roof collapsed");
  await waitUntil("the handheld has the mayday", hasMayday, MAYDAY_LIMIT_MS);
});
