// One rule: no array has a hole that could pass for a value. See compiler.js.
//
// A hole among objects or strings is address zero, and traps when it is got. Any other has the bits of 0, false or null, so a
// program may not make one. This refuses `new Array(length)`, and library.js traps where an array would grow past its end.

import { Compiler, LiteralKind, NodeKind } from "assemblyscript";
import { complain, withoutParentheses } from "./expressions.js";
import { isProgram } from "./sources.js";

export function refuseHolesThatLookLikeValues() {
  const filled = new WeakSet();
  const { compileCallExpression, compileNewExpression } = Compiler.prototype;
  Compiler.prototype.compileCallExpression = function (node, ...rest) {
    const callee = node.expression;
    const fillsAll = callee.kind === NodeKind.PropertyAccess && callee.property.text === "fill" && node.args.length === 1;
    if (fillsAll) filled.add(withoutParentheses(callee.expression).range);
    return compileCallExpression.call(this, node, ...rest);
  };
  Compiler.prototype.compileNewExpression = function (node, ...rest) {
    const compiled = compileNewExpression.call(this, node, ...rest);
    const [made, [length]] = [this.currentType.getClass(), node.args];
    const isEmpty = !length || (length.isLiteralKind(LiteralKind.Integer) && length.range.toString() === "0");
    const blank = made?.prototype === this.program.arrayPrototype && blankOf(made.typeArguments[0]);
    if (blank && !isEmpty && isProgram(node) && !filled.has(node.range)) {
      complain(this, node, `this array's holes would pass for ${blank}; write \`${node.range}.fill(${blank})\`, or start with \`[]\` and \`push\``);
    }
    return compiled;
  };
}

/** The value that has the bits of a hole, if the type has one. */
function blankOf(type) {
  if (type.isNullableReference) return "null";
  if (!type.isReference) return type.isBooleanValue ? "false" : "0";
  const element = type.getClass();
  return element?.getMember("__hash") && `new ${element.name.replace(/[^<]*\//, "")}()`;
}
