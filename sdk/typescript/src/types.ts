// The types of fields, arguments and results. Each is a value, from which TypeScript's type follows.

import { DeclaredCollection, queueOf, sortedOf } from "./collections/declared.js";
import type { By, CollectionType, KeyIn, PageOptions, Queue, Sorted } from "./collections/types.js";
import { type Layout, SORTS } from "./engine.js";
import { DeclaredRetired } from "./retired.js";

/** An id is a plain string, so `===`, `Map` and JSON work on it. */
export type Id<Kind extends string = string> = `${Kind}:${string}`;

/** A reference to personal data that is kept outside the record. A handler can only copy one. */
export type Personal = `personal:${string}`;

/** It is read as `Out`, and may be given as `In`. `Key` is what an index holds of it, if one can. */
export interface Type<Out, In = Out, Needed extends boolean = true, Key = unknown> {
  /** Exists only for the compiler. */
  readonly "~": { out: Out; in: In; needed: Needed; key: Key };
  /** For when it is left out, and for objects that were written before the field was added. */
  default(value: In): Type<Out, In, false, Key>;
  /** Renames a field of a kind. Every later version must keep this. */
  was(name: string): this;
}

type Sortable<T> = Type<T, T, true, T>;

/** One that only a field of a kind can have. */
export interface FieldType<Out, In = Out, Needed extends boolean = true, Key = unknown> {
  readonly "~": { out: Out; in: In; needed: Needed; key: Key; onlyForFields: true };
  /** For when it is left out, and for objects that were written before the field was added. */
  default(value: In): FieldType<Out, In, false, Key>;
  /** Renames a field of a kind. Every later version must keep this. */
  was(name: string): this;
}

/** A 64-bit sum to which many transactions can add at once. It starts at 0, unless it is given. */
export interface Tally {
  /** Prefer `tryAdd`, after which the transaction depends only on the answer. */
  readonly value: bigint;
  /** Refused with `overflow` if the sum does not fit in 64 bits. */
  add(delta: bigint): void;
  /** Adds if the sum is within the bounds, and says whether it was. */
  tryAdd(delta: bigint, bounds: { min?: bigint; max?: bigint }): boolean;
}

/** An object that cannot be changed. */
export type Frozen<T> = T extends Tally
  ? { readonly value: bigint }
  : T extends string | number | bigint | boolean | null | Date
    ? T
    : T extends Map<string, infer Value>
      ? ReadonlyMap<string, Frozen<Value>>
      : T extends { shift(): unknown; root: string | null }
        ? Omit<T, "add" | "update" | "delete" | "push" | "shift" | "updateFirst">
        : { readonly [N in keyof T]: Frozen<T[N]> };

export interface TallyType extends Pick<FieldType<Tally, bigint, false>, "~"> {
  /**
   * Makes it part of a total, such as `"money"`, that only a message which `issues` it may change.
   * With `by`, each value of that field has a total of its own, and the field cannot change.
   */
  conserved(total: string, options?: { by: string }): this;
  /** Renames a field of a kind. Every later version must keep this. */
  was(name: string): this;
}

export interface RetiredType {
  readonly "~": FieldType<unknown, never, false>["~"] & { retired: true };
  /** Renames a field of a kind. Every later version must keep this. */
  was(name: string): this;
}

export type AnyType = {
  readonly "~": { out: unknown; in: unknown; needed: boolean; key: unknown };
};
export type ValueType = { readonly "~": AnyType["~"] & { onlyForFields?: never } };
export type Shape = Record<string, AnyType>;
export type ValueShape = Record<string, ValueType>;

/** TypeScript's type for one of Hopwire's. */
export type Infer<T extends AnyType> = T["~"]["out"];
export type Given<T extends AnyType> = T["~"]["in"];
export type Flat<T> = { [Name in keyof T]: T[Name] } & {};
type NeededIn<S extends Shape> = {
  [N in keyof S]: S[N]["~"]["needed"] extends true ? N : never;
}[keyof S];
export type Outs<S extends Shape> = Flat<{ -readonly [N in keyof S]: Infer<S[N]> }>;
export type Ins<S extends Shape> = Flat<
  { [N in NeededIn<S>]: Given<S[N]> } & {
    [N in Exclude<keyof S, NeededIn<S>>]?: Given<S[N]> | undefined;
  }
>;

