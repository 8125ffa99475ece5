// Field mode against the real programs that it reads from: mediamtx as a camera, and gpsd. field.test.js runs it.

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { join } from "node:path";
import { after, test } from "node:test";
import { startFieldSwarm } from "./field-swarm.js";
import { getImagePath, waitUntil } from "./swarm.js";

const STREAM_URL = "rtsp://127.0.0.1:8554/thermal";
execFileSync("sh", ["-c", "command -v mediamtx && command -v gpsd"]);
const swarm = await startFieldSwarm({ d1: { camera: STREAM_URL }, h1: { gpsd: "127.0.0.1:2947" } });
after(() => swarm.stop());

function startPeer(context, ...args) {
  const child = swarm.startProcess(args, { cwd: swarm.directory });
  context.after(() => child.kill("SIGKILL"));
}

function formatSentences(hasFix) {
  const [, year, month, day, ...clock] = new Date().toISOString().match(/(\d\d)-(\d\d)-(\d\d)T(\d\d):(\d\d):(\d\d)/);
  const [time, position] = [`${clock.join("")}.00`, hasFix ? "0609.6600,S,03545.1200,E" : ",,,"];
  return [
    `GPRMC,${time},${hasFix ? "A" : "V"},${position},0.0,0.0,${day}${month}${year},,,${hasFix ? "A" : "N"}`,
    `GPGGA,${time},${position},${hasFix ? 1 : 0},08,1.0,1100.0,M,-20.0,M,,`,
    `GPGSA,A,${hasFix ? 3 : 1},,,,,,,,,,,,,1.0,1.0,1.0`,
  ].map((body) => `$${body}*${Buffer.from(body).reduce((sum, byte) => sum ^ byte).toString(16).toUpperCase().padStart(2, "0")}\r\n`).join("");
}

test("a handheld takes its position from gpsd, and drops it with the fix", async (context) => {
  let hasFix = true;
  const receiver = createServer((connection) => {
    const timer = setInterval(() => connection.write(formatSentences(hasFix)), 1000);
    connection.on("error", () => {}).on("close", () => clearInterval(timer)).resume();
  }).listen(4001, "192.168.42.2");
  context.after(() => receiver.close());
  await once(receiver, "listening");
  startPeer(context, "gpsd", "-N", "-n", "-b", "tcp://192.168.42.2:4001");
  const hasPosition = () => swarm.runCommand("h1", "status").includes("-6.16100, 35.75200");
  await waitUntil("h1 has the position", hasPosition);
  hasFix = false;
  await waitUntil("h1 has dropped the position", () => !hasPosition());
});

test("a drone reports a person in an H.264 stream of mediamtx, which starts after it", async (context) => {
  const settings = { rtspAddress: "127.0.0.1:8554", rtmp: false, hls: false, webrtc: false, srt: false, paths: { thermal: {
    runOnInit: `ffmpeg -nostdin -re -loop 1 -framerate 5 -i ${getImagePath("person-24px.jpg")} -pix_fmt yuv420p -threads 1 -c:v libx264 -preset veryfast -tune zerolatency -g 5 -f rtsp -rtsp_transport tcp ${STREAM_URL}`,
    runOnInitRestart: true,
  } } };
  writeFileSync(join(swarm.directory, "mediamtx.yml"), JSON.stringify(settings));
  startPeer(context, "mediamtx", "mediamtx.yml");
  await waitUntil("the command post has a finding of the camera", () => /d1 camera.*(survivor|person)/i.test(swarm.runCommand("h2", "inbox")));
});
