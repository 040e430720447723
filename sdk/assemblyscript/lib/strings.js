// Beyond a string's end, `[]` gave "", and `charCodeAt` and `codePointAt` gave -1. TypeScript has `undefined` and NaN. See compiler.js.
//
// In a comparison, in a `switch` among literals, and for `[]` in a condition, the answer is now TypeScript's. Anywhere else it traps.

import { BinaryOp, Compiler, LiteralKind, NodeKind, ReportMode, Token, Type, TypeRef, UnaryOp } from "assemblyscript";
import { withoutParentheses } from "./expressions.js";
import { isProgram } from "./sources.js";

/** A string's size in bytes is the word before it. */
export const SIZE_OFFSET = 4;

const UNEQUAL = [Token.Exclamation_Equals, Token.Exclamation_Equals_Equals];
const COMPARISONS = [...UNEQUAL, Token.Equals_Equals, Token.Equals_Equals_Equals, Token.LessThan, Token.LessThan_Equals, Token.GreaterThan, Token.GreaterThan_Equals];

export function checkIndexesOfStrings() {
  /** For each operand that may be beyond the end: what is told how to test for that. */
  const spared = new Map();
  const sparing = (nodes, tell, compile) => {
    nodes.forEach((node) => spared.set(node.range, tell));
    const compiled = compile();
    nodes.forEach((node) => spared.delete(node.range));
    return compiled;
  };
  const { compileCallDirect, compileElementAccessExpression, compileBinaryExpression } = Compiler.prototype;
  Compiler.prototype.compileCallDirect = function (callee, operands, node, ...rest) {
    const value = compileCallDirect.call(this, callee, operands, node, ...rest);
    const isLetter = node.kind === NodeKind.ElementAccess;
    const isIndexed = callee.parent === this.program.stringInstance && (isLetter || ["charCodeAt", "codePointAt"].includes(callee.name));
    const { module, currentType: type } = this;
    if (!isIndexed || !isProgram(node) || type === Type.void) return value;
    const { index } = this.currentFlow.getTempLocal(type);
    const kept = () => module.local_get(index, TypeRef.I32);
    const isBeyond = () => isLetter
      ? module.unary(UnaryOp.EqzI32, module.load(4, false, module.binary(BinaryOp.SubI32, kept(), module.i32(SIZE_OFFSET)), TypeRef.I32))
      : module.binary(BinaryOp.LtI32, kept(), module.i32(0));
    const steps = [module.local_set(index, value, false)];
    if (!spared.get(node.range)?.(isBeyond)) steps.push(module.if(isBeyond(), outOfRange(this, node)));
    this.currentType = type;
    return module.block(null, [...steps, kept()], TypeRef.I32);
  };
  Compiler.prototype.compileElementAccessExpression = function (node, wanted, ...rest) {
    return sparing(wanted === Type.bool ? [node] : [], () => true, () => compileElementAccessExpression.call(this, node, wanted, ...rest));
  };
  Compiler.prototype.compileBinaryExpression = function (node, ...rest) {
    if (!COMPARISONS.includes(node.operator) || !isProgram(node)) return compileBinaryExpression.call(this, node, ...rest);
    const operands = [node.left, node.right].map(withoutParentheses);
    // `undefined` equals itself and null. So it traps if both are beyond an end, or beside what may be null.
    const mayBeNull = (each) => each.kind === NodeKind.Null || this.resolver.resolveExpression(each, this.currentFlow, Type.auto, ReportMode.Swallow)?.isNullableReference;
    const tests = [];
    const tell = (test) => tests.length < 2 && !operands.some(mayBeNull) && tests.push(test);
    const result = sparing(operands, tell, () => compileBinaryExpression.call(this, node, ...rest));
    const [one, other] = tests;
    if (!one) return result;
    const { module, currentType: type } = this;
    const isBeyond = other ? module.if(one(), module.if(other(), outOfRange(this, node), module.i32(1)), other()) : one();
    this.currentType = type;
    // `select` works out its condition last.
    return module.select(module.i32(Number(UNEQUAL.includes(node.operator))), result, isBeyond, TypeRef.I32);
  };
  // Here "" and -1 do as `undefined` and NaN would.
  const letter = (node) => [withoutParentheses(node)].filter(({ kind }) => kind === NodeKind.ElementAccess);
  for (const [method, harmless] of [
    ["compileUnaryPrefixExpression", (node) => (node.operator === Token.Exclamation ? letter(node.operand) : [])],
    ["compileBinaryExpression", (node) => (node.operator === Token.Bar_Bar ? letter(node.left) : [])],
    ["compileSwitchStatement", (node) => (node.cases.every(({ label }) => !label || isNeverBeyond(label)) ? [withoutParentheses(node.condition)] : [])],
  ]) {
    const compile = Compiler.prototype[method];
    Compiler.prototype[method] = function (node, ...rest) {
      return sparing(harmless(node), () => true, () => compile.call(this, node, ...rest));
    };
  }
}

function isNeverBeyond(label) {
  return label.isLiteralKind(LiteralKind.String) ? label.value !== "" : label.isLiteralKind(LiteralKind.Integer) && Number(label.range.toString()) < 2 ** 31;
}

function outOfRange(compiler, node) {
  return compiler.makeStaticAbort(compiler.ensureStaticString("Index out of range"), node);
}
