import { randomUUID } from "node:crypto";

import type { Committed, Entry, Fields, HopwireObject, Transaction, Value } from "./answers.js";
import { Cluster } from "./cluster.js";
import { HopwireError, Rejected } from "./errors.js";
import { headerText, type Names, path } from "./http.js";
import { encode } from "./json.js";
import type { Options } from "./options.js";

const PAGE = 1000;
const COMMITTED = ["outcome", "historyId", "result", "hops", "attempts"];
const OBJECT = ["id", "seq", "historyId", "fields", "at"];

/**
 * A handle on a cluster. Make one and share it.
 *
 * Type arguments say what you expect of a program's values. They are not checked.
 */
export class Client {
  readonly #cluster: Cluster;

  constructor(options: Options = {}) {
    this.#cluster = new Cluster(options);
  }

  /**
   * Runs a transaction at most once, resending it as needed.
   *
   * Throws `Refused`, `Rejected`, `Aborted` or `Unknown` unless it is saved. To be able to ask
   * again after a crash of your own, choose the `key` yourself and keep it.
   */
  async send<Result = Value>(
    object: string,
    message: string,
    args: Fields = {},
    { key = randomUUID() }: { key?: string | undefined } = {},
  ): Promise<Committed<Result>> {
    const headers = {
      "idempotency-key": headerText("key", key),
      "content-type": "application/json",
    };
    const request = {
      path: path(["objects", object, message]),
      headers,
      body: encode(args),
      names: { id: object, key },
      message,
    };
    try {
      return committed(
        await this.#cluster.ask({ method: "POST", members: COMMITTED, ...request }),
        key,
      );
    } catch (failure) {
      if (failure instanceof HopwireError) failure.key = key;
      throw failure;
    }
  }

  /** The stored answer to a send; a refusal is thrown. Null if it has not settled so far. */
  async receipt<Result = Value>(object: string, key: string): Promise<Committed<Result> | null> {
    const body = await this.#fetchUnlessAbsent<object>(
      path(["objects", object, "requests", key]),
      COMMITTED,
      { id: object, key },
    );
    return body && committed(body, key);
  }

  /** An object at the cut `at`, or else now. Null if it does not exist there. */
  async get<State = Fields>(
    object: string,
    { at }: { at?: string | undefined } = {},
  ): Promise<HopwireObject<State> | null> {
    return this.#fetchUnlessAbsent(path(["objects", object], { at }), OBJECT, { id: object });
  }

  /** A history identifier that covers everything acknowledged before the call. */
  async now(): Promise<string> {
    return (await this.#fetch<{ historyId: string }>(path(["now"]), ["historyId"])).historyId;
  }

  /**
   * `kind:~MILLISECONDS-name`, dated by the cluster's clock. `name` may end in `@home`.
   *
   * It can be created only within an hour, so the cluster need not remember it for ever once it is
   * destroyed. Keep it with the key: a resend must name the same id.
   */
  async datedId(kind: string, name: string): Promise<string> {
    type Now = { milliseconds: number | bigint };
    const { milliseconds } = await this.#fetch<Now>(path(["now"]), ["milliseconds"]);
    return `${kind}:~${milliseconds}-${name}`;
  }

  /** An object's entries beyond the number `after`, up to the cut `at` or else to now. */
  async *history<State = Fields>(
    object: string,
    { after, at }: { after?: number | undefined; at?: string | undefined } = {},
  ): AsyncIterable<Entry<State>> {
    do {
      const wanted = path(["objects", object, "history"], { after, at, limit: PAGE });
      const page = await this.#fetch<{ entries: Entry<State>[]; at: string }>(
        wanted,
        ["entries", "at"],
        { id: object },
      );
      [after, at] = [page.entries.at(-1)?.seq, page.at];
      yield* page.entries;
    } while (after !== undefined);
  }

  /**
   * Every transaction beyond `after`, once and in order, up to `at` or else to now.
   *
   * To go on later, give the last `historyId` that you dealt with. For auditors and operators.
   */
  async *feed({
    after,
    at,
  }: { after?: string | undefined; at?: string | undefined } = {}): AsyncIterable<Transaction> {
    type Page = { transactions: Transaction[]; next: string; caughtUp: boolean };
    at ??= await this.now();
    for (;;) {
      const page: Page = await this.#fetch(path(["feed"], { after, at }), [
        "transactions",
        "next",
        "caughtUp",
      ]);
      yield* page.transactions;
      if (page.caughtUp) return;
      after = page.next;
    }
  }

  /** The objects of a kind at one cut, in order of id. For auditors and operators. */
  async *list<State = Fields>(
    kind: string,
    { at }: { at?: string | undefined } = {},
  ): AsyncIterable<HopwireObject<State>> {
    type Page = { objects: Omit<HopwireObject<State>, "at">[]; next: string | null; at: string };
    let after: string | undefined;
    do {
      const wanted = path(["kinds", kind, "objects"], { after, at, limit: PAGE });
      const page: Page = await this.#fetch(wanted, ["objects", "next", "at"]);
      [after, at] = [page.next ?? undefined, page.at];
      for (const listed of page.objects) yield { ...listed, at };
    } while (after !== undefined);
  }

  /** Closes the connections. Sends that are still open end as `Unknown`. */
  close(): void {
    this.#cluster.close();
  }

  async #fetch<Body>(path: string, members: string[], names: Names = {}): Promise<Body> {
    return (await this.#cluster.ask({ method: "GET", path, members, names })) as Body;
  }

  async #fetchUnlessAbsent<Body>(
    path: string,
    members: string[],
    names: Names,
  ): Promise<Body | null> {
    try {
      return await this.#fetch<Body>(path, members, names);
    } catch (failure) {
      // Any other 404, such as a misspelt route's, must not pass for absence.
      if (failure instanceof Rejected && failure.code === "not_found") return null;
      throw failure;
    }
  }
}

function committed<Result>(body: object, key: string): Committed<Result> {
  const { historyId, result, hops, attempts } = body as Omit<Committed<Result>, "key">;
  return { key, historyId, result, hops, attempts };
}
