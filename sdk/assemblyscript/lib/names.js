// A name means the declaration that it does in TypeScript, or the program fails to build. See compiler.js.
//
// The compiler knows only the locals that it has met so far, in the scopes that it keeps, and took the next
// declaration further out for any other. So each file's scopes are worked out here too, from its text.

import { CommonFlags, Compiler, ElementKind, Flow, NodeKind, Program, Resolver } from "assemblyscript";
import { complain } from "./expressions.js";
import { childrenOf, isProgram } from "./sources.js";

const FUNCTIONS = [NodeKind.FunctionDeclaration, NodeKind.MethodDeclaration];
const HOMES = [NodeKind.EnumDeclaration, NodeKind.NamespaceDeclaration];

export function bindNamesAsTypeScriptDoes() {
  letCallbacksSeeBlocks();
  refuseMergedNamespaces();
  refuseVarsThatHideGlobals();
  refuseDefaultsOfAnotherScope();
  const meanings = new WeakMap();
  const meaningOf = (node) => {
    const { source } = node.range;
    if (!meanings.has(source)) meanings.set(source, meaningsIn(source));
    return meanings.get(source).get(node) ?? {};
  };
  const { lookupIdentifierExpression, resolveTypeName } = Resolver.prototype;
  Resolver.prototype.resolveTypeName = function (node, ...rest) {
    const found = resolveTypeName.call(this, node, ...rest);
    return isProgram(node) ? checkMember(this, node.identifier, meaningOf(node.identifier).home, found) : found;
  };
  Resolver.prototype.lookupIdentifierExpression = function (node, flow, ...rest) {
    const found = lookupIdentifierExpression.call(this, node, flow, ...rest);
    if (!found || !isProgram(node)) return found;
    const { declared, home, isInInitializer } = meaningOf(node);
    const isLocal = found.kind === ElementKind.Local;
    // An initializer is compiled within a function whose locals it cannot see.
    if (!declared && isInInitializer && isLocal) return checkMember(this, node, home, lookupOutside(this, node, flow.sourceFunction));
    if (!declared) return checkMember(this, node, home, found);
    const mistake = mistakeOf(node, declared, isLocal);
    if (mistake) complain(this, node, `\`${node.text}\` ${mistake}`);
    return found;
  };
}

function mistakeOf({ range }, { node, within }, isLocal) {
  if (range.start < node.range.end) return "is used before the end of its declaration; declare it earlier, or outside the function";
  if (within && range.start >= within.range.end) return "is declared in another case; declare it before the switch";
  return isLocal ? undefined : "cannot be seen from here; declare it with `let`, in a block that holds this use";
}

/** An initializer in an enum or a namespace looked in the file first. `home` is the one that declares the name. */
function checkMember(resolver, node, home, found) {
  if (!home || !found) return found;
  const { source, start } = found.declaration.range;
  if (source !== home.range.source || start < home.range.start || start >= home.range.end) {
    complain(resolver, node, `the \`${node.text}\` of ${home.name.text} would be taken for another; rename it, or write ${home.name.text}.${node.text}`);
  }
  return found;
}

/** What an enum, a namespace or a class declares, apart from what belongs to instances. */
function namesIn(node) {
  const members = node.values ?? node.members ?? [];
  return members.flatMap((each) => each.declarations ?? [each]).filter((each) => each.name && !each.is(CommonFlags.Instance)).map(({ name }) => name.text);
}

/** A later block did not see an earlier one's exports, and its private names replaced those of whatever it was merged with. */
function refuseMergedNamespaces() {
  const { initializeNamespace } = Program.prototype;
  Program.prototype.initializeNamespace = function (node, parent, ...rest) {
    const { text } = node.name;
    const siblings = !isProgram(node) ? [] : parent.kind === ElementKind.File ? parent.source.statements : parent.declaration.members;
    for (const other of siblings.filter((each) => each !== node && each.name?.text === text)) {
      const shared = namesIn(other).find((name) => namesIn(node).includes(name));
      if (other.kind === NodeKind.NamespaceDeclaration) complain(this, node.name, `the namespace ${text} is declared twice; make it one block`);
      else if (shared) complain(this, node.name, `${text} has another \`${shared}\` outside this namespace; rename one`);
    }
    return initializeNamespace.call(this, node, parent, ...rest);
  };
}

/** Outside functions, a `var` in a block or a `for` was a new variable, and not the one of its file. */
function refuseVarsThatHideGlobals() {
  const { compileVariableStatement } = Compiler.prototype;
  Compiler.prototype.compileVariableStatement = function (node) {
    const { sourceFunction } = this.currentFlow;
    const { file } = sourceFunction;
    const hides = (each) => isVar(each) && file.lookup(each.name.text);
    const hiding = sourceFunction === file.startFunction && isProgram(node) && node.declarations.find(hides);
    if (hiding) complain(this, hiding.name, `\`${hiding.name.text}\` is declared outside this block too; drop the \`var\`, or write \`let\``);
    return compileVariableStatement.call(this, node);
  };
}

