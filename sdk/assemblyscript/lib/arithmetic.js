// Integers that would wrap without a word. See compiler.js.

import binaryen from "binaryen";
import {
  BinaryOp, Compiler, ExpressionRunnerFlags, Node, NodeKind, Token, Type, TypeRef, UnaryOp,
} from "assemblyscript";
import { complain, withoutParentheses } from "./expressions.js";
import { OVERFLOW } from "./library.js";
import { isProgram } from "./sources.js";

const SUMS_AND_PRODUCTS = [Token.Plus, Token.Minus, Token.Asterisk];
const GROWING = [...SUMS_AND_PRODUCTS, Token.Asterisk_Asterisk, Token.LessThan_LessThan];
const UNSIGNED_SHIFTS = [Token.GreaterThan_GreaterThan_GreaterThan, Token.GreaterThan_GreaterThan_GreaterThan_Equals];
const HALVING = [Token.GreaterThan_GreaterThan, Token.GreaterThan_GreaterThan_Equals];
export const BITWISE = ["Ampersand", "Bar", "Caret", "LessThan_LessThan", "GreaterThan_GreaterThan", "GreaterThan_GreaterThan_GreaterThan"]
  .flatMap((operator) => [Token[operator], Token[`${operator}_Equals`]]);

const BOOL_ADVICE = "a bool is no number; cast it with i32()";

/** The compiler's method for each operation, its exact value, the library's checked one, and its instruction in 64 bits. */
const OPERATIONS = [
  ["makeAdd", (a, b) => a + b, "__sum", BinaryOp.AddI64],
  ["makeSub", (a, b) => a - b, "__difference", BinaryOp.SubI64],
  ["makeMul", (a, b) => a * b, "__product", BinaryOp.MulI64],
  ["makePow", (a, b) => (b < 0n ? 1n / a ** (2n - (b & 1n)) : a ** (b < 64n ? b : 64n + (b & 1n))), "__power"],
];

/**
 * The operands of a bitwise operator, each with the types in which it may wrap. TypeScript wraps those too, and that
 * is how a hash is written. But `>>` is a division, of which `(balance - fee) >> 1` must not be huge.
 */
const meantToWrap = new WeakMap();
/** What goes straight into a bitwise operator, or into arithmetic that is meant to wrap. Only these may change their sign. */
const takenAsBits = new WeakSet();
const [IN_ANY, IN_I32, IN_NONE] = [() => true, (type) => type.equals(Type.i32), () => false];
const mayWrap = (node, type) => meantToWrap.get(node)?.(type);
export const isTakenAsBits = (node) => takenAsBits.has(withoutParentheses(node));
/** Arithmetic on constants, which has been seen to fit. */
const constants = new WeakSet();
/** The binary expression that is being compiled. */
let current;

/**
 * `const MONTH = 30 * 86_400_000` was negative, and so was `price * quantity`. The first fails to
 * build, and the second traps.
 */
export function checkArithmetic() {
  const { compileBinaryExpression } = Compiler.prototype;
  Compiler.prototype.compileBinaryExpression = function (node, ...rest) {
    if (BITWISE.includes(node.operator)) {
      const types = HALVING.includes(node.operator) ? IN_I32 : IN_ANY;
      for (const operand of [node.left, node.right]) takeAsBits(operand, types);
    }
    const outer = current;
    current = node;
    const compiled = compileBinaryExpression.call(this, node, ...rest);
    current = outer;
    // A shift of constants is a mask, and wraps in TypeScript too.
    if (node.operator === Token.LessThan_LessThan && isProgram(node) && folded(this, compiled)) constants.add(node);
    return compiled;
  };
  for (const [method, exactly, checked, instruction] of OPERATIONS) {
    const make = Compiler.prototype[method];
    Compiler.prototype[method] = function (left, right, type, ...rest) {
      const node = current;
      if (!node || !isProgram(node) || mayWrap(node, type) || !isNumber(type)) {
        return make.call(this, left, right, type, ...rest);
      }
      const [a, b] = [left, right].map((operand) => constantValue(this, operand, type));
      const dividesByZero = method === "makePow" && a === 0n && b < 0n;
      if (a !== undefined && b !== undefined && !dividesByZero) {
        requireFit(this, node, exactly(a, b), type);
        this.currentType = type;
        return constantOf(this, exactly(a, b), type);
      }
      if (type !== Type.i32) return callLibrary(this, node, checked, [left, right], type);
      const wide = [left, right].map((operand) => this.module.unary(UnaryOp.ExtendI32ToI64, operand));
      const exact = instruction === undefined ? callLibrary(this, node, "__boundedPower", wide) : this.module.binary(instruction, ...wide);
      return narrowed(this, node, exact);
    };
  }
  findOtherWraps();
  checkNegation();
  checkAbs();
  refuseArithmeticOnBools();
  checkShiftCounts();
  checkSmallQuotients();
  checkSteps();
  checkUnsignedShifts();
}

