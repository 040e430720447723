// Corrections to how the compiler treats a program's classes. See compiler.js.

import { CommonFlags, Compiler, Constraints, ElementKind, LiteralKind, Node, NodeKind, ReportMode, Resolver, Token, Type, TypeRef } from "assemblyscript";
import { STEPS, UPDATES, complain, withoutParentheses } from "./expressions.js";
import { childrenOf, isProgram } from "./sources.js";

export function correctClasses() {
  setFieldsAfterSuper();
  chooseSettersByTheirTarget();
  recognizeCallsOnSuper();
  refuseWritesToInheritedStatics();
  refuseDefaultsThatMissTheMethod();
  refuseMethodsThatAnInterfaceMisses();
  refuseAccessorsInLiterals();
  skipInitializersInLiterals();
  refuseThisOfAnyClass();
}

/** Any one class that extends this. */
export function subclassOf(type) {
  return [...type.program.elementsByName.values()].find((each) => each.kind === ElementKind.ClassPrototype && each.basePrototype === type);
}

/** The class and its bases, from the class up. */
export function lineOf(type) {
  return type ? [type, ...lineOf(type.base)] : [];
}

function isDerived({ prototype }) {
  return Boolean(prototype.declaration.extendsType) && isProgram(prototype.declaration);
}

/** In the order in which TypeScript sets them: the constructor's parameters, then the rest as they are written. */
export function ownFields(instance) {
  const fields = [...(instance.members?.values() ?? [])]
    .map((member) => member.kind === ElementKind.PropertyPrototype && member.instance)
    .filter((field) => field && field.isField && field.getBoundClassOrInterface() === instance);
  const isLater = (field) => field.prototype.parameterIndex < 0;
  return fields.sort((a, b) => isLater(a) - isLater(b) || a.identifierNode.range.start - b.identifierNode.range.start);
}

/** A subclass's initializers ran before `super()`, so the base's values won. Now its fields are only cleared then. */
function setFieldsAfterSuper() {
  const { makeConditionalAllocation, makeFieldInitializationInConstructor, compileCallExpression } = Compiler.prototype;
  Compiler.prototype.makeConditionalAllocation = function (instance, index) {
    const { module } = this;
    const allocation = makeConditionalAllocation.call(this, instance, index);
    const clear = ({ type, memoryOffset }) =>
      module.store(type.byteSize, module.local_get(index, TypeRef.I32), this.makeZero(type), type.toRef(), memoryOffset);
    return isDerived(instance) ? module.flatten([allocation, ...ownFields(instance).map(clear)]) : allocation;
  };
  Compiler.prototype.makeFieldInitializationInConstructor = function (instance, code = []) {
    if (!isDerived(instance)) return makeFieldInitializationInConstructor.call(this, instance, code);
    // A constructor that the compiler writes has just called the base's.
    if (!instance.prototype.constructorPrototype) code.push(...setFields(this, instance));
    return code;
  };
  Compiler.prototype.compileCallExpression = function (node, ...rest) {
    const call = compileCallExpression.call(this, node, ...rest);
    const { sourceFunction: within } = this.currentFlow;
    const isSuper = node.expression.kind === NodeKind.Super && within.is(CommonFlags.Constructor) && isDerived(within.parent);
    return isSuper ? this.module.flatten([call, ...setFields(this, within.parent)]) : call;
  };
}

function setFields(compiler, instance) {
  const { module, currentFlow: flow } = compiler;
  let top = flow;
  while (top.parent) top = top.parent;
  const read = (name, type) => module.local_get(top.lookupLocal(name).index, type.toRef());
  const code = ownFields(instance).flatMap(({ name, type, prototype, initializerNode, setterInstance, identifierNode }) => {
    if (prototype.parameterIndex < 0 && !initializerNode) return [];
    const value = prototype.parameterIndex < 0 ? compiler.compileExpression(initializerNode, type, Constraints.ConvImplicit) : read(name, type);
    return compiler.makeCallDirect(setterInstance, [read("this", instance.type), value], identifierNode, true);
  });
  compiler.currentType = Type.void;
  return code;
}

