// Kinds of object and their messages: their types, and their way into the module's schema.

import { engine } from "./engine.js";
import { declared, membersOf, record, schemaOf } from "./types.js";
import type {
  AnyType,
  Flat,
  Given,
  Id,
  Infer,
  Ins,
  Outs,
  Shape,
  Tally,
  TallyType,
  ValueShape,
  ValueType,
} from "./types.js";

export interface Kind<Fields extends Shape = Shape> {
  readonly fields: Fields;
}

/** The order of the fields is their order on disk. Add new ones at the end, with a default or as optional. */
export function kind<Fields extends Shape & { id?: never }>(fields: Fields): NoInfer<Kind<Fields>> {
  return { fields };
}

type TalliesIn<F extends Shape> = { [N in keyof F]: F[N] extends TallyType ? N : never }[keyof F];

/** Change it as any other object, at any depth. What differs when the handler returns is saved. */
export type StoredWith<K extends string, F extends Shape> = Flat<
  { readonly id: Id<K> } & Outs<Omit<F, TalliesIn<F>>> & { readonly [N in TalliesIn<F>]: Tally }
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

interface Options<From, Args, Posted> {
  /** Which members may send it. Operators always may. */
  from?: From;
  args?: Args;
  /** Lets the program send it in a letter. Every later version must then keep it. */
  posted?: Posted;
}

/** Plain `void` would let any result through. */
type Returned<R> = R extends AnyType ? Given<R> : void | undefined;
type None = Record<never, never>;

export interface Handlers<K extends string, F extends Shape> {
  /** One transaction, on an object that exists. */
  message<
    Name extends string,
    A extends ValueShape = None,
    R extends ValueType | undefined = undefined,
    P extends boolean = false,
  >(
    name: Name,
    options: Options<"owner" | "readers" | "members", A, P> & { returns?: R },
    handler: (self: StoredWith<K, F>, args: Outs<A>) => NoInfer<Returned<R>>,
  ): Message<K, Name, Ins<A>, R extends AnyType ? Infer<R> : null, P>;

  /**
   * One transaction that makes the object, from the fields that the handler returns.
   * With `from: "owner"`, a member may use only ids that end in `@` and its own name.
   */
  create<Name extends string, A extends ValueShape = None, P extends boolean = false>(
    name: Name,
    options: Options<"owner" | "members", A, P>,
    handler: (id: Id<K>, args: Outs<A>) => Ins<F>,
  ): Message<K, Name, Ins<A>, null, P>;
}

/** @internal What a `Message` really is. */
export class DeclaredMessage {
  constructor(
    /** The engine's. */
    readonly number: number,
    /** As the module's schema has it. */
    readonly schema: { name: string; posted: boolean },
  ) {}
}

type AnyOptions = Options<string, object, boolean> & { returns?: unknown };

const kinds: { schema: object; messages: DeclaredMessage[] }[] = [];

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
  const schema = { name, creates, parameters, result: result?.schema, senders, posted };
  return new DeclaredMessage(number, schema);
}

/** @internal */
export function declareKind(name: string, { fields }: Kind): object {
  const members = membersOf(fields);
  const named = (role: string): string[] =>
    members.filter(([, type]) => type.role === role).map(([field]) => field);
  if ("id" in fields)
    throw new TypeError(`${name} cannot have a field named id, as every object has`);
  if (named("owner").length > 1) throw new TypeError(`${name} has more than one t.owner`);
  const number = engine.declareKind(name, record(fields).layout);
  const schema = {
    name,
    fields: schemaOf(members),
    owner: named("owner")[0],
    shared: named("shared"),
  };
  const messages: DeclaredMessage[] = [];
  kinds.push({ schema, messages });
  const declarer =
    (creates: boolean) =>
    (called: string, options: AnyOptions, handler: unknown): DeclaredMessage => {
      const message = declareMessage(number, creates, called, options, handler);
      messages.push(message);
      return message;
    };
  return { message: declarer(false), create: declarer(true) };
}

/** @internal The build calls this, after all of the program's files have run. */
export function declareProgram(name: string): void {
  const described = kinds.map(({ schema, messages }) => ({
    ...schema,
    messages: messages.map((message) => message.schema),
  }));
  const numbers = kinds.flatMap(({ messages }) => messages.map((message) => message.number));
  engine.declareProgram(JSON.stringify({ name, kinds: described }), numbers);
}
