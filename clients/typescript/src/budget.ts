// How many requests that were told `overloaded` may be sent again.
//
// Pauses alone do not bound the load: while new requests keep coming and each old one is kept, the
// resends add up to many times what was asked. So they are paid for out of what succeeds.

import { setTimeout as sleep } from "node:timers/promises";

const RESENDS_SAVED_MAX = 100;
const RESENDS_PER_SUCCESS = 0.1;
/** So that a client for which nothing succeeds still finds out when that changes. */
const RESENDS_PER_SECOND = 10;
const PAUSE_MIN_MS = 1_000;

export class ResendBudget {
  #resends = RESENDS_SAVED_MAX;
  #countedAt = performance.now();

  /** For each request that the cluster had room for. */
  earn(): void {
    this.#resends += RESENDS_PER_SUCCESS;
  }

  /** Waits as long as asked, and again until a resend is paid for. False if out of time. */
  async waitForTurn(askedMs: number, deadline: number): Promise<boolean> {
    const pauseMs = Math.max(askedMs, PAUSE_MIN_MS);
    while (performance.now() + pauseMs < deadline) {
      await sleep(pauseMs * (1 + Math.random() / 2));
      if (this.#spend()) return true;
    }
    return false;
  }

  #spend(): boolean {
    const now = performance.now();
    const accrued = ((now - this.#countedAt) / 1_000) * RESENDS_PER_SECOND;
    this.#resends = Math.min(this.#resends + accrued, RESENDS_SAVED_MAX);
    this.#countedAt = now;
    if (this.#resends < 1) return false;
    this.#resends -= 1;
    return true;
  }
}
