// The compiler took `instanceof` for false wherever it saw no way for it to be true, and it overlooked some. See compiler.js.

import { BinaryOp, Class, Compiler, ElementKind, NodeKind, ReportMode, Signature, Type, TypeRef } from "assemblyscript";
import { complain, isValue, withoutParentheses } from "./expressions.js";
import { isProgram } from "./sources.js";

export function testInstancesWhenRunning() {
  // Only `instanceof` asks this. A class that joins an interface to another type may be one that is not yet resolved.
  const { hasSubclassAssignableTo } = Class.prototype;
  Class.prototype.hasSubclassAssignableTo = function (target) {
    const mayBeJoined = (this.isInterface || target.isInterface) && this.type.isManaged && target.type.isManaged && mayBeBoth(this.prototype, target.prototype);
    return mayBeJoined || hasSubclassAssignableTo.call(this, target);
  };
  const { makeInstanceofClass, makeInstanceofType } = Compiler.prototype;
  Compiler.prototype.makeInstanceofClass = function (node, generic) {
    return isProgram(node) ? testForGeneric(this, node, generic) : makeInstanceofClass.call(this, node, generic);
  };
  Compiler.prototype.makeInstanceofType = function (node, type) {
    if (isProgram(node)) refuseWhatHasNoClass(this, node, type);
    return makeInstanceofType.call(this, node, type);
  };
}

/** Held as `Object`, equal strings were compared and hashed by their addresses. */
export function refuseStringsAsObjects() {
  const hidesString = (from, to) => from.getClass()?.internalName === "~lib/string/String" && to.getClass() === from.getClass().program.objectInstance;
  const { convertExpression } = Compiler.prototype;
  Compiler.prototype.convertExpression = function (value, from, to, isExplicit, node) {
    if (hidesString(from, to) && isProgram(node)) complain(this, node, "a string cannot be held as an Object; keep it as a `string`");
    return convertExpression.call(this, value, from, to, isExplicit, node);
  };
  const { isAssignableTo } = Signature.prototype;
  Signature.prototype.isAssignableTo = function (target, ...rest) {
    return !hidesString(this.returnType, target.returnType) && isAssignableTo.call(this, target, ...rest);
  };
}

/** `typeof` went by the declared type, so a null was a "string". And a class was an "object". */
export function takeTypeofWhenRunning() {
  const { compileTypeof } = Compiler.prototype;
  Compiler.prototype.compileTypeof = function (node, ...rest) {
    const operand = withoutParentheses(node.operand);
    const isClass = !isValue(this, operand) && this.resolver.lookupExpression(operand, this.currentFlow, Type.auto, ReportMode.Swallow)?.kind === ElementKind.ClassPrototype;
    if (isClass) return this.ensureStaticString("function");
    if (!isProgram(node) || operand.kind === NodeKind.Null || !isValue(this, operand)) return compileTypeof.call(this, { ...node, operand }, ...rest);
    const { module, program } = this;
    const value = this.compileExpression(operand, Type.auto);
    const type = this.currentType;
    if (type.getClass() === program.objectInstance) complain(this, node, "`typeof` cannot tell what an Object holds; give it a narrower type");
    const name = this.ensureStaticString(
      type.getSignature() ? "function"
      : type.getClass() === program.stringInstance ? "string"
      : type.isReference ? "object"
      : type === Type.bool ? "boolean"
      : type === Type.void ? "undefined"
      : "number");
    const result = type.isNullableReference
      ? module.if(value, name, this.ensureStaticString("object"))
      : module.block(null, [module.maybeDrop(value), name], TypeRef.I32);
    this.currentType = program.stringInstance.type;
    return result;
  };
}

/** Whether any class is declared to be both, whatever its type arguments. If none is, a generic function may count on a constant. */
function mayBeBoth(one, other) {
  const { elementsByName, objectInstance } = one.program;
  const is = (type, wanted) => type === wanted || [type.basePrototype, ...(type.interfacePrototypes ?? [])].some((above) => above && is(above, wanted));
  const isBoth = (type) => [one, other].every((wanted) => wanted === objectInstance.prototype || is(type, wanted));
  return [...elementsByName.values()].some((each) => each.kind === ElementKind.ClassPrototype && isBoth(each));
}

/** `value instanceof Box`, for any `Box<T>`. */
function testForGeneric(compiler, node, generic) {
  const { module, program } = compiler;
  const value = compiler.compileExpression(node.expression, Type.auto);
  const type = compiler.currentType;
  const known = type.getClassOrWrapper(program);
  compiler.currentType = Type.bool;
  if (type.isReference && known?.extendsPrototype(generic)) {
    return type.isNullableReference ? module.binary(BinaryOp.NeI32, value, module.i32(0)) : module.maybeDropCondition(value, module.i32(1));
  }
  const mayBe = type.getClass() && ((known.isInterface && mayBeBoth(known.prototype, generic)) || known === program.objectInstance || generic.extends(known.prototype));
  if (!mayBe) return module.maybeDropCondition(value, module.i32(0));
  const { index } = compiler.currentFlow.getTempLocal(type);
  const test = module.call(compiler.prepareAnyInstanceOf(generic), [module.local_get(index, TypeRef.I32)], TypeRef.I32);
  return module.if(module.local_tee(index, value, false), test, module.i32(0));
}

/** In TypeScript a string is no `String`, and a function or a reference is an `Object`. Here it is the other way round. */
function refuseWhatHasNoClass(compiler, node, type) {
  const { program, resolver, currentFlow: flow } = compiler;
  if (type.getClass() === program.stringInstance) complain(compiler, node, "`instanceof` cannot test for a string; use `isString`");
  if (type.getClass() !== program.objectInstance) return;
  const given = resolver.resolveExpression(node.expression, flow, Type.auto, ReportMode.Swallow);
  if (given?.isReference && (!given.getClass() || given.isUnmanaged || given.getClass() === program.stringInstance)) {
    complain(compiler, node, `\`instanceof\` cannot tell whether a ${given} is an Object; drop the test`);
  }
}
