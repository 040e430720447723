// JSON in which no 64-bit integer passes through a float, as it would in `JSON.parse`.

import { isInteger, stringify } from "lossless-json";

/** Members that hold a program's own values. */
const PAYLOADS = new Set(["fields", "result", "arguments"]);
/** From here on a number is written with an exponent, which no node takes for an integer. */
const EXPONENT_FROM = 1e21;
/** A string, to pass over, or a number. An unclosed string matches too, so nothing backtracks. */
const TOKEN = /"[^"\\]*(?:\\.[^"\\]*)*"?|-?(?:0|[1-9]\d*)(?:\.\d+)?(?:[eE][+-]?\d+)?/g;

export function encode(value: object): string {
  return stringify(value, refuseInexact) ?? "null";
}

/** A program's values keep their names and have `bigint`s. What surrounds them is JavaScript's. */
export function decode(text: string): unknown {
  // The library's own parser takes 32 bytes for each character of a string.
  const wrapped = text.replace(TOKEN, (token) => (isInteger(token) ? `{"":"${token}"}` : token));
  return envelope(JSON.parse(wrapped, unwrapInteger));
}

/** No member of an answer has the empty name. */
function unwrapInteger(_name: string, value: unknown): unknown {
  const digits = (value as { ""?: unknown } | null)?.[""];
  return typeof digits === "string" ? BigInt(digits) : value;
}

function refuseInexact(name: string, value: unknown): unknown {
  if (typeof value !== "number") return value;
  const size = Math.abs(value);
  if (!Number.isFinite(value)) throw new RangeError(`"${name}" is ${value}, which JSON lacks`);
  if (size > Number.MAX_SAFE_INTEGER && size < EXPONENT_FROM) {
    throw new RangeError(`"${name}" is too large to be exact as a number; give a bigint`);
  }
  return value;
}

function envelope(value: unknown): unknown {
  if (typeof value === "bigint") return Number(value);
  if (Array.isArray(value)) return value.map(envelope);
  if (typeof value !== "object" || value === null) return value;
  const members = Object.entries(value).map(([name, member]) => [
    name.replace(/_(.)/g, (_, letter: string) => letter.toUpperCase()),
    PAYLOADS.has(name) ? member : envelope(member),
  ]);
  return Object.fromEntries(members);
}