/** `~` is bitwise too, and a hash is often written as `hash = hash * 31 + next; hash |= 0;`. */
function findOtherWraps() {
  const { compileUnaryPrefixExpression, compileStatements, compileBinaryOverload } = Compiler.prototype;
  // An operator of a class is a call, whatever its sign.
  Compiler.prototype.compileBinaryOverload = function (operator, left, leftValue, leftType, right, ...rest) {
    takeAsBits(right, IN_NONE);
    return compileBinaryOverload.call(this, operator, left, leftValue, leftType, right, ...rest);
  };
  Compiler.prototype.compileUnaryPrefixExpression = function (node, ...rest) {
    if (node.operator === Token.Tilde) letWrap(node.operand, IN_ANY);
    return compileUnaryPrefixExpression.call(this, node, ...rest);
  };
  Compiler.prototype.compileStatements = function (statements, ...rest) {
    const steps = statements.map((statement) => (statement.kind === NodeKind.Expression ? statement.expression : {}));
    steps.forEach(({ operator, left, right }, index) => {
      const isAssignment = operator === Token.Equals && left.kind === NodeKind.Identifier;
      if (isAssignment && onlyWraps(steps[index + 1], left.text)) letWrap(right, IN_ANY);
    });
    return compileStatements.call(this, statements, ...rest);
  };
}

function onlyWraps(step, name) {
  const text = step?.range?.toString().replace(/\s/g, "");
  return [`${name}|=0`, `${name}=${name}|0`, `${name}&=${name}`, `${name}=${name}&${name}`].includes(text);
}

function takeAsBits(operand, types) {
  takenAsBits[types === IN_ANY ? "add" : "delete"](withoutParentheses(operand));
  letWrap(operand, types);
}

function letWrap(given, types) {
  const node = withoutParentheses(given);
  if (node.kind === NodeKind.UnaryPrefix && node.operator === Token.Minus) {
    meantToWrap.set(node, types);
    letWrap(node.operand, types);
  } else if (node.kind === NodeKind.Call) {
    meantToWrap.set(node, types);
  } else if (node.kind === NodeKind.Ternary) {
    for (const arm of [node.ifThen, node.ifElse]) letWrap(arm, types);
  } else if (node.kind === NodeKind.Binary && [...SUMS_AND_PRODUCTS, UNSIGNED_SHIFTS[0]].includes(node.operator)) {
    meantToWrap.set(node, types);
    for (const operand of [node.left, node.right]) takeAsBits(operand, types);
  }
}

