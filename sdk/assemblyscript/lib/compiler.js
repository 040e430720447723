// Where the compiler would give a program a wrong answer without a word, this corrects it.
//
// The corrections reach into one version of the compiler, which package.json pins.
// The tests need each of them: test/meaning, test/agreement.test.js, test/integers.test.js,
// test/constructs.test.js, test/order.test.js, test/scopes.test.js, test/statements.test.js, test/text.test.js,
// test/fractions.test.js, test/holes.test.js, test/identity.test.js and test/build.test.js.

import binaryen from "binaryen";
import { BinaryOp, CommonFlags, Compiler, Constraints, DecoratorFlags, LiteralKind, NodeKind, ReportMode, Token, Type, TypeRef, UnaryOp } from "assemblyscript";
import { checkArithmetic, refuseWideningTooLate } from "./arithmetic.js";
import { postponeArrowsInCycles } from "./arrows.js";
import { correctClasses } from "./classes.js";
import { trapEarlyUsesOfConstants } from "./constants.js";
import { refuseSightOfUnsetFields, trapReadsOfUnsetFields } from "./construction.js";
import { keepValues } from "./conversions.js";
import { countEnumsExactly } from "./enums.js";
import { complain, findTargetsOnce, keepOperandsWhole } from "./expressions.js";
import { refuseConstantsThatLoseFractions } from "./fractions.js";
import { correctFunctions } from "./functions.js";
import { trapUsesOfUnsetGlobals } from "./globals.js";
import { refuseHolesThatLookLikeValues } from "./holes.js";
import { refuseOtherIdentities } from "./identity.js";
import { refuseStringsAsObjects, takeTypeofWhenRunning, testInstancesWhenRunning } from "./instances.js";
import { distrustKnowledge } from "./knowledge.js";
import { correctLibrary } from "./library.js";
import { correctModules } from "./modules.js";
import { bindNamesAsTypeScriptDoes } from "./names.js";
import { refuseImportsOfTypesThatRunCode } from "./order.js";
import { isProgram } from "./sources.js";
import { followEveryJump, refuseThrowsThatDropCode } from "./statements.js";
import { SIZE_OFFSET, checkIndexesOfStrings } from "./strings.js";
import { parseAsTypeScriptDoes } from "./syntax.js";

export function correctCompiler() {
  correctLibrary();
  parseAsTypeScriptDoes();
  correctModules();
  refuseImportsOfTypesThatRunCode();
  bindNamesAsTypeScriptDoes();
  followEveryJump();
  refuseThrowsThatDropCode();
  countEnumsExactly();
  distrustKnowledge();
  // Before the corrections that know a node by its identity, since it gives the compiler a stand-in for one.
  correctClasses();
  refuseSightOfUnsetFields();
  trapReadsOfUnsetFields();
  // Before `correctFunctions`, which must settle a function's type even if its body waits.
  postponeArrowsInCycles();
  correctFunctions();
  testInstancesWhenRunning();
  takeTypeofWhenRunning();
  refuseStringsAsObjects();
  refuseOtherIdentities();
  refuseHolesThatLookLikeValues();
  allowNullIds();
  makeEmptyStringsFalse();
  refuseConditionsThatAlwaysHold();
  makeAssertTestAsIfDoes();
  giveLazyGlobalsTheirOwnLocals();
  // After that, which looks for the setting of a global at the end of the start function.
  trapUsesOfUnsetGlobals();
  keepValues();
  // Before `findTargetsOnce`, so that it sees the targets as that has rewritten them.
  checkArithmetic();
  refuseConstantsThatLoseFractions();
  findTargetsOnce();
  keepOperandsWhole();
  refuseWideningTooLate();
  checkIndexesOfStrings();
  // Last, so that the others see each use of a constant without its check.
  trapEarlyUsesOfConstants();
}

