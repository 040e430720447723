// A real cluster, run by `hopwire dev`.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

const BINARY = process.env["HOPWIRE_BINARY"] ?? "hopwire";

export interface DevCluster {
  token: string;
  ca: string;
  nodes: { name: string; url: string; pid: number }[];
}

/** It stops when the test ends. */
export function devCluster(test: TestContext, ...flags: string[]): Promise<DevCluster> {
  return runIn(mkdtempSync(join(tmpdir(), "hopwire-")), test, flags);
}

/** One with TLS whose authority is an intermediate one. */
export function devClusterUnderARoot(test: TestContext): Promise<DevCluster> {
  const folder = mkdtempSync(join(tmpdir(), "hopwire-"));
  execFileSync(process.env["HOPWIRE_INTERMEDIATE"]!, [folder]);
  return runIn(folder, test, ["--tls", "--nodes", "3"]);
}

async function runIn(folder: string, test: TestContext, flags: string[]): Promise<DevCluster> {
  const dev = spawn(BINARY, ["dev", "--dir", folder, ...flags], { stdio: "ignore" });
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

/** Runs `hopwire` as the operator, and returns what it printed. */
export function operate({ nodes, token }: DevCluster, ...words: string[]): string {
  const env = {
    ...process.env,
    HOPWIRE_URL: nodes.map(({ url }) => url).join(),
    HOPWIRE_TOKEN: token,
  };
  return execFileSync(BINARY, words, { env, encoding: "utf8" });
}