/** The least integer is its own negation, and an unsigned one has none. */
function checkNegation() {
  const { compileUnaryPrefixExpression, compileUnaryOverload } = Compiler.prototype;
  // What a class gives for `-` is no negation.
  const overloaded = new WeakSet();
  Compiler.prototype.compileUnaryOverload = function (operator, operand, value, node) {
    const compiled = compileUnaryOverload.call(this, operator, operand, value, node);
    overloaded.add(node);
    return compiled;
  };
  Compiler.prototype.compileUnaryPrefixExpression = function (node, ...rest) {
    const compiled = compileUnaryPrefixExpression.call(this, node, ...rest);
    const type = this.currentType;
    const isChecked = node.operator === Token.Minus && isProgram(node) && !overloaded.delete(node) && !node.operand.isNumericLiteral;
    if (isChecked && type === Type.bool) complain(this, node, BOOL_ADVICE);
    if (!isChecked || !isNumber(type) || mayWrap(node, type)) return compiled;
    const value = constantValue(this, compiled, type);
    if (value !== undefined) {
      requireFit(this, node, -wrapped(-value, type), type);
      return compiled;
    }
    if (type.isSignedIntegerValue) return anyBut(this, node, compiled, type, rangeOf(type).least);
    return callLibrary(this, node, "__onlyZero", [compiled], type);
  };
}

/** The least integer is its own `abs` too. */
function checkAbs() {
  const { compileCallExpressionBuiltin } = Compiler.prototype;
  Compiler.prototype.compileCallExpressionBuiltin = function (builtin, node, ...rest) {
    const compiled = compileCallExpressionBuiltin.call(this, builtin, node, ...rest);
    const type = this.currentType;
    const isChecked = builtin.internalName === "~lib/builtins/abs" && isProgram(node) && !mayWrap(node, type);
    if (!isChecked || !type.isSignedIntegerValue || constantValue(this, compiled, type) >= 0n) return compiled;
    return anyBut(this, node, compiled, type, rangeOf(type).least);
  };
}

/** `(a > 0) + (b > 0)` was a bool, so it counted to 1. */
function refuseArithmeticOnBools() {
  for (const method of ["makeAdd", "makeSub", "makeMul", "makePow", "makeShl", "makeShr", "makeShru"]) {
    const make = Compiler.prototype[method];
    Compiler.prototype[method] = function (left, right, type, ...rest) {
      if (type === Type.bool && current && isProgram(current)) complain(this, current, BOOL_ADVICE);
      return make.call(this, left, right, type, ...rest);
    };
  }
}

/** `byte >> 8` was `byte`. Only in 32 bits does TypeScript take the count's remainder too. */
function checkShiftCounts() {
  for (const method of ["makeShl", "makeShr", "makeShru"]) {
    const make = Compiler.prototype[method];
    Compiler.prototype[method] = function (left, right, type) {
      const node = current;
      if (!node || !isProgram(node) || !isNumber(type) || type.size === 32) return make.call(this, left, right, type);
      const count = constantValue(this, right, type);
      if (count < 0n || count >= type.size) complain(this, node, `an ${type} cannot be shifted by ${count} places; cast it to a wider type`);
      return make.call(this, left, count === undefined ? callLibrary(this, node, "__places", [right], type) : right, type);
    };
  }
}

/** WebAssembly traps when the least integer is divided by -1, but it has no i8 or i16. */
function checkSmallQuotients() {
  const { makeDiv } = Compiler.prototype;
  Compiler.prototype.makeDiv = function (left, right, type) {
    const node = current;
    const isChecked = node && isProgram(node) && type.isSignedIntegerValue && type.size < 32;
    if (!isChecked || constantValue(this, right, type) > 0n) return makeDiv.call(this, left, right, type);
    return callLibrary(this, node, "__quotient", [left, right], type);
  };
}

