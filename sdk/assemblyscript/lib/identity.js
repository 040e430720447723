// What would be equal, or an instance, here and not in TypeScript, or the other way round, fails to build. See compiler.js.

import { Compiler, ElementKind, Type } from "assemblyscript";
import { constantValue } from "./arithmetic.js";
import { complain } from "./expressions.js";
import { isProgram } from "./sources.js";

export function refuseOtherIdentities() {
  refuseInstanceTestsOfLiterals();
  refuseComparedFunctions();
  refuseSubclassesOfArray();
}

/** A literal is made as an instance of its class. Which objects reach a test is not known, so any literal of the class counts. */
function refuseInstanceTestsOfLiterals() {
  let literals, tests;
  const { compile, compileObjectLiteral, makeInstanceofClass, makeInstanceofType } = Compiler.prototype;
  Compiler.prototype.compileObjectLiteral = function (node, wanted) {
    for (let type = wanted.getClass(); type && type !== this.program.objectInstance; type = type.base) literals.set(type.prototype, node);
    return compileObjectLiteral.call(this, node, wanted);
  };
  Compiler.prototype.makeInstanceofClass = function (node, generic) {
    tests.push([node, generic]);
    return makeInstanceofClass.call(this, node, generic);
  };
  Compiler.prototype.makeInstanceofType = function (node, type) {
    tests.push([node, type.getClass()?.prototype]);
    return makeInstanceofType.call(this, node, type);
  };
  Compiler.prototype.compile = function () {
    [literals, tests] = [new Map(), []];
    const module = compile.call(this);
    for (const [test, type] of tests) {
      if (!literals.has(type) || !isProgram(test)) continue;
      const { source, start } = test.range;
      const place = `${source.normalizedPath}:${source.lineAt(start)}`;
      complain(this, literals.get(type), `in TypeScript a literal is no \`instanceof ${type.name}\`, which ${place} asks; make this object with \`new\``);
    }
    return module;
  };
}

/** An arrow function is made once, when building, however often its expression runs. Sets, maps and `indexOf` compare with `==` too. */
function refuseComparedFunctions() {
  const advice = "functions cannot be compared, searched for or used as keys; tell them apart by a name or a number";
  for (const method of ["makeEq", "makeNe"]) {
    const make = Compiler.prototype[method];
    Compiler.prototype[method] = function (left, right, type, node) {
      const isWithNull = () => [left, right].some((operand) => constantValue(this, operand, Type.u32) === 0n);
      if (type.getSignature() && !isWithNull()) complain(this, node, advice);
      return make.call(this, left, right, type, node);
    };
  }
}

/** `slice`, `map` and their kin give a plain `Array`, which lacks the subclass's overrides. */
function refuseSubclassesOfArray() {
  const { compile } = Compiler.prototype;
  Compiler.prototype.compile = function () {
    const module = compile.call(this);
    for (const each of this.program.elementsByName.values()) {
      if (each.kind === ElementKind.ClassPrototype && each.basePrototype === this.program.arrayPrototype && isProgram(each.declaration)) {
        complain(this, each.declaration.extendsType, "a class cannot extend Array; keep the array in a field");
      }
    }
    return module;
  };
}
