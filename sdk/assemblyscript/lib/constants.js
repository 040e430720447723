// A function can be called before a constant that it uses has been declared, above all in a cycle of imports. TypeScript throws then, and
// the program traps. See compiler.js.
//
// The use itself must stay a constant, for the compiler to fold and for callbacks to capture. So its check goes before the
// nearest thing around it that may be skipped: a statement, or an operand that is evaluated only sometimes.

import binaryen from "binaryen";
import { CommonFlags, Compiler, DecoratorFlags, Flow, LiteralKind, NodeKind, Token, TypeRef, UnaryOp } from "assemblyscript";
import { isAnyArrowWaiting } from "./arrows.js";
import { complain } from "./expressions.js";
import { isConstant, trapAsUnset } from "./globals.js";
import { hasActed } from "./order.js";
import { isInCycle, isProgram } from "./sources.js";

/** Those whose declarations the compiler has come to. It compiles the top level in the order in which that runs. */
const declared = new WeakSet();
/** Those that a function might use too early. Each has a flag, which its declaration sets. */
const flagged = new WeakSet();
const skippable = new WeakSet();
/** The flagged ones that the nearest such thing has used so far. It is undefined if there is none within the function. */
let used;
/** For each function, the code that each of its blocks of checks ends with. */
const checkedCode = new WeakMap();

export function trapEarlyUsesOfConstants() {
  const { compileGlobal, compileGlobalLazy, compileStatement, compileExpression } = Compiler.prototype;
  Compiler.prototype.compileGlobal = function (global) {
    const isCompiled = compileGlobal.call(this, global);
    if (!isCompiled || !isOwnConstant(global) || declared.has(global)) return isCompiled;
    declared.add(global);
    // A method that is reached through an interface is compiled last of all, however early it runs.
    const mayHaveBeenUsed = [...this.program.filesByName.values()].some((file) => hasActed(file) && (file === global.file || isInCycle(file)));
    if (mayHaveBeenUsed || isAnyArrowWaiting(this)) flag(this, global);
    if (flagged.has(global)) this.currentBody.push(this.module.global_set(flagOf(global), this.module.i32(1)));
    return isCompiled;
  };
  Compiler.prototype.compileGlobalLazy = function (global, node) {
    if (!isOwnConstant(global)) return compileGlobalLazy.call(this, global, node);
    const { sourceFunction } = this.currentFlow;
    if (sourceFunction === sourceFunction.file.startFunction) {
      if (flagged.has(global) && !declared.has(global)) complain(this, node, `\`${global.name}\` is used before its declaration has run; move it to a file outside the cycle of imports`);
    } else {
      // A function that the top level calls is compiled there, which may be before the constant's file.
      if (!global.is(CommonFlags.Compiled) && sourceFunction.file !== global.file && isLiteral(global.initializerNode)) {
        compileGlobal.call(this, global);
        flag(this, global);
      }
      if (flagged.has(global)) used?.add(global);
    }
    return compileGlobalLazy.call(this, global, node);
  };
  // Each of these makes another function, in the middle of the first one that needs it.
  for (const method of ["compileFunction", "ensureConstructor", "ensureVarargsStub"]) {
    const compile = Compiler.prototype[method];
    Compiler.prototype[method] = function (...given) {
      return gathering(undefined, () => compile.apply(this, given));
    };
  }
  Compiler.prototype.compileStatement = function (node, ...rest) {
    noteSkippableParts(node);
    return checked(this, () => compileStatement.call(this, node, ...rest));
  };
  Compiler.prototype.compileExpression = function (node, ...rest) {
    noteSkippableParts(node);
    if (used && !skippable.has(node)) return compileExpression.call(this, node, ...rest);
    return checked(this, () => compileExpression.call(this, node, ...rest));
  };
  // The compiler learns what is not null from the shape of a compiled condition, and does not look into a block.
  for (const method of ["inheritNonnullIfTrue", "inheritNonnullIfFalse"]) {
    const inherit = Flow.prototype[method];
    Flow.prototype[method] = function (condition, ...rest) {
      inherit.call(this, checkedCode.get(this.targetFunction)?.get(condition) ?? condition, ...rest);
    };
  }
}

function isOwnConstant(global) {
  return isConstant(global) && isProgram(global.declaration) && !global.hasDecorator(DecoratorFlags.Lazy);
}

function isLiteral(node) {
  return node && (node.isNumericLiteral || node.isLiteralKind(LiteralKind.String) || [NodeKind.True, NodeKind.False].includes(node.kind));
}

function flagOf(global) {
  return `${global.internalName}~isSet`;
}

function flag({ module }, global) {
  if (!flagged.has(global)) module.addGlobal(flagOf(global), TypeRef.I32, true, module.i32(0));
  flagged.add(global);
}

function noteSkippableParts(node) {
  const note = (...parts) => parts.forEach((part) => part && skippable.add(part));
  if (node.kind === NodeKind.Ternary) note(node.ifThen, node.ifElse);
  if (node.kind === NodeKind.Binary && [Token.Ampersand_Ampersand, Token.Bar_Bar].includes(node.operator)) note(node.right);
  if (node.kind === NodeKind.For) note(node.incrementor);
  if (node.kind === NodeKind.Do) note(node.condition);
  if (node.kind === NodeKind.Switch) note(...node.cases.map(({ label }) => label));
}

function gathering(own, compile) {
  const outer = used;
  used = own;
  try {
    return compile();
  } finally {
    used = outer;
  }
}

/** What `compile` gives, after a check of each flagged constant that it used. */
function checked(compiler, compile) {
  const [{ module }, own] = [compiler, new Set()];
  const code = gathering(own, compile);
  const check = (global) => module.if(module.unary(UnaryOp.EqzI32, module.global_get(flagOf(global), TypeRef.I32)), trapAsUnset(compiler, global));
  if (own.size === 0) return code;
  const block = module.block(null, [...[...own].map(check), code], binaryen.getExpressionType(code));
  const { targetFunction } = compiler.currentFlow;
  checkedCode.set(targetFunction, (checkedCode.get(targetFunction) ?? new Map()).set(block, code));
  return block;
}
