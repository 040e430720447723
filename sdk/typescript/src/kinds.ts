// Kinds of object and their handlers: their types, and their way into the module's schema.

import { DeclaredCollection } from "./collections/declared.js";
import { type Collections, withCollections, withFirstItems } from "./collections/fields.js";
import { Items } from "./collections/items.js";
import { type MemberLayout, engine } from "./engine.js";
import { type Index, schemaOfIndexes } from "./indexes.js";
import { finishLoading } from "./lacking.js";
import { DeclaredRetired, hidden } from "./retired.js";
import { declareStatements, naming } from "./statements.js";
import { declared, membersOf, record, schemaOf } from "./types.js";
import type {
  AnyType,
  Flat,
  Frozen,
  Given,
  Id,
  Infer,
  Ins,
  Outs,
  RetiredType,
  Shape,
  ValueShape,
  ValueType,
} from "./types.js";

export interface Kind<
  Fields extends Shape = Shape,
  Indexes extends object = object,
  Watched extends boolean = boolean,
> {
  readonly fields: Fields;
  readonly indexes: Indexes;
  readonly watched: Watched;
  readonly statements: boolean;
}

/** The order of the fields is their order on disk. Add new ones at the end, with a default or as optional. */
export function kind<
  Fields extends Shape & { id?: never },
  const Indexes extends Record<string, Index<NoInfer<Fields>>> = None,
  const Watched extends boolean = false,
>(
  fields: Fields,
  options: {
    /** The orders in which clients can page through its objects. */
    indexes?: Indexes;
    /** Whether members can follow its changes, at `/v1/watch`. */
    watched?: Watched;
    /** Whether handlers can `post` to its tallies. Every later version must keep this. */
    statements?: boolean;
  } = {},
): NoInfer<Kind<Fields, Indexes, Watched>> {
  const { indexes = {} as Indexes, watched = false as Watched, statements = false } = options;
  return { fields, indexes, watched, statements };
}

/** Tallies and collections, which take no default. Their methods change them, and they cannot be assigned. */
type FixedIn<F extends Shape> = {
  [N in keyof F]: F[N] extends { default: unknown } | RetiredType ? never : N;
}[keyof F];
type RetiredIn<F extends Shape> = { [N in keyof F]: F[N] extends RetiredType ? N : never }[keyof F];

/** Change it as any other object, at any depth. What differs when the handler returns is saved. */
export type StoredWith<K extends string, F extends Shape> = Flat<
  { readonly id: Id<K> } & Outs<Omit<F, FixedIn<F> | RetiredIn<F>>> & {
      readonly [N in FixedIn<F>]: Infer<F[N]>;
    }
>;

/** A declared message. `send` takes one that is `posted`. */
export interface Message<
  K extends string,
  Name extends string,
  Args,
  Result,
  Posted extends boolean,
> {
  /** Exists only for the compiler. */
  readonly "~": { kind: K; name: Name; args: Args; result: Result; posted: Posted };
}

/** A declared query. */
export interface Query<K extends string, Name extends string, Args, Result> {
  /** Exists only for the compiler. */
  readonly "~": { kind: K; name: Name; args: Args; result: Result; query: true };
}

const MILLISECONDS = { ms: 1, s: 1_000, m: 60_000, h: 3_600_000 };

export type Duration = `${number}${keyof typeof MILLISECONDS}`;

/**
 * With a policy, a letter that is refused is tried again, up to `times` more. It keeps its id, so it
 * can still be cancelled, but it loses its place in line.
 */
export type Posted = boolean | { retry: { every: Duration; times: number } };
type IsPosted<P> = P extends false ? false : true;

interface Options<From, Args, P> {
  /** Which members may send it. Operators always may. */
  from?: From;
  args?: Args;
  /** Lets the program send it in a letter. Every later version must then keep it. */
  posted?: P;
  /** The conserved totals, such as `"money"`, that it may raise or lower. */
  issues?: readonly string[];
}

/** Plain `void` would let any result through. */
type Returned<R> = R extends AnyType ? Given<R> : void | undefined;
type None = Record<never, never>;

export interface JobOptions<Args> {
  args?: Args;
  /** When a run is due, such as `"0 22 * * *"`. Without it, the job runs only on demand. */
  cron?: string;
  /** The time zone of `cron`, such as `"Europe/London"`. It is UTC unless given. */
  zone?: string;
  /** The conserved totals that it may raise or lower. */
  issues?: readonly string[];
}

