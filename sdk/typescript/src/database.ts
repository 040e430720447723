// A program's way to its objects.

import {
  type Collections,
  destroyCollections,
  withCollections,
  withFirstItems,
} from "./collections/fields.js";
import { engine } from "./engine.js";
import { jobsOf } from "./jobs/declare.js";
import { type Handlers, type Kind, type StoredWith, declareKind } from "./kinds.js";
import type { Frozen, Id, Ins } from "./types.js";

type Kinds = Record<string, Kind>;
type AnyId<S extends Kinds> = Id<keyof S & string>;
type KindOf<S extends Kinds, I> = I extends `${infer K extends keyof S & string}:${string}`
  ? K
  : never;
type Of<S extends Kinds, K> = K extends keyof S & string ? StoredWith<K, S[K]["fields"]> : never;
type At<S extends Kinds, I> = Of<S, KindOf<S, I>>;

/** An object of one kind, as in `Stored<typeof db, "account">`. */
export type Stored<D extends { "~kinds": Kinds }, K extends keyof D["~kinds"]> = Of<D["~kinds"], K>;

/** A history identifier, or a time, which means the cut just before it. */
export type Cut = string | Date;

export interface Database<S extends Kinds> {
  /** Exists only for the compiler. */
  readonly "~kinds": S;
  /** Where each kind's messages are declared. */
  readonly kinds: { [K in keyof S & string]: Handlers<K, S[K]["fields"]> };
  /** The running program hops to the object. Refused as `not_found` if there is none. */
  get<I extends AnyId<S>>(id: I): At<S, I>;
  /** The same, but null if there is none. */
  find<I extends AnyId<S>>(id: I): At<S, I> | null;
  /** `prefetch`, and then `get` on each. */
  getAll<I extends AnyId<S>>(ids: readonly I[]): At<S, I>[];
  /** The object as it was at a cut, or null. */
  at<I extends AnyId<S>>(cut: Cut, id: I): Frozen<At<S, I>> | null;
  /** Says what will be read or created, so that one question to each controller brings it all. It changes no answer. */
  prefetch(ids: readonly AnyId<S>[], cut?: Cut): void;
  /** A new object, with a copy of `fields`. Refused if the id is in use, or ever was. */
  create<I extends AnyId<S>>(id: I, fields: NoInfer<Ins<S[KindOf<S, I>]["fields"]>>): At<S, I>;
  /** Ends an object, but not in the transaction that created it. */
  destroy(id: AnyId<S>): void;
}

function spell(cut: Cut): string {
  if (cut instanceof Date) return cut.toISOString();
  // The host refuses a time that is not in whole milliseconds, but reads only nine digits of a
  // fraction, and must go on doing so for old records. So it is shown any digit that hides behind zeros.
  return cut.includes(".") ? cut.replace(/(\.\d{3})0+(?=[1-9])/, "$1") : cut;
}

function at(cut: Cut, id: string): object | null {
  return engine.at(spell(cut), id);
}

function prefetch(ids: readonly string[], cut: Cut = ""): void {
  const spelled = spell(cut);
  for (const id of ids) engine.prefetch(id, spelled);
}

function getAll(ids: readonly string[]): object[] {
  prefetch(ids);
  return ids.map(engine.get);
}

const { get, find, create, destroy } = engine;
const PLAIN = { get, find, getAll, at, prefetch, create, destroy };

/** The same functions, for a schema in which some kinds have collections. */
function withHolders(holders: ReadonlyMap<string, Collections>): typeof PLAIN {
  const none: Collections = new Map();
  // The engine has the words for an id that is no string.
  const of = (id: string): Collections =>
    (typeof id === "string" && holders.get(id.slice(0, id.indexOf(":")))) || none;
  const getOne = (id: string): object => withCollections(of(id), get(id));
  return {
    get: getOne,
    find: (id) => withCollections(of(id), find(id)),
    getAll: (ids) => (prefetch(ids), ids.map(getOne)),
    at: (cut, id) => withCollections(of(id), at(cut, id), spell(cut)),
    prefetch,
    create: (id, fields) => withCollections(of(id), create(id, withFirstItems(of(id), id, fields))),
    destroy: (id) => {
      if (of(id) !== none) destroyCollections(of(id), find(id));
      destroy(id);
    },
  };
}

/** Declares the program's kinds of object. Its name is that in `package.json`. */
export function schema<S extends Kinds>(declared: S): Database<S> {
  const kinds: Record<string, object> = {};
  const holders = new Map<string, Collections>();
  for (const [name, kind] of Object.entries(declared)) {
    const { handlers, collections } = declareKind(name, kind);
    kinds[name] = { ...handlers, ...jobsOf(name, () => objects, schema) };
    if (collections.size > 0) holders.set(name, collections);
  }
  const objects = holders.size > 0 ? withHolders(holders) : PLAIN;
  return { kinds, ...objects } as unknown as Database<S>;
}