interface Types {
  bool: Sortable<boolean>;
  /** A whole `number` of 32 bits. */
  i32: Sortable<number>;
  i64: Sortable<bigint>;
  /** In JSON it is a string. */
  i128: Type<bigint>;
  string: Sortable<string>;
  /** A string of up to 38 digits, with no exponent. `"1.50"` is stored as `"1.5"`. */
  decimal: Type<string>;
  /** In JSON it is RFC 3339, as `"2027-01-08T10:15:00.000Z"`. */
  time: Sortable<Date>;
  /** A reference to personal data, which can be erased. Anything else is rejected before it is recorded. */
  personal: Type<Personal>;
  enum<const Words extends readonly [string, ...string[]]>(
    ...words: Words
  ): Sortable<Words[number]>;
  /** The id of an object of this kind, which need not exist. */
  id<Kind extends string>(kind: Kind): Sortable<Id<Kind>>;
  /** It may be null or left out, and is then read as null. */
  optional<T extends ValueType>(
    type: T,
  ): Type<Infer<T> | null, Given<T> | null, false, T["~"]["key"] | null>;
  array<T extends ValueType>(element: T): Type<Infer<T>[], readonly Given<T>[]>;
  /** It is stored, and so read back, in the order of its keys. In JSON it is an object. */
  map<T extends ValueType>(value: T): Type<Map<string, Infer<T>>, ReadonlyMap<string, Given<T>>>;
  record<S extends ValueShape>(members: S): Type<Outs<S>, Ins<S>>;

  /** Any number of records, in the order of some of their members. A change stores a few kilobytes. */
  sorted<T extends ValueType, const Order extends readonly [By<Infer<T>>, ...By<Infer<T>>[]]>(
    item: T,
    order: Order,
    options?: PageOptions,
  ): CollectionType<Sorted<Infer<T>, KeyIn<Infer<T>, Order[number]>, Given<T>>, Given<T>>;
  /** Any number of values, first in and first out. A change stores a few kilobytes. */
  queue<T extends ValueType>(
    item: T,
    options?: PageOptions,
  ): CollectionType<Queue<Infer<T>, Given<T>>, Given<T>>;
  /** Hides a field from handlers, and keeps its place. Give the type and the default that it had. */
  retired(type: ValueType): RetiredType;
  /** A member's transaction may call `tryAdd` on it only if that member may read the object. */
  tally: TallyType;
  /** Any member's transaction may call `tryAdd` on it, and so can find out its value. */
  sharedTally: TallyType;
  /** The member that owns the object, and may read it. At most one in a kind. */
  owner: FieldType<string, string, true, string>;
  /** Up to 16 members that may also read the object. `"*"` is every member. At most one in a kind. */
  readers: FieldType<string[], readonly string[], true, string>;
}

/** @internal What every one of `t` really is. */
export class Declared {
  constructor(
    /** As the module's schema has it. */
    readonly schema: unknown,
    readonly layout: Layout,
    /** Makes JSON of a default, which the engine has checked by then. */
    readonly toJson: (value: never) => unknown = (value) => value,
    readonly role?: "owner" | "shared",
    readonly fallback?: unknown,
    readonly earlierNames: readonly string[] = [],
    /** Only a record has them. */
    readonly members?: [string, Declared][],
    /** Only a conserved tally has it. */
    readonly rule?: { total: string; by: string | undefined },
  ) {}

  conserved(total: string, options?: { by: string }): Declared {
    if (this.rule) throw new TypeError("a tally can be conserved under only one name");
    return this.#with(this.fallback, this.earlierNames, { total, by: options?.by });
  }

  default(value: unknown): Declared {
    return this.#with(value, this.earlierNames);
  }

  was(name: string): Declared {
    return this.#with(this.fallback, [...this.earlierNames, name]);
  }

  #with(fallback: unknown, names: readonly string[], rule = this.rule): Declared {
    const { toJson, role, members } = this;
    return new Declared(this.schema, this.layout, toJson, role, fallback, names, members, rule);
  }
}

/** @internal */
export function declared(type: unknown, what: string): Declared {
  if (type instanceof Declared) return type;
  if (type instanceof DeclaredCollection)
    throw new TypeError(`${what} cannot be a collection: only a field of a kind can`);
  if (type instanceof DeclaredRetired)
    throw new TypeError(`${what} cannot be retired: only a field of a kind can`);
  throw new TypeError(`${what} needs a type from t, such as t.string`);
}

/** @internal */
export function membersOf(shape: object): [string, Declared][] {
  return Object.entries(shape).map(([name, type]) => [name, declared(type, name)]);
}

/** @internal Fields, parameters or a record's members, as the module's schema has them. */
export function schemaOf(members: [string, Declared][]): object[] {
  return members.map(([name, type]) => ({ name, type: type.schema, default: spell(type) }));
}

