// How `console.log` shows a value: much as Node.js does, on one line.

const DEPTH_MAX = 6;
const ELEMENTS_MAX = 100;

/** It calls no getter. Nor does it read a tally, which would make the transaction depend on the value. */
export function inspect(value: unknown, within: readonly object[] = []): string {
  if (typeof value === "string") return JSON.stringify(value);
  if (typeof value === "bigint") return `${value}n`;
  if (typeof value === "function") return `[Function ${value.name || "(anonymous)"}]`;
  if (typeof value !== "object" || value === null)
    return Object.is(value, -0) ? "-0" : String(value);
  if (value instanceof Date) return value.toJSON() ?? "Invalid Date";
  if (value instanceof RegExp) return String(value);
  if (value instanceof Error) return `${value}\n${value.stack ?? ""}`.trimEnd();
  if (Object.prototype.toString.call(value) === "[object Tally]") return "[Tally]";
  if (within.includes(value)) return "[Circular]";
  if (within.length === DEPTH_MAX) return "[...]";
  return inspectParts(value, (part) => inspect(part, [...within, value]));
}

function inspectParts(value: object, show: (part: unknown) => string): string {
  const name = value.constructor?.name ?? "Object";
  const label = name === "Object" || name === "Array" ? "" : `${name} `;
  if (value instanceof Map)
    return `${label}{${list(value, ([key, part]) => `${show(key)} => ${show(part)}`)}}`;
  if (value instanceof Set) return `${label}{${list(value, show)}}`;
  if (Array.isArray(value) || (ArrayBuffer.isView(value) && Symbol.iterator in value)) {
    return `${label}[${list(value as Iterable<unknown>, show)}]`;
  }
  const property = (key: string): string => {
    const about = Object.getOwnPropertyDescriptor(value, key);
    return `${key}: ${about?.get ? "[Getter]" : show(about?.value)}`;
  };
  return `${label}{${list(Object.keys(value), property)}}`;
}

function list<T>(parts: Iterable<T>, show: (part: T) => string): string {
  const all = [...parts];
  const shown = all.slice(0, ELEMENTS_MAX).map((part) => show(part));
  if (all.length > ELEMENTS_MAX) shown.push(`and ${all.length - ELEMENTS_MAX} more`);
  return shown.length > 0 ? ` ${shown.join(", ")} ` : "";
}
