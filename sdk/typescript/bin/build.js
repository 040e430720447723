// The part of `hopwire build` that needs Node.js. That command makes a module of what this writes.
//
//     node build.js PROGRAM_FOLDER OUTPUT NAME

import { realpathSync, writeFileSync } from "node:fs";
import { bundle } from "../lib/bundle.js";
import { typeErrors } from "../lib/check.js";
import { mend } from "../lib/mend.js";
import { scriptSection } from "../lib/script.js";
import { Bundle, Unsupported } from "../lib/syntax.js";

const [given, output, name] = process.argv.slice(2);
const folder = realpathSync(given);
const checking = typeErrors(folder);
try {
  const bundled = new Bundle(await bundle(folder, name));
  for (const warning of mend(bundled, folder)) console.error(`warning: ${warning}`);
  writeFileSync(output, scriptSection(folder, bundled));
  const errors = await checking;
  process.stderr.write(errors);
  process.exitCode = errors ? 1 : 0;
} catch (failure) {
  // esbuild has printed its own.
  if (failure instanceof Unsupported) console.error(failure.message);
  else if (!(failure instanceof Error && "errors" in failure)) throw failure;
  process.exitCode = 1;
}
