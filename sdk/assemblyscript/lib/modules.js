// Corrections to what a program's files give one another, and to the order in which they run. See compiler.js.

import { Compiler, File, Program } from "assemblyscript";
import { complain } from "./expressions.js";
import { importsIn, isProgramFile } from "./sources.js";

export function correctModules() {
  runImportsFirst();
  keepStarredNamesOutOfScope();
  refuseNamesExportedTwice();
}

/** An imported file ran when its import was reached. */
function runImportsFirst() {
  const { compileFile } = Compiler.prototype;
  Compiler.prototype.compileFile = function (file) {
    const { source } = file;
    if (isProgramFile(source.normalizedPath)) source.statements = [...new Set([...importsIn(source), ...source.statements])];
    return compileFile.call(this, file);
  };
}

/** A file saw every name of one that it passed on with `export *`, even a private one, and before the built-in ones. */
function keepStarredNamesOutOfScope() {
  const { getMember } = File.prototype;
  File.prototype.getMember = function (name) {
    return isProgramFile(this.source.normalizedPath) ? (this.members?.get(name) ?? null) : getMember.call(this, name);
  };
}

/** What `export *` gave won over a file's own export, in some kinds of import. */
function refuseNamesExportedTwice() {
  const { initialize } = Program.prototype;
  Program.prototype.initialize = function () {
    if (this.initialized) return;
    initialize.call(this);
    for (const file of this.filesByName.values()) {
      if (file.exportsStar && isProgramFile(file.source.normalizedPath)) checkExports(file);
    }
  };
}

function checkExports(file) {
  const star = importsIn(file.source).find((node) => node.members === null);
  const given = new Map();
  const givers = new Set([file]);
  for (const giver of givers) {
    for (const [name, element] of giver.exports ?? []) {
      if ((given.get(name) ?? element) !== element) {
        complain(file.program, star, `\`${name}\` is exported twice; in place of \`export *\`, list the names to pass on`);
      }
      // In TypeScript no `export *` passes on a default, so two of them do not clash.
      if (name !== "default" || giver === file) given.set(name, element);
    }
    for (const next of giver.exportsStar ?? []) givers.add(next);
  }
}
