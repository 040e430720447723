// One rule: while an object is being made, nothing may see a field that is not yet set. See compiler.js.
//
// In TypeScript such a field is `undefined`. Here it would be zero, and a write through address zero does not trap. So the
// making of each class is followed in its text: initializers, constructors, and all that they call on `this`. Behind that
// stands a check at run time, so that a reference which this misses costs a trap.

import { CommonFlags, Compiler, ElementKind, NodeKind, Token } from "assemblyscript";
import { lineOf, ownFields } from "./classes.js";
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

/** A read of a reference that may not be null traps if it is unset. It does not lean on `Construction`. */
export function trapReadsOfUnsetFields() {
  const { makeBuiltinFieldGetter } = Compiler.prototype;
  Compiler.prototype.makeBuiltinFieldGetter = function (field) {
    const { flags } = field;
    const owner = field.getBoundClassOrInterface();
    if (isProgram(owner.declaration) && mayBeSeenUnfinished(owner)) field.set(CommonFlags.DefinitelyAssigned);
    const getter = makeBuiltinFieldGetter.call(this, field);
    field.flags = flags;
    return getter;
  };
}

/** True unless the class has neither base nor subclass, and its making uses `this` only to assign its own fields. */
function mayBeSeenUnfinished(type) {
  const isSubclass = (each) => each.kind === ElementKind.ClassPrototype && each.basePrototype === type.prototype;
  if (type.declaration.extendsType || [...type.program.elementsByName.values()].some(isSubclass)) return true;
  const fields = ownFields(type);
  const usesThis = (node) => {
    const name = memberSetBy(node)?.property.text;
    return fields.some((field) => field.name === name) ? usesThis(node.right) : isSelf(node) || childrenOf(node).some(usesThis);
  };
  return [constructorOf(type), ...fields.map((field) => field.initializerNode)].some((node) => node && usesThis(node));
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

/** The `this.name` that `+=`, `++` or the like reads and then sets. */
function memberChangedBy(node) {
  const isStep = [NodeKind.UnaryPrefix, NodeKind.UnaryPostfix].includes(node.kind) && [Token.Plus_Plus, Token.Minus_Minus].includes(node.operator);
  const isCompound = node.kind === NodeKind.Binary && node.operator > Token.Equals && node.operator <= Token.Caret_Equals;
  const target = (isStep || isCompound) && withoutParentheses(node.operand ?? node.left);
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

export class Construction {
  /** Fields without a value that the compiler has yet to clear, which would undo an assignment. */
  uncleared = new Set();
  /** What is unset at any `break` in the switch that is being followed. */
  atBreaks = new Set();
  /** What is unset at any `return` in the function that is being followed. */
  atReturns = new Set();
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
      if (body) this.followBody(body, type, unset);
      // What the constructor sets on some ways only is now finished, and 0 or null, unless a subclass has yet to set it.
      const later = line.slice(line.indexOf(type) + 1);
      const pending = later.flatMap((each) => [...ownFields(each).map(({ name }) => name), ...namesSetIn(constructorOf(each))]);
      for (const name of namesSetIn(body)) if (!pending.includes(name)) unset.delete(name);
    }
  }

  /** Follows a function's body, and takes from `unset` what it sets on every way out. */
  followBody(body, within, unset) {
    const { atReturns: outer } = this;
    this.atReturns = new Set();
    this.follow(body, within, unset);
    for (const name of this.atReturns) unset.add(name);
    this.atReturns = outer;
  }

  /** Whether this is a call of the SDK's `refuse`, which does not return. */
  isRefusal(node) {
    if (node.kind !== NodeKind.Call || node.expression.text !== "refuse") return false;
    const { source } = node.range;
    const declares = (part) => part.name?.text === "refuse" || childrenOf(part).some(declares);
    return !source.statements.some(declares) && !isProgram(this.compiler.program.lookup("refuse")?.declaration ?? node);
  }

  /** Follows code of the class `within`, and takes from `unset` what it is sure to set. */
  follow(node, within, unset) {
    if (unset.size + this.uncleared.size === 0) return;
    const follow = (part, known = unset) => part && this.follow(part, within, known);
    const target = memberSetBy(node);
    const changed = memberChangedBy(node);
    if (target) {
      follow(node.right);
      this.use(target, within, unset, true);
    } else if (changed) {
      this.use(changed, within, unset, false);
      follow(node.right);
      this.use(changed, within, unset, true);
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
      if (node.kind === NodeKind.Return) for (const name of unset) this.atReturns.add(name);
      // Nothing comes after these, so no field is unset there.
      if (node.kind === NodeKind.Throw || node.kind === NodeKind.Return || this.isRefusal(node)) unset.clear();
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
    for (const part of [...signature.parameters, body]) if (part) this.followBody(part, owner, new Set(unset));
  }
}
