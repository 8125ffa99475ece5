// The rescuer page's use of the six connections that Chromium opens to one HTTP/1.1 server.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer, request as createRequest } from "node:http";
import { after, test } from "node:test";
import { expectCoverage, openRescuerPage, openTab, sendMayday } from "./browser.js";
import { getImagePath, startSwarm, waitUntil } from "./swarm.js";

const MAYDAY_LIMIT_MS = 5000;

const swarm = await startSwarm();
after(() => swarm.stop());

// startProxy forwards requests to the swarm. It answers no upload, so each keeps its connection, as on a slow link.
async function startProxy(context) {
  const proxy = { uploadCount: 0 };
  const server = createServer((request, response) => {
    if (request.method === "POST" && /\/(jobs|videos)\?/.test(request.url)) {
      proxy.uploadCount++;
      return;
    }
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
