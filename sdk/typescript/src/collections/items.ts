// How the items of one field are laid out in its pages, and the kind that those pages have.

import { EngineDate } from "../dates.js";
import { type MemberLayout, SORTS, engine } from "../engine.js";
import { type Declared, array, enumeration, optional, record, t } from "../types.js";
import type { DeclaredCollection } from "./declared.js";
import {
  type MemberCodec,
  type Members,
  bytesOf,
  changeMembers,
  checkMembers,
  checkerOf,
  memberCodecOf,
  recordOf,
} from "./packing.js";
import type { Page } from "./pages.js";
import type { Column, Entry, Key, TreeShape } from "./tree.js";

/** With these, no order of changes can take a page past the limit for an object. */
const ITEM_BYTES_MAX = 16 * 1024;
const KEY_BYTES_MAX = 512;

/** Each is in its one spelling, so a longer whole part is a larger one. */
function isBelowAsDecimal(one: string, other: string): boolean {
  const isNegative = one[0] === "-";
  if (isNegative !== (other[0] === "-")) return isNegative;
  const longer = `${one}.`.indexOf(".") - `${other}.`.indexOf(".");
  if (longer !== 0) return longer < 0 !== isNegative;
  return isNegative ? one > other : one < other;
}

/** A member of the key. Unlike `pack`, `check` leaves a value in the form that the engine stores. */
interface KeyMember extends MemberCodec {
  fallback: unknown;
  check(value: unknown): unknown;
  checkSought(value: unknown): unknown;
}

/** The prefix lets an item have a member named `id`. An item that is no record has one member, with no name. */
function fieldOf(member: string): string {
  return member ? `item_${member}` : "item";
}

function keyReaderOf({ layout }: MemberLayout, at: number): (key: Key) => unknown {
  // A page's own `Date` could be changed by whoever was given it.
  if (SORTS[layout.sort] === "time") return (key) => new EngineDate(key[at] as Date);
  return (key) => key[at];
}

function restReaderOf(
  { pack, unpack }: MemberCodec,
  at: number,
): (key: Key, packed: unknown[]) => unknown {
  // An item that was stored before a member was added lacks it, and shows its default.
  return (_, packed) => unpack(at < packed.length ? packed[at] : pack({}));
}

function isOver(text: string, bytes: number): boolean {
  return text.length * 3 > bytes && bytesOf(text).length > bytes;
}

/** @internal FNV-1a, as eight hexadecimal digits. */
export function hashOf(text: string): string {
  let hash = 0x811c_9dc5;
  for (const unit of text) hash = Math.imul(hash ^ unit.charCodeAt(0), 0x0100_0193);
  return (hash >>> 0).toString(16).padStart(8, "0");
}

/** @internal */
export class Items implements TreeShape {
  /** As in `book.bids`, for messages. */
  readonly name: string;
  readonly pageKind: string;
  readonly pageSize: number;
  /** What the holder stores. */
  readonly field: Declared;
  readonly pageFields: Record<string, Declared>;
  readonly columns: readonly Column[];
  readonly isQueue: boolean;
  /** Those of the key, in its order. A queue's key is no member. */
  readonly #key: KeyMember[];
  readonly #others: MemberCodec[];
  /** For each member in the declared order, how it is read from a key and the parsed rest. */
  readonly #readers: { name: string; read(key: Key, packed: unknown[]): unknown }[];
  readonly #names: ReadonlySet<string>;
  readonly #isWrapped: boolean;

