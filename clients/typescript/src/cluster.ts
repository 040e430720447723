// Choosing a node, and trying again.

import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

import { ResendBudget } from "./budget.js";
import { Dates, type Tries } from "./dates.js";
import { chooseUrls, listsAny, type NodeList } from "./discovery.js";
import { Aborted, HopwireError, Refused, Rejected, Unknown } from "./errors.js";
import { headerText, isRead, type Request, success } from "./http.js";
import { Node } from "./node.js";
import type { Options } from "./options.js";

/** Round trips that differ by less than this are equal, so noise does not reorder a region. */
const NEAR_MS = 5;
/** Time for a node's own `unknown` to arrive, before the client stops listening. */
const GRACE_MS = 1_000;
/** With no other node to turn to, hanging up on a busy one gains nothing. */
const SILENCE_ALONE_MS = 12_000;
const SILENCE_MS = 1_000;
const DISCOVER_EVERY_MS = 5_000;
const HELD_MIN_MS = 1_000;
const PAUSE_FIRST_MS = 10;
const PAUSE_MAX_MS = 500;

type Attempt = { body: object } | { failure: HopwireError; waitMs: number };

export class Cluster {
  readonly #given: Node[];
  /** Those that it has discovered, and then the rest of those that it was given. */
  #nodes: Node[];
  readonly #ca: string | undefined;
  readonly #silenceMs: number;
  readonly #seed = randomUUID();
  /** Undefined until the cluster's list shows whether this client talks to its nodes directly. */
  #follows: boolean | undefined;
  /** A short-lived client would gain nothing from connections to further nodes. */
  readonly #followAt = performance.now() + DISCOVER_EVERY_MS;
  /** It runs while nothing is sent too, since every node that it knows may leave meanwhile. */
  #following: NodeJS.Timeout | undefined;
  readonly #headers: Record<string, string>;
  readonly #timeoutMs: number;
  readonly #patienceMs: number;
  readonly #budget = new ResendBudget();
  /** Apart from the sends' budget, which many waiting reads would otherwise use up. */
  readonly #budgetOfReceipts = new ResendBudget();
  /** A node pays even for a read that it refuses, so after one, new ones wait here. */
  #receiptsHeldUntil = -Infinity;
  readonly #dates = new Dates();
  /** The key of a send with no date is remembered for good. */
  readonly #isDating: boolean;
  #isClosed = false;

