// One rule: an integer that is given another type without a cast keeps its value, or the program traps
// or fails to build. See compiler.js.
//
// It is applied where the compiler converts. The rest of this file sends there what would go round it.

import binaryen from "binaryen";
import { BinaryOp, Compiler, ElementKind, LiteralKind, OperatorKind, Resolver, Signature, Type } from "assemblyscript";
import { callLibrary, constantOf, constantValue, folded, isNumber, isTakenAsBits, requireFit, wrapped } from "./arithmetic.js";
import { complain, isDecimal } from "./expressions.js";
import { isProgram } from "./sources.js";

export function keepValues() {
  castWholly();
  checkConversions();
  giveLiteralsTypesThatHoldThem();
  convertDefaults();
  convertForSetters();
  refuseResultsOfAnotherType();
}

/** Whether some value of one type is none of the other's. Narrowing is refused by the compiler itself. */
function mayChange(from, to) {
  if (!isNumber(from) || !isNumber(to) || from.size > to.size) return false;
  return from.isSignedIntegerValue ? !to.isSignedIntegerValue : to.isSignedIntegerValue && to.size === from.size;
}

/**
 * `bool(flags & 0x100)` was left as 256, of which a field kept the low byte. And a fraction that was too large for
 * its integer became the largest, where any other cast keeps the low bits.
 */
function castWholly() {
  const { convertExpression } = Compiler.prototype;
  Compiler.prototype.convertExpression = function (value, from, to, isExplicit, node) {
    if (isExplicit && to === Type.bool && isNumber(from) && from.size <= 32) {
      const isSet = this.module.binary(BinaryOp.NeI32, this.ensureSmallIntegerWrap(value, from), this.module.i32(0));
      return convertExpression.call(this, isSet, to, to, isExplicit, node);
    }
    if (!isExplicit || !from.isFloatValue || !isNumber(to) || !isProgram(node)) return convertExpression.call(this, value, from, to, isExplicit, node);
    const wide = convertExpression.call(this, value, from, Type.f64, true, node);
    const constant = folded(this, wide);
    const known = constant ? binaryen.getExpressionInfo(constant).value : undefined;
    const bits = Number.isFinite(known) ? constantOf(this, BigInt(Math.trunc(known)), Type.i64) : callLibrary(this, node, "__lowBits", [wide]);
    return convertExpression.call(this, bits, Type.i64, to, true, node);
  };
}

/** `balance = change` made a negative `change` huge, if `balance` was unsigned. How `change` came about does not matter. */
function checkConversions() {
  const { convertExpression } = Compiler.prototype;
  Compiler.prototype.convertExpression = function (value, from, to, isExplicit, node) {
    const isChecked = mayChange(from, to) && !isExplicit && isProgram(node) && !isTakenAsBits(node);
    const constant = isChecked ? constantValue(this, value, from) : undefined;
    if (constant !== undefined && wrapped(constant, to) !== constant) {
      complain(this, node, `\`${node.range}\` is ${constant}, which does not fit in an ${to}; cast it with ${to}() if its bits are meant`);
    }
    const checked = isChecked && constant === undefined ? callLibrary(this, node, "__eitherSign", [value], from) : value;
    return convertExpression.call(this, checked, from, to, isExplicit, node);
  };
}

/** A literal took the type that was wanted of it, so `-5` was a u64, and `10_000_000_000_000_000_000` was negative. */
function giveLiteralsTypesThatHoldThem() {
  const valueOf = (literal, isNegated) => {
    const size = BigInt(literal.range.toString().replaceAll("_", ""));
    return isNegated ? -size : size;
  };
  const { determineIntegerLiteralType } = Resolver.prototype;
  Resolver.prototype.determineIntegerLiteralType = function (literal, isNegated, wanted) {
    const type = determineIntegerLiteralType.call(this, literal, isNegated, wanted);
    if (!isProgram(literal)) return type;
    const value = valueOf(literal, isNegated);
    // From 2^31 to 2^32 it was a u32 unless told otherwise, which suits a mask but not an amount.
    if (isDecimal(literal) && type === Type.u32 && !wanted.equals(Type.u32)) return Type.i64;
    // The compiler reads it as an i64, even to make a float of it.
    if (wrapped(value, type.isFloatValue ? Type.i64 : type) === value) return type;
    return value < 0n || (isDecimal(literal) && !wanted.equals(Type.u64)) ? Type.i64 : Type.u64;
  };
  const { compileLiteralExpression } = Compiler.prototype;
  Compiler.prototype.compileLiteralExpression = function (node, wanted, constraints, isNegated) {
    const compiled = compileLiteralExpression.call(this, node, wanted, constraints, isNegated);
    if (node.literalKind === LiteralKind.Integer && isProgram(node) && (isDecimal(node) || isNegated)) {
      requireFit(this, node, valueOf(node, isNegated), this.currentType === Type.u64 ? Type.u64 : Type.i64);
    }
    return compiled;
  };
}

/** A parameter's default that named a constant was passed as it was, whatever its type. */
function convertDefaults() {
  const defaults = new WeakSet();
  let named;
  const { makeCallDirect, compileGlobalLazy, compileInlineConstant } = Compiler.prototype;
  Compiler.prototype.makeCallDirect = function (instance, ...rest) {
    for (const { initializer } of instance.prototype.functionTypeNode.parameters) {
      if (initializer && isProgram(initializer)) defaults.add(initializer);
    }
    return makeCallDirect.call(this, instance, ...rest);
  };
  // The compiler calls these two in turn, and tells only the first what named the constant.
  Compiler.prototype.compileGlobalLazy = function (global, node) {
    const isCompiled = compileGlobalLazy.call(this, global, node);
    named = { global, node };
    return isCompiled;
  };
  Compiler.prototype.compileInlineConstant = function (element, wanted, ...rest) {
    const node = named?.global === element && named.node;
    named = undefined;
    const value = compileInlineConstant.call(this, element, wanted, ...rest);
    return node && defaults.has(node) ? this.convertExpression(value, this.currentType, wanted, false, node) : value;
  };
}

/** `all[0] += change` gave `[]=` a value of the type that `[]` returns. */
function convertForSetters() {
  const { makeAssignment } = Compiler.prototype;
  Compiler.prototype.makeAssignment = function (target, value, type, node, ...rest) {
    const setter = target.kind === ElementKind.IndexSignature ? target.parent.lookupOverload(OperatorKind.IndexedSet) : target.setterInstance;
    const wanted = setter?.signature.parameterTypes.at(-1);
    if (!wanted?.isNumericValue || !type.isNumericValue || wanted.equals(type) || !isProgram(node)) {
      return makeAssignment.call(this, target, value, type, node, ...rest);
    }
    return makeAssignment.call(this, target, this.convertExpression(value, type, wanted, false, node), wanted, node, ...rest);
  };
}

/** A function that returns an i64 could stand in for one that returns a u64, and nothing converts its result. */
function refuseResultsOfAnotherType() {
  const { isAssignableTo } = Signature.prototype;
  Signature.prototype.isAssignableTo = function (target, ...rest) {
    const [from, to] = [this.returnType, target.returnType];
    const needsConverting = mayChange(from, to) || (from.isNumericValue && from.toRef() !== to.toRef());
    return !needsConverting && isAssignableTo.call(this, target, ...rest);
  };
}
