// Remembers what a module was built from, so that a build with nothing new does not load the
// compiler. It goes by contents and never by times. A program without a `.sdk` folder has no stamp.

import { createHash } from "node:crypto";
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import path from "node:path";

/** Each version of the SDK is installed in a folder of its own. */
const SDK = import.meta.url;

function stampFile(folder) {
  return path.join(folder, ".sdk", "built.json");
}

/** A file that was looked for and not found counts too. Its digest is null. */
function digest(folder, file) {
  try {
    return createHash("sha256").update(readFileSync(path.resolve(folder, file))).digest("hex");
  } catch {
    return null;
  }
}

/** Note each file that the build reads, before reading it, and then the module that it wrote. */
export class Stamp {
  files = {};

  constructor(folder) {
    this.folder = folder;
  }

  note(file) {
    this.files[path.relative(this.folder, file)] = digest(".", file);
  }

  save() {
    const file = stampFile(this.folder);
    if (!existsSync(path.dirname(file))) return;
    writeFileSync(file, JSON.stringify({ sdk: SDK, files: this.files }));
  }

  /** Whether the saved stamp has all that was noted here, and none of its files has changed. */
  isCurrent() {
    try {
      const { sdk, files } = JSON.parse(readFileSync(stampFile(this.folder), "utf8"));
      const isSame = ([file, was]) => digest(this.folder, file) === was;
      const hasAll = Object.keys(this.files).every((file) => file in files);
      return sdk === SDK && hasAll && Object.entries(files).every(isSame);
    } catch {
      return false;
    }
  }
}