  constructor(options: Options) {
    const given = options.urls ?? variable("HOPWIRE_URL");
    const listed = typeof given === "string" ? given.split(",") : given;
    const urls = listed.map((url) => url.trim()).filter(Boolean);
    if (urls.length === 0) throw new TypeError("give the URL of at least one node");
    const caPath = options.ca ?? process.env["HOPWIRE_CA"]?.trim();
    this.#ca = caPath ? readFileSync(caPath, "utf8") : undefined;
    const isAlone = urls.length === 1 && !options.followNodes;
    this.#silenceMs = options.silenceMs ?? SILENCE_MS;
    const silenceMs = isAlone ? (options.silenceMs ?? SILENCE_ALONE_MS) : this.#silenceMs;
    this.#nodes = this.#given = urls.map((url) => new Node(url, this.#ca, silenceMs));
    this.#timeoutMs = options.timeoutMs ?? 5_000;
    this.#patienceMs = options.patienceMs ?? 30_000;
    this.#isDating = !options.keepKeys;
    const token = options.token ?? variable("HOPWIRE_TOKEN");
    this.#headers = {
      authorization: `Bearer ${headerText("token", token.trim())}`,
      "hopwire-timeout-ms": String(Math.ceil(this.#timeoutMs)),
    };
    this.#follows = options.followNodes ?? undefined;
    if (this.#follows) this.#follow();
  }

  /** Repeats a request until it has a lasting answer, or patience runs out. */
  async ask(request: Request): Promise<object> {
    const deadline = performance.now() + this.#patienceMs;
    let doubt: Unknown | undefined;
    let resentAt: number | undefined;
    const budget = this.#budgetOf(request);
    const heldMs = isReceipt(request) ? this.#receiptsHeldUntil - performance.now() : 0;
    if (heldMs > 0) {
      if (!(await budget.waitForTurn(heldMs, deadline))) {
        throw new Aborted("overloaded", "a node has just refused such a read; ask again later");
      }
      resentAt = performance.now();
    }
    const tries: Tries = { latest: 0 };
    for (let longest = PAUSE_FIRST_MS; ; longest = Math.min(longest * 2, PAUSE_MAX_MS)) {
      request.stream?.signal.throwIfAborted();
      let attempt = await this.#askOnce(request, tries);
      // A client that has been idle is told the time this way. After a doubt, patience comes first.
      if (isTooOld(attempt) && !doubt) attempt = await this.#askOnce(request, tries);
      if (request.stream?.hasAdvanced()) return {};
      if (resentAt !== undefined && !mayPass(attempt)) budget.widen(resentAt);
      if ("body" in attempt) return attempt.body;
      const { failure, waitMs } = attempt;
      if (failure instanceof Refused || failure.code === "index_too_large") throw failure;
      if (failure instanceof Unknown && !isRead(request)) {
        doubt = failure;
        tries.doubt ??= tries.latest;
      }
      if (isReceipt(request) && failure.code === "overloaded" && !failure.limit) {
        this.#receiptsHeldUntil = performance.now() + Math.max(waitMs, HELD_MIN_MS);
      }
      if (failure instanceof Rejected || this.#isClosed || performance.now() + waitMs >= deadline) {
        // A later abort or rejection says nothing of an earlier try that may yet commit.
        throw doubt ?? failure;
      }
      if (failure.code === "overloaded") {
        if (!(await budget.waitForTurn(waitMs, deadline))) throw doubt ?? failure;
        resentAt = performance.now();
        continue;
      }
      // Random, so that clients that failed together do not return together.
      await sleep(waitMs + Math.random() * Math.max(longest, waitMs / 2));
    }
  }

  close(): void {
    this.#isClosed = true;
    clearInterval(this.#following);
    for (const node of this.#nodes) node.close();
  }

  async #askOnce(request: Request, tries: Tries): Promise<Attempt> {
    let waitMs = 0;
    try {
      if (this.#isClosed) throw new Aborted("closed", "this client has been closed");
      if (this.#follows === undefined && performance.now() >= this.#followAt) this.#follow();
      this.#probe();
      const dates = this.#isDating && request.message !== undefined && this.#dates.headers(tries);
      const signed = { ...request, headers: { ...this.#headers, ...request.headers, ...dates } };
      const node = this.#bestNode();
      const response = await node.gatherer.exchange(signed, this.#timeoutMs + GRACE_MS);
      this.#dates.hear(response.time);
      if (request.stream?.failure) {
        const { failure } = request.stream;
        request.stream.failure = undefined;
        node.noteFailure();
        throw failure;
      }
      if (response.status < 500 && response.status !== 429) this.#budgetOf(request).earn();
      // A node in trouble speaks only for itself. Overload and contention are everywhere.
      if (response.status < 500 || this.#bestNode().standingFailure > -Infinity) {
        waitMs = response.retryAfterMs;
      }
      try {
        return { body: success(response, request) };
      } catch (failure) {
        if (failure instanceof Unknown) node.noteFailure();
        throw failure;
      }
    } catch (error) {
      const failure = error instanceof HopwireError ? error : new Unknown("no_answer", `${error}`);
      return { failure, waitMs };
    }
  }

  #budgetOf(request: Request): ResendBudget {
    return isReceipt(request) ? this.#budgetOfReceipts : this.#budget;
  }

  #probe(): void {
    if (this.#nodes.length === 1 && !this.#follows) return;
    for (const node of this.#nodes) void node.probeIfDue(this.#headers);
  }

  #follow(): void {
    if (this.#following) return;
    // If it fails, the nodes that it has will do until the next time.
    const discover = (): void => void this.#discover().catch(() => {});
    this.#following = setInterval(discover, DISCOVER_EVERY_MS).unref();
    discover();
  }

  async #discover(): Promise<void> {
    this.#probe();
    const request = { method: "GET", path: "/v1/nodes", headers: this.#headers } as const;
    const asked = this.#bestNode();
    const response = await asked.exchange(request, DISCOVER_EVERY_MS);
    const list = success(response, { ...request, members: ["nodes"] }) as NodeList;
    const given = this.#given.map(({ url }) => url);
    if (this.#follows === undefined && (this.#follows = listsAny(list, given))) {
      // Once measured, it is preferred to any new node until that has answered too.
      await asked.probeIfDue(this.#headers);
      asked.setSilence(this.#silenceMs);
    }
    if (this.#isClosed || !this.#follows) return clearInterval(this.#following);
    const before = this.#nodes;
    const chosen = chooseUrls(list, new URL(this.#given[0]!.url).protocol, this.#seed).map(
      (url) => before.find((node) => node.url === url) ?? new Node(url, this.#ca, this.#silenceMs),
    );
    this.#nodes = [...new Set([...chosen, ...this.#given])];
    for (const node of before.filter((node) => !this.#nodes.includes(node))) {
      // Its open requests have ended by then.
      setTimeout(() => node.close(), this.#timeoutMs + GRACE_MS).unref();
    }
  }

  /**
   * The first near node in good standing, or else the one that failed longest ago. A node that has
   * stepped aside passes on the requests that it does not want to the next.
   */
  #bestNode(): Node {
    const up = least(this.#nodes, (node) => Number(node.isDown));
    const fit = least(up, (node) => node.standingFailure);
    for (let left = fit; left.length > 0;) {
      const nearest = least(left, (node) => node.roundTripMs, NEAR_MS)[0]!;
      if (nearest.wantsAnother()) return nearest;
      left = left.filter((node) => node !== nearest);
    }
    return least(fit, (node) => -node.share)[0]!;
  }
}

function isReceipt({ names, message }: Request): boolean {
  return names?.key !== undefined && message === undefined;
}

function mayPass(attempt: Attempt): boolean {
  const failure = "failure" in attempt && attempt.failure;
  return failure instanceof Aborted || failure instanceof Unknown;
}

/** A program may refuse with the same code. */
function isTooOld(attempt: Attempt): boolean {
  const failure = "failure" in attempt && attempt.failure;
  return failure instanceof Aborted && failure.code === "too_old";
}

/** Those within `margin` of the lowest score, in their order. There is always one. */
function least(nodes: Node[], score: (node: Node) => number, margin = 0): Node[] {
  const scores = nodes.map(score);
  const limit = Math.min(...scores) + margin;
  return nodes.filter((_, place) => scores[place]! <= limit);
}

function variable(name: string): string {
  const value = process.env[name];
  if (!value) throw new TypeError(`give the client its urls and token, or set ${name}`);
  return value;
}
