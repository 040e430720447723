import { randomUUID } from "node:crypto";

import type {
  Committed,
  Change,
  Cut,
  Entry,
  Event,
  Fields,
  HopwireObject,
  Page,
  Queried,
  Returned,
  Search,
  StatementEntry,
  Transaction,
  Value,
} from "./answers.js";
import { Cluster } from "./cluster.js";
import { HopwireError, Rejected } from "./errors.js";
import { feed, type Feeding } from "./feed.js";
import { headerText, type Names, path } from "./http.js";
import { encode } from "./json.js";
import type { Options } from "./options.js";
import { Personal } from "./personal.js";
import type { ProgramSchema } from "./schemas.js";
import { watch, type Watching } from "./watch.js";

const PAGE = 1000;
const COMMITTED = ["outcome", "historyId", "result", "hops", "attempts"];
const OBJECT = ["id", "seq", "historyId", "fields", "at"];

export interface Span {
  after?: number | undefined;
  at?: Cut | undefined;
  from?: Cut | undefined;
  to?: Cut | undefined;
}

/**
 * A handle on a cluster. Make one and share it.
 *
 * Type arguments say what you expect of a program's values. They are not checked.
 */
export class Client {
  /** For storing, reading and erasing personal data. */
  readonly personal: Personal;
  readonly #cluster: Cluster;
  /** The places of new streams, while they are asked for. Later sends must come after those. */
  readonly #openings = new Set<Promise<string>>();

  constructor(options: Options = {}) {
    this.#cluster = new Cluster(options);
    this.personal = new Personal(this.#cluster);
  }

  /**
   * Runs a transaction at most once, resending it as needed.
   *
   * Throws `Refused`, `Rejected`, `Aborted` or `Unknown` unless it is saved. To be able to ask
   * again after a crash of your own, choose the `key` yourself and keep it. The cluster forgets a
   * key after its retention, 24 hours by default, unless the client has `keepKeys`. A send with a
   * forgotten key runs as a new one.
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
    if (this.#openings.size > 0) await Promise.allSettled(this.#openings);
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

  /**
   * Runs one of the program's queries at the cut `at`, or else now. It leaves no record.
   *
   * Throws `Refused` if the program says no.
   */
  async query<Result = Value>(
    object: string,
    query: string,
    args: Fields = {},
    { at }: { at?: Cut | undefined } = {},
  ): Promise<Queried<Result>> {
    const answer = (await this.#cluster.ask({
      method: "POST",
      path: path(["objects", object, "queries", query], { at }),
      headers: { "content-type": "application/json" },
      body: encode(args),
      isQuery: true,
      members: ["result", "at", "time"],
      names: { id: object },
    })) as Queried<Result>;
    return { ...returned(answer), at: answer.at, time: answer.time };
  }

  /**
   * The stored answer to a send; a refusal is thrown.
   *
   * Null if it has not settled so far, or its key is forgotten. Keys belong to their caller, so an
   * operator or auditor names the sender as `caller`, whose `role` is "member" unless given.
   */
  async receipt<Result = Value>(
    object: string,
    key: string,
    { caller, role }: { caller?: string | undefined; role?: string | undefined } = {},
  ): Promise<Committed<Result> | null> {
    const body = await this.#fetchUnlessAbsent<object>(
      path(["objects", object, "requests", key], { caller, role }),
      COMMITTED,
      { id: object, key },
    );
    return body && committed(body, key);
  }

  /** An object at the cut `at`, or else now. Null if it does not exist there. */
  async get<State = Fields>(
    object: string,
    { at }: { at?: Cut | undefined } = {},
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

  /**
   * An object's entries beyond the number `after`, up to the cut `at` or else to now.
   *
   * With `from` and `to`, only those between the two cuts.
   */
  async *history<State = Fields>(
    object: string,
    { after, at, from, to }: Span = {},
  ): AsyncIterable<Entry<State>> {
    do {
      const wanted = path(["objects", object, "history"], { after, at, from, to, limit: PAGE });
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
   * An object's entries, each with the amounts that it added to the tallies.
   *
   * With `from` and `to`, only those between the two cuts.
   */
  async *statement<State = Fields>(
    object: string,
    { order = "asc", ...span }: Span & { order?: "asc" | "desc" | undefined } = {},
  ): AsyncIterable<StatementEntry<State>> {
    type Page = { entries: StatementEntry<State>[]; at: string };
    for (let part = span; ;) {
      const query = { ...part, order, limit: PAGE };
      const wanted = path(["objects", object, "history", "changes"], query);
      const { entries, at } = await this.#fetch<Page>(wanted, ["entries", "at"], { id: object });
      const last = entries.at(-1);
      if (!last) return;
      yield* entries;
      part = { ...span, at, [order === "desc" ? "before" : "after"]: last.seq };
    }
  }

  /**
   * Every transaction beyond `after`, once and in order, up to `at` or else to now, unless it
   * is to `follow`.
   *
   * To go on later, give the last `historyId` that you dealt with. For auditors and operators.
   */
  async *feed(wanted: Feeding = {}): AsyncIterable<Transaction> {
    const at = wanted.at ?? (wanted.follow ? undefined : await this.now());
    yield* feed(this.#cluster, { ...wanted, at });
  }

  /** The objects of a kind at one cut, in order of id. For auditors and operators. */
  async *list<State = Fields>(
    kind: string,
    { at }: { at?: Cut | undefined } = {},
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

  /** One page of an index that the kind's program declares. */
  async page<State = Fields>(
    kind: string,
    index: string,
    { is, from, to, ...rest }: Search = {},
  ): Promise<Page<HopwireObject<State>>> {
    const [json, start, end] = [is ?? undefined, from, to].map((it) =>
      it === undefined ? it : encode(it),
    );
    const wanted = path(["kinds", kind, "objects"], {
      index,
      is: json,
      from: start,
      to: end,
      ...rest,
    });
    const { objects, next, at } = await this.#fetch<Page<HopwireObject<State>>>(wanted, [
      "objects",
      "next",
      "at",
    ]);
    return { objects: objects.map((listed) => ({ ...listed, at })), next, at };
  }

  /**
   * What each transaction changes of a member's objects of these kinds, once and in order.
   *
   * It reconnects by itself, and throws if it has made no progress when patience runs out.
   */
  watch<State = Fields>(
    kinds: readonly string[],
    options: Watching = {},
  ): AsyncIterable<Event<Change<State>>> {
    const start = options.after ?? this.#openNow();
    return watch(this.#cluster, kinds, start, options.member) as AsyncIterable<
      Event<Change<State>>
    >;
  }

  /** The programs in force, with their schemas. */
  async programs(): Promise<ProgramSchema[]> {
    return (await this.#fetch<{ programs: ProgramSchema[] }>(path(["programs"]), ["programs"]))
      .programs;
  }

  /** Closes the connections. Sends that are still open end as `Unknown`. */
  close(): void {
    this.#cluster.close();
  }

  #openNow(): Promise<string> {
    const opening = this.now();
    const end = (): boolean => this.#openings.delete(opening);
    this.#openings.add(opening);
    opening.then(end, end);
    return opening;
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
  const { historyId, committedAt, hops, attempts, ...rest } = body as Omit<
    Committed<Result>,
    "key"
  >;
  const dated = committedAt && { committedAt: new Date(committedAt) };
  return { key, historyId, ...dated, ...returned(rest), hops, attempts };
}

function returned<Result>({ result, resultType }: Returned<Result>): Returned<Result> {
  return resultType ? { result, resultType } : { result };
}
