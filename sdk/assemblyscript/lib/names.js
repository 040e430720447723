// A name means the declaration that it does in TypeScript, or the program fails to build. See compiler.js.
//
// The compiler knows only the locals that it has met so far, in the scopes that it keeps, and took the next
// declaration further out for any other. So each file's scopes are worked out here too, from its text.

import { CommonFlags, ElementKind, Flow, NodeKind, Resolver } from "assemblyscript";
import { complain } from "./expressions.js";
import { childrenOf, isProgram } from "./sources.js";

const FUNCTIONS = [NodeKind.FunctionDeclaration, NodeKind.MethodDeclaration];

export function bindNamesAsTypeScriptDoes() {
  letCallbacksSeeBlocks();
  const meanings = new WeakMap();
  const { lookupIdentifierExpression } = Resolver.prototype;
  Resolver.prototype.lookupIdentifierExpression = function (node, flow, ...rest) {
    const found = lookupIdentifierExpression.call(this, node, flow, ...rest);
    if (!found || !isProgram(node)) return found;
    const { source } = node.range;
    if (!meanings.has(source)) meanings.set(source, meaningsIn(source));
    const { declared, isInInitializer } = meanings.get(source).get(node) ?? {};
    const isLocal = found.kind === ElementKind.Local;
    // An initializer is compiled within a function whose locals it cannot see.
    if (!declared && isInInitializer && isLocal) return lookupOutside(this, node, flow.sourceFunction);
    const mistake = declared && mistakeOf(node, declared, isLocal);
    if (mistake) complain(this, node, `\`${node.text}\` ${mistake}`);
    return found;
  };
}

function mistakeOf({ range }, { node, within }, isLocal) {
  if (range.start < node.range.end) return "is used before the end of its declaration; declare it earlier, or outside the function";
  if (within && range.start >= within.range.end) return "is declared in another case; declare it before the switch";
  return isLocal ? undefined : "cannot be seen from here; declare it with `let`, in a block that holds this use";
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

/** For each name in a file: the local declaration that it means, if any, and whether it is in a field's or a parameter's initializer. */
function meaningsIn(source) {
  const meanings = new Map();
  const visit = (node, outer, isInInitializer) => {
    const scope = [...localsOf(node), ...outer];
    if (node.kind === NodeKind.Identifier) {
      meanings.set(node, { declared: scope.find((each) => each.node.name.text === node.text), isInInitializer });
    }
    for (const child of childrenOf(node)) {
      const isOutside = node.kind === NodeKind.Switch && child === node.condition;
      const variables = FUNCTIONS.includes(node.kind) && child === node.body ? varsIn(child) : [];
      const isInitializer = [NodeKind.FieldDeclaration, NodeKind.Parameter].includes(node.kind);
      visit(child, isOutside ? outer : [...variables, ...scope], isInInitializer || isInitializer);
    }
  };
  for (const statement of source.statements) visit(statement, [], false);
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
