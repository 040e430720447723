// The functions that the build's own changes to a bundle call. Those changes are in lib/mend.

import { CheckedDate, EngineDate } from "./dates.js";
import { declareLacking, lack, reasonForMissing, whileImporting } from "./lacking.js";

type Namespace = Record<string, unknown>;

/** `user` is the package or the file that needs it. */
function missing(name: string, user: string): never {
  lack(new ReferenceError(reasonForMissing(name, user)));
}

/** The exports of a module that a package's `browser` field turns off. */
function emptied(name: string): object {
  // What `import * as` gives has the same prototype, and so lacks the same.
  const inherited = {};
  declareLacking(inherited, [], `the module "${name}"`);
  return Object.create(inherited);
}

/** The missing globals that were read from an object which the build did not know to be the global one. */
const sought = new Set<string>();

/** Gives back an object whose member `key` is about to be read. */
function watched(object: unknown, key: string): unknown {
  if (object === globalThis && !(key in globalThis)) sought.add(key);
  return object;
}

/** Gives back a value that is about to be used, and that may stand in for the global `name`. */
function checkedIfSought(value: unknown, name: string, user: string): unknown {
  if ((value === undefined || value === null) && sought.has(name)) missing(name, user);
  return value;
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
    emptied,
    watched,
    checkedIfSought,
    renamedRequire,
    imported,
    CheckedDate,
    EngineDate,
  },
});
