// Corrections to how the compiler treats whole expressions. See compiler.js.

import {
  Compiler, Constraints, DiagnosticCode, ElementKind, Node, NodeKind, OperatorKind, ReportMode, Token, Type,
} from "assemblyscript";
import { isProgram } from "./sources.js";

export const STEPS = [Token.Plus_Plus, Token.Minus_Minus];
export const UPDATES = [
  ...["Plus", "Minus", "Asterisk", "Asterisk_Asterisk", "Slash", "Percent", "Ampersand", "Bar", "Caret"],
  ...["LessThan_LessThan", "GreaterThan_GreaterThan", "GreaterThan_GreaterThan_GreaterThan"],
].map((operator) => Token[`${operator}_Equals`]);
const PLAIN = [NodeKind.Identifier, NodeKind.This, NodeKind.Super];
export const SCOPES = ["Namespace", "ClassPrototype", "Enum", "File", "FunctionPrototype"].map((kind) => ElementKind[kind]);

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
      const parts = ["expression", "elementExpression"].filter((part) => target?.[part] && isValue(this, target[part]));
      // Anything but a name may run code: a getter looks like a field.
      if (parts.every((part) => PLAIN.includes(target[part].kind))) return compile.call(this, node, ...rest);
      const steps = [];
      const keep = (part, wanted) => {
        const value = this.compileExpression(part, wanted ?? Type.auto, wanted ? Constraints.ConvImplicit : Constraints.None);
        const type = this.currentType;
        const known = this.currentFlow.isNonnull(value, type) ? type.nonNullableType : type;
        const local = this.currentFlow.addScopedLocal(`~target${names++}`, known);
        steps.push(this.makeLocalAssignment(local, value, known, false));
        return Node.createIdentifierExpression(local.name, part.range);
      };
      const found = changed(target, {});
      if (parts.includes("expression")) found.expression = keep(target.expression);
      if (parts.includes("elementExpression")) found.elementExpression = keep(target.elementExpression, keyType(this, found.expression));
      steps.push(compile.call(this, changed(node, { [side]: found }), ...rest));
      return this.module.flatten(steps, this.currentType.toRef());
    };
  }
}

/** A key is worked out in the type that `[]` takes, or `dues[1 << 40] += 1` would not change what `dues[1 << 40]` reads. */
function keyType(compiler, collection) {
  const type = compiler.resolver.resolveExpression(collection, compiler.currentFlow, Type.auto, ReportMode.Swallow);
  return type?.getClassOrWrapper(compiler.program)?.lookupOverload(OperatorKind.IndexedGet)?.signature.parameterTypes[0];
}

/** `if ((limit || 100) > amount)` compared `true`: an operand was made a bool because the result was to be one. */
export function keepOperandsWhole() {
  const others = [Token.Ampersand_Ampersand, Token.Bar_Bar, Token.Equals, Token.Exclamation];
  for (const method of ["compileBinaryExpression", "compileUnaryPrefixExpression"]) {
    const compile = Compiler.prototype[method];
    Compiler.prototype[method] = function (node, wanted, ...rest) {
      const isMisleading = wanted === Type.bool && isProgram(node) && !others.includes(node.operator);
      return compile.call(this, node, isMisleading ? Type.auto : wanted, ...rest);
    };
  }
}

/** A namespace, a class or `super` cannot be kept in a local, and a number is better left to take its type. */
export function isValue(compiler, given) {
  const node = withoutParentheses(given);
  if (node.kind === NodeKind.Super || node.isNumericLiteral) return false;
  if (![NodeKind.Identifier, NodeKind.PropertyAccess].includes(node.kind)) return true;
  const found = compiler.resolver.lookupExpression(node, compiler.currentFlow, Type.auto, ReportMode.Swallow);
  return !SCOPES.includes(found?.kind);
}

export function withoutParentheses(node) {
  return node.kind === NodeKind.Parenthesized ? withoutParentheses(node.expression) : node;
}

/** A copy, since a generic or inlined function is compiled more than once. */
function changed(node, changes) {
  return Object.assign(Object.create(Object.getPrototypeOf(node)), node, changes);
}