/** `++` and `--` have wrapped if what they assign is at the other end of the range. */
function checkSteps() {
  const wrapsTo = new WeakMap();
  // In `for (...; i < length; i++)` the condition has just shown that there is room, so such a loop pays nothing.
  const counters = new WeakSet();
  const stepOf = new WeakMap();
  const running = [];
  const { compileForStatement, convertExpression } = Compiler.prototype;
  Compiler.prototype.compileForStatement = function (node, ...rest) {
    const { condition, incrementor: step } = node;
    const isBounded = condition?.operator === Token.LessThan && step?.operator === Token.Plus_Plus;
    const name = isBounded && step.operand.kind === NodeKind.Identifier && step.operand.text;
    const isOwn = node.initializer?.declarations?.some((declared) => declared.name.text === name);
    if (!isOwn || name !== condition.left.text) return compileForStatement.call(this, node, ...rest);
    counters.add(step);
    stepOf.set(condition.left, step);
    running.push({ step, within: this.currentFlow.sourceFunction });
    const compiled = compileForStatement.call(this, node, ...rest);
    running.pop();
    return compiled;
  };
  // Unless the bound is of a wider type.
  Compiler.prototype.convertExpression = function (value, from, to, isExplicit, node) {
    if (to.size > from.size) counters.delete(stepOf.get(node));
    return convertExpression.call(this, value, from, to, isExplicit, node);
  };
  for (const method of ["compileUnaryPrefixExpression", "compileUnaryPostfixExpression"]) {
    const compile = Compiler.prototype[method];
    Compiler.prototype[method] = function (node, ...rest) {
      const end = { [Token.Plus_Plus]: "least", [Token.Minus_Minus]: "most" }[node.operator];
      if (end && isProgram(node) && !counters.has(node)) wrapsTo.set(node.operand, end);
      return compile.call(this, node, ...rest);
    };
  }
  const { makeAssignment } = Compiler.prototype;
  Compiler.prototype.makeAssignment = function (target, value, type, node, ...rest) {
    // Or something else moves the counter. The step is compiled last.
    for (const { step, within } of running) {
      if (within === this.currentFlow.sourceFunction && step.operand.text === target.name && step.operand !== node) counters.delete(step);
    }
    if (type === Type.bool && wrapsTo.has(node)) complain(this, node, BOOL_ADVICE);
    const end = isNumber(type) && wrapsTo.get(node);
    return makeAssignment.call(this, target, end ? anyBut(this, node, value, type, rangeOf(type)[end]) : value, type, node, ...rest);
  };
}

/** In TypeScript the result of `>>>` is never negative. Here it has the type of its operand. */
function checkUnsignedShifts() {
  const { makeShru } = Compiler.prototype;
  Compiler.prototype.makeShru = function (left, right, type) {
    const node = current;
    const shifted = makeShru.call(this, left, right, type);
    if (!UNSIGNED_SHIFTS.includes(node?.operator) || !isProgram(node)) return shifted;
    if (type.isSignedIntegerValue && type.size < 32) complain(this, node, `\`>>>\` leaves an ${type} signed; cast it with u32()`);
    if (type !== Type.i32 || mayWrap(node, type)) return shifted;
    const places = constantValue(this, right, type);
    if (places === undefined) return trappingIf(this, node, shifted, BinaryOp.LtI32, 0);
    if (places % 32n === 0n) complain(this, node, "`>>> 0` leaves an i32 signed; cast it with u32()");
    return shifted;
  };
}

/** `now() + days * DAY` multiplied in 32 bits, and widened what was left. `Math.ceil(a / b)` had no fraction to round. */
export function refuseWideningTooLate() {
  const { convertExpression } = Compiler.prototype;
  Compiler.prototype.convertExpression = function (value, from, to, isExplicit, node) {
    if (from.isIntegerValue && to.isNumericValue && to.size > from.size && !isExplicit && isProgram(node)) {
      const culprit = narrowPart(node, to);
      if (culprit) {
        const advice = `write \`${to}(${culprit.left.range})\` for \`${culprit.left.range}\``;
        complain(this, culprit, `\`${culprit.range}\` is worked out as an ${from}, and only then made an ${to}; ${advice}`);
      }
    }
    return convertExpression.call(this, value, from, to, isExplicit, node);
  };
}

/** The first operation that could have come out otherwise in the wider type. */
function narrowPart(given, wider) {
  const node = withoutParentheses(given);
  const within = (part) => narrowPart(part, wider);
  if (node.kind === NodeKind.Ternary) return within(node.ifThen) ?? within(node.ifElse);
  if (node.kind === NodeKind.UnaryPrefix && node.operator === Token.Minus) return within(node.operand);
  if (node.kind !== NodeKind.Binary) return undefined;
  const isLossy = node.operator === Token.Slash ? wider.isFloatValue : GROWING.includes(node.operator) && !constants.has(node);
  if (!isLossy && ![...GROWING, Token.Slash, Token.Percent].includes(node.operator)) return undefined;
  return within(node.left) ?? (isLossy ? node : within(node.right));
}

