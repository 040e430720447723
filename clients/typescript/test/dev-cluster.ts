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
export async function devCluster(test: TestContext, ...flags: string[]): Promise<DevCluster> {
  const folder = mkdtempSync(join(tmpdir(), "hopwire-"));
  // An authority that is no root is the harder case.
  if (flags.includes("--tls")) execFileSync(process.env["HOPWIRE_INTERMEDIATE"]!, [folder]);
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