/** What a job's handler is told of its run. */
export interface JobRun<Past> {
  /** Such as `account.accrue.3`. */
  readonly name: string;
  /** The run visits the objects that existed just before this time. */
  readonly cut: Date;
  /** The object that is being visited, as it was then. */
  atCut(): Past;
}

export interface Handlers<K extends string, F extends Shape> {
  /** One transaction, on an object that exists. */
  message<
    Name extends string,
    A extends ValueShape = None,
    R extends ValueType | undefined = undefined,
    P extends Posted = false,
  >(
    name: Name,
    options: Options<"owner" | "readers" | "members", A, P> & { returns?: R },
    handler: (self: StoredWith<K, F>, args: Outs<A>) => NoInfer<Returned<R>>,
  ): Message<K, Name, Ins<A>, R extends AnyType ? Infer<R> : null, IsPosted<P>>;

  /**
   * One transaction that makes the object, from the fields that the handler returns.
   * With `from: "owner"`, a member may use only ids that end in `@` and its own name.
   */
  create<Name extends string, A extends ValueShape = None, P extends Posted = false>(
    name: Name,
    options: Options<"owner" | "members", A, P>,
    handler: (id: Id<K>, args: Outs<A>) => Ins<F>,
  ): Message<K, Name, Ins<A>, null, IsPosted<P>>;

  /**
   * Runs at one cut, and leaves no record. Changing or sending anything is refused as `read_only`.
   * `from` guards only `self`, so return nothing of other objects that the caller should not see.
   */
  query<Name extends string, R extends ValueType, A extends ValueShape = None>(
    name: Name,
    options: {
      /** Which members may ask it. Operators and auditors always may. */
      from?: "owner" | "readers" | "members";
      args?: A;
      returns: R;
    },
    handler: (self: Frozen<StoredWith<K, F>>, args: Outs<A>) => NoInfer<Given<R>>,
  ): Query<K, Name, Ins<A>, Infer<R>>;

  /**
   * Each run gives the handler every object of the kind, exactly once. Many objects share a transaction.
   * An object for which the handler refuses is listed as a failure, and the run goes on.
   */
  job<A extends ValueShape = None>(
    name: string,
    options: JobOptions<A>,
    handler: (
      self: StoredWith<K, F>,
      args: Frozen<Outs<A>>,
      run: JobRun<Frozen<StoredWith<K, F>>>,
    ) => void | undefined,
  ): void;

  /** Call this when you remove a kind's last job. It declares the kinds that hold the old runs. */
  keepJobs(): void;
}

/** @internal What a `Message` really is. */
export class DeclaredMessage {
  constructor(
    /** The engine's. */
    readonly number: number,
    /** As the module's schema has it. */
    readonly schema: { name: string; posted: boolean },
    /** As they were given. */
    readonly args: object,
  ) {}
}

type AnyOptions = Options<string, object, Posted> & { returns?: unknown };

const kinds: {
  schema: { name: string };
  messages: DeclaredMessage[];
  queries: DeclaredMessage[];
}[] = [];

/** @internal */
export function postedMessage(of: string, name: string): DeclaredMessage | undefined {
  const messages = kinds.find(({ schema }) => schema.name === of)?.messages;
  return messages?.find(({ schema }) => schema.posted && schema.name === name);
}

/** @internal */
export function millisecondsOf(span: Duration): number {
  const unit = /[a-z]*$/.exec(span)?.[0] as keyof typeof MILLISECONDS;
  return Math.round(parseFloat(span) * MILLISECONDS[unit]);
}

function policyOf(posted: Posted): object | undefined {
  if (typeof posted === "boolean") return undefined;
  const { every, times } = posted.retry;
  return { every_ms: millisecondsOf(every), times };
}

function declareMessage(
  of: number,
  creates: boolean,
  name: string,
  options: AnyOptions,
  handler: unknown,
): DeclaredMessage {
  const { from: senders = "operators", args = {}, returns, posted = false } = options;
  const result = returns === undefined ? undefined : declared(returns, "returns");
  const number = engine.declareMessage({
    name,
    kind: of,
    creates,
    parameters: record(args).layout,
    result: result?.layout,
    handler,
  });
  const parameters = schemaOf(membersOf(args));
  const schema = {
    name,
    creates,
    parameters,
    result: result?.schema,
    senders,
    posted: Boolean(posted),
    retry: policyOf(posted),
    issues: options.issues,
  };
  return new DeclaredMessage(number, schema, args);
}

