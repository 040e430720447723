// Beyond a string's end, `[]` gave "", and `charCodeAt` and `codePointAt` gave -1. TypeScript has `undefined` and NaN. See compiler.js.
//
// In a comparison, and for `[]` in a condition, the answer is now TypeScript's. Anywhere else it traps.

import { BinaryOp, Compiler, NodeKind, ReportMode, Token, Type, TypeRef, UnaryOp } from "assemblyscript";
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
    if (!spared.get(node.range)?.(isBeyond)) steps.push(module.if(isBeyond(), this.makeStaticAbort(this.ensureStaticString("Index out of range"), node)));
    this.currentType = type;
    return module.block(null, [...steps, kept()], TypeRef.I32);
  };
  Compiler.prototype.compileElementAccessExpression = function (node, wanted, ...rest) {
    return sparing(wanted === Type.bool ? [node] : [], () => true, () => compileElementAccessExpression.call(this, node, wanted, ...rest));
  };
  Compiler.prototype.compileBinaryExpression = function (node, ...rest) {
    if (!COMPARISONS.includes(node.operator) || !isProgram(node)) return compileBinaryExpression.call(this, node, ...rest);
    const operands = [node.left, node.right].map(withoutParentheses);
    // `undefined` equals itself and null. So only one operand is spared, and none beside what may be null.
    const mayBeNull = (each) => each.kind === NodeKind.Null || this.resolver.resolveExpression(each, this.currentFlow, Type.auto, ReportMode.Swallow)?.isNullableReference;
    let isBeyond;
    const tell = (test) => !isBeyond && !operands.some(mayBeNull) && (isBeyond = test);
    const result = sparing(operands, tell, () => compileBinaryExpression.call(this, node, ...rest));
    if (!isBeyond) return result;
    // `select` works out its condition last.
    const { module } = this;
    return module.select(module.i32(Number(UNEQUAL.includes(node.operator))), result, isBeyond(), TypeRef.I32);
  };
}
