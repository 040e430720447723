// Choosing a node, and trying again.

import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

import { ResendBudget } from "./budget.js";
import { Dates, type Tries } from "./dates.js";
import { chooseUrls, type NodeList } from "./discovery.js";
import { Aborted, HopwireError, Refused, Rejected, Unknown } from "./errors.js";
import { headerText, type Request, success } from "./http.js";
import { Node } from "./node.js";
import type { Options } from "./options.js";

/** Round trips that differ by less than this are equal, so noise does not reorder a region. */
const NEAR_MS = 5;
/** Time for a node's own `unknown` to arrive, before the client stops listening. */
const GRACE_MS = 1_000;
/** With no other node to turn to, hanging up on a busy one gains nothing. */
const SILENCE_ALONE_MS = 12_000;
const DISCOVER_EVERY_MS = 5_000;
const PAUSE_FIRST_MS = 10;
const PAUSE_MAX_MS = 500;

type Attempt = { body: object } | { failure: HopwireError; waitMs: number };

export class Cluster {
  readonly #given: Node[];
  /** Those that it has discovered, and then the rest of those that it was given. */
  #nodes: Node[];
  readonly #newNode: (url: string) => Node;
  readonly #seed = randomUUID();
  /** It runs while nothing is sent too, since every node that it knows may leave meanwhile. */
  readonly #following: NodeJS.Timeout | undefined;
  readonly #headers: Record<string, string>;
  readonly #timeoutMs: number;
  readonly #patienceMs: number;
  readonly #budget = new ResendBudget();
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
    const ca = caPath ? readFileSync(caPath, "utf8") : undefined;
    const isAlone = urls.length === 1 && !options.followNodes;
    const silenceMs = options.silenceMs ?? (isAlone ? SILENCE_ALONE_MS : 1_000);
    this.#newNode = (url) => new Node(url.trim(), ca, silenceMs);
    this.#nodes = this.#given = urls.map(this.#newNode);
    this.#timeoutMs = options.timeoutMs ?? 5_000;
    this.#patienceMs = options.patienceMs ?? 30_000;
    this.#isDating = !options.keepKeys;
    const token = options.token ?? variable("HOPWIRE_TOKEN");
    this.#headers = {
      authorization: `Bearer ${headerText("token", token.trim())}`,
      "hopwire-timeout-ms": String(Math.ceil(this.#timeoutMs)),
    };
    if (!options.followNodes) return;
    // If it fails, the nodes that it has will do until the next time.
    const follow = (): void => void this.#discover().catch(() => {});
    this.#following = setInterval(follow, DISCOVER_EVERY_MS).unref();
    follow();
  }

  /** Repeats a request until it has a lasting answer, or patience runs out. */
  async ask(request: Request): Promise<object> {
    const deadline = performance.now() + this.#patienceMs;
    let doubt: Unknown | undefined;
    let resentAt: number | undefined;
    const tries: Tries = { latest: 0 };
    for (let longest = PAUSE_FIRST_MS; ; longest = Math.min(longest * 2, PAUSE_MAX_MS)) {
      request.stream?.signal.throwIfAborted();
      let attempt = await this.#askOnce(request, tries);
      // A client that has been idle is told the time this way. After a doubt, patience comes first.
      if (isTooOld(attempt) && !doubt) attempt = await this.#askOnce(request, tries);
      if (request.stream?.hasAdvanced()) return {};
      if (resentAt !== undefined && !mayPass(attempt)) this.#budget.widen(resentAt);
      if ("body" in attempt) return attempt.body;
      const { failure, waitMs } = attempt;
      if (failure instanceof Refused || failure.code === "index_too_large") throw failure;
      if (failure instanceof Unknown && request.message !== undefined) {
        doubt = failure;
        tries.doubt ??= tries.latest;
      }
      if (failure instanceof Rejected || this.#isClosed || performance.now() + waitMs >= deadline) {
        // A later abort or rejection says nothing of an earlier send that may yet commit.
        throw doubt ?? failure;
      }
      if (failure.code === "overloaded") {
        if (!(await this.#budget.waitForTurn(waitMs, deadline))) throw doubt ?? failure;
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
      if (this.#nodes.length > 1 || this.#following) this.#probe();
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
      if (response.status < 500 && response.status !== 429) this.#budget.earn();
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

  #probe(): void {
    for (const node of this.#nodes) node.probeIfDue(this.#headers);
  }

  async #discover(): Promise<void> {
    this.#probe();
    const request = { method: "GET", path: "/v1/nodes", headers: this.#headers } as const;
    const response = await this.#bestNode().exchange(request, DISCOVER_EVERY_MS);
    const list = success(response, { ...request, members: ["nodes"] }) as NodeList;
    if (this.#isClosed) return;
    const before = this.#nodes;
    const chosen = chooseUrls(list, new URL(this.#given[0]!.url).protocol, this.#seed).map(
      (url) => before.find((node) => node.url === url) ?? this.#newNode(url),
    );
    this.#nodes = [...new Set([...chosen, ...this.#given])];
    for (const node of before.filter((node) => !this.#nodes.includes(node))) {
      // Its open requests have ended by then.
      setTimeout(() => node.close(), this.#timeoutMs + GRACE_MS).unref();
    }
  }

  /** The first near node in good standing, or else the one that failed longest ago. */
  #bestNode(): Node {
    const up = least(this.#nodes, (node) => Number(node.isDown));
    const fit = least(up, (node) => node.standingFailure);
    return least(fit, (node) => node.roundTripMs, NEAR_MS)[0]!;
  }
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
