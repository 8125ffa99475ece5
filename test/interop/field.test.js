// Runs field-mode.js, field-map.js and field-peers.js in new network, mount and PID namespaces, so that they may use addresses outside loopback.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";

const NAMESPACES = ["--net", "--pid", "--fork", "--kill-child", "--mount-proc"];
const probe = spawnSync("unshare", [...NAMESPACES, "sh", "-c", "ip link add name first type veth peer name second && command -v certutil && command -v zbarimg"]);

function runInNamespaces(file) {
  const env = { ...process.env, NODE_TEST_CONTEXT: undefined };
  const { status, stdout, stderr } = spawnSync("unshare", [...NAMESPACES, process.execPath, "--test", file], { cwd: import.meta.dirname, env, encoding: "utf8" });
  assert.equal(status, 0, stdout + stderr);
}

const skip = probe.status !== 0 && "needs root, iproute2, certutil and zbarimg";
test("field mode serves phones and command posts over HTTPS", { skip }, () => runInNamespaces("field-mode.js"));
test("field mode shows an exported map, and keeps hazards and tasks through a partition and a crash", { skip }, () => runInNamespaces("field-map.js"));
test("field mode works with mediamtx and gpsd, which must be installed", { skip }, () => runInNamespaces("field-peers.js"));