export function requireFit(compiler, node, value, type) {
  constants.add(node);
  if (wrapped(value, type) === value) return;
  const advice = type.size < 64 ? "; give the constant the type i64, or cast an operand with <i64>" : "";
  complain(compiler, node, `\`${node.range}\` is ${value}, which does not fit in an ${type}${advice}`);
}

/** A `bool` is an integer to the compiler, but nothing that a sum could be meant to fit in. */
export function isNumber(type) {
  return type.isIntegerValue && type !== Type.bool;
}

function rangeOf(type) {
  const least = type.isSignedIntegerValue ? -(1n << BigInt(type.size - 1)) : 0n;
  return { least, most: wrapped(least - 1n, type) };
}

export function wrapped(value, type) {
  return type.isSignedIntegerValue ? BigInt.asIntN(type.size, value) : BigInt.asUintN(type.size, value);
}

/** Asking the compiled code covers every way of naming or making a constant. Zero if it is none. */
export function folded(compiler, value) {
  return compiler.module.runExpression(value, ExpressionRunnerFlags.PreserveSideeffects);
}

export function constantValue(compiler, value, type) {
  const constant = folded(compiler, value);
  return constant ? wrapped(BigInt(binaryen.getExpressionInfo(constant).value), type) : undefined;
}

export function callLibrary(compiler, node, name, operands, type) {
  const instance = compiler.resolver.resolveFunction(compiler.program.lookup(name), type ? [type] : null);
  return compiler.makeCallDirect(instance, operands, node);
}

/** An integer, or a trap if it is `unwanted`. */
function anyBut(compiler, node, value, type, unwanted) {
  if (type === Type.i32) return trappingIf(compiler, node, value, BinaryOp.EqI32, Number(unwanted));
  return callLibrary(compiler, node, "__anyBut", [value, constantOf(compiler, unwanted, type)], type);
}

export function constantOf({ module }, value, type) {
  const [low, high] = [value, value >> 32n].map((half) => Number(BigInt.asIntN(32, half)));
  return type.size > 32 ? module.i64(low, high) : module.i32(low);
}

/** A lazy enum takes its locals from one file's start function and may run in another's, so it must have none. */
function isOutsideFunctions({ currentFlow: { targetFunction } }) {
  return targetFunction === targetFunction.file.startFunction;
}

/** An i64 as an i32, or a trap. */
function narrowed(compiler, node, exact) {
  if (isOutsideFunctions(compiler)) return callLibrary(compiler, node, "__narrowed", [exact]);
  const { module } = compiler;
  const { index } = compiler.currentFlow.getTempLocal(Type.i64);
  const low = () => module.unary(UnaryOp.WrapI64ToI32, module.local_get(index, TypeRef.I64));
  const isCut = module.binary(BinaryOp.NeI64, module.local_tee(index, exact, false), module.unary(UnaryOp.ExtendI32ToI64, low()));
  return unlessOverflowed(compiler, node, isCut, low());
}

/** An i32, or a trap if it compares so with `bound`. */
function trappingIf(compiler, node, value, comparison, bound) {
  const { module } = compiler;
  if (isOutsideFunctions(compiler)) {
    return callLibrary(compiler, node, comparison === BinaryOp.EqI32 ? "__otherThan" : "__atLeast", [value, module.i32(bound)]);
  }
  const { index } = compiler.currentFlow.getTempLocal(Type.i32);
  const hasWrapped = module.binary(comparison, module.local_tee(index, value, false), module.i32(bound));
  return unlessOverflowed(compiler, node, hasWrapped, module.local_get(index, TypeRef.I32));
}

function unlessOverflowed(compiler, node, condition, value) {
  const { module } = compiler;
  const trap = compiler.makeAbort(Node.createStringLiteralExpression(OVERFLOW, node.range), node);
  compiler.currentType = Type.i32;
  return module.block(null, [module.if(condition, trap), value], TypeRef.I32);
}
