// Third-party clients against a running swarm: node-cot and node-tak for the TAK gateway, eventsource for the inbox stream.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { basename, join } from "node:path";
import { after, test } from "node:test";
import { connect } from "node:tls";
import CoT, { DataPackage, DirectChat } from "@tak-ps/node-cot";
import TAK from "@tak-ps/node-tak";
import { EventSource } from "eventsource";
import { getImagePath, startSwarm, waitUntil } from "./swarm.js";

const swarm = await startSwarm();
after(() => swarm.stop());

const createPoint = (id, properties) => CoT.from_geojson({ id, type: "Feature", properties, geometry: { type: "Point", coordinates: [20.25, 10.5, 0] } });

// readConnectionOptions returns the TLS options that the preferences of a data package describe.
async function readConnectionOptions(packagePath) {
  const dataPackage = await DataPackage.parse(packagePath, { cleanup: false });
  const readEntry = (name) => readFileSync(join(dataPackage.path, "raw", basename(name)));
  const preferences = String(readEntry(dataPackage.contents.map((content) => content._attributes.zipEntry).find((name) => name.endsWith(".pref"))));
  const getPreference = (key) => preferences.match(`key="${key}0"[^>]*>([^<]*)`)[1];
  const [host, port] = getPreference("connectString").split(":");
  const options = { host, port, pfx: readEntry(getPreference("certificateLocation")), passphrase: getPreference("clientPassword") };
  await dataPackage.destroy();
  return options;
}

// connectDevice parses every received event with node-cot, which validates it against its schema.
async function connectDevice(context, packagePath, uid) {
  const socket = connect(await readConnectionOptions(packagePath)).setEncoding("utf8");
  context.after(() => socket.destroy());
  const features = [];
  let buffer = "";
  socket.on("data", (chunk) => {
    const parts = (buffer + chunk).split("</event>");
    buffer = parts.pop();
    features.push(...parts.map((part) => new CoT(`${part}</event>`).to_geojson()));
  });
  const send = (event) => socket.write(event.to_xml());
  send(createPoint(uid, { type: "a-f-G-U-C", callsign: uid, contact: { endpoint: "*:-1:stcp" }, group: { name: "Teal", role: "Team Member" } }));
  const expect = (type, isMatch = () => true) => waitUntil(`${uid} receives ${type}`, () => features.find((feature) => feature.properties.type === type && isMatch(feature)));
  return { send, expect };
}

test("node-cot exchanges positions, chat, markers and emergencies", async (context) => {
  const first = await connectDevice(context, swarm.takPackagePaths[0], "first");
  first.send(CoT.ping());
  await first.expect("t-x-c-t-r"); // the gateway now has the team color in which it announces the second device
  const second = await connectDevice(context, swarm.takPackagePaths[1], "second");

  const peer = await first.expect("a-f-G-U-C", ({ id, geometry }) => id === "swarmnet-h1" && Math.abs(geometry.coordinates[1] - 10.5) < 1e-4);
  assert.equal(peer.properties.group.name, "Teal");

  const message = `<b>"two" & 'three'</b> é 救`;
  first.send(new DirectChat({ from: { uid: "first", callsign: "first" }, to: { uid: peer.id, callsign: peer.properties.callsign }, messageId: "m1", message }));
  const { properties } = await second.expect("b-t-f");
  assert.deepEqual([properties.remarks, properties.chat.id], [message, "second"]);
  assert.equal((await first.expect("b-t-f-d")).id, "m1");

  first.send(createPoint("well", { type: "b-m-p-s-m", callsign: "Well", remarks: "drinkable" }));
  const marker = await second.expect("b-m-p-s-m", ({ id }) => id === "well");
  assert.deepEqual([marker.properties.callsign, marker.properties.remarks, marker.geometry.coordinates.slice(0, 2)], ["Well", "drinkable", [20.25, 10.5]]);
  const scan = { method: "POST", headers: { Authorization: `Bearer ${swarm.token}` }, body: readFileSync(getImagePath("person-24px.jpg")) };
  assert.ok((await fetch(`${swarm.url}/v1/handhelds/h0/jobs?allow_late=true`, scan)).ok);
  await second.expect("b-m-p-s-m", ({ id }) => id.startsWith("survivor-"));
  await swarm.request("/v1/handhelds/h0/messages", { to: ["h1"], content_type: "application/vnd.swarmnet.marker+json", data: { uid: "well", deleted: true } });
  await second.expect("t-x-d-d");

  for (const type of ["b-a-o-tbl", "b-a-o-can"]) {
    first.send(createPoint("first-9-1-1", { type }));
    assert.equal((await second.expect(type)).id, "swarmnet-h0-9-1-1");
  }
});

