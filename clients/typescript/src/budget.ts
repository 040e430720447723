// How many requests that were told `overloaded` may be sent again.
//
// Pauses alone do not bound the load: while new requests keep coming and each old one is kept, the
// resends add up to many times what was asked. So they are paid for out of what succeeds.
//
// After a burst there are no new requests to pay for them. So resends also pay for each other, as
// in TCP's slow start, until they begin to queue or any request is refused again.

import { setTimeout as sleep } from "node:timers/promises";

const RESENDS_SAVED_MAX = 100;
const RESENDS_PER_SUCCESS = 0.1;
/** So that a client for which nothing succeeds still finds out when that changes. */
const RESENDS_PER_SECOND = 10;
const PAUSE_MIN_MS = 1_000;
/** Resends double with each round trip while the cluster has room, and halve while they queue. */
const RESENDS_PER_QUICK_RESEND = 2;
const RESENDS_PER_QUEUED_RESEND = 0.5;
/** A resend that takes this much longer than the quickest has queued. */
const QUEUEING_MS = 400;

export class ResendBudget {
  #resends = RESENDS_SAVED_MAX;
  #countedAt = performance.now();
  /** What resends have earned since the latest refusal. */
  #widening = { refusedAt: -Infinity, resends: 0, quickestMs: Infinity };

  /** For each request that the cluster had room for. */
  earn(): void {
    this.#resends += RESENDS_PER_SUCCESS;
  }

  /** For each resend that the cluster had room for. */
  widen(resentAt: number): void {
    const [widening, tookMs] = [this.#widening, performance.now() - resentAt];
    if (resentAt < widening.refusedAt) return;
    const quickestMs = (widening.quickestMs = Math.min(widening.quickestMs, tookMs));
    const hasQueued = tookMs > quickestMs + Math.max(QUEUEING_MS, quickestMs);
    widening.resends += hasQueued ? RESENDS_PER_QUEUED_RESEND : RESENDS_PER_QUICK_RESEND;
  }

  /** Waits as long as asked, and again until a resend is paid for. False if out of time. */
  async waitForTurn(askedMs: number, deadline: number): Promise<boolean> {
    this.#widening = { refusedAt: performance.now(), resends: 0, quickestMs: Infinity };
    const pauseMs = Math.max(askedMs, PAUSE_MIN_MS);
    while (performance.now() + pauseMs < deadline) {
      await sleep(pauseMs * (1 + Math.random() / 2));
      if (this.#spend()) return true;
    }
    return false;
  }

  #spend(): boolean {
    if (this.#widening.resends >= 1) {
      this.#widening.resends -= 1;
      return true;
    }
    const now = performance.now();
    const accrued = ((now - this.#countedAt) / 1_000) * RESENDS_PER_SECOND;
    this.#resends = Math.min(this.#resends + accrued, RESENDS_SAVED_MAX);
    this.#countedAt = now;
    if (this.#resends < 1) return false;
    this.#resends -= 1;
    return true;
  }
}
