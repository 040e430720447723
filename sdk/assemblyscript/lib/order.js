// One rule: a program's files run in the order that they would in TypeScript, or it fails to build. See compiler.js.
//
// TypeScript drops an import that gives only types. Here every import runs its file, and must: a stored object is made without
// `new`, so a type is enough to reach a file's code. That shows only in files that have something to run.

import { CommonFlags, Compiler, ElementKind, LiteralKind, NodeKind, Token } from "assemblyscript";
import { complain } from "./expressions.js";
import { meaningsIn } from "./names.js";
import { importsIn, isInCycle, isProgramFile } from "./sources.js";

/** The parts of a node that hold a name without using it. */
const LABELS = ["name", "names", "property", "exportedName"];
const TYPES = [NodeKind.NamedType, NodeKind.TypeName];

/** The sources whose own statements do anything when the program starts. */
const running = new WeakSet();
/** Those that do more than give their own globals literal values. */
const acting = new WeakSet();

export function refuseImportsOfTypesThatRunCode() {
  const { compile, compileTopLevelStatement } = Compiler.prototype;
  Compiler.prototype.compileTopLevelStatement = function (node, body) {
    const { length } = body;
    compileTopLevelStatement.call(this, node, body);
    if (body.length === length || node.path) return;
    running.add(node.range.source);
    const file = fileAt(this.program, node.range.source.internalPath);
    if (node.kind !== NodeKind.Variable || !node.declarations.every(({ initializer }) => !initializer || isInert(initializer, file))) acting.add(file.source);
  };
  Compiler.prototype.compile = function () {
    const module = compile.call(this);
    const entry = fileAt(this.program, "index");
    if (entry) compareOrders(this, entry);
    return module;
  };
}

/** Whether what has been compiled so far of a file's top level runs any of the program's code. */
export function hasActed({ source }) {
  return acting.has(source) && isProgramFile(source.normalizedPath);
}

/** A literal, an array of them, or an empty collection of the library's. Making one reads nothing, and changes nothing. */
function isInert(node, file) {
  if (node.isLiteralKind(LiteralKind.Array)) return node.elementExpressions.every((element) => isInert(element, file));
  if (node.kind === NodeKind.UnaryPrefix) return node.operator === Token.Minus && node.operand.isNumericLiteral;
  if (node.kind === NodeKind.New) {
    const { arrayPrototype, mapPrototype, setPrototype } = file.program;
    return node.args.length === 0 && [arrayPrototype, mapPrototype, setPrototype].includes(file.lookup(node.typeName.identifier.text));
  }
  return node.isNumericLiteral || node.isLiteralKind(LiteralKind.String) || [NodeKind.True, NodeKind.False, NodeKind.Null].includes(node.kind);
}

function compareOrders(compiler, entry) {
  // When a file sets its own globals shows only to another that acts, and only in a cycle.
  const anyActs = [...compiler.program.filesByName.values()].some(hasActed);
  const counts = (file) => acting.has(file.source) || (anyActs && running.has(file.source) && isInCycle(file));
  const dropped = [];
  const here = orderOfRunning(entry, counts, (node, file, runIt) => {
    const ran = runIt();
    if (ran && !isKept(node, file)) dropped.push({ node, ran });
  });
  const there = orderOfRunning(entry, counts, (node, file, runIt) => isKept(node, file) && runIt());
  const early = here.find((file, at) => file !== there[at]);
  if (!early) return;
  const { node } = dropped.find(({ ran }) => ran.includes(early)) ?? dropped[0];
  const advice = `write \`import ${node.path.range};\` above it, or move the types to a file that runs nothing`;
  complain(compiler, node, `TypeScript drops this import, which gives only types, but here it would run ${early.source.normalizedPath}; ${advice}`);
}

/** The files that count, in the order of their running. `follow` is given each import, and a function that runs its file unless that has begun. */
function orderOfRunning(entry, counts, follow) {
  const [begun, order] = [new Set(), []];
  const run = (file) => {
    if (!file || begun.has(file) || !isProgramFile(file.source.normalizedPath)) return undefined;
    begun.add(file);
    const { length } = order;
    for (const node of importsIn(file.source)) follow(node, file, () => run(fileAt(file.program, node.internalPath)));
    if (counts(file)) order.push(file);
    return order.slice(length);
  };
  return run(entry);
}

function fileAt({ filesByName }, path) {
  return filesByName.get(path) ?? filesByName.get(`${path}/index`);
}

/** Whether TypeScript keeps this import, or this export `from`. */
function isKept(node, file) {
  const target = fileAt(file.program, node.internalPath);
  if (!target || !isProgramFile(target.source.normalizedPath)) return true;
  if (node.kind === NodeKind.Export) return node.members?.some(({ localName }) => isValue(target.lookupExport(localName.text))) ?? true;
  const used = valuesUsedIn(file.source);
  if (node.namespaceName) return used.has(node.namespaceName.text);
  return node.declarations?.some(({ name, foreignName }) => used.has(name.text) && isValue(target.lookupExport(foreignName.text))) ?? true;
}

/** Whether anything is left of it when TypeScript runs. */
function isValue(element) {
  if (element?.kind === ElementKind.Namespace) return [...(element.members?.values() ?? [])].some(isValue);
  if (element?.kind === ElementKind.Enum) return !element.is(CommonFlags.Const);
  return ![ElementKind.InterfacePrototype, ElementKind.TypeDefinition].includes(element?.kind);
}

const valuesUsed = new WeakMap();

/** The names of a file's own scope that it uses other than as types. */
function valuesUsedIn(source) {
  if (valuesUsed.has(source)) return valuesUsed.get(source);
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
  valuesUsed.set(source, used);
  return used;
}
