// One step runs many handlers with the same arguments, and none may change what the next sees.

import { EngineDate } from "../dates.js";

function refuseChange(): never {
  throw new TypeError("a job's arguments are read-only");
}

/** `Object.freeze` does not reach a map's entries, so these hide the methods that would change them. */
const MAP_LOCKS: PropertyDescriptorMap = Object.fromEntries(
  ["set", "delete", "clear", "getOrInsert", "getOrInsertComputed"]
    .filter((method) => method in Map.prototype)
    .map((method) => [method, { value: refuseChange }]),
);

function frozen(value: object): object {
  return Object.freeze(value instanceof Map ? Object.defineProperties(value, MAP_LOCKS) : value);
}

/** Freezes `value`. A date cannot be frozen, so if it holds any, the result makes a copy with new ones. */
function copierOf(value: unknown): (() => object) | undefined {
  if (typeof value !== "object" || value === null) return undefined;
  if (value instanceof Date) return () => new EngineDate(value.getTime());
  const parts = value instanceof Map ? [...value] : Object.entries(value);
  const copiers = parts.map(([, part]) => copierOf(part));
  frozen(value);
  if (!copiers.some(Boolean)) return undefined;
  return () => {
    const copies = parts.map(([key, part], at) => [key, copiers[at]?.() ?? part] as const);
    if (value instanceof Map) return frozen(new Map(copies));
    return frozen(Array.isArray(value) ? copies.map((it) => it[1]) : Object.fromEntries(copies));
  };
}

/** @internal The result gives the arguments for one visit. All visits share the parts that hold no date. */
export function argumentsOfVisits(args: object): () => object {
  return copierOf(args) ?? (() => args);
}
