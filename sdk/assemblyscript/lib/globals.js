// One rule: a global that is set when the program starts traps if it is used before then. See compiler.js.
//
// The compiler refuses such a use only if it compiles the use first. But it compiles a method that is reached through an
// interface or a base class last of all, however early that runs, and the global was zero there.

import binaryen from "binaryen";
import { BinaryOp, CommonFlags, Compiler, DecoratorFlags, Module, TypeRef } from "assemblyscript";
import { isAnyArrowWaiting } from "./arrows.js";
import { isInCycle, isProgram } from "./sources.js";

/** How many of them are set. They are set in the order in which their initializers finish compiling. */
const SET_SO_FAR = "~globalsSet";

/** For each module, from the name of such a global to what makes its check. */
const checks = new WeakMap();

export function trapUsesOfUnsetGlobals() {
  const { compileGlobal } = Compiler.prototype;
  Compiler.prototype.compileGlobal = function (global) {
    const isDue = !global.is(CommonFlags.Compiled) && mayBeSetLate(global.declaration);
    const { length } = this.currentBody;
    const isCompiled = compileGlobal.call(this, global);
    const compiled = isDue && isCompiled && this.module.getGlobal(global.internalName);
    if (!compiled) return isCompiled;
    const isSetAtStart = this.currentBody.length > length && binaryen.getGlobalInfo(compiled).mutable;
    if (isSetAtStart || mayBeSeenUnfinished(this, global)) guard(this, global);
    return isCompiled;
  };
  const { global_get, global_set } = Module.prototype;
  Module.prototype.global_get = function (name, type) {
    const [check, value] = [checks.get(this)?.get(name), global_get.call(this, name, type)];
    return check ? this.block(null, [check(), value], type) : value;
  };
  Module.prototype.global_set = function (name, value) {
    const [check, set] = [checks.get(this)?.get(name), global_set.call(this, name, value)];
    return check ? this.block(null, [set, check()]) : set;
  };
}

/** The library sets its tables of symbols where a use of them is first compiled, which may be last of all. */
function mayBeSetLate(declaration) {
  return isProgram(declaration) || declaration.range.source.normalizedPath === "~lib/symbol.ts";
}

/**
 * In a cycle of imports, a file's code can be reached before the file has run, even where TypeScript sees no cycle.
 * `const PARTS: i32[] = []` would then be empty, though the next line fills it.
 */
function mayBeSeenUnfinished(compiler, global) {
  const { file, program, type } = global;
  const mayChange = !isConstant(global) || (type.getClass() && type.getClass() !== program.stringInstance);
  return mayChange && !global.hasDecorator(DecoratorFlags.Lazy) && (isInCycle(file) || isAnyArrowWaiting(compiler));
}

export function isConstant(global) {
  return global.is(CommonFlags.Const) || global.is(CommonFlags.Static | CommonFlags.Readonly);
}

function guard(compiler, global) {
  const { module } = compiler;
  if (!checks.has(module)) {
    checks.set(module, new Map());
    module.addGlobal(SET_SO_FAR, TypeRef.I32, true, module.i32(0));
  }
  const turn = checks.get(module).size + 1;
  compiler.currentBody.push(module.global_set(SET_SO_FAR, module.i32(turn)));
  checks.get(module).set(global.internalName, () => {
    const trap = trapAsUnset(compiler, global);
    return module.if(module.binary(BinaryOp.LtU32, module.global_get(SET_SO_FAR, TypeRef.I32), module.i32(turn)), trap);
  });
}

export function trapAsUnset(compiler, global) {
  const { currentType } = compiler;
  const trap = compiler.makeStaticAbort(compiler.ensureStaticString(`\`${global.name}\` is used before it is set`), global.identifierNode);
  compiler.currentType = currentType;
  return trap;
}