type AnyHandler = (addressed: never, args: unknown) => object;

/** A kind with no collections keeps its handlers as they are, and pays nothing. */
function handlerFor(collections: Collections, creates: boolean, handler: AnyHandler): AnyHandler {
  if (collections.size === 0) return handler;
  return creates
    ? (id, args) => withFirstItems(collections, id, handler(id, args))
    : (self, args) => handler(withCollections(collections, self), args);
}

/** @internal It also declares a kind for the pages of each of its collections. */
export function declareKind(
  name: string,
  given: Kind,
): { handlers: object; collections: Collections } {
  const collections = new Map<string, Items>();
  const fields: Record<string, unknown> = { ...given.fields };
  const retired = new Set<unknown>();
  for (const [position, [field, type]] of Object.entries(fields).entries()) {
    if (type instanceof DeclaredRetired) {
      retired.add(field);
      fields[field] = type.type;
    }
    if (!(type instanceof DeclaredCollection)) continue;
    const items = new Items(name, field, position, type);
    collections.set(field, items);
    fields[field] = items.field;
  }
  const handlers = declareStored(name, { ...given, fields: fields as Shape }, collections, retired);
  for (const { pageKind, pageFields } of collections.values())
    declareStored(pageKind, kind(pageFields as unknown as Shape), new Map());
  return { handlers, collections };
}

function declareStored(
  name: string,
  { fields, indexes, watched, statements }: Kind,
  collections: Collections,
  retired: ReadonlySet<unknown> = new Set(),
): object {
  const members = membersOf(fields);
  const named = (role: string): string[] =>
    members.filter(([, type]) => type.role === role).map(([field]) => field);
  if ("id" in fields)
    throw new TypeError(`${name} cannot have a field named id, as every object has`);
  if (named("owner").length > 1) throw new TypeError(`${name} has more than one t.owner`);
  if (members.some(([, { rule }]) => retired.has(rule?.by)))
    throw new TypeError(`${name} cannot retire a field by which it conserves a tally`);
  const { layout } = record(fields);
  const of = (layout.of as MemberLayout[]).map((it) => (retired.has(it.name) ? hidden(it) : it));
  const number = engine.declareKind(name, { ...layout, of });
  const tallies = members.filter(([, type]) => type.schema === "tally").map(([field]) => field);
  const memos = statements ? declareStatements(name, tallies) : undefined;
  const schema = {
    name,
    memos: memos?.[0],
    fields: schemaOf(members),
    renamed: members.flatMap(([field, type]) => type.earlierNames.map((was) => ({ field, was }))),
    indexes: schemaOfIndexes(indexes, fields),
    watched,
    owner: named("owner")[0],
    shared: named("shared"),
    conserved: members.flatMap(([tally, { rule }]) => (rule ? [{ tally, ...rule }] : [])),
  };
  const messages: DeclaredMessage[] = [];
  const queries: DeclaredMessage[] = [];
  kinds.push({ schema, messages, queries });
  if (memos) declareStored(memos[0], kind(memos[1]), new Map());
  const declarer =
    (list: DeclaredMessage[], creates = false) =>
    (called: string, options: AnyOptions, given: AnyHandler): DeclaredMessage => {
      const handler = naming(called, handlerFor(collections, creates, given));
      const message = declareMessage(number, creates, called, options, handler);
      list.push(message);
      return message;
    };
  return {
    message: declarer(messages),
    create: declarer(messages, true),
    query: declarer(queries),
  };
}

/** @internal The build calls this, after all of the program's files have run. */
export function declareProgram(name: string): void {
  const described = kinds.map(({ schema, messages, queries }) => ({
    ...schema,
    messages: messages.map((message) => message.schema),
    queries: queries.map((query) => query.schema),
  }));
  const numbers = kinds
    .flatMap(({ messages, queries }) => [...messages, ...queries])
    .map((handler) => handler.number);
  engine.declareProgram(JSON.stringify({ name, kinds: described }), numbers);
  finishLoading();
}
