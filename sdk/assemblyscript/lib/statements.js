// A program's loops, switches and jumps, compiled here in place of the compiler's own. See compiler.js.
//
// The compiler guessed what holds after such a statement from the way that its body ends. So it left out statements that
// could be reached, and checks for null that could fail. Here each jump is noted at its label, and one rule joins them:
// a place is reached if any way to it is, and what is known there is what is known on every such way.

import { Compiler, ConditionKind, Constraints, FlowFlags, LiteralKind, LocalFlags, NodeKind, ReportMode, Token, Type } from "assemblyscript";
import { complain } from "./expressions.js";
import { isProgram } from "./sources.js";

/** The labels that can be jumped to, innermost last, each with the ways to it. A way is a flow of the compiler's. */
let labels = [];

export function followEveryJump() {
  for (const [method, own] of Object.entries({
    compileBreakStatement: (compiler, node) => jump(compiler, node, compiler.currentFlow.breakLabel),
    compileContinueStatement: (compiler, node) => jump(compiler, node, compiler.currentFlow.continueLabel),
    doCompileForStatement: (compiler, node) => compileLoop(compiler, node, true),
    doCompileWhileStatement: (compiler, node) => compileLoop(compiler, node, true),
    doCompileDoStatement: (compiler, node) => compileLoop(compiler, node, false),
    compileSwitchStatement: compileSwitch,
  })) {
    const compile = Compiler.prototype[method];
    Compiler.prototype[method] = function (node) {
      return (isProgram(node) && own(this, node)) || compile.call(this, node);
    };
  }
}

/** Of its operand, `throw` runs only the first argument of a `new`. So `throw refuse(code)` lost the code. */
export function refuseThrowsThatDropCode() {
  const { compileThrowStatement } = Compiler.prototype;
  Compiler.prototype.compileThrowStatement = function (node) {
    const { value } = node;
    if (isProgram(node) && !value.isLiteralKind(LiteralKind.String) && !isPlainError(this, value)) {
      complain(this, value, "`throw` would not run this; write `throw new Error(text)`, or call `refuse(code)` in a statement of its own");
    }
    return compileThrowStatement.call(this, node);
  };
}

/** The library's errors do nothing but keep their message. */
function isPlainError({ resolver, currentFlow: flow }, node) {
  if (node.kind !== NodeKind.New || node.args.length > 1) return false;
  const type = resolver.resolveTypeName(node.typeName, flow, flow.sourceFunction, ReportMode.Swallow);
  return type?.declaration.range.source.normalizedPath === "~lib/error.ts";
}

/** Nothing, if the jump is a mistake that the compiler will report. */
function jump({ module, currentFlow: flow }, node, name) {
  if (node.label || !name) return undefined;
  labels.findLast((label) => label.name === name).ways.push(flow.fork());
  flow.set(FlowFlags.Terminates);
  return module.br(name);
}

function newLabel({ targetFunction }) {
  return { name: `label|${targetFunction.nextBreakId++}`, ways: [] };
}

function isReached(flow) {
  return !flow.is(FlowFlags.Terminates);
}

/** Makes `flow` the place where these ways meet. */
function join(flow, ways) {
  const [first, ...others] = ways.filter(isReached);
  if (!first) {
    flow.set(FlowFlags.Terminates);
    return flow;
  }
  flow.localFlags = Array.from(first.localFlags, (flags, index) => others.reduce((all, way) => all & way.localFlags[index], flags ?? 0));
  const isSetOnAll = ([field, flags]) => others.every((way) => way.isThisFieldFlag(field, flags));
  flow.thisFieldFlags = first.thisFieldFlags && new Map([...first.thisFieldFlags].filter(isSetOnAll));
  if ([first, ...others].every((way) => way.is(FlowFlags.CallsSuper))) flow.set(FlowFlags.CallsSuper);
  return flow;
}

/** Compiles statements in a scope of their own, which begins as `flow` and ends as the flow that is returned. */
function compileBody(compiler, flow, statements, exit, next) {
  const outer = labels;
  labels = [...outer, exit, next ?? exit];
  const body = (compiler.currentFlow = flow.fork());
  body.breakLabel = exit.name;
  if (next) body.continueLabel = next.name;
  const code = compiler.compileStatements(statements);
  labels = outer;
  return { code, end: body };
}

