// The functions that the build's own changes to a bundle call. Those changes are in lib/mend.

import { CheckedDate, EngineDate } from "./dates.js";
import { lack, whileImporting } from "./lacking.js";

type Namespace = Record<string, unknown>;

/** `user` is the package or the file that needs it. */
function missing(name: string, user: string): never {
  const reason = `${user} needs it, and a program does not have all that Node.js has`;
  lack(new ReferenceError(`${name} is not defined: ${reason}`));
}

/** Gives back the computed name of a member that is about to be used. */
function checkedKey(object: unknown, key: string, user: string, lacking: string[]): string {
  if (object === globalThis && lacking.includes(key) && !(key in globalThis)) missing(key, user);
  return key;
}

/** The missing globals that were read from an object which the build did not know to be the global one. */
const sought = new Set<string>();

/** Gives back an object whose member `key` is about to be read. `user` is given if it is used at once. */
function watched(object: unknown, key: string, user?: string): unknown {
  if (object !== globalThis || key in globalThis) return object;
  if (user !== undefined) missing(key, user);
  sought.add(key);
  return object;
}

/** A value that was read from a member `name` is undefined, and its use is about to throw. */
function missingIfSought(name: string, user: string): void {
  if (sought.has(name)) missing(name, user);
}

/** The build cannot see what is asked of `require` under another name, so none of that is bundled. */
function renamedRequire(user: string): (name: string) => never {
  return (name) => missing(`the module "${name}"`, user);
}

/**
 * Imports a CommonJS file with esbuild's `toNamespace`. That follows later changes to `exports`,
 * but Node.js keeps the values that the file's top level left.
 */
function imported(
  toNamespace: (exports: unknown, isAsInNode?: 1) => Namespace,
  require: () => unknown,
  isAsInNode?: 1,
): Namespace {
  const exports = whileImporting(require);
  const live = toNamespace(exports, isAsInNode);
  if (!isAsInNode) return live;
  const kept = Object.getOwnPropertyDescriptors(live);
  for (const [name, { get, enumerable = false }] of Object.entries(kept)) {
    const exported = get && Object.getOwnPropertyDescriptor(exports, name);
    if (exported && "value" in exported) kept[name] = { value: exported.value, enumerable };
  }
  return Object.create(Object.getPrototypeOf(live), kept);
}

Object.defineProperty(globalThis, "__hopwireBundle", {
  value: {
    missing,
    checkedKey,
    watched,
    missingIfSought,
    renamedRequire,
    imported,
    CheckedDate,
    EngineDate,
  },
});
