// In a cycle of imports, an arrow function may use a global of a file that has yet to run. See compiler.js.
//
// The compiler compiles an arrow function's body where it stands, and knows no global before its declaration. So such a body
// waits until the top level has been compiled. If it is called too early, it traps as a method does: see globals.js and constants.js.

import { CommonFlags, Compiler, DecoratorFlags, ElementKind, NodeKind } from "assemblyscript";
import { meaningsIn } from "./names.js";
import { childrenOf, isInCycle, isProgram } from "./sources.js";

/** For each compiler, the functions whose bodies wait, each with the namespace that it stands in. */
const waiting = new WeakMap();
/** The compilers that are within some file's top level. */
const underWay = new WeakSet();

export function postponeArrowsInCycles() {
  const { compileFile, compileFunction } = Compiler.prototype;
  Compiler.prototype.compileFunction = function (instance, ...rest) {
    if (!underWay.has(this) || !mustWait(instance)) return compileFunction.call(this, instance, ...rest);
    // The allocator is set up where its first use is compiled, and the top level may call this function before its body is.
    compileFunction.call(this, this.program.allocInstance, true);
    // Its place in the table is given at once, and only to one that is marked so.
    instance.set(CommonFlags.Compiled);
    waiting.set(this, [...(waiting.get(this) ?? []), { instance, namespace: this.currentParent }]);
    return true;
  };
  Compiler.prototype.compileFile = function (file) {
    if (underWay.has(this)) return compileFile.call(this, file);
    underWay.add(this);
    compileFile.call(this, file);
    underWay.delete(this);
    const { currentParent } = this;
    for (const { instance, namespace } of waiting.get(this)?.splice(0) ?? []) {
      instance.unset(CommonFlags.Compiled);
      this.currentParent = namespace;
      this.compileFunction(instance);
    }
    this.currentParent = currentParent;
  };
}

/** Whether the top level may call a function that has yet to be compiled. */
export function isAnyArrowWaiting(compiler) {
  return waiting.get(compiler)?.length > 0;
}

/** One that stands in a block or a function may use its constants, and so is compiled there. */
function mustWait(instance) {
  const { file, flow, declaration } = instance;
  const isAtTop = flow?.outer === file.startFunction.flow && !instance.is(CommonFlags.Compiled);
  return isAtTop && isProgram(declaration) && isInCycle(file) && [...namedBy(instance)].some((element) => isToCome(element, file));
}

function isToCome(element, file) {
  const isDue = element.kind === ElementKind.Global && !element.is(CommonFlags.Compiled) && !element.hasDecorator(DecoratorFlags.Lazy);
  return isDue && element.file !== file;
}

/** All of the program's that it names, and that those name in turn. */
function namedBy(instance) {
  const [found, meanings] = [new Set([instance]), new Map()];
  const add = (element) => {
    if (element?.kind === ElementKind.File || (element && isProgram(element.declaration))) found.add(element);
  };
  const visit = (node, file) => {
    if (!meanings.has(file)) meanings.set(file, meaningsIn(file.source));
    if (node.kind === NodeKind.Identifier && !meanings.get(file).get(node)?.declared) add(file.lookup(node.text));
    for (const child of childrenOf(node)) if (child !== node.property) visit(child, file);
  };
  for (const element of found) {
    for (const member of (element.kind === ElementKind.File ? element.exports : element.members)?.values() ?? []) add(member);
    if (![ElementKind.File, ElementKind.Global].includes(element.kind)) visit(element.declaration, element.file);
  }
  return found;
}
