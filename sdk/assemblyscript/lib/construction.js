// One rule: while an object is being made, nothing may see a field that is not yet set. See compiler.js.
//
// In TypeScript such a field is `undefined`. Here it would be zero, and a write through address zero does not trap. So the
// making of each class is followed in its text: initializers, constructors, and all that they call on `this`.

import { CommonFlags, Compiler, NodeKind, Token } from "assemblyscript";
import { ownFields } from "./classes.js";
import { complain, withoutParentheses } from "./expressions.js";
import { childrenOf, isProgram } from "./sources.js";

const MAY_SKIP_PARTS = [NodeKind.For, NodeKind.ForOf, NodeKind.While, NodeKind.Do, NodeKind.Function];
const ADVICE = "set that field earlier, or do this once the object is made";

export function refuseSightOfUnsetFields() {
  const checked = new WeakSet();
  const { compileInstantiate } = Compiler.prototype;
  Compiler.prototype.compileInstantiate = function (constructor, ...rest) {
    const made = constructor.parent;
    if (!checked.has(made) && isProgram(made.declaration)) new Construction(this, made).check();
    checked.add(made);
    return compileInstantiate.call(this, constructor, ...rest);
  };
}

/** The class and its bases, from the class up. */
function lineOf(type) {
  return type ? [type, ...lineOf(type.base)] : [];
}

function isSelf(node) {
  return [NodeKind.This, NodeKind.Super].includes(withoutParentheses(node).kind);
}

function isMember(node) {
  return node.kind === NodeKind.PropertyAccess && isSelf(node.expression);
}

/** The `this.name` that a plain assignment sets. */
function memberSetBy(node) {
  const target = node.kind === NodeKind.Binary && node.operator === Token.Equals && withoutParentheses(node.left);
  return target && isMember(target) ? target : undefined;
}

function namesSetIn(node) {
  return node ? [memberSetBy(node)?.property.text ?? [], ...childrenOf(node).map(namesSetIn)].flat() : [];
}

function constructorOf(type) {
  return type.prototype.constructorPrototype?.declaration;
}

function hasValue(field) {
  return Boolean(field.initializerNode) || field.prototype.parameterIndex >= 0;
}

class Construction {
  /** Fields without a value that the compiler has yet to clear, which would undo an assignment. */
  uncleared = new Set();
  /** What is unset at any `break` in the switch that is being followed. */
  atBreaks = new Set();
  followed = new Set();

  constructor(compiler, made) {
    this.compiler = compiler;
    this.made = made;
  }

  check() {
    const line = lineOf(this.made).filter((type) => isProgram(type.declaration)).reverse();
    const assigned = line.flatMap((type) => namesSetIn(constructorOf(type)));
    // Of the rest, a number or a nullable reference that no constructor sets is 0 or null, and a reference marked `!` is checked when it is read.
    const mustBeSet = (field) => hasValue(field) ||
      (field.type.isReference && !field.type.isNullableReference ? !field.is(CommonFlags.DefinitelyAssigned) : assigned.includes(field.name));
    const unset = new Set(line.flatMap(ownFields).filter(mustBeSet).map(({ name }) => name));
    for (const type of line) {
      const fields = ownFields(type);
      this.uncleared = new Set(type.declaration.extendsType ? [] : fields.filter((field) => !hasValue(field)).map(({ name }) => name));
      for (const field of fields) {
        if (field.initializerNode) this.follow(field.initializerNode, type, unset);
        if (hasValue(field)) unset.delete(field.name);
        this.uncleared.delete(field.name);
      }
      const body = constructorOf(type)?.body;
      if (body) this.follow(body, type, new Set(unset));
      // The compiler itself requires that a constructor sets its class's references on every way.
      for (const name of namesSetIn(body)) unset.delete(name);
    }
  }

  /** Follows code of the class `within`, and takes from `unset` what it is sure to set. */
  follow(node, within, unset) {
    if (unset.size + this.uncleared.size === 0) return;
    const follow = (part, known = unset) => part && this.follow(part, within, known);
    const target = memberSetBy(node);
    if (target) {
      follow(node.right);
      this.use(target, within, unset, true);
    } else if (isMember(node)) {
      this.use(node, within, unset, false);
    } else if (node.kind === NodeKind.This) {
      const [name] = [...unset, ...this.uncleared];
      complain(this.compiler, node, `\`this\` is passed on before a new ${this.made.name} has its \`${name}\`; ${ADVICE}`);
    } else if (node.kind === NodeKind.If || node.kind === NodeKind.Ternary) {
      follow(node.condition);
      const otherwise = new Set(unset);
      follow(node.ifTrue ?? node.ifThen);
      follow(node.ifFalse ?? node.ifElse, otherwise);
      for (const name of otherwise) unset.add(name);
    } else if (node.kind === NodeKind.Switch) {
      follow(node.condition);
      const { atBreaks: outer } = this;
      const atBreaks = (this.atBreaks = new Set(node.cases.some(({ label }) => !label) ? [] : unset));
      const ends = node.cases.map(() => new Set(unset));
      node.cases.forEach((each, at) => follow(each, ends[at]));
      this.atBreaks = outer;
      for (const name of unset) if (!atBreaks.has(name) && !ends.at(-1).has(name)) unset.delete(name);
    } else if (node.kind === NodeKind.Break) {
      for (const name of unset) this.atBreaks.add(name);
    } else if (node.kind === NodeKind.Binary && [Token.Ampersand_Ampersand, Token.Bar_Bar].includes(node.operator)) {
      follow(node.left);
      follow(node.right, new Set(unset));
    } else {
      const parts = childrenOf(node).sort((a, b) => a.range.start - b.range.start);
      for (const part of parts) follow(part, MAY_SKIP_PARTS.includes(node.kind) ? new Set(unset) : unset);
      // Nothing comes after these, so no field is unset there.
      if (node.kind === NodeKind.Throw || node.kind === NodeKind.Return) unset.clear();
    }
  }

  use(node, within, unset, isWrite) {
    const name = node.property.text;
    if (this.uncleared.has(name) || (unset.has(name) && !isWrite)) {
      complain(this.compiler, node, `\`${name}\` is used before a new ${this.made.name} has it; ${ADVICE}`);
    }
    if (isWrite) unset.delete(name);
    const isRun = (member) => member.kind === NodeKind.MethodDeclaration && member.name.text === name &&
      !member.is(CommonFlags.Static) && member.is(CommonFlags.Set) === isWrite;
    const start = withoutParentheses(node.expression).kind === NodeKind.Super ? within.base : this.made;
    const owner = lineOf(start).find((type) => type.declaration.members.some(isRun));
    const call = [owner?.internalName, name, isWrite, ...unset, "", ...this.uncleared].join();
    if (!owner || this.followed.has(call)) return;
    this.followed.add(call);
    const { signature, body } = owner.declaration.members.find(isRun);
    for (const part of [...signature.parameters, body]) if (part) this.follow(part, owner, new Set(unset));
  }
}
