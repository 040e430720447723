// What a program has beyond the language itself. The build runs this before any package.

import "./bundled.js";
import "./dates.js";
import { engine } from "./engine.js";
import { inspect } from "./inspect.js";
import { declareLacking, lack } from "./lacking.js";
import { Utf8Decoder, Utf8Encoder } from "./utf8.js";

declare global {
  /** `hopwire test` prints each line, and a node drops it. It costs the same fuel in both. */
  interface Console {
    log(...values: unknown[]): void;
    debug(...values: unknown[]): void;
    info(...values: unknown[]): void;
    warn(...values: unknown[]): void;
    error(...values: unknown[]): void;
  }
  var console: Console;
  var TextEncoder: typeof Utf8Encoder;
  var TextDecoder: typeof Utf8Decoder;
  function atob(base64: string): string;
  function btoa(bytes: string): string;
}

/** The build puts its list here, with spaces between the names. */
declare const LACKING_GLOBALS: string;

function log(...values: unknown[]): void {
  engine.log(values.map((value) => (typeof value === "string" ? value : inspect(value))).join(" "));
}

globalThis.console = { log, debug: log, info: log, warn: log, error: log };
// A package may call the rest of these inside a `try`. They only show things, so no answer depends on them.
const assert = (holds: unknown, ...values: unknown[]): void => {
  if (!holds) log("Assertion failed", ...values);
};
Object.assign(console, { assert, dir: log, dirxml: log, table: log, trace: log });
Object.assign(console, { group: log, groupCollapsed: log });
for (const [object, names] of [
  [console, "clear count countReset groupEnd profile profileEnd time timeEnd timeLog timeStamp"],
  [Reflect.get(globalThis, "performance"), "mark measure clearMarks clearMeasures"],
]) {
  for (const name of names.split(" ")) object[name] = (): void => {};
}
Reflect.set(globalThis, "global", globalThis);
globalThis.TextEncoder = Utf8Encoder;
globalThis.TextDecoder = Utf8Decoder;

// These are members of Node.js 20 to 24.
for (const [object, prefix, names] of [
  [globalThis, "", LACKING_GLOBALS],
  [console, "console.", "Console context createTask"],
  [
    Reflect.get(globalThis, "performance"),
    "performance.",
    `addEventListener clearResourceTimings dispatchEvent eventLoopUtilization getEntries
    getEntriesByName getEntriesByType markResourceTiming nodeTiming removeEventListener
    setResourceTimingBufferSize timerify toJSON`,
  ],
]) {
  declareLacking(
    object,
    names.split(/\s+/).map((name: string) => [name, prefix + name]),
  );
}

// The engine frees an object as soon as nothing else holds it, but the standard keeps it until the
// running job ends. It allows keeping it for longer, and a transaction's memory is dropped anyway.
globalThis.WeakRef = class WeakRef<T extends WeakKey> extends globalThis.WeakRef<T> {
  readonly #target: T;

  constructor(target: T) {
    super(target);
    this.#target = target;
  }

  override deref(): T {
    return this.#target;
  }
};

// The engine has no locales, and would in silence give other answers than Node.js does.
for (const [prototype, names] of [
  [String.prototype, ["localeCompare", "toLocaleLowerCase", "toLocaleUpperCase"]],
  [Number.prototype, ["toLocaleString"]],
  [BigInt.prototype, ["toLocaleString"]],
  [Date.prototype, ["toLocaleString", "toLocaleDateString", "toLocaleTimeString"]],
] as const) {
  for (const name of names) {
    const value = (): never =>
      lack(new TypeError(`${name} depends on a locale, and a program has none`));
    Object.defineProperty(prototype, name, { value, writable: true, configurable: true });
  }
}

// The engine does not keep the last match, so these would in silence be undefined.
const LAST_MATCH = "input lastMatch lastParen leftContext rightContext".split(" ");
for (const name of [...LAST_MATCH, ...Array.from("123456789_&+`'", (mark) => `$${mark}`)]) {
  const get = (): never =>
    lack(new TypeError(`a program has no RegExp.${name}, so use the result of exec or match`));
  Object.defineProperty(RegExp, name, { get, configurable: true });
}

// The engine keeps the shape of an object only while one has it. These are made in most transactions.
Object.defineProperty(log, "usualShapes", {
  value: [{ min: 0 }, { max: 0 }, { min: 0, max: 0 }, { name: 0 }, { name: 0, role: 0 }],
});
