// Whether an expression may call or assign anything, also in code that it runs without showing a call.

import { CommonFlags, LiteralKind, NodeKind, Token } from "assemblyscript";
import { STEPS, UPDATES } from "./expressions.js";
import { childrenOf, isProgram } from "./sources.js";

const within = (node) => [node, ...childrenOf(node).flatMap(within)];

/** It finds classes and members by their names alone, so any of that name counts. */
export class Effects {
  followed = new Set();

  constructor(program) {
    this.program = program;
    const statements = program.sources.flatMap((source) => source.statements).filter(isProgram);
    this.classes = statements.flatMap(within).filter(({ kind }) => kind === NodeKind.ClassDeclaration);
  }

  /** While an object `isBeingMade`, setting its own fields is no effect. */
  areIn(node, isBeingMade = false) {
    if (this.followed.has(node)) return false;
    this.followed.add(node);
    if (isBeingMade && node.operator === Token.Equals && node.left.expression?.kind === NodeKind.This && node.left.property) {
      return this.areInMembers(node.left.property.text, CommonFlags.Set) || this.areIn(node.right, true);
    }
    const isCall = node.kind === NodeKind.Call && node.expression.kind !== NodeKind.Super;
    return isCall || [Token.Equals, ...UPDATES, ...STEPS].includes(node.operator) ||
      (node.kind === NodeKind.New && this.areInMaking(node.typeName)) ||
      (node.kind === NodeKind.PropertyAccess && this.areInMembers(node.property.text, CommonFlags.Get)) ||
      (node.literalKind === LiteralKind.Template && node.expressions.length > 0 && this.areInMembers("toString", CommonFlags.Instance)) ||
      childrenOf(node).some((child) => this.areIn(child, isBeingMade));
  }

  areInMembers(name, flag) {
    return this.classes.some(({ members }) => members.some((member) => member.name.text === name && member.is(flag) && this.areIn(member)));
  }

  areInMaking({ identifier, next }) {
    if (next) return this.areInMaking(next);
    const named = this.classes.filter(({ name }) => name.text === identifier.text);
    // A name that neither the program nor the library declares was given by an import.
    if (named.length === 0) return !this.program.lookup(identifier.text);
    const isRun = (member) => member.is(CommonFlags.Constructor) || (member.kind === NodeKind.FieldDeclaration && !member.is(CommonFlags.Static));
    return named.some((type) => {
      if (this.followed.has(type)) return false;
      this.followed.add(type);
      return type.members.filter(isRun).some((member) => this.areIn(member, true)) || (type.extendsType && this.areInMaking(type.extendsType.name));
    });
  }
}
