// Corrections to what a program's files give one another, and to the order in which they run. See compiler.js.

import { CommonFlags, Compiler, ElementKind, File, Node, NodeKind, Program } from "assemblyscript";
import { complain } from "./expressions.js";
import { importsIn, isProgramFile } from "./sources.js";

export function correctModules() {
  runImportsFirst();
  nameIndexesOfFolders();
  keepStarredNamesOutOfScope();
  passOnNoDefaults();
  refuseNamesExportedTwice();
  refuseDefaultsThatMayChange();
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

/** `"."` and `".."` crashed the build if they meant the program's folder, and elsewhere were taken for a file of the folder's name. */
function nameIndexesOfFolders() {
  for (const method of ["createImportStatement", "createWildcardImportStatement", "createExportStatement"]) {
    const create = Node[method];
    Node[method] = (names, path, ...rest) => {
      if (path && /^\.\.?(\/|$)/.test(path.value) && /(^|\/)\.{0,2}$/.test(path.value)) {
        path.value = path.value.replace(/\/?$/, "/index");
      }
      return create(names, path, ...rest);
    };
  }
}

/** A file saw every name of one that it passed on with `export *`, even a private one, and before the built-in ones. */
function keepStarredNamesOutOfScope() {
  const { getMember } = File.prototype;
  File.prototype.getMember = function (name) {
    return isProgramFile(this.source.normalizedPath) ? (this.members?.get(name) ?? null) : getMember.call(this, name);
  };
}

/** In TypeScript `export *` leaves out the default, so a file may have its own. */
function passOnNoDefaults() {
  const { lookupExport, copyExportsToNamespace } = File.prototype;
  File.prototype.lookupExport = function (name) {
    return name === "default" ? (this.exports?.get(name) ?? null) : lookupExport.call(this, name);
  };
  // It calls itself for each `export *`, and the outermost call ends last.
  File.prototype.copyExportsToNamespace = function (namespace) {
    namespace.members?.delete("default");
    copyExportsToNamespace.call(this, namespace);
    const own = this.lookupExport("default");
    if (own) namespace.members.set("default", own);
    else namespace.members?.delete("default");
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

/** `export default rate` gave the variable, as `export { rate as default }` does, and not its value then. */
function refuseDefaultsThatMayChange() {
  const { compileTopLevelStatement } = Compiler.prototype;
  Compiler.prototype.compileTopLevelStatement = function (node, ...rest) {
    const isDefault = node.kind === NodeKind.Export && node.members?.some((each) => each.exportedName.range.start < each.localName.range.start);
    const given = isDefault && this.program.filesByName.get(node.range.source.internalPath).lookupExport("default");
    if (given?.kind === ElementKind.Global && !given.is(CommonFlags.Const)) complain(this, node, "a default export must not change; declare it with `const`");
    return compileTopLevelStatement.call(this, node, ...rest);
  };
}

function checkExports(file) {
  const star = importsIn(file.source).find((node) => node.members === null);
  const given = new Map();
  const givers = new Set([file]);
  for (const giver of givers) {
    for (const [name, element] of giver.exports ?? []) {
      if (name === "default") continue;
      if ((given.get(name) ?? element) !== element) {
        complain(file.program, star, `\`${name}\` is exported twice; in place of \`export *\`, list the names to pass on`);
      }
      given.set(name, element);
    }
    for (const next of giver.exportsStar ?? []) givers.add(next);
  }
}