/** The null reference and the null timer are at address zero, which is no mistake. */
function allowNullIds() {
  const { makeRuntimeNonNullCheck } = Compiler.prototype;
  Compiler.prototype.makeRuntimeNonNullCheck = function (value, type, node) {
    if (!type.classReference?.getMember("__hash")) return makeRuntimeNonNullCheck.call(this, value, type, node);
    this.currentType = type.nonNullableType;
    return value;
  };
}

/** Both `name` and `!name` were true of the empty string. */
function makeEmptyStringsFalse() {
  const { makeIsTrueish } = Compiler.prototype;
  Compiler.prototype.makeIsTrueish = function (value, type, node) {
    if (!isProgram(node) || type.classReference !== this.program.stringInstance) {
      return makeIsTrueish.call(this, value, type, node);
    }
    const { module } = this;
    const { index } = this.currentFlow.getTempLocal(type);
    const text = module.local_get(index, TypeRef.I32);
    const sizeAt = module.binary(BinaryOp.SubI32, text, module.i32(SIZE_OFFSET));
    const size = module.load(4, false, sizeAt, TypeRef.I32);
    const hasLetters = module.binary(BinaryOp.NeI32, size, module.i32(0));
    // In the shape of `text && ...`, from which the compiler learns that it is not null.
    return module.if(module.local_tee(index, value, false), hasLetters, module.i32(0));
  };
}

/** A tally is true whatever its value, and so is a function that was not called. */
function refuseConditionsThatAlwaysHold() {
  const { makeIsTrueish } = Compiler.prototype;
  Compiler.prototype.makeIsTrueish = function (value, type, node) {
    if (isProgram(node) && !type.isNullableReference) {
      if (type.signatureReference) complain(this, node, "a function is always true; call it");
      if (type.classReference?.internalName === "~lib/hopwire/tally/Tally") {
        complain(this, node, "a tally is always true; test its `value`");
      }
    }
    return makeIsTrueish.call(this, value, type, node);
  };
}

/** `assert` had a test of its own, which the two corrections above did not reach. And it worked out its message only if it failed. */
function makeAssertTestAsIfDoes() {
  const { compileCallExpressionBuiltin } = Compiler.prototype;
  Compiler.prototype.compileCallExpressionBuiltin = function (builtin, node, wanted) {
    const [operand, message = null, extra] = node.args;
    if (builtin.internalName !== "~lib/builtins/assert" || !isProgram(node) || !operand || extra) {
      return compileCallExpressionBuiltin.call(this, builtin, node, wanted);
    }
    const { module, currentFlow: flow } = this;
    const [named] = node.typeArguments ?? [];
    const given = named && this.resolver.resolveType(named, flow, flow.sourceFunction, flow.contextualTypeArguments);
    // Where the value is used, `assert(limit || 100)` must not be `true`.
    const likely = [Type.void, Type.bool].includes(wanted) ? Type.bool : Type.auto;
    const value = this.compileExpression(operand, given ?? likely, Constraints.MustWrap | (given ? Constraints.ConvImplicit : 0));
    const type = this.currentType;
    if (type === Type.void) return this.convertExpression(value, type, Type.bool, false, operand);
    const { index } = this.currentFlow.getTempLocal(type);
    const fails = module.unary(UnaryOp.EqzI32, this.makeIsTrueish(module.local_tee(index, value, false, type.toRef()), type, operand));
    const isPlain = !message || message.isLiteralKind(LiteralKind.String) || onlyQuotesElements(this, message);
    const check = isPlain ? module.if(fails, this.makeAbort(message, node)) : abortAfterMessage(this, fails, message, node);
    this.currentType = wanted === Type.void ? Type.void : type.nonNullableType;
    return wanted === Type.void ? check : module.block(null, [check, module.local_get(index, type.toRef())], type.toRef());
  };
}

/**
 * Whether this is a template or a sum, such as `"twice: " + all[at]`, of literals, variables and elements of arrays or strings, all numbers
 * or strings. It has no effects, and in TypeScript it cannot throw, so it must not trap if the test holds.
 */
