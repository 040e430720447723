// Checks a value against its type, and turns it into plain JSON and back.
//
// The engine does the same for a field, but only when the handler has returned. An item is checked
// as it is added, so that the error has the line that added it. The functions for each type are put
// together while the program loads, since that costs a transaction nothing.
//
// The host sees an item only as text, so every rule of its `Type::admits` must be repeated here.
// test/items.test.js gives the same values to a field and to an item, and compares the verdicts.

import { EngineDate } from "../dates.js";
import { type Layout, type MemberLayout, SORTS, engine } from "../engine.js";
import { inspect } from "../inspect.js";

const TIME_MIN = -62_135_596_800_000;
const TIME_MAX = 253_402_300_799_999;
const DECIMAL = /^(-?)0*(\d+?)(?:\.(?=\d)(\d*?)0*)?$/;
const DECIMAL_DIGITS_MAX = 38;
const NAME = /^(?=.{1,128}$)(?:~\d{1,13}-)?[\w.@-]+$/;
const RESERVED_KEYS = "$serde_json::";

/** @internal */
export type Members = Record<string, unknown>;
type Convert = (value: any) => unknown;

/** @internal */
export interface Codec {
  /** Ends the transaction if the value does not fit. */
  pack: Convert;
  /** What it gives is new, and is frozen so that nobody takes it for the stored value. */
  unpack: Convert;
  /** Only for a record, or an optional one. It packs the members that are given, and keeps the rest. */
  change?: ((packed: unknown, changes: unknown) => unknown) | undefined;
}

/** @internal Its `pack` takes the whole record, and gives a member that is left out its default. */
export interface MemberCodec extends Codec {
  name: string;
  /** Undefined if the record does not give it. */
  given(record: Members): unknown;
}

/** @internal Ends the transaction. `where` names the value, as in `book.bids: item.price`. */
export function misfit(where: string, expected: string, value: unknown): never {
  engine.refuse("trapped", `${where} must be ${expected}, not ${inspect(value).slice(0, 80)}`);
}

/** @internal */
export function recordOf(value: unknown, where: string): Members {
  const isPlain = (value as object | null | undefined)?.constructor === Object;
  if (isPlain || Object.prototype.toString.call(value) === "[object Object]")
    return value as Members;
  misfit(where, "a plain object", value);
}

/**
 * A member that is misspelt would otherwise be dropped in silence, and the one that was meant would
 * take its default.
 *
 * @internal
 */
export function checkMembers(record: Members, names: ReadonlySet<string>, what: string): void {
  for (const name of Object.keys(record))
    if (!names.has(name)) engine.refuse("trapped", `${what} has no member ${name}`);
}

/** @internal Each character stands for one byte of UTF-8. */
export function bytesOf(text: string): string {
  return unescape(encodeURIComponent(text));
}

/** In its one spelling, as the engine stores it. */
function decimalOf(text: string): string | undefined {
  const [, sign, whole, fraction = ""] = DECIMAL.exec(text) ?? [];
  if (whole === undefined) return undefined;
  const digits = fraction.length + (whole === "0" ? 0 : whole.length);
  if (digits > DECIMAL_DIGITS_MAX) return undefined;
  return `${digits > 0 ? sign : ""}${whole}${fraction && "."}${fraction}`;
}

/** @internal A function that gives a copy of a value with no parts, as the engine would give it back. */
export function checkerOf({ sort, of, expected, pattern }: Layout, where: string): Convert {
  const fail = (value: unknown): never => misfit(where, expected, value);
  switch (SORTS[sort]) {
    case "bool":
      return (value) => (typeof value === "boolean" ? value : fail(value));
    case "i32":
      return (value) =>
        typeof value === "number" && (value | 0) === value ? value | 0 : fail(value);
    case "i64":
    case "i128": {
      const highest = 2n ** (SORTS[sort] === "i64" ? 63n : 127n) - 1n;
      const lowest = -highest - 1n;
      return (value) =>
        typeof value === "bigint" && value >= lowest && value <= highest ? value : fail(value);
    }
    case "time":
      return (value) => {
        const time = value instanceof Date ? value.getTime() : NaN;
        return time >= TIME_MIN && time <= TIME_MAX ? new EngineDate(time) : fail(value);
      };
    case "enum":
      return (value) => ((of as string[]).includes(value) ? value : fail(value));
    case "id": {
      const start = of as string;
      return (value) =>
        typeof value === "string" && value.startsWith(start) && NAME.test(value.slice(start.length))
          ? value
          : fail(value);
    }
    case "decimal":
      return (value) => (typeof value === "string" && decimalOf(value)) || fail(value);
    default:
      if (pattern)
        return (value) => {
          if (typeof value === "string" && pattern.test(value)) return value;
          // The message is recorded, and the value may be the very data that was to be kept out.
          engine.refuse("trapped", `${where} must be ${expected}`);
        };
      return (value) => (typeof value === "string" && value.isWellFormed() ? value : fail(value));
  }
}

