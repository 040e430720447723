// What a program has beyond the language itself. The build runs this before any package.

import { engine } from "./engine.js";
import { inspect } from "./inspect.js";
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

function log(...values: unknown[]): void {
  engine.log(values.map((value) => (typeof value === "string" ? value : inspect(value))).join(" "));
}

globalThis.console = { log, debug: log, info: log, warn: log, error: log };
globalThis.TextEncoder = Utf8Encoder;
globalThis.TextDecoder = Utf8Decoder;

// The engine has no locales, and would in silence give other answers than Node.js does.
for (const [prototype, names] of [
  [String.prototype, ["localeCompare", "toLocaleLowerCase", "toLocaleUpperCase"]],
  [Number.prototype, ["toLocaleString"]],
  [BigInt.prototype, ["toLocaleString"]],
  [Date.prototype, ["toLocaleString", "toLocaleDateString", "toLocaleTimeString"]],
] as const) {
  for (const name of names) {
    const value = (): never => {
      throw new TypeError(`${name} depends on a locale, and a program has none`);
    };
    Object.defineProperty(prototype, name, { value, writable: true, configurable: true });
  }
}

// The engine keeps the shape of an object only while one has it. These are made in most transactions.
Object.defineProperty(log, "usualShapes", {
  value: [{ min: 0 }, { max: 0 }, { min: 0, max: 0 }, { name: 0 }, { name: 0, role: 0 }],
});