function onlyQuotesElements(compiler, message) {
  const { resolver, program, currentFlow: flow } = compiler;
  const typeOf = (node) => resolver.resolveExpression(node, flow, Type.auto, ReportMode.Swallow);
  const isVariable = (node) => node.kind === NodeKind.Identifier || (node.kind === NodeKind.PropertyAccess &&
    node.expression.kind === NodeKind.This && flow.sourceFunction.signature.thisType?.getClass()?.getMember(node.property.text)?.isField);
  const isElement = (node) => node.kind === NodeKind.ElementAccess && isVariable(node.expression) &&
    [program.arrayPrototype, program.stringInstance.prototype].includes(typeOf(node.expression)?.getClass()?.prototype) && isSimple(node.elementExpression);
  const isText = (type) => type?.isValue || type === program.stringInstance.type;
  const isLiteral = (node) => node.isLiteralKind(LiteralKind.Integer) || node.isLiteralKind(LiteralKind.String);
  const isTerm = (node) => isLiteral(node) || ((isVariable(node) || isElement(node)) && isText(typeOf(node)));
  const isSimple = (node) => termsOf(node).every(isTerm);
  return termsOf(message).some(isElement) && isSimple(message);
}

/** What is left of an expression without its templates, parentheses, `+` and `-`. */
function termsOf(node) {
  if (node.kind === NodeKind.Parenthesized) return termsOf(node.expression);
  if (node.isLiteralKind(LiteralKind.Template) && !node.tag) return node.expressions.flatMap(termsOf);
  const isSum = node.kind === NodeKind.Binary && [Token.Plus, Token.Minus].includes(node.operator);
  return isSum ? [node.left, node.right].flatMap(termsOf) : [node];
}

/** Works out the test and then the message, as for the arguments of any call. */
function abortAfterMessage(compiler, fails, message, node) {
  const { module, currentFlow: flow } = compiler;
  const { type } = compiler.program.stringInstance;
  const [failed, text] = [flow.getTempLocal(Type.bool).index, flow.getTempLocal(type).index];
  return module.block(null, [
    module.local_set(failed, fails, false),
    module.local_set(text, compiler.compileExpression(message, type, Constraints.ConvImplicit), false),
    module.if(module.local_get(failed, TypeRef.I32), compiler.makeStaticAbort(module.local_get(text, TypeRef.I32), node)),
  ]);
}

/**
 * The initializer of a lazy global or a static field took its locals from one start function and
 * ran in another, so `static most = max(a, b)` crashed the build. It is given a function of its own.
 */
function giveLazyGlobalsTheirOwnLocals() {
  const { compileGlobal } = Compiler.prototype;
  Compiler.prototype.compileGlobal = function (global) {
    const { initializerNode, file } = global;
    const isDue = global.hasDecorator(DecoratorFlags.Lazy) && !global.is(CommonFlags.Compiled);
    if (!isDue || !initializerNode || !isProgram(initializerNode)) return compileGlobal.call(this, global);
    const { module, currentBody: body } = this;
    const { startFunction } = file;
    const own = this.program.makeNativeFunction(`start:${global.internalName}~lazy`, startFunction.signature, file);
    file.startFunction = own;
    const isCompiled = compileGlobal.call(this, global);
    file.startFunction = startFunction;
    const locals = own.localsByIndex.map(({ type }) => type.toRef());
    // One that has become a constant has added nothing to the body.
    const isSetAtStart = isCompiled && binaryen.getExpressionInfo(body.at(-1) ?? module.nop()).name === global.internalName;
    if (isSetAtStart && locals.length > 0) {
      own.finalize(module, module.addFunction(own.internalName, TypeRef.None, TypeRef.None, locals, body.pop()));
      body.push(module.call(own.internalName, null, TypeRef.None));
    }
    return isCompiled;
  };
}
