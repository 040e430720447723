// One rule: a constant that is a fraction in TypeScript is one here too, or the program fails to build. See compiler.js.
//
// `const RATE = 25 / 10000` was 0, since a whole literal is an i32. Dividing integers does drop the fraction, but here
// nobody had asked for an integer.

import { CommonFlags, Compiler, ElementKind, LiteralKind, NodeKind, ReportMode, Token, Type } from "assemblyscript";
import { BITWISE, constantValue, isNumber } from "./arithmetic.js";
import { complain, withoutParentheses } from "./expressions.js";
import { isProgram } from "./sources.js";

const ARITHMETIC = [Token.Plus, Token.Minus, Token.Asterisk, Token.Asterisk_Asterisk, Token.Slash, Token.Percent];
const INTEGER_TYPE = /^[iu](8|16|32|64|size)$/;

/** What goes straight into a cast to an integer or a bitwise operator, which drops a fraction in any language. */
const cast = new WeakSet();
/** Local constants that were given no type, nor made of anything that was. */
const untypedLocals = new WeakSet();

export function refuseConstantsThatLoseFractions() {
  noteCasts();
  noteUntypedLocals();
  let current;
  const { compileBinaryExpression } = Compiler.prototype;
  Compiler.prototype.compileBinaryExpression = function (node, ...rest) {
    if (BITWISE.includes(node.operator)) for (const operand of [node.left, node.right]) cast.add(withoutParentheses(operand));
    const outer = current;
    current = node;
    const compiled = compileBinaryExpression.call(this, node, ...rest);
    current = outer;
    return compiled;
  };
  for (const [method, operator, isFraction] of [
    ["makeDiv", Token.Slash, (a, b) => b !== 0n && a % b !== 0n],
    ["makePow", Token.Asterisk_Asterisk, (a, b) => b < 0n && a * a > 1n],
  ]) {
    const make = Compiler.prototype[method];
    Compiler.prototype[method] = function (left, right, type, ...rest) {
      const node = current;
      if (node?.operator === operator && isProgram(node) && isNumber(type) && !cast.has(node)) {
        const [a, b] = [left, right].map((operand) => constantValue(this, operand, type));
        // Even between declared integers, nobody writes a quotient for the sake of getting 0.
        const isUnmeant = () => isUntyped(this, node, this.currentFlow) || (operator === Token.Slash && a / b === 0n);
        if (a !== undefined && b !== undefined && isFraction(a, b) && isUnmeant()) refuse(this, node, type);
      }
      return make.call(this, left, right, type, ...rest);
    };
  }
}

function refuse(compiler, node, type) {
  const sign = node.operator === Token.Slash ? "/" : "**";
  const advice = `write \`f64(${node.left.range}) ${sign} ${node.right.range}\` to keep it, or \`${type}(${node.range})\` to drop it`;
  complain(compiler, node, `\`${node.range}\` is worked out as an ${type}, and would lose its fraction; ${advice}`);
}

function noteCasts() {
  const { compileCallExpressionBuiltin, compileAssertionExpression } = Compiler.prototype;
  Compiler.prototype.compileCallExpressionBuiltin = function (builtin, node, ...rest) {
    if (INTEGER_TYPE.test(builtin.name) && node.args.length === 1) cast.add(withoutParentheses(node.args[0]));
    return compileCallExpressionBuiltin.call(this, builtin, node, ...rest);
  };
  Compiler.prototype.compileAssertionExpression = function (node, ...rest) {
    if (INTEGER_TYPE.test(node.toType?.range.toString())) cast.add(withoutParentheses(node.expression));
    return compileAssertionExpression.call(this, node, ...rest);
  };
}

function noteUntypedLocals() {
  const { compileVariableStatement } = Compiler.prototype;
  Compiler.prototype.compileVariableStatement = function (node) {
    const compiled = compileVariableStatement.call(this, node);
    for (const declared of isProgram(node) ? node.declarations : []) {
      const local = declared.is(CommonFlags.Const) && !declared.type && this.currentFlow.lookupLocal(declared.name.text);
      if (local && isUntyped(this, declared.initializer, this.currentFlow)) untypedLocals.add(local);
    }
    return compiled;
  };
}

/** Whether it is made of whole literals alone, and of constants that are, with no type written anywhere. */
function isUntyped(compiler, given, flow, within = []) {
  const node = withoutParentheses(given);
  const isPartUntyped = (part) => isUntyped(compiler, part, flow, within);
  if (node.kind === NodeKind.UnaryPrefix) return ARITHMETIC.includes(node.operator) && isPartUntyped(node.operand);
  if (node.kind === NodeKind.Binary) return ARITHMETIC.includes(node.operator) && [node.left, node.right].every(isPartUntyped);
  if (node.kind === NodeKind.Ternary) return [node.ifThen, node.ifElse].every(isPartUntyped);
  if (![NodeKind.Identifier, NodeKind.PropertyAccess].includes(node.kind)) return node.isLiteralKind(LiteralKind.Integer);
  const named = compiler.resolver.lookupExpression(node, flow, Type.auto, ReportMode.Swallow);
  if (named?.kind !== ElementKind.Global) return untypedLocals.has(named);
  const { typeNode, initializerNode, file } = named;
  return !typeNode && initializerNode && !within.includes(named) && isUntyped(compiler, initializerNode, file.startFunction.flow, [...within, named]);
}