/** @internal */
export function memberCodecOf(
  { name, layout, fallback }: MemberLayout,
  within: string,
): MemberCodec {
  const { pack, unpack, change } = codecOf(layout, name ? `${within}.${name}` : within);
  // What every object inherits, such as `constructor`, is nobody's data.
  const given =
    name in Object.prototype
      ? (record: Members): unknown => (Object.hasOwn(record, name) ? record[name] : undefined)
      : (record: Members): unknown => record[name];
  const packIn = (record: Members): unknown => {
    const value = given(record);
    return pack(value === undefined ? fallback : value);
  };
  return { name, given, pack: packIn, unpack, change };
}

/** @internal Members that only a later version of the program knows come last, and are kept. */
export function changeMembers(
  members: readonly MemberCodec[],
  packed: unknown[],
  changes: Members,
): unknown[] {
  members.forEach((member, at) => {
    if (at >= packed.length || member.given(changes) !== undefined)
      packed[at] = member.pack(changes);
  });
  return packed;
}

function mapCodecOf({ of, expected }: Layout, where: string): Codec {
  const { pack, unpack } = codecOf(of as Layout, `${where}.get(...)`);
  return {
    pack: (map: Map<string, unknown>) => {
      const keys = map instanceof Map && [...map.keys()];
      if (!keys || keys.some((key) => typeof key !== "string" || !key.isWellFormed()))
        misfit(where, expected, map);
      if (keys.some((key) => key.startsWith(RESERVED_KEYS)))
        engine.refuse("trapped", `no key of ${where} may begin with ${RESERVED_KEYS}`);
      // The engine stores the keys of a map in this order.
      keys.sort((one, other) => (bytesOf(one) < bytesOf(other) ? -1 : 1));
      return keys.map((key) => [key, pack(map.get(key))]);
    },
    unpack: (entries: [string, unknown][]) =>
      new Map(entries.map((entry) => [entry[0], unpack(entry[1])])),
  };
}

function recordCodecOf({ of }: Layout, where: string): Codec {
  const members = (of as MemberLayout[]).map((member) => memberCodecOf(member, where));
  const names = new Set(members.map(({ name }) => name));
  const checked = (value: unknown): Members => {
    const record = recordOf(value, where);
    checkMembers(record, names, where);
    return record;
  };
  return {
    pack: (value) => {
      const record = checked(value);
      return members.map((member) => member.pack(record));
    },
    change: (packed, changes) => changeMembers(members, packed as unknown[], checked(changes)),
    unpack: (packed: unknown[]) => {
      const record: Members = {};
      members.forEach(({ name, unpack }, at) => (record[name] = unpack(packed[at])));
      return Object.freeze(record);
    },
  };
}

function codecOf(layout: Layout, where: string): Codec {
  const check = checkerOf(layout, where);
  switch (SORTS[layout.sort]) {
    case "optional": {
      const { pack, unpack, change } = codecOf(layout.of as Layout, where);
      return {
        pack: (value) => (value === null || value === undefined ? null : pack(value)),
        unpack: (packed) => (packed === null ? null : unpack(packed)),
        change,
      };
    }
    case "array": {
      const { pack, unpack } = codecOf(layout.of as Layout, `${where}[...]`);
      return {
        pack: (value) =>
          Array.isArray(value) ? Array.from(value, pack) : misfit(where, layout.expected, value),
        unpack: (packed: unknown[]) => Object.freeze(packed.map(unpack)),
      };
    }
    case "map":
      return mapCodecOf(layout, where);
    case "record":
      return recordCodecOf(layout, where);
    case "i64":
    case "i128":
      // `BigInt` also takes the number that was stored before a type was widened.
      return { pack: (value) => String(check(value)), unpack: BigInt };
    case "time":
      return {
        pack: (value) => (check(value) as Date).getTime(),
        unpack: (time) => new EngineDate(time),
      };
    default:
      return { pack: check, unpack: (packed) => packed };
  }
}
