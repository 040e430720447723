// A program's files run when they would in TypeScript, and only if they would, or it fails to build. See compiler.js.
//
// The compiler ran a file when it reached any import of it. TypeScript runs imports first, and drops those that give only types.

import { CommonFlags, Compiler, ElementKind, NodeKind, SourceKind } from "assemblyscript";
import { complain } from "./expressions.js";
import { meaningsIn } from "./names.js";
import { importsIn, isProgram, isProgramFile } from "./sources.js";

/** The parts of a node that hold a name without using it. */
const LABELS = ["name", "names", "property", "exportedName"];
const TYPES = [NodeKind.NamedType, NodeKind.TypeName];

export function runFilesAsTypeScriptDoes() {
  runImportsOfValuesFirst();
  runObjectFilesBeforeMessages();
  refuseToRunFilesOutOfTurn();
}

function runImportsOfValuesFirst() {
  const { compileFile } = Compiler.prototype;
  Compiler.prototype.compileFile = function (file) {
    const { source } = file;
    if (isProgramFile(source.normalizedPath) && !file.is(CommonFlags.Compiled)) {
      const [imports, used] = [importsIn(source), valuesUsedIn(source)];
      const run = imports.filter((node) => isRun(node, file, used));
      source.statements = [...run, ...source.statements.filter((node) => !imports.includes(node))];
    }
    return compileFile.call(this, file);
  };
}

function isRun(node, file, used) {
  const { filesByName } = file.program;
  const target = filesByName.get(node.internalPath) ?? filesByName.get(`${node.internalPath}/index`);
  if (!target || !isProgramFile(target.source.normalizedPath)) return true;
  if (node.kind === NodeKind.Export) return node.members?.some(({ localName }) => isValue(target.lookupExport(localName.text))) ?? true;
  if (node.namespaceName) return used.has(node.namespaceName.text);
  return node.declarations?.some(({ name, foreignName }) => used.has(name.text) && isValue(target.lookupExport(foreignName.text))) ?? true;
}

/** Whether anything is left of it when TypeScript runs. */
function isValue(element) {
  if (element?.kind === ElementKind.Namespace) return [...(element.members?.values() ?? [])].some(isValue);
  if (element?.kind === ElementKind.Enum) return !element.is(CommonFlags.Const);
  return ![ElementKind.InterfacePrototype, ElementKind.TypeDefinition].includes(element?.kind);
}

/** The names of a file's own scope that it uses other than as types. */
function valuesUsedIn(source) {
  const [meanings, imports, used] = [meaningsIn(source), importsIn(source), new Set()];
  const visit = (node) => {
    if (!node?.range || node.kind === NodeKind.Source || TYPES.includes(node.kind) || imports.includes(node)) return;
    const { declared, home } = meanings.get(node) ?? {};
    if (node.kind === NodeKind.Identifier && !declared && !home) used.add(node.text);
    // The compiler reads these three as types.
    if (node.kind === NodeKind.New) visit(node.typeName.identifier);
    if (node.kind === NodeKind.InstanceOf) visit(node.isType.name?.identifier);
    if (node.kind === NodeKind.ClassDeclaration) visit(node.extendsType?.name.identifier);
    for (const [part, value] of Object.entries(node)) if (!LABELS.includes(part)) [value].flat().forEach(visit);
  };
  source.statements.forEach(visit);
  return used;
}

/** A file with an @object is a way into the program, as index.ts is, so it runs even if it is imported only for a type. */
function runObjectFilesBeforeMessages() {
  const { compileModuleExports } = Compiler.prototype;
  Compiler.prototype.compileModuleExports = function (file) {
    for (const each of this.program.filesByName.values()) if (each.source.sourceKind === SourceKind.UserEntry) this.compileFile(each);
    return compileModuleExports.call(this, file);
  };
}

/** The compiler also runs a file as soon as it compiles any code of it. That is harmless only if there is nothing to run. */
function refuseToRunFilesOutOfTurn() {
  const { maybeCompileEnclosingSource } = Compiler.prototype;
  Compiler.prototype.maybeCompileEnclosingSource = function (node) {
    const { currentBody, currentParent, currentType } = this;
    const { length } = currentBody;
    this.currentParent = null;
    maybeCompileEnclosingSource.call(this, node);
    Object.assign(this, { currentParent, currentType });
    if (currentBody.length > length && isProgram(node)) {
      complain(this, node, "this code is needed before its file has run, since an import of types alone runs nothing; add a bare `import \"./FILE\";` beside that import");
    }
  };
}