/** Goes on after a statement. A constructor has to know what its `bodies` may have done, even if they never get here. */
function leave(compiler, flow, exit, bodies, code) {
  const { module } = compiler;
  for (const body of bodies) {
    if (body.isAny(FlowFlags.AccessesThis | FlowFlags.ConditionallyAccessesThis)) flow.set(FlowFlags.ConditionallyAccessesThis);
    flow.set(body.flags & FlowFlags.MayReturnNonThis);
  }
  compiler.currentFlow = join(flow, exit.ways);
  const statement = module.block(exit.name, code);
  return isReached(flow) ? statement : module.block(null, [statement, module.unreachable()]);
}

function compileLoop(compiler, node, testsFirst) {
  const outer = compiler.currentFlow;
  const start = (compiler.currentFlow = outer.fork());
  const first = node.initializer ? [compiler.compileStatement(node.initializer)] : [];
  const top = start.targetFunction.flow;
  const declared = new Map(top.scopedLocals);
  // A turn is compiled again for as long as it undoes something that was known at its start.
  for (;;) {
    const { code, exit, again, bodies } = compileTurn(compiler, node, start.fork(), testsFirst);
    const undone = (flags, index) => flags & ~again.localFlags[index] & (LocalFlags.NonNull | LocalFlags.Wrapped);
    if (!isReached(again) || !start.localFlags.some(undone)) return leave(compiler, outer, exit, bodies, [...first, code]);
    start.localFlags = start.localFlags.map((flags, index) => flags & ~undone(flags, index));
    // Its `var`s belong to the function, and are about to be declared again.
    top.scopedLocals = new Map(declared);
  }
}

/** `again` is the way back to the start of the turn. */
function compileTurn(compiler, { condition, body, incrementor }, start, testsFirst) {
  const { module } = compiler;
  const [top, next, exit] = [newLabel(start), newLabel(start), newLabel(start)];
  const test = (flow) => {
    if (!condition || !isReached(flow)) return { holds: module.i32(1), then: flow };
    compiler.currentFlow = flow;
    const value = compiler.compileExpression(condition, Type.bool);
    const holds = compiler.makeIsTrueish(value, compiler.currentType, condition);
    const known = compiler.evaluateCondition(holds);
    if (known !== ConditionKind.True) exit.ways.push(flow.forkElse(value).fork());
    return { holds, then: known === ConditionKind.False ? join(flow.fork(), []) : flow.forkThen(value) };
  };
  const before = testsFirst ? test(start) : { then: start };
  const { code, end } = compileBody(compiler, before.then, isReached(before.then) ? [body] : [], exit, next);
  const rest = (compiler.currentFlow = join(start.fork(), [end, ...next.ways]));
  const turn = [module.block(next.name, code)];
  if (incrementor && isReached(rest)) turn.push(compiler.compileExpression(incrementor, Type.void, Constraints.ConvImplicit));
  const after = testsFirst ? { then: rest } : test(rest);
  const whole = module.block(null, [...turn, module.br(top.name, after.holds)]);
  return { code: module.loop(top.name, testsFirst ? module.if(before.holds, whole) : whole), exit, again: after.then, bodies: [end, rest] };
}

function compileSwitch(compiler, node) {
  const { module, currentFlow: flow } = compiler;
  const value = compiler.compileExpression(node.condition, Type.auto);
  const type = compiler.currentType;
  if (type === Type.void) return compiler.convertExpression(value, type, Type.i32, false, node.condition);
  const { index } = flow.getTempLocal(type);
  const exit = newLabel(flow);
  const cases = node.cases.map(({ label, statements }) => ({ ...newLabel(flow), wanted: label, statements }));
  let code = [module.local_set(index, value, type.isManaged)];
  for (const { name, ways, wanted } of cases.filter((each) => each.wanted)) {
    const other = compiler.compileExpression(wanted, type, Constraints.ConvImplicit);
    const operands = [node.condition, module.local_get(index, type.toRef()), type, wanted, other, compiler.currentType];
    code.push(module.br(name, compiler.compileCommutativeCompareBinaryExpressionFromParts(Token.Equals_Equals, ...operands, type, node)));
    ways.push(flow.fork());
  }
  const otherwise = cases.findLast((each) => !each.wanted) ?? exit;
  code.push(module.br(otherwise.name));
  otherwise.ways.push(flow.fork());
  const ends = [];
  for (const { name, ways, statements } of cases) {
    const body = compileBody(compiler, join(flow.fork(), [...ways, ...ends.slice(-1)]), statements, exit);
    code = [module.block(name, code), ...body.code];
    ends.push(body.end);
  }
  exit.ways.push(...ends.slice(-1));
  return leave(compiler, flow, exit, ends, code);
}
