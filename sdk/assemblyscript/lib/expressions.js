// Corrections to how the compiler treats whole expressions. See compiler.js.

import { CommonFlags, Compiler, DiagnosticCode, ElementKind, LiteralKind, Node, NodeKind, Token, Type } from "assemblyscript";

const STEPS = [Token.Plus_Plus, Token.Minus_Minus];
const UPDATES = [
  ...["Plus", "Minus", "Asterisk", "Asterisk_Asterisk", "Slash", "Percent", "Ampersand", "Bar", "Caret"],
  ...["LessThan_LessThan", "GreaterThan_GreaterThan", "GreaterThan_GreaterThan_GreaterThan"],
].map((operator) => Token[`${operator}_Equals`]);
const ARITHMETIC = {
  [Token.Plus]: (a, b) => a + b,
  [Token.Minus]: (a, b) => a - b,
  [Token.Asterisk]: (a, b) => a * b,
  [Token.Slash]: (a, b) => (b === 0n ? undefined : a / b),
  [Token.Asterisk_Asterisk]: (a, b) => (b < 0n ? undefined : a ** (b < 64n ? b : 64n + (b & 1n))),
};

export function isProgram(node) {
  return !node.range.source.isLibrary;
}

/** The compiler takes an exception for a crash of its own. */
export function complain(compiler, node, message) {
  compiler.error(DiagnosticCode.Transform_0_1, node.range, "hopwire", message);
}

export function isDecimal(literal) {
  return /^[\d_]+$/.test(literal.range.toString());
}

/** `queue.pop().paid += 1` popped twice: it read one object, and wrote another. */
export function findTargetsOnce() {
  let names = 0;
  for (const [method, side, operators] of [
    ["compileBinaryExpression", "left", UPDATES],
    ["compileUnaryPrefixExpression", "operand", STEPS],
    ["compileUnaryPostfixExpression", "operand", STEPS],
  ]) {
    const compile = Compiler.prototype[method];
    Compiler.prototype[method] = function (node, ...rest) {
      const target = operators.includes(node.operator) && isProgram(node) && withoutParentheses(node[side]);
      if (!target || !hasEffects(target)) return compile.call(this, node, ...rest);
      const steps = [];
      const keep = (part) => {
        const value = this.compileExpression(part, Type.auto);
        const type = this.currentType;
        const known = this.currentFlow.isNonnull(value, type) ? type.nonNullableType : type;
        const local = this.currentFlow.addScopedLocal(`~target${names++}`, known);
        steps.push(this.makeLocalAssignment(local, value, known, false));
        return Node.createIdentifierExpression(local.name, part.range);
      };
      const parts = ["expression", "elementExpression"].filter((part) => target[part]);
      const found = changed(target, Object.fromEntries(parts.map((part) => [part, keep(target[part])])));
      steps.push(compile.call(this, changed(node, { [side]: found }), ...rest));
      return this.module.flatten(steps, this.currentType.toRef());
    };
  }
}

/** `const MONTH = 30 * 86_400_000` was negative. */
export function refuseConstantsThatWrap() {
  const { compileBinaryExpression } = Compiler.prototype;
  Compiler.prototype.compileBinaryExpression = function (node, ...rest) {
    const compiled = compileBinaryExpression.call(this, node, ...rest);
    const { size, isSignedIntegerValue } = this.currentType;
    const value = isSignedIntegerValue && isProgram(node) ? exactValue(node, this.currentFlow) : undefined;
    if (value !== undefined && BigInt.asIntN(size, value) !== value) {
      const advice = size < 64 ? "; give the constant the type i64, or cast an operand with <i64>" : "";
      complain(this, node, `\`${node.range}\` is ${value}, which does not fit in an i${size}${advice}`);
    }
    return compiled;
  };
}

/** Of arithmetic on decimal literals and constants. Anything else has none. */
function exactValue(given, scope, within = []) {
  const node = withoutParentheses(given);
  if (node.kind === NodeKind.Literal && node.literalKind === LiteralKind.Integer && isDecimal(node)) {
    return BigInt(node.range.toString().replaceAll("_", ""));
  }
  if (node.kind === NodeKind.Identifier) {
    const found = scope.lookup(node.text);
    if (!found?.type?.isSignedIntegerValue || within.includes(found)) return undefined;
    if (found.constantValueKind) return BigInt(i64_to_string(found.constantIntegerValue));
    const isKnown = found.kind === ElementKind.Global && found.is(CommonFlags.Const) && found.initializerNode;
    return isKnown ? exactValue(found.initializerNode, found.parent, [...within, found]) : undefined;
  }
  const isNegation = node.kind === NodeKind.UnaryPrefix && node.operator === Token.Minus;
  if (!isNegation && !(node.kind === NodeKind.Binary && ARITHMETIC[node.operator])) return undefined;
  const left = isNegation ? 0n : exactValue(node.left, scope, within);
  const right = left === undefined ? undefined : exactValue(node.operand ?? node.right, scope, within);
  return right === undefined ? undefined : ARITHMETIC[node.operator](left, right);
}

function hasEffects(node) {
  if (Array.isArray(node)) return node.some(hasEffects);
  if (!node?.range || node.kind === NodeKind.Source) return false;
  const changes = [...STEPS, ...UPDATES, Token.Equals].includes(node.operator);
  return changes || [NodeKind.Call, NodeKind.New].includes(node.kind) || Object.values(node).some(hasEffects);
}

function withoutParentheses(node) {
  return node.kind === NodeKind.Parenthesized ? withoutParentheses(node.expression) : node;
}

/** A copy, since a generic or inlined function is compiled more than once. */
function changed(node, changes) {
  return Object.assign(Object.create(Object.getPrototypeOf(node)), node, changes);
}
