// Corrections to how the compiler numbers the members of an enum. See compiler.js.

import binaryen from "binaryen";
import { CommonFlags, Compiler, ElementKind, EnumValue } from "assemblyscript";
import { complain } from "./expressions.js";
import { isProgram } from "./sources.js";

const LEAST = -(2 ** 31);

/**
 * The member after the largest i32 was the least. In a `const enum`, the one after -1 crashed the build.
 * And one that is no constant was worked out where its first use was compiled, which may be before the enum.
 */
export function countEnumsExactly() {
  const { setConstantIntegerValue } = EnumValue.prototype;
  EnumValue.prototype.setConstantIntegerValue = function (value, type) {
    // The compiler adds one to this, and insists that the high half of the sum is zero. It reads only the low half.
    const low = i64_low(value);
    setConstantIntegerValue.call(this, i64_new(low, low === -1 ? -1 : 0), type);
  };
  const { compileEnum } = Compiler.prototype;
  Compiler.prototype.compileEnum = function (element) {
    const isDue = !element.is(CommonFlags.Compiled) && isProgram(element.declaration);
    const isCompiled = compileEnum.call(this, element);
    for (const member of (isDue && element.members?.values()) || []) {
      if (member.kind !== ElementKind.EnumValue) continue;
      if (!member.isImmutable) {
        complain(this, member.identifierNode, `\`${member.name}\` is not known when building, as a member of an enum must be; make it a \`const\` outside the enum`);
      } else if (!member.valueNode && valueOf(this, member) === LEAST) {
        complain(this, member.identifierNode, `\`${member.name}\` would be 2147483648, which does not fit in an i32; give it a value`);
      }
    }
    return isCompiled;
  };
}

function valueOf({ module }, member) {
  if (member.is(CommonFlags.Inlined)) return i64_low(member.constantIntegerValue);
  return binaryen.getExpressionInfo(binaryen.getGlobalInfo(module.getGlobal(member.internalName)).init).value;
}