/** Whether an assignment went to the base's setter depended on whether its value began with `super`, and not its target. */
function chooseSettersByTheirTarget() {
  const { makeAssignment } = Compiler.prototype;
  Compiler.prototype.makeAssignment = function (target, value, type, node, object, ...rest) {
    const isOnSuper = object?.kind === NodeKind.Super;
    const told = node.isAccessOnSuper === isOnSuper ? node : Object.create(node, { isAccessOnSuper: { value: isOnSuper } });
    return makeAssignment.call(this, target, value, type, told, object, ...rest);
  };
}

/** `(super.name)()` was not taken for a call on `super`, and the `toString()` of `${super.plan()}` was. */
function recognizeCallsOnSuper() {
  Object.defineProperty(Node.prototype, "isAccessOnSuper", {
    get() {
      const member = this.kind === NodeKind.Call ? withoutParentheses(this.expression) : this;
      return member.kind === NodeKind.PropertyAccess && member.expression.kind === NodeKind.Super;
    },
  });
  const { makeToString } = Compiler.prototype;
  Compiler.prototype.makeToString = function (value, type, node) {
    return makeToString.call(this, value, type, node.isAccessOnSuper ? Object.create(node, { isAccessOnSuper: { value: false } }) : node);
  };
}

/** `Dear.percent = 5` changed the base's `percent`. In TypeScript it gives Dear one of its own. */
function refuseWritesToInheritedStatics() {
  const { makeAssignment } = Compiler.prototype;
  Compiler.prototype.makeAssignment = function (target, value, type, node, object, ...rest) {
    if (target.kind === ElementKind.Global && object && isProgram(object)) {
      const named = this.resolver.lookupExpression(object, this.currentFlow, Type.auto, ReportMode.Swallow);
      if (named?.kind === ElementKind.ClassPrototype && named.getMember(target.name) !== target) {
        complain(this, object, `${named.name} inherits \`${target.name}\`; declare it in ${named.name} too, or assign ${target.parent.name}.${target.name}`);
      }
    }
    return makeAssignment.call(this, target, value, type, node, object, ...rest);
  };
}

/**
 * Defaults are filled in before the method is chosen, so an override got the base's. And one that is no constant is
 * filled in by a function that then chooses the method, even for `super`.
 */
function refuseDefaultsThatMissTheMethod() {
  let superCall;
  const { makeCallDirect, ensureVarargsStub } = Compiler.prototype;
  Compiler.prototype.makeCallDirect = function (method, operands, node, ...rest) {
    const isChosen = method.is(CommonFlags.Overridden) && isProgram(node);
    if (isChosen && !node.isAccessOnSuper) {
      const { prototype } = method;
      const differs = (at) => [...(prototype.unboundOverrides ?? [])].some((override) => !hasSameDefault(prototype, override, at));
      const omitted = prototype.functionTypeNode.parameters.find((_, at) => at >= operands.length - 1 && differs(at));
      if (omitted) complain(this, node, `an override of \`${prototype.name}\` has another default for \`${omitted.name.text}\`; give that argument`);
    }
    const outer = superCall;
    superCall = isChosen && node.isAccessOnSuper ? { method, node } : undefined;
    const call = makeCallDirect.call(this, method, operands, node, ...rest);
    superCall = outer;
    return call;
  };
  Compiler.prototype.ensureVarargsStub = function (method) {
    if (superCall?.method === method) complain(this, superCall.node, "a call through `super` cannot leave out an argument whose default is no constant; give it");
    return ensureVarargsStub.call(this, method);
  };
}

/** The same text, in which any names mean the same. */
function hasSameDefault(method, override, at) {
  const [ours, theirs] = [method, override].map(({ functionTypeNode }) => functionTypeNode.parameters);
  if (!theirs[at]) return true;
  const [a, b] = [ours[at].initializer, theirs[at].initializer];
  if (`${a?.range}` !== `${b?.range}`) return false;
  if (!a || a.compilesToConst) return true;
  const isNamedAlike = ours.slice(0, at).every(({ name }, earlier) => name.text === theirs[earlier].name.text);
  return isNamedAlike && (method.parent.prototype ?? method.parent).parent === override.parent.parent && !/\bsuper\b/.test(a.range);
}

