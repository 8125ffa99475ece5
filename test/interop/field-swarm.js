// Runs field mode in a second network namespace, which this one reaches over a veth pair as a phone would.
// h0 and h1 are handhelds, h2 and h3 command posts. d0 has a mock autopilot.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { buildBinary, waitUntil } from "./swarm.js";

export const ORIGIN = { latitude: -6.16, longitude: 35.75 };
const HOST = "192.168.42.1";
const [DRONES, HANDHELDS] = [["d0", "d1", "d2"], ["h0", "h1", "h2", "h3"]];
const NETWORK_SCRIPT = `mkdir -p /run/netns && mount -t tmpfs none /run/netns && ip netns add swarm
  ip link add name wifi type veth peer name hotspot netns swarm
  ip link set wifi addrgenmode none # a link-local address appears after 1 to 2 s, and Chromium then aborts its requests
  ip address add 192.168.42.2/24 dev wifi && ip link set wifi up && ip link set lo up
  ip -n swarm address add ${HOST}/24 dev hotspot && ip -n swarm link set hotspot up && ip -n swarm link set lo up`;
// The mock sends the battery level that its first argument, a file, holds.
const AUTOPILOT_SCRIPT = `import pathlib, sys, time, field_autopilot
autopilot = field_autopilot.MockAutopilot("d0")
while True:
    autopilot.send_telemetry(100, battery_percent=int(pathlib.Path(sys.argv[1]).read_text() or -1))
    time.sleep(0.2)`;

const getRadioAddress = (id) => `127.0.0.1:${7000 + [...DRONES, ...HANDHELDS].indexOf(id)}`;
const getPort = (id) => 8470 + HANDHELDS.indexOf(id);

function getSettings(id) {
  const [listen, dronePeers] = [getRadioAddress(id), DRONES.map(getRadioAddress)];
  if (HANDHELDS.includes(id)) return { radio: { listen, access_peers: dronePeers }, api: { address: `${HOST}:${getPort(id)}` } };
  const location = id === "d0" ? { autopilot: { endpoint: "udpin:127.0.0.1:14501" } } : { position: ORIGIN };
  return { radio: { listen, mesh_peers: dronePeers, access_peers: HANDHELDS.map(getRadioAddress) }, ...location };
}

// extraSettings holds further keys of the configuration, by device. Such a device may start with a fault, since its peer is absent.
// prepareMission gets the operator's directory and a function that runs swarmnet there, before any device starts.
export async function startFieldSwarm(extraSettings = {}, prepareMission = () => {}) {
  const directory = mkdtempSync(join(tmpdir(), "swarmnet-field-"));
  const binary = buildBinary(directory);
  execFileSync("sh", ["-ec", NETWORK_SCRIPT]);
  const getOptions = (id) => ({ cwd: directory, env: { ...process.env, SWARMNET_PROFILE: join(directory, `${id}.profile`) } });
  const runCommand = (id, ...args) => execFileSync("ip", ["netns", "exec", "swarm", binary, ...args], { ...getOptions(id), encoding: "utf8" });
  const startProcess = (args, options) => spawn("ip", ["netns", "exec", "swarm", ...args], { ...options, stdio: "ignore" });
  runCommand("operator", "init", "--origin", `${ORIGIN.latitude},${ORIGIN.longitude}`, "--drones", "3", "--handhelds", "2", "--command-posts", "2");
  prepareMission(directory, (...args) => runCommand("operator", ...args));
  const startNode = (id) => {
    writeFileSync(join(directory, `${id}.yaml`), JSON.stringify({ id, data_directory: id, ...getSettings(id), ...extraSettings[id] }));
    return startProcess([binary, DRONES.includes(id) ? "drone" : "handhelds", "--config", `${id}.yaml`], getOptions(id));
  };
  const nodes = Object.fromEntries([...DRONES, ...HANDHELDS].map((id) => [id, startNode(id)]));
  const killProcess = (child) => child.kill("SIGKILL") && once(child, "exit");
  const awaitReady = (id) => waitUntil(`${id} is ready`, () => fetch(`http://${HOST}:${getPort(id)}/healthz`)
    .then(async (response) => response.ok || (id in extraSettings && (await response.json()).status === "faulty"), () => false));
  const setBatteryPercent = (percent) => writeFileSync(join(directory, "battery"), String(percent));
  setBatteryPercent(87);
  const autopilot = startProcess(["python3", "-B", "-c", AUTOPILOT_SCRIPT, join(directory, "battery")], { cwd: join(import.meta.dirname, "../independent") });
  for (const id of HANDHELDS) await awaitReady(id);
  return {
    directory, runCommand, startProcess, setBatteryPercent,
    getEndpoint: (id) => ({ url: `https://${HOST}:${getPort(id)}`, token: readFileSync(join(directory, id, "api.token"), "utf8").trim() }),
    signalDrones: (signal) => DRONES.forEach((id) => nodes[id].kill(signal)),
    signalNode: (id, signal) => nodes[id].kill(signal),
    killNode: (id) => killProcess(nodes[id]),
    // startHandheld does not wait for a drone.
    async startHandheld(id) {
      nodes[id] = startNode(id);
      await waitUntil(`${id} answers`, () => fetch(`http://${HOST}:${getPort(id)}/healthz`).then(() => true, () => false));
    },
    async restartWithEmptyDisk(id) {
      await killProcess(nodes[id]);
      for (const name of readdirSync(join(directory, id))) if (!name.endsWith(".pem")) rmSync(join(directory, id, name), { recursive: true });
      nodes[id] = startNode(id);
      await awaitReady(id);
    },
    async stop() {
      await Promise.all([...Object.values(nodes), autopilot].map(killProcess));
      rmSync(directory, { recursive: true });
    },
  };
}
