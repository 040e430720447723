// What the compiler believes that it knows of a value, and may not act on unchecked. See compiler.js.

import binaryen from "binaryen";
import { Compiler, ConditionKind, ExpressionRunnerFlags, Flow, FlowFlags, LocalFlags, NodeKind, Token, Type } from "assemblyscript";
import { withoutParentheses } from "./expressions.js";
import { childrenOf, isProgram, isProgramFile } from "./sources.js";

export function distrustKnowledge() {
  forgetTestsOfOldValues();
  knowTargetsBeforeValues();
  checkNarrowedLocals();
  keepEffectsOfConditions();
  cutSmallResults();
}

function isInProgram(flow) {
  return isProgramFile(flow.sourceFunction.file.source.normalizedPath);
}

/** A local that "cannot be null here" is checked all the same, since a write to address zero does not trap. */
function checkNarrowedLocals() {
  const { compileIdentifierExpression } = Compiler.prototype;
  Compiler.prototype.compileIdentifierExpression = function (node, ...rest) {
    const value = compileIdentifierExpression.call(this, node, ...rest);
    const local = node.kind === NodeKind.Identifier && isProgram(node) && this.currentFlow.lookupLocal(node.text);
    const isNarrowed = local?.type?.isNullableReference && this.currentType === local.type.nonNullableType;
    return isNarrowed ? this.makeRuntimeNonNullCheck(value, this.currentType, node) : value;
  };
}

/** After `if (entry && (entry = entry.next, more))`, the first test says nothing of `entry`. */
function forgetTestsOfOldValues() {
  /** The reads and writes of locals so far, in the `&&`, `||` or `?:` that is being compiled. */
  let uses;
  const outdated = new WeakMap();
  for (const method of ["compileBinaryExpression", "compileTernaryExpression"]) {
    const compile = Compiler.prototype[method];
    Compiler.prototype[method] = function (node, ...rest) {
      const branches = node.kind === NodeKind.Ternary || [Token.Ampersand_Ampersand, Token.Bar_Bar].includes(node.operator);
      if (!branches) return compile.call(this, node, ...rest);
      const outer = uses;
      const own = (uses = []);
      const compiled = compile.call(this, node, ...rest);
      uses = outer?.concat(own);
      own.forEach(({ local, value }, at) => {
        if (!own.slice(at + 1).some((later) => later.isWrite && later.local === local)) return;
        outdated.set(local.parent, (outdated.get(local.parent) ?? new Set()).add(value));
      });
      return compiled;
    };
  }
  const { compileIdentifierExpression, makeLocalAssignment } = Compiler.prototype;
  Compiler.prototype.compileIdentifierExpression = function (node, ...rest) {
    const value = compileIdentifierExpression.call(this, node, ...rest);
    const local = this.currentFlow.lookupLocal(node.text);
    if (local) uses?.push({ local, value });
    return value;
  };
  Compiler.prototype.makeLocalAssignment = function (local, ...rest) {
    const value = makeLocalAssignment.call(this, local, ...rest);
    uses?.push({ local, value, isWrite: true });
    return value;
  };
  const { inheritNonnullIfTrue } = Flow.prototype;
  Flow.prototype.inheritNonnullIfTrue = function (value, ...rest) {
    if (!outdated.get(this.targetFunction)?.has(value)) inheritNonnullIfTrue.call(this, value, ...rest);
  };
}

/** In `all[i] = value` the target runs first, but the value is compiled first. So each was told what held after the other. */
function knowTargetsBeforeValues() {
  const assignedIn = (flow, node) => {
    const target = node.kind === NodeKind.Binary && node.operator === Token.Equals && withoutParentheses(node.left);
    const local = target?.kind === NodeKind.Identifier && flow.lookupLocal(target.text);
    return [...(local?.type?.isNullableReference ? [local] : []), ...childrenOf(node).flatMap((child) => assignedIn(flow, child))];
  };
  /** Notes which of these locals are known not to be null, and gives a function that brings that back. */
  const remember = (flow, locals) => {
    const known = locals.map(({ index }) => [index, flow.isLocalFlag(index, LocalFlags.NonNull, false)]);
    return () => known.forEach(([index, isKnown]) => flow[isKnown ? "setLocalFlag" : "unsetLocalFlag"](index, LocalFlags.NonNull));
  };
  /** By the range of the value, which the stand-ins for a node share. */
  const begun = new Map();
  const { compileAssignment, makeAssignment } = Compiler.prototype;
  Compiler.prototype.compileAssignment = function (target, value, ...rest) {
    if (!isProgram(target) || withoutParentheses(target).kind === NodeKind.Identifier) return compileAssignment.call(this, target, value, ...rest);
    const { currentFlow: flow } = this;
    const [byTarget, byValue] = [assignedIn(flow, target), assignedIn(flow, value)];
    begun.set(value.range, { byValue, rewind: remember(flow, [...byTarget, ...byValue]) });
    for (const { index } of byTarget) flow.unsetLocalFlag(index, LocalFlags.NonNull);
    const compiled = compileAssignment.call(this, target, value, ...rest);
    begun.delete(value.range);
    return compiled;
  };
  Compiler.prototype.makeAssignment = function (target, value, type, node, ...rest) {
    const { byValue = [], rewind } = begun.get(node.range) ?? {};
    const restore = remember(this.currentFlow, byValue);
    rewind?.();
    const compiled = makeAssignment.call(this, target, value, type, node, ...rest);
    restore();
    return compiled;
  };
}

/** `(fee = FEE) > 0 && ...` was known to be true on the left, which was then left out. Only a pure condition is known. */
function keepEffectsOfConditions() {
  const { evaluateCondition } = Compiler.prototype;
  Compiler.prototype.evaluateCondition = function (value) {
    const mayHaveEffects = isInProgram(this.currentFlow) && binaryen.getExpressionType(value) === binaryen.i32 &&
      !this.module.runExpression(value, ExpressionRunnerFlags.PreserveSideeffects);
    return mayHaveEffects ? ConditionKind.Unknown : evaluateCondition.call(this, value);
  };
}

/** If a function's last `return` was within the range of its u8, the others were believed to be. A bool always is. */
function cutSmallResults() {
  const { set } = Flow.prototype;
  Flow.prototype.set = function (flags) {
    const isDoubted = flags & FlowFlags.ReturnsWrapped && this.returnType !== Type.bool && isInProgram(this);
    set.call(this, isDoubted ? flags & ~FlowFlags.ReturnsWrapped : flags);
  };
}
