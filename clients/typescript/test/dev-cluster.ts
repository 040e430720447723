// A real cluster, run by `hopwire dev`.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

export interface DevCluster {
  token: string;
  ca: string;
  nodes: { name: string; url: string; pid: number }[];
}

/** It stops when the test ends. */
export async function devCluster(test: TestContext, ...flags: string[]): Promise<DevCluster> {
  const folder = mkdtempSync(join(tmpdir(), "hopwire-"));
  const binary = process.env["HOPWIRE_BINARY"] ?? "hopwire";
  const dev = spawn(binary, ["dev", "--dir", folder, ...flags], { stdio: "ignore" });
  const exited = once(dev, "exit");
  test.after(async () => {
    dev.kill();
    await exited;
    rmSync(folder, { recursive: true });
  });
  const manifest = join(folder, "dev.json");
  while (!existsSync(manifest)) {
    assert.equal(dev.exitCode, null, "`hopwire dev` has stopped");
    await sleep(100);
  }
  return JSON.parse(readFileSync(manifest, "utf8"));
}