  constructor(kind: string, field: string, position: number, collection: DeclaredCollection) {
    const { item, order, pageSize, earlierNames } = collection;
    const types = item.members ?? [["", item]];
    this.name = `${kind}.${field}`;
    this.pageSize = pageSize;
    this.isQueue = order.length === 0;
    this.#isWrapped = !item.members;
    const members = types.map(([name, { layout, fallback }]) => ({ name, layout, fallback }));
    this.#names = new Set(members.map(({ name }) => name));
    const key = order.map(({ name }) => members.find((it) => it.name === name) as MemberLayout);
    this.#key = key.map((member) => ({
      ...memberCodecOf(member, `${this.name}: item`),
      fallback: member.fallback,
      check: checkerOf(member.layout, `${this.name}: item.${member.name}`),
      checkSought: checkerOf(member.layout, `${this.name}: key.${member.name}`),
    }));
    const others = members.filter((member) => !key.includes(member));
    this.#others = others.map((member) => memberCodecOf(member, `${this.name}: item`));
    this.#readers = members.map((member) => ({
      name: member.name,
      read: key.includes(member)
        ? keyReaderOf(member, key.indexOf(member))
        : restReaderOf(this.#others[others.indexOf(member)], others.indexOf(member)),
    }));
    this.columns = this.isQueue
      ? [{ field: "numbers", sign: 1, isBelow: undefined }]
      : key.map(({ name, layout }, at) => ({
          field: fieldOf(name),
          sign: order[at].isDescending ? -1 : 1,
          isBelow: SORTS[layout.sort] === "decimal" ? isBelowAsDecimal : undefined,
        }));
    const words = order.map(({ name, isDescending }) => (isDescending ? "-" : "+") + name);
    // A deployment cannot change a field's type, so it cannot change the order. The field may be renamed.
    const hash = hashOf(`${kind} ${position} ${words}`);
    this.pageKind = `${kind.slice(0, 14)}_page${position}_${hash}`;
    const stored = record({ root: optional(t.id(this.pageKind)) }).default({});
    this.field = earlierNames.reduce((type, name) => type.was(name), stored);
    // Only the key's arrays are filled. The others are there so that a deployment checks their types.
    const typeOf = (type: Declared): Declared =>
      type.fallback === undefined ? array(type) : array(type).default([type.fallback]);
    this.pageFields = {
      pages: array(t.string),
      items: array(t.string),
      // The type of `order` tells `hopwire generate` what the order is.
      ...(this.isQueue ? { numbers: array(t.i64) } : { order: array(enumeration(...words)) }),
      ...Object.fromEntries(types.map(([name, type]) => [fieldOf(name), typeOf(type)])),
    };
  }

  emptyPage(): Page {
    const page: Record<string, unknown[]> = {};
    for (const field in this.pageFields) page[field] = [];
    return page as Page;
  }

  /** In a queue its key is empty. */
  entryOf(item: unknown): Entry {
    const record = this.#givenItem(item);
    let texts = "";
    const key = this.#key.map(({ given, fallback, check }) => {
      const found = given(record);
      const value = check(found === undefined ? fallback : found);
      if (typeof value === "string") texts += value;
      return value;
    });
    if (isOver(texts, KEY_BYTES_MAX)) this.#tooLarge(`a key of over ${KEY_BYTES_MAX} bytes`);
    return { key, rest: this.#spell(this.#others.map((member) => member.pack(record))) };
  }

  keyOf(sought: unknown, members = this.#key): Key {
    const record = this.#recordOf(sought, "key");
    return members.map((member) => member.checkSought(member.given(record)));
  }

  /** The first members of a key, as far as they are given. */
  startOf(sought: unknown): Key {
    const record = this.#recordOf(sought, "key");
    const last = this.#key.findLastIndex((member) => member.given(record) !== undefined);
    return this.keyOf(record, this.#key.slice(0, last + 1));
  }

  /** An optional record is changed as a record is, unless it is null or is to become so. */
  changed(rest: string, changes: unknown): string {
    const packed: unknown[] = JSON.parse(rest);
    const change = this.#isWrapped ? this.#others[0].change : undefined;
    if (change && packed[0] !== null && changes !== null && changes !== undefined)
      return this.#spell([change(packed[0], changes)]);
    return this.#spell(changeMembers(this.#others, packed, this.#givenItem(changes)));
  }

  itemOf(entry: Entry | undefined): unknown {
    if (!entry) return undefined;
    const packed: unknown[] = JSON.parse(entry.rest);
    const readers = this.#readers;
    if (this.#isWrapped) return readers[0].read(entry.key, packed);
    const item: Members = {};
    for (let at = 0; at < readers.length; at++)
      item[readers[at].name] = readers[at].read(entry.key, packed);
    return Object.freeze(item);
  }

  #givenItem(given: unknown): Members {
    const record = this.#recordOf(given, "item");
    checkMembers(record, this.#names, this.name + ": an item");
    return record;
  }

  #recordOf(given: unknown, what: string): Members {
    return this.#isWrapped ? { "": given } : recordOf(given, this.name + ": " + what);
  }

  #spell(packed: unknown[]): string {
    const rest = JSON.stringify(packed);
    if (isOver(rest, ITEM_BYTES_MAX)) this.#tooLarge(`an item of over ${ITEM_BYTES_MAX} bytes`);
    return rest;
  }

  #tooLarge(what: string): never {
    engine.refuse("item_too_large", `${this.name} cannot hold ${what}`);
  }
}