/** A call through an interface finds only what is declared in a class that implements it, and trapped for the rest. */
function refuseMethodsThatAnInterfaceMisses() {
  const supertypes = (type) => (type ? [type, ...[type.basePrototype, ...(type.interfacePrototypes ?? [])].flatMap(supertypes)] : []);
  const declarer = (type, name) => (!type || type.instanceMembers?.has(name) ? type : declarer(type.basePrototype, name));
  const { makeCallDirect } = Compiler.prototype;
  Compiler.prototype.makeCallDirect = function (method, operands, node, ...rest) {
    const through = method.getBoundClassOrInterface();
    const name = method.declaration.name.text;
    for (const type of through?.kind === ElementKind.Interface ? this.program.elementsByName.values() : []) {
      const base = type.kind === ElementKind.ClassPrototype && supertypes(type).includes(through.prototype) && declarer(type, name);
      if (base && !supertypes(base).includes(through.prototype)) {
        complain(this, node, `${type.name} has its \`${name}\` from ${base.name}; say that ${base.name} implements ${through.prototype.name}`);
      }
    }
    return makeCallDirect.call(this, method, operands, node, ...rest);
  };
}

/** A setter was given another name's value. In TypeScript a literal does not run it at all. */
function refuseAccessorsInLiterals() {
  const { compileObjectLiteral } = Compiler.prototype;
  Compiler.prototype.compileObjectLiteral = function (node, wanted) {
    for (const name of node.names) {
      const member = wanted.getClass()?.getMember(name.text);
      if (member?.kind === ElementKind.PropertyPrototype && !member.isField) {
        complain(this, name, `\`${name.text}\` is no field, so a literal cannot set it; make the object with \`new\`, and then assign it`);
      }
    }
    return compileObjectLiteral.call(this, node, wanted);
  };
}

/**
 * A literal was made by its class's constructor, which ran every initializer. In TypeScript it runs none. One that leaves out a
 * field, which TypeScript does not allow, still needs the constructor, so what it gives may not have an initializer that acts.
 */
function skipInitializersInLiterals() {
  const { compileInstantiate } = Compiler.prototype;
  Compiler.prototype.compileInstantiate = function (constructor, values, constraints, node) {
    if (!node.isLiteralKind(LiteralKind.Object) || !isProgram(node)) return compileInstantiate.call(this, constructor, values, constraints, node);
    const { module } = this;
    const made = constructor.parent;
    const fields = lineOf(made).flatMap(ownFields);
    const given = fields.filter(({ name }) => node.names.some(({ text }) => text === name));
    if (given.length < fields.length) {
      const acting = given.find(({ initializerNode }) => initializerNode && callsOrAssigns(initializerNode));
      if (acting) complain(this, node, `the initializer of \`${acting.name}\` would run too, since this literal leaves out another field; give every field`);
      return compileInstantiate.call(this, constructor, values, constraints, node);
    }
    const { index } = this.currentFlow.getTempLocal(made.type);
    const steps = [module.local_set(index, module.i32(0), false), this.makeConditionalAllocation(made, index), module.local_get(index, TypeRef.I32)];
    this.currentType = made.type;
    return module.flatten(steps, TypeRef.I32);
  };
}

function callsOrAssigns(node) {
  return node.kind === NodeKind.Call || [Token.Equals, ...UPDATES, ...STEPS].includes(node.operator) || childrenOf(node).some(callsOrAssigns);
}

/** In a static method `this` was the class that declares it, even if it was called on a subclass. */
function refuseThisOfAnyClass() {
  const { lookupThisExpression } = Resolver.prototype;
  Resolver.prototype.lookupThisExpression = function (node, ...rest) {
    const found = lookupThisExpression.call(this, node, ...rest);
    if (found?.kind === ElementKind.ClassPrototype && isProgram(node) && subclassOf(found)) {
      complain(this, node, `in a static method, \`this\` cannot stand for a subclass; write ${found.name}`);
    }
    return found;
  };
}