/** A class without a constructor is given a copy of its base's, whose defaults were then looked up from the wrong class. */
function refuseDefaultsOfAnotherScope() {
  const declarer = (type) => (type.prototype.constructorPrototype || !type.base ? type : declarer(type.base));
  const hasName = (node) => node.kind === NodeKind.Identifier || childrenOf(node).some(hasName);
  const { makeCallDirect } = Compiler.prototype;
  Compiler.prototype.makeCallDirect = function (callee, operands, node, ...rest) {
    const made = callee.is(CommonFlags.Constructor) && callee.parent;
    const base = made && isProgram(made.declaration) && declarer(made);
    if (base && base !== made && (base.prototype.parent !== made.prototype.parent || made.declaration.isGeneric)) {
      const omitted = callee.prototype.functionTypeNode.parameters.slice(operands.length - 1).find((each) => each.initializer && hasName(each.initializer));
      const advice = `give that argument, or give ${made.prototype.name} a constructor that calls \`super\``;
      if (omitted) complain(this, node, `the default for \`${omitted.name.text}\` cannot be inherited from ${base.prototype.name}; ${advice}`);
    }
    return makeCallDirect.call(this, callee, operands, node, ...rest);
  };
}

function lookupOutside(resolver, node, scope) {
  if (scope.kind === ElementKind.Function) return lookupOutside(resolver, node, scope.parent);
  const found = scope.lookup(node.text) ?? resolver.program.lookup(node.text);
  if (!found) complain(resolver, node, `\`${node.text}\` cannot be seen from an initializer; assign it in the constructor`);
  return found;
}

/** A callback saw only the top scope of the function around it. Now a constant is found, and a variable is refused as a closure. */
function letCallbacksSeeBlocks() {
  const { lookup } = Flow.prototype;
  Flow.prototype.lookup = function (name) {
    for (let flow = this; flow; flow = flow.sourceFunction.original.flow.outer) {
      const local = flow.lookupLocal(name);
      if (local) return local;
    }
    return lookup.call(this, name);
  };
}

/**
 * For each name in a file: the local declaration that it means, if any, the nearest enum or namespace around it that declares it,
 * and whether it is in a field's or a parameter's initializer.
 */
export function meaningsIn(source) {
  const meanings = new Map();
  const visit = (node, outer, isInInitializer, around) => {
    const homes = HOMES.includes(node.kind) ? [{ node, names: namesIn(node) }, ...around] : around;
    const scope = [...localsOf(node), ...outer];
    if (node.kind === NodeKind.Identifier) {
      const home = homes.find(({ names }) => names.includes(node.text))?.node;
      meanings.set(node, { declared: scope.find((each) => each.node.name.text === node.text), home, isInInitializer });
    }
    for (const child of childrenOf(node)) {
      const isOutside = node.kind === NodeKind.Switch && child === node.condition;
      const variables = FUNCTIONS.includes(node.kind) && child === node.body ? varsIn(child) : [];
      const isInitializer = [NodeKind.FieldDeclaration, NodeKind.Parameter].includes(node.kind);
      visit(child, isOutside ? outer : [...variables, ...scope], isInInitializer || isInitializer, homes);
    }
  };
  for (const statement of source.statements) visit(statement, [], false, []);
  return meanings;
}

/** What a node declares for all that is inside it. */
function localsOf(node) {
  if (node.kind === NodeKind.Switch) {
    return node.cases.flatMap((within) => within.statements.flatMap(declaredBy).map((each) => ({ node: each, within })));
  }
  const declarations =
    node.kind === NodeKind.Block ? node.statements.flatMap(declaredBy)
    : node.kind === NodeKind.For && node.initializer ? declaredBy(node.initializer)
    : node.kind === NodeKind.Function ? [node.declaration]
    : FUNCTIONS.includes(node.kind) ? node.signature.parameters
    : [];
  return declarations.map((each) => ({ node: each }));
}

function isVar(declaration) {
  return !declaration.isAny(CommonFlags.Let | CommonFlags.Const);
}

function declaredBy(statement) {
  if (statement.kind === NodeKind.Variable) return statement.declarations.filter((each) => !isVar(each));
  return statement.kind === NodeKind.Expression && statement.expression.kind === NodeKind.Function ? [statement.expression.declaration] : [];
}

/** A `var` belongs to its whole function. */
function varsIn(node) {
  if (node.kind === NodeKind.VariableDeclaration) return isVar(node) ? [{ node }] : [];
  return node.kind === NodeKind.Function ? [] : childrenOf(node).flatMap(varsIn);
}
