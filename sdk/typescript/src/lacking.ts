// What happens when a program reaches for something that Node.js has and a program lacks.

import { engine } from "./engine.js";

let isLoaded = false;
/** How many CommonJS files are being imported at this moment. */
let imports = 0;
const reported = new Set<string>();
/** The objects that lack something, each with the numbers of its missing members. */
const lackers: { object: object; numbers: Record<string | symbol, number>; others: number }[] = [];
/** What each number stands for. The engine takes zero for a member that Node.js lacks too. */
const names = [""];

/** @internal The build calls this, after all of the program's files have run. */
export function finishLoading(): void {
  isLoaded = true;
}

/** @internal Runs the top level of a CommonJS file. */
export function whileImporting<T>(run: () => T): T {
  imports++;
  try {
    return run();
  } finally {
    imports--;
  }
}

/** @internal Whether the author's top level is running, or something that it has called. */
export function isAuthorLoading(): boolean {
  // The engine lists only the author's own frames in a stack.
  return !isLoaded && imports === 0 && Boolean(new Error().stack);
}

/**
 * Ends the transaction, or the build, in a way that no `catch` sees. Code that caught the error
 * would take it for bad input, and give another answer than it does under Node.js.
 *
 * The one exception is a package's own top level, where `try` is the usual way to find out what
 * there is. The error is then thrown, and the build prints it.
 *
 * @internal
 */
export function lack(error: Error): never {
  report(String(error));
  throw error;
}

function report(text: string): void {
  if (isLoaded || isAuthorLoading()) engine.refuse("trapped", text);
  if (!reported.has(text)) engine.log(`warning: a package met this error as it loaded: ${text}`);
  reported.add(text);
}

/** @internal `user` is the package or the file that needs it. */
export function reasonForMissing(name: string, user: string): string {
  return `${name} is not defined: ${user} needs it, and a program does not have all that Node.js has`;
}

/**
 * Has the engine end the transaction if one of these members is read from `object`, or from what
 * inherits from it, and the `undefined` is then used. See `lacking.h` in crates/vm/quickjs.
 *
 * @param members What to call each in the message.
 * @param others What to call any other member, if the object lacks them all.
 * @internal
 */
export function declareLacking(object: object, members: [string, string][], others?: string): void {
  const numbers = Object.create(null);
  for (const [key, name] of members) numbers[key] = names.push(name) - 1;
  lackers.push({ object, numbers, others: others ? names.push(others) - 1 : 0 });
  engine.declareLacking(object);
}

// The engine calls these where it cannot hop, so they use no method that a program could replace.
engine.declareLackingHooks(
  (object, key) => {
    let at = 0;
    while (lackers[at].object !== object) at++;
    return lackers[at].numbers[key] ?? lackers[at].others;
  },
  (number) => report("ReferenceError: " + reasonForMissing(names[number], "the code that ran")),
);
