// The types of collections, as a program's author sees them.

import type { FieldType, Frozen } from "../types.js";

/** What every collection can tell. Each item is a frozen copy. */
export interface Readable<Item> extends Iterable<Frozen<Item>> {
  /** The id of its first page. It is all that the object itself stores, and all that a client reads. */
  readonly root: string | null;
  first(): Frozen<Item> | undefined;
  last(): Frozen<Item> | undefined;
  /** In order. It reads pages only as it reaches them, and the collection may be changed meanwhile. */
  values(): IteratorObject<Frozen<Item>>;
}

/** Items in the order of their keys. No two have the same key. */
export interface Sorted<Item, Key, Given = Item> extends Readable<Item> {
  get(key: Key): Frozen<Item> | undefined;
  /** The items from this key on. Its last members may be left out. */
  from(start: Partial<Key>): IteratorObject<Frozen<Item>>;
  /** Refused as `duplicate_key` if an item has this key already. */
  add(item: Given): void;
  /** Changes the other members that are given, of the item with this key. Refused as `not_found` if there is none. */
  update(changes: Key & Partial<Given>): Frozen<Item>;
  /** Answers the item that it removed. */
  delete(key: Key): Frozen<Item> | undefined;
  /** Removes the first item, and answers it. */
  shift(): Frozen<Item> | undefined;
}

/** Items in the order in which they were pushed. */
export interface Queue<Item, Given = Item> extends Readable<Item> {
  push(item: Given): void;
  /** Removes the first item, and answers it. */
  shift(): Frozen<Item> | undefined;
  /** Changes the members that are given, of the first item. Refused as `not_found` if there is none. */
  updateFirst(changes: Partial<Given>): Frozen<Item>;
}

/** A new object's collection is empty, unless it is given an array of its first items. */
export interface CollectionType<Out, Given> extends Pick<
  FieldType<Out, readonly Given[], false>,
  "~"
> {
  /** Renames a field of a kind. Every later version must keep this. */
  was(name: string): this;
}

export interface PageOptions {
  /** The most items in a page, from 2 to 32, which is the default. Any deployment may change it. */
  pageSize?: number;
}

type Orderable = string | number | bigint | boolean | Date;
type OrderableIn<Item> = {
  [N in keyof Item & string]: Item[N] extends Orderable ? N : never;
}[keyof Item & string];

/** A member to sort by. With a `-` before it, the highest comes first. */
export type By<Item> = OrderableIn<Item> | `-${OrderableIn<Item>}`;
export type KeyIn<Item, Word> = Pick<Item, (Word extends `-${infer N}` ? N : Word) & keyof Item>;
