// Corrections to how the compiler treats functions that are written inside other code. See compiler.js.

import { CommonFlags, Compiler, ElementKind, LocalFlags, ParameterKind, Resolver, Signature, Type, TypeRef } from "assemblyscript";
import { SCOPES, complain } from "./expressions.js";
import { isProgram } from "./sources.js";

export function correctFunctions() {
  keepDefaultsOfTypedFunctions();
  refuseArgumentsLeftOutWithNoDefault();
  letNestedFunctionsShareAName();
  findFunctionsBeforeArguments();
  refuseCommasThatAreSkipped();
}

function isRest(parameter) {
  return parameter?.parameterKind === ParameterKind.Rest;
}

function hasDefault(parameter) {
  return Boolean(parameter?.initializer) || isRest(parameter);
}

/** Where a function type was expected, every parameter counted as required, so one that was left out was zero. */
function keepDefaultsOfTypedFunctions() {
  const { compileFunction } = Compiler.prototype;
  Compiler.prototype.compileFunction = function (instance, ...rest) {
    if (instance.flow?.outer && !instance.is(CommonFlags.Compiled) && isProgram(instance.declaration)) {
      const { parameters } = instance.prototype.functionTypeNode;
      const { parameterTypes, returnType, thisType, requiredParameters } = instance.signature;
      const first = parameters.findIndex(hasDefault);
      if (first >= 0 && first < requiredParameters) {
        if (parameterTypes.every((_, at) => at < first || hasDefault(parameters[at]))) {
          instance.signature = Signature.create(this.program, parameterTypes, returnType, thisType, first, parameters.some(isRest));
        } else {
          complain(this, parameters[first], "this function's type has later parameters; declare each of them with a default too, or drop this one's");
        }
      }
    }
    return compileFunction.call(this, instance, ...rest);
  };
}

/** A function that needs an argument could be given a type that lets it be left out. It was then zero. */
function refuseArgumentsLeftOutWithNoDefault() {
  const { isAssignableTo } = Signature.prototype;
  Signature.prototype.isAssignableTo = function (target, isOverride, ...rest) {
    const mayLack = !isOverride && target.parameterTypes.slice(target.requiredParameters, this.requiredParameters).length > 0;
    return !mayLack && isAssignableTo.call(this, target, isOverride, ...rest);
  };
  const { compileFunctionExpression } = Compiler.prototype;
  Compiler.prototype.compileFunctionExpression = function (node, wanted, ...rest) {
    const { parameterTypes = [], requiredParameters } = wanted.signatureReference ?? {};
    const lacking = node.declaration.signature.parameters.find((parameter, at) =>
      at >= requiredParameters && at < parameterTypes.length && !hasDefault(parameter));
    if (lacking) complain(this, lacking, `this function's type lets \`${lacking.name.text}\` be left out; give it a default`);
    return compileFunctionExpression.call(this, node, wanted, ...rest);
  };
}

/** A nested function was a duplicate of itself if its loop was compiled again, and of its namesake in another block. */
function letNestedFunctionsShareAName() {
  const taken = new WeakMap();
  const { compileFunctionExpression } = Compiler.prototype;
  Compiler.prototype.compileFunctionExpression = function (node, wanted, ...rest) {
    const { module, currentFlow: flow } = this;
    const name = node.declaration.name.text;
    if (!name || wanted !== Type.void || flow.getScopedLocal(name)) return compileFunctionExpression.call(this, node, wanted, ...rest);
    const names = taken.get(flow.sourceFunction) ?? new Set();
    const isFirst = !names.has(name);
    taken.set(flow.sourceFunction, names.add(name));
    if (isFirst) return compileFunctionExpression.call(this, node, wanted, ...rest);
    // As a value, it is given a number after its name.
    const value = compileFunctionExpression.call(this, node, Type.auto, ...rest);
    if (!this.currentType.signatureReference) return value;
    const { index } = flow.addScopedLocal(name, this.currentType);
    flow.setLocalFlag(index, LocalFlags.Constant | LocalFlags.Initialized);
    return module.local_tee(index, value, false);
  };
}

/** In `tariff()(amount)`, `tariff` ran after the arguments had been read and counted, and any call in it spoilt the count. */
function findFunctionsBeforeArguments() {
  const { makeCallIndirect } = Compiler.prototype;
  Compiler.prototype.makeCallIndirect = function (signature, callee, node, ...rest) {
    const { module } = this;
    if (!isProgram(node) || module.isTrivialExpression(callee)) return makeCallIndirect.call(this, signature, callee, node, ...rest);
    const { index } = this.currentFlow.getTempLocal(this.options.usizeType);
    const call = makeCallIndirect.call(this, signature, module.local_get(index, TypeRef.I32), node, ...rest);
    return module.flatten([module.local_set(index, callee, false), call], signature.returnType.toRef());
  };
}

/** `(count++, fee)(amount)` went straight to `fee`, and left out what came before it. */
function refuseCommasThatAreSkipped() {
  const { lookupCommaExpression } = Resolver.prototype;
  Resolver.prototype.lookupCommaExpression = function (node, ...rest) {
    const found = lookupCommaExpression.call(this, node, ...rest);
    if (isProgram(node) && [ElementKind.Function, ...SCOPES].includes(found?.kind)) {
      complain(this, node, "what comes before this comma would not be run; make it a statement of its own");
    }
    return found;
  };
}
