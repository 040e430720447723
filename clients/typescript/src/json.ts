// JSON in which no 64-bit integer passes through a float, as it would in `JSON.parse`.

import { stringify } from "lossless-json";

import { parse, setMember } from "./parse.js";

/** Members that hold a program's own values. */
const PAYLOADS = new Set(["fields", "result", "arguments", "lines", "value"]);
/** From here on a number is written with an exponent, which no node takes for an integer. */
const EXPONENT_FROM = 1e21;

/** For a program, whose node would take a number beyond 64 bits for a float. */
export function encode(value: unknown): string {
  return stringify(value, (name, it) => (isWide(it) ? String(it) : forJson(name, it))) ?? "null";
}

/** For a value that is stored as it is written. */
export function encodeVerbatim(value: unknown): string {
  return stringify(value, forJson) ?? "null";
}

/** A program's values keep their names and have `bigint`s. What surrounds them is JavaScript's. */
export function decode(pieces: string[]): unknown {
  return envelope(parse(pieces));
}

function isWide(value: unknown): boolean {
  return typeof value === "bigint" && BigInt.asIntN(64, value) !== value;
}

/** A `Map` would otherwise be sent as an empty object. */
function forJson(name: string, value: unknown): unknown {
  return value instanceof Map ? Object.fromEntries(value) : refuseInexact(name, value);
}

function refuseInexact(name: string, value: unknown): unknown {
  if (value instanceof Date && Number.isNaN(value.getTime())) {
    throw new RangeError(`"${name}" is an invalid date`);
  }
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
  const members: Record<string, unknown> = {};
  for (const name of Object.keys(value)) {
    const member = (value as Record<string, unknown>)[name];
    const isTime = name === "time" && typeof member === "string";
    const converted = PAYLOADS.has(name) ? member : isTime ? new Date(member) : envelope(member);
    setMember(members, name.includes("_") ? camelCase(name) : name, converted);
  }
  return members;
}

function camelCase(name: string): string {
  return name.replace(/_(.)/g, (_, letter: string) => letter.toUpperCase());
}
