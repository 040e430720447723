// A client that has a program's types, and gives its values as the program has them.

import { randomUUID } from "node:crypto";

import type { Committed, Entry, Event, Fields, HopwireObject, Page, Queried } from "./answers.js";
import { Client, type Span } from "./client.js";
import type { Program } from "./declared.js";
import { HopwireError } from "./errors.js";
import type { Options } from "./options.js";
import type {
  ArgsAnd,
  Change,
  Id,
  IndexName,
  KindName,
  KindOf,
  Message,
  Query,
  Search,
  Send,
  State,
  Watched,
} from "./program.js";
import { Schemas } from "./schemas.js";
import { revive } from "./values.js";
import type { Watching } from "./watch.js";

/** How one of many sends ended. Each outcome but the first means what that error does. */
export type Answer =
  | ({ outcome: "committed" } & Committed<unknown>)
  | { outcome: Failure; key: string; code: string; message: string };

type Failure = "refused" | "rejected" | "aborted" | "unknown";
type Typed<P extends Program, K extends string> = HopwireObject<State<P, K>> & { id: Id<K> };
type Keyed = Parameters<Client["send"]>[3];
type At = Parameters<Client["get"]>[1];
type AnySend = { object: string; message: string; arguments?: unknown; key?: string | undefined };

/**
 * `P` is `typeof` the program's module, or of the file that `hopwire generate` wrote. Import that
 * with `import type`: values are decoded by the schema that the cluster gives.
 */
export function connect<P extends Program>(options: Options = {}): TypedClient<P> {
  return new TypedClient(new Client(options));
}

/** Its calls behave and fail as those of `Client` do. */
export class TypedClient<P extends Program> {
  /** For the calls that need no types. It has the same connections. */
  readonly untyped: Client;
  /** For storing, reading and erasing personal data. */
  readonly personal: Client["personal"];
  readonly #schemas: Schemas;

  constructor(client: Client) {
    this.untyped = client;
    this.personal = client.personal;
    this.#schemas = new Schemas(client);
  }

  send<I extends Id<KindName<P>>, Name extends Message<P, KindOf<I>>["name"]>(
    object: I,
    message: Name,
    ...[args, options]: NoInfer<ArgsAnd<Message<P, KindOf<I>, Name>["args"], Keyed>>
  ): Promise<Committed<Message<P, KindOf<I>, Name>["result"]>> {
    return this.#send({ object, message, arguments: args, key: options?.key });
  }

  /** Separate transactions, which run in no order. The answers are in the order given. */
  sendMany(sends: readonly Send<P>[]): Promise<Answer[]> {
    const settle = async ({ key = randomUUID(), ...send }: AnySend): Promise<Answer> => {
      try {
        return { outcome: "committed", ...(await this.#send({ ...send, key })) };
      } catch (error) {
        // Any other error is of a key or of arguments that could not be sent.
        const { name, code, message } =
          error instanceof HopwireError
            ? error
            : { name: "Rejected", code: "invalid_request", message: `${error}` };
        return { outcome: name.toLowerCase() as Failure, key, code, message };
      }
    };
    return Promise.all((sends as readonly AnySend[]).map(settle));
  }

  async query<I extends Id<KindName<P>>, Name extends Query<P, KindOf<I>>["name"]>(
    object: I,
    query: Name,
    ...[args, options]: NoInfer<ArgsAnd<Query<P, KindOf<I>, Name>["args"], At>>
  ): Promise<Queried<Query<P, KindOf<I>, Name>["result"]>> {
    return withResult(await this.untyped.query(object, query, args as Fields, options));
  }

  async get<I extends Id<KindName<P>>>(
    object: I,
    options?: At,
  ): Promise<Typed<P, KindOf<I>> | null> {
    const found = await this.untyped.get(object, options);
    return found && this.#withFields(kindOf(object), found);
  }

  async *history<I extends Id<KindName<P>>>(
    object: I,
    options?: Span,
  ): AsyncIterable<Entry<State<P, KindOf<I>>>> {
    for await (const entry of this.untyped.history(object, options)) {
      yield this.#withFields<Entry<State<P, KindOf<I>>>>(kindOf(object), entry);
    }
  }

  async *list<K extends KindName<P>>(kind: K, options?: At): AsyncIterable<Typed<P, K>> {
    for await (const found of this.untyped.list(kind, options))
      yield this.#withFields<Typed<P, K>>(kind, found);
  }

  async page<K extends KindName<P>, Index extends IndexName<P, K>>(
    kind: K,
    index: Index,
    search: NoInfer<Search<P, K, Index>>,
  ): Promise<Page<Typed<P, K>>> {
    const page = await this.untyped.page(kind, index, search);
    const objects = page.objects.map((found) => this.#withFields<Typed<P, K>>(kind, found));
    return { ...page, objects: await Promise.all(objects) };
  }

  watch<K extends Watched<P>>(
    kinds: readonly K[],
    options?: Watching,
  ): AsyncIterable<Event<Change<P, K>>> {
    return this.#withKinds<K>(this.untyped.watch(kinds, options));
  }

  async *#withKinds<K extends Watched<P>>(
    events: AsyncIterable<Event>,
  ): AsyncIterable<Event<Change<P, K>>> {
    for await (const event of events) {
      const named = event.entries.map((entry) => ({ ...entry, kind: kindOf(entry.object) }));
      const entries = named.map((entry) => this.#withFields<Change<P, K>>(entry.kind, entry));
      yield { ...event, entries: await Promise.all(entries) };
    }
  }

  close(): void {
    this.untyped.close();
  }

  async #send<Result>({
    object,
    message,
    arguments: args,
    key,
  }: AnySend): Promise<Committed<Result>> {
    return withResult(await this.untyped.send(object, message, args as Fields, { key }));
  }

  async #withFields<T>(kind: string, answer: { fields: unknown }): Promise<T> {
    return { ...answer, fields: await this.#schemas.revive(kind, answer.fields) } as T;
  }
}

/** Versions may give one handler different types, and a resend is answered by the one that first ran. */
function withResult<T>(answer: Committed | Queried): T {
  return { ...answer, result: revive(answer.resultType, answer.result, () => {}) } as T;
}

function kindOf(id: string): string {
  return id.slice(0, id.indexOf(":"));
}
