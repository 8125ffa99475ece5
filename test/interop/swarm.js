// Builds swarmnet and runs `swarmnet up` for one test file. $TIMEOUT_MS bounds each wait.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";

const DRONE_COUNT = 6; // of the demo scenario
const STARTUP_TIMEOUT_MS = 120_000;
export const TIMEOUT_MS = Number(process.env.TIMEOUT_MS ?? 60_000);
export const [MAYDAY, SURVIVOR, MARKER, RESPONSE] = ["mayday", "survivor", "marker", "response"].map((name) => `application/vnd.swarmnet.${name}+json`);
export const getImagePath = (name) => join(import.meta.dirname, "../../internal/testbed/sampledata/synthetic", name);
// The center of person-24px.jpg, in base64.
export const crop = readFileSync(join(import.meta.dirname, "crop.jpg"), "base64");

// waitUntil returns the first truthy result of poll.
export async function waitUntil(description, poll, timeoutMS = TIMEOUT_MS) {
  for (const deadline = Date.now() + timeoutMS; Date.now() < deadline; await setTimeout(50)) {
    const result = await poll();
    if (result) return result;
  }
  throw new Error(`timeout after ${timeoutMS} ms: ${description}`);
}

// createGate returns a promise, and the function that resolves it.
export function createGate() {
  let open;
  return { opened: new Promise((resolve) => (open = resolve)), open };
}

export function buildBinary(directory) {
  const binary = join(directory, "swarmnet");
  execFileSync("go", ["build", "-o", binary, "../../cmd/swarmnet"], { cwd: import.meta.dirname, stdio: "inherit" });
  return binary;
}

export async function startSwarm({ scanCoreCount = 0, getArguments = (_directory) => [] } = {}) {
  const directory = mkdtempSync(join(tmpdir(), "swarmnet-interop-"));
  const binary = buildBinary(directory);
  const env = { ...process.env, SWARMNET_PROFILE: join(directory, "profile.json") };
  const child = spawn(binary, ["up", "--tak", `--scan-cores=${scanCoreCount}`, ...getArguments(directory)], { env, stdio: ["ignore", "pipe", "inherit"] });
  const exited = once(child, "exit");
  let output = "";
  child.stdout.on("data", (chunk) => (output += chunk));
  await waitUntil("swarmnet up is ready", () => output.includes("Ctrl-C") || child.exitCode !== null, STARTUP_TIMEOUT_MS);
  const [, url, token] = output.match(/(http:\S+)\/#token=(\w+)/);
  const request = async (path, body, method = body ? "POST" : "GET") => {
    const response = await fetch(url + path, { method, headers: { Authorization: `Bearer ${token}` }, body: body && JSON.stringify(body) });
    if (!response.ok) throw new Error(`${path}: ${await response.text()}`);
    return response.status === 204 ? null : response.json();
  };
  const listOpenIncidents = async (query = "") => (await request(`/v1/console/incidents?status=open&${query}`)).incidents;
  return {
    url, token, request, directory,
    awaitIncident: (query) => waitUntil(`the command post has ${query}`, async () => (await listOpenIncidents(query))[0]),
    async closeIncidents() {
      for (const { id } of await listOpenIncidents()) await request("/v1/console/responses", { incident: id, status: "closed" });
    },
    samplePath: output.match(/\S+sample\.tif/)[0],
    takPackagePaths: [...output.matchAll(/(\S+)\{atak,\S+/g)].map((match) => `${match[1]}atak.zip`),
    // deliverMessage returns once every recipient has message. The API also answers 202 when its wait expires.
    async deliverMessage(sender, message, waitSeconds = 50) {
      const { state, explanation } = await request(`/v1/handhelds/${sender}/messages?wait=${waitSeconds}s`, message);
      assert.equal(state, "delivered", `message from ${sender} is ${state} after ${waitSeconds} s, expected delivered: ${explanation}`);
    },
    // markInboxRead makes a page load only the latest entries, as it does of an inbox that was read before.
    async markInboxRead(handheld) {
      const { inbox_cursor } = await request(`/v1/handhelds/${handheld}`);
      await request(`/v1/handhelds/${handheld}/inbox?read_earlier=true&after=${inbox_cursor}`);
    },
    sendMayday: (sender, to, data) => request(`/v1/handhelds/${sender}/messages`, { to, content_type: MAYDAY, data }),
    async controlAllDrones(action) {
      for (let index = 0; index < DRONE_COUNT; index++) await request("/v1/console/testbed", { action, drone: `d${index}` });
    },
    async stop() {
      child.kill("SIGINT");
      await exited;
      rmSync(directory, { recursive: true });
    },
  };
}

/** Returns a file that shows a sample image straight below the camera. */
export function createAerialImage(name, latitude, heightM, longitude = 20, sampleName = "person-24px.jpg") {
  const image = readFileSync(getImagePath(sampleName));
  const segment = Buffer.from(`http://ns.adobe.com/xap/1.0/\0<rdf:RDF xmlns:rdf="rdf"><rdf:Description GpsLatitude="${latitude}" GpsLongitude="${longitude}" RelativeAltitude="${heightM}"
    FocalLengthIn35mmFormat="40" GimbalYawDegree="0" GimbalPitchDegree="-90" GimbalRollDegree="0"/></rdf:RDF>`);
  const header = Buffer.from([0xff, 0xd8, 0xff, 0xe1, (segment.length + 2) >> 8, (segment.length + 2) & 0xff]);
  return { name, mimeType: "image/jpeg", buffer: Buffer.concat([header, segment, image.subarray(2)]) };
}