test("node-tak connects with a data package's certificate, and exchanges chat with the API", async (context) => {
  const { host, port, pfx, passphrase } = await readConnectionOptions(swarm.takPackagePaths[1]);
  const pem = execFileSync("openssl", ["pkcs12", "-legacy", "-nodes", "-passin", `pass:${passphrase}`], { input: pfx });
  const client = await TAK.connect("third", new URL(`ssl://${host}:${port}`), { cert: pem, key: pem });
  context.after(() => client.destroy());
  const remarks = [];
  client.on("cot", (event) => remarks.push(event.to_geojson().properties.remarks));
  await once(client, "ping");

  client.write([new DirectChat({ from: { uid: "third", callsign: "third" }, to: { uid: "swarmnet-h14", callsign: "h14" }, messageId: "m2", message: "from node-tak" })]);
  await waitUntil("h14 has the chat", async () => (await swarm.request("/v1/handhelds/h14/inbox")).deliveries.some(({ text }) => text === "from node-tak"));
  await swarm.deliverMessage("h14", { to: ["h1"], text: "to node-tak" }, 30);
  await waitUntil("node-tak has the answer", () => remarks.includes("to node-tak"));
});

test("eventsource resumes the inbox without loss or repetition", async (context) => {
  const send = (text) => swarm.deliverMessage("h0", { to: ["h15"], text }, 30);
  let streamBody;
  const source = new EventSource(`${swarm.url}/v1/handhelds/h15/inbox/events?tail=1`, {
    async fetch(url, options) {
      const response = await fetch(url, { ...options, headers: { ...options.headers, Authorization: `Bearer ${swarm.token}` } });
      return new Response(response.body.pipeThrough(new TransformStream({ start: (controller) => (streamBody = controller) })), response);
    },
  });
  context.after(() => source.close());
  const texts = [];
  source.onmessage = ({ data }) => texts.push(...[JSON.parse(data).text ?? []].flat());
  await waitUntil("the stream is open", () => source.readyState === EventSource.OPEN);
  await send("one\r\n\r\nid: 1");
  await waitUntil("the first message arrives", () => texts.length === 1);
  streamBody.terminate();
  await send("two");
  await send("three");
  await waitUntil("the stream resumes", () => texts.length >= 3);
  assert.deepEqual(texts, ["one\r\n\r\nid: 1", "two", "three"]);
});

test("node-cot exchanges polygons with the command post, and shows a task until its release", async (context) => {
  const [first, second] = [await connectDevice(context, swarm.takPackagePaths[0], "painter"), await connectDevice(context, swarm.takPackagePaths[1], "searcher")];
  const ring = [[29.5, -1.5], [29.51, -1.5], [29.51, -1.49], [29.5, -1.5]];
  const isRing = ({ geometry }) => geometry.type === "Polygon" && String(geometry.coordinates[0].map((corner) => corner.slice(0, 2))) === String(ring);
  first.send(CoT.from_geojson({ id: "ridge", type: "Feature", properties: { callsign: "Ridge" }, geometry: { type: "Polygon", coordinates: [ring] } }));
  await second.expect("u-d-f", (feature) => feature.id === "ridge" && feature.properties.callsign === "Ridge" && isRing(feature));
  const sector = await swarm.awaitIncident("kind=sector");
  assert.deepEqual([sector.name, sector.marker.outline], ["Ridge", ring.slice(0, 3)]);

  const task = await swarm.request("/v1/console/tasks", { incident: sector.id, assignee: "h1", text: "From the top" });
  const shown = await second.expect("u-d-f", (feature) => feature.id === `task-${task.id}` && isRing(feature));
  assert.deepEqual([shown.properties.callsign, shown.properties.remarks, shown.properties.stroke], ["Task: Sector Ridge", "From the top", "#FF00FF"]);
  await swarm.request(`/v1/console/tasks/${task.id}`, { state: "released" });
  await second.expect("t-x-d-d", ({ id }) => id === shown.id);
  await swarm.request(`/v1/console/sectors?id=${sector.id}`, undefined, "DELETE");
  for (const device of [first, second]) await device.expect("t-x-d-d", ({ id }) => id === "ridge");
});
