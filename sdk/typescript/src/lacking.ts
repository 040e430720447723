// What happens when a program reaches for something that Node.js has and a program lacks.

import { engine } from "./engine.js";

let isLoaded = false;
/** How many CommonJS files are being imported at this moment. */
let imports = 0;
const reported = new Set<string>();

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
  const text = String(error);
  if (isLoaded || isAuthorLoading()) engine.refuse("trapped", text);
  if (!reported.has(text)) engine.log(`warning: a package met this error as it loaded: ${text}`);
  reported.add(text);
  throw error;
}