/** A 64-bit default is a bare number, as other SDKs write it, so that two versions' compare equal. */
function spell({ schema, toJson, fallback }: Declared): string | undefined {
  if (fallback === undefined) return undefined;
  return schema === "i64" ? String(fallback) : JSON.stringify(toJson(fallback as never));
}

function layout(sort: (typeof SORTS)[number], expected: string, of?: Layout["of"]): Layout {
  return { sort: SORTS.indexOf(sort), expected, of };
}

/** @internal */
export function record(shape: object): Declared {
  const members = membersOf(shape);
  const layouts = members.map(([name, type]) => ({
    name,
    layout: type.layout,
    fallback: type.fallback,
  }));
  const toJson = (value: Record<string, never>): object => {
    const given = members.filter(([name]) => value[name] !== undefined);
    return Object.fromEntries(
      given.map(([name, type]) => [name, type.toJson(value[name] as never)]),
    );
  };
  const schema = { toJSON: (): object => ({ record: schemaOf(members) }) };
  const whole = layout("record", "a plain object", layouts);
  return new Declared(schema, whole, toJson, undefined, undefined, [], members);
}

/** @internal */
export function optional(type: unknown): Declared {
  const inner = declared(type, "t.optional");
  const kind = (inner.schema as { id?: string }).id;
  return new Declared(
    kind === undefined ? { optional: inner.schema } : { ref: kind },
    layout("optional", inner.layout.expected, inner.layout),
    (value) => (value === null ? null : inner.toJson(value)),
    undefined,
    inner.fallback ?? null,
    inner.earlierNames,
  );
}

/** @internal */
export function array(type: unknown): Declared {
  const element = declared(type, "t.array");
  return new Declared(
    { array: element.schema },
    { ...layout("array", "an array", element.layout), most: 0x7fff_ffff },
    (values: never[]) => values.map((value) => element.toJson(value)),
  );
}

function map(type: unknown): Declared {
  const element = declared(type, "t.map");
  return new Declared(
    { map: element.schema },
    layout("map", "a Map whose keys are strings", element.layout),
    (entries: Map<string, never>) =>
      Object.fromEntries([...entries].map(([key, value]) => [key, element.toJson(value)])),
  );
}

/** @internal */
export function enumeration(...words: string[]): Declared {
  return new Declared({ enum: words }, layout("enum", `one of "${words.join('", "')}"`, words));
}

function retired(given: unknown): DeclaredRetired {
  const type = declared(given, "what t.retired is given");
  if (type.role || type.schema === "tally" || type.schema === "readers")
    throw new TypeError("a tally, an owner and readers cannot be retired");
  return new DeclaredRetired(type);
}

const text = layout("string", "a string of whole characters");
const names = { ...layout("array", "an array of up to 16 names", text), most: 16 };
const tally = layout("tally", "a field of a kind");

/** A value that does not fit its type ends the transaction as `trapped`. Nothing wraps or rounds. */
export const t = {
  bool: new Declared("bool", layout("bool", "true or false")),
  i32: new Declared("i32", layout("i32", "a whole number that fits in 32 bits")),
  i64: new Declared("i64", layout("i64", "a bigint that fits in 64 bits"), String),
  i128: new Declared("i128", layout("i128", "a bigint that fits in 128 bits"), String),
  string: new Declared("string", text),
  decimal: new Declared(
    "decimal",
    layout("decimal", 'a string such as "12.5", of up to 38 digits'),
  ),
  time: new Declared("time", layout("time", "a valid Date in the years 1 to 9999")),
  personal: new Declared("personal", {
    ...layout("string", "a reference to personal data"),
    blank: `personal:retired@retired/retired/${"0".repeat(64)}`,
    pattern: /^personal:[\w.-]{1,64}@[\w.-]{1,64}\/(?!\.)[\w.-]{1,64}\/[\da-f]{64}$/,
  }),
  enum: enumeration,
  id: (kind: string) =>
    new Declared({ id: kind }, layout("id", `an id such as "${kind}:name"`, `${kind}:`)),
  optional,
  array,
  map,
  record,
  sorted: (item: unknown, order: unknown, options?: PageOptions) =>
    sortedOf(declared(item, "the item of t.sorted"), order, options),
  queue: (item: unknown, options?: PageOptions) =>
    queueOf(declared(item, "the item of t.queue"), options),
  retired,
  tally: new Declared("tally", tally),
  sharedTally: new Declared("tally", tally, undefined, "shared"),
  owner: new Declared("string", text, undefined, "owner"),
  readers: new Declared("readers", names),
} satisfies Record<keyof Types, unknown> as unknown as Types;
