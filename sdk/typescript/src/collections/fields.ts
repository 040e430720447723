// What a handler finds in a field of the type `t.sorted` or `t.queue`.

import { engine } from "../engine.js";
import type { Items } from "./items.js";
import { misfit } from "./packing.js";
import { Pages } from "./pages.js";
import { type Key, Tree } from "./tree.js";

/** The engine saves this as the record `{ root }`, since that is its only property. */
abstract class Collection {
  readonly #items: Items;
  readonly #tree: Tree;
  readonly #isPast: boolean;
  #isDestroyed = false;

  constructor(
    items: Items,
    holder: string,
    readonly root: string | null,
    cut?: string,
  ) {
    // If `Object.assign` could write it, two objects could come to share pages.
    Object.defineProperty(this, "root", { writable: false });
    this.#items = items;
    this.#tree = new Tree(items, new Pages(items.pageKind, holder, cut), this);
    this.#isPast = cut !== undefined;
  }

  first(): unknown {
    return this.#items.itemOf(this.toRead().first());
  }

  last(): unknown {
    return this.#items.itemOf(this.toRead().last());
  }

  shift(): unknown {
    return this.#items.itemOf(this.toChange().shift());
  }

  values(): Iterator<unknown> {
    return this.itemsFrom([]);
  }

  [Symbol.iterator](): Iterator<unknown> {
    return this.itemsFrom([]);
  }

  /** Its holder is about to be destroyed. */
  destroy(): void {
    if (this.toRead().first())
      engine.refuse(
        "collection_not_empty",
        `${this.#items.name} must be emptied before its object is destroyed`,
      );
    this.#tree.removeRoot();
    this.#isDestroyed = true;
  }

  protected get items(): Items {
    return this.#items;
  }

  protected *itemsFrom(start: Key): Generator<unknown> {
    for (const entry of this.toRead().from(start)) yield this.#items.itemOf(entry);
  }

  protected change(key: Key | undefined, changes: unknown): unknown {
    const entry = key && this.toChange().update(key, (rest) => this.#items.changed(rest, changes));
    if (!entry) engine.refuse("not_found", `${this.#items.name} has no such item`);
    return this.#items.itemOf(entry);
  }

  protected toRead(): Tree {
    if (this.#isDestroyed)
      engine.refuse("trapped", `${this.#items.name} is used after its object was destroyed`);
    return this.#tree;
  }

  protected toChange(): Tree {
    if (this.#isPast) engine.refuse("trapped", `${this.#items.name} cannot be changed in the past`);
    return this.toRead();
  }
}

class Sorted extends Collection {
  add(item: unknown): void {
    if (!this.toChange().add(this.items.entryOf(item)))
      engine.refuse("duplicate_key", `${this.items.name} has an item with this key already`);
  }

  get(key: unknown): unknown {
    return this.items.itemOf(this.toRead().get(this.items.keyOf(key)));
  }

  update(changes: unknown): unknown {
    return this.change(this.items.keyOf(changes), changes);
  }

  delete(key: unknown): unknown {
    return this.items.itemOf(this.toChange().delete(this.items.keyOf(key)));
  }

  from(start: unknown): Iterator<unknown> {
    return this.itemsFrom(this.items.startOf(start));
  }
}

/** Its key is a number that only it sees. */
class Queue extends Collection {
  /** An emptied queue goes on from here, so that an iterator reaches what is pushed after it. */
  #lastShifted = -1n;

  push(item: unknown): void {
    const entry = this.items.entryOf(item);
    this.toChange().append(entry.rest, (last) => [
      ((last?.[0] as bigint) ?? this.#lastShifted) + 1n,
    ]);
  }

  override shift(): unknown {
    const entry = this.toChange().shift();
    if (entry) this.#lastShifted = entry.key[0] as bigint;
    return this.items.itemOf(entry);
  }

  updateFirst(changes: unknown): unknown {
    return this.change(this.toRead().first()?.key, changes);
  }
}

/** @internal The collections of one kind, by the names of their fields. */
export type Collections = ReadonlyMap<string, Items>;

function collectionOf(
  items: Items,
  holder: string,
  root: string | null,
  cut?: string,
): Sorted | Queue {
  return new (items.isQueue ? Queue : Sorted)(items, holder, root, cut);
}

/** @internal Puts a collection in the place of each record that the engine has decoded. */
export function withCollections<T>(collections: Collections, stored: T, cut?: string): T {
  const object = stored as Record<string, unknown> | null;
  if (!object || collections.size === 0) return stored;
  for (const [field, items] of collections) {
    const decoded = object[field] as { root: string | null };
    if (decoded instanceof Collection) break;
    const value = collectionOf(items, object.id as string, decoded.root, cut);
    // If it could be assigned, two objects could come to share pages.
    Object.defineProperty(object, field, { value, writable: false });
  }
  return stored;
}

/** @internal The fields of a new object, with a collection in the place of each array of first items. */
export function withFirstItems(collections: Collections, id: string, given: object): object {
  let fields = given;
  for (const [field, items] of collections) {
    const first = (given as Record<string, unknown> | null)?.[field];
    if (first === undefined) continue;
    if (!Array.isArray(first))
      misfit(`${id}.${field}`, "left out, or an array of its first items", first);
    const value = collectionOf(items, id, null);
    for (const item of first) {
      if (value instanceof Queue) value.push(item);
      else value.add(item);
    }
    fields = Object.create(fields, { [field]: { value } });
  }
  return fields;
}

/** @internal Refused unless all of an object's collections are empty. */
export function destroyCollections(collections: Collections, stored: object | null): void {
  const object = withCollections(collections, stored) as Record<string, Collection> | null;
  for (const field of collections.keys()) object?.[field].destroy();
}
