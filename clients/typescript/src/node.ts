// One node, and what a client believes about it. A wrong belief costs time and no more.

import { Connection, STREAM_SILENCE_MS } from "./connection.js";
import { Aborted } from "./errors.js";
import { Gatherer } from "./gather.js";
import type { Request, Response } from "./http.js";

/** Other nodes are preferred for this long after one has failed, or has come back. */
const AVOIDED_MS = 2_000;
const PROBE_DOWN_MS = 500;
const PROBE_UP_MS = 30_000;
/** The first pays for the connection, and any may meet a busy moment, so the quickest counts. */
const ROUND_TRIPS_PER_PROBE = 3;
/** The percentage of its requests that a node gets, whatever it asks, so its answers stay fresh. */
const SHARE_MIN = 2;
const SHARE_BELIEVED_MS = 5_000;

export class Node {
  readonly url: string;
  readonly gatherer: Gatherer = new Gatherer(this);
  roundTripMs = Infinity;
  /**
   * Time alone does not clear this. Finding that a node is still silent is slow, so a probe pays
   * for it and no request does.
   */
  isDown = false;
  readonly #connect: (silenceMs: number) => Connection;
  #silenceMs: number;
  #connection: Connection | undefined;
  /** Each stream has a connection to itself, so that a quiet one is seldom pinged. */
  readonly #streams = new Set<Connection>();
  #failedAt = -Infinity;
  #probeAt = -Infinity;
  #share = { percent: 100, at: -Infinity };
  #probing: Promise<void> | undefined;
  #isClosed = false;

  constructor(url: string, ca: string | undefined, silenceMs: number) {
    if (!URL.canParse(url) || !/^https?:\/\/[^/]+\/?$/.test(url)) {
      throw new TypeError(`"${url}" is not a node's URL: write it as https://HOST:PORT`);
    }
    this.url = new URL(url).origin;
    const onShare = (percent: number) => (this.#share = { percent, at: performance.now() });
    this.#connect = (silence) => new Connection(url, ca, silence, onShare);
    this.#silenceMs = silenceMs;
  }

  /** When it failed, if another node is to be preferred. */
  get standingFailure(): number {
    const stands = this.isDown || performance.now() - this.#failedAt < AVOIDED_MS;
    return stands ? this.#failedAt : -Infinity;
  }

  /** The percentage of its usual requests that it wants. Under 100, it has stepped aside. */
  get share(): number {
    const { percent, at } = this.#share;
    return percent < 100 && performance.now() - at < SHARE_BELIEVED_MS ? percent : 100;
  }

  /** True at random, as often as it has asked. */
  wantsAnother(): boolean {
    return Math.random() * 100 < Math.max(this.share, SHARE_MIN);
  }

  async exchange(request: Request, waitMs: number): Promise<Response> {
    // A send may have waited for company since.
    if (this.#isClosed) throw new Aborted("closed", "this client has been closed");
    const connection = request.stream ? this.#connect(STREAM_SILENCE_MS) : this.#shared();
    const hangUp = (): void => connection.close();
    const signal = request.stream?.signal;
    signal?.addEventListener("abort", hangUp);
    if (signal) this.#streams.add(connection);
    try {
      const response = await connection.exchange(request, waitMs);
      if (response.status >= 500) this.noteFailure();
      return response;
    } catch (failure) {
      if (!signal?.aborted) this.#handleSilence();
      throw failure;
    } finally {
      signal?.removeEventListener("abort", hangUp);
      if (this.#streams.delete(connection)) hangUp();
    }
  }

  noteFailure(): void {
    this.#failedAt = performance.now();
  }

  setSilence(silenceMs: number): void {
    this.#silenceMs = silenceMs;
    this.#connection?.setSilence(silenceMs);
  }

  /** Returns the probe that is under way, if any. It never fails. */
  probeIfDue(headers: Record<string, string>): Promise<void> | undefined {
    if (performance.now() < this.#probeAt) return this.#probing;
    return (this.#probing ??= this.#measure({ method: "GET", path: "/readyz", headers })
      .catch(() => this.#handleSilence())
      .finally(() => (this.#probing = undefined)));
  }

  close(): void {
    this.#isClosed = true;
    for (const connection of [this.#connection, ...this.#streams]) connection?.close();
  }

  #shared(): Connection {
    if (this.#connection?.isClosed) this.#connection = undefined;
    return (this.#connection ??= this.#connect(this.#silenceMs));
  }

  async #measure(probe: Request): Promise<void> {
    let quickest = Infinity;
    for (let trip = 0; trip < ROUND_TRIPS_PER_PROBE && !this.#isClosed; trip++) {
      const began = performance.now();
      const { status } = await this.exchange(probe, this.#silenceMs);
      if (status !== 200) return this.#handleSilence();
      quickest = Math.min(quickest, performance.now() - began);
    }
    if (this.isDown) this.#failedAt = performance.now();
    this.isDown = false;
    this.roundTripMs = quickest;
    this.#probeAt = performance.now() + PROBE_UP_MS;
  }

  #handleSilence(): void {
    this.isDown = true;
    this.#failedAt = performance.now();
    this.#probeAt = this.#failedAt + PROBE_DOWN_MS;
  }
}
