// Where the compiler would give a program a wrong answer without a word, this corrects it.
//
// The corrections reach into one version of the compiler, which package.json pins.
// The program in test/meaning needs each of them.

import { BinaryOp, Compiler, Resolver, Type, TypeRef } from "assemblyscript";
import asc from "assemblyscript/asc";
import { complain, findTargetsOnce, isDecimal, isProgram, refuseConstantsThatWrap } from "./expressions.js";

/** A string's size in bytes is the word before it. */
const SIZE_OFFSET = 4;

export function correctCompiler() {
  correctLibrary();
  allowNullIds();
  keepLargeLiteralsSigned();
  makeEmptyStringsFalse();
  refuseConditionsThatAlwaysHold();
  findTargetsOnce();
  refuseConstantsThatWrap();
}

function correctLibrary() {
  // The only element of an i64[] was cut to 32 bits when it was joined.
  replace("util/string", "itoa64(<i32>value, 10)", "itoa64(<i64>value, 10)");
  // The difference of two i32s may not fit in one.
  replace("util/sort", "i32(a) - i32(b)", "i32(a > b) - i32(a < b)");
  // Sets and maps compare references by id, so they must hash them by id.
  const byAddress = "} else if (isReference<T>()) {";
  replace("util/hash", byAddress, `} else if (isDefined(key.__hash)) { return key.__hash(); ${byAddress}`);
  // Address zero is a hole in an array of objects, but in one of references it is the null one.
  for (const file of ["array", "staticarray"]) {
    replace(file, "if (!isNullable<T>()) {", "if (!isNullable<T>() && !isDefined(value.__hash)) {");
  }
}

function replace(file, wrong, right) {
  const text = asc.libraryFiles[file];
  if (!text.includes(wrong)) throw new Error(`the compiler's ${file} has changed; run \`npm ci\``);
  asc.libraryFiles[file] = text.replaceAll(wrong, right);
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

/**
 * A literal from 2^31 to 2^32 was a u32 unless told otherwise, and so was its negation. One that
 * is not in decimal is a pattern of bits, and stays so.
 */
function keepLargeLiteralsSigned() {
  const { determineIntegerLiteralType } = Resolver.prototype;
  Resolver.prototype.determineIntegerLiteralType = function (literal, isNegated, wanted) {
    const type = determineIntegerLiteralType.call(this, literal, isNegated, wanted);
    const isAmount = isProgram(literal) && isDecimal(literal);
    return isAmount && type === Type.u32 && !wanted.equals(Type.u32) ? Type.i64 : type;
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
