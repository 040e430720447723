// Reads the @object classes of a program, and says what they declare.

import { CommonFlags, LiteralKind, NodeKind, ParameterKind, Token } from "assemblyscript";
import { childrenOf, isProgram } from "./sources.js";

const SCALARS = { bool: "bool", boolean: "bool", i32: "i32", i64: "i64", string: "string" };
const ZEROS = { bool: "false", i32: "0", i64: "0", string: '""' };
const BITS = { i32: 32, i64: 64 };
const SENDERS = ["owner", "members"];
const MARKS = ["message", "create", "owner", "shared", "conserved", "issues"];
const DECORATORS = [...MARKS, "inline", "lazy", "unsafe", "operator"];
const RESERVED_MESSAGES = ["history", "owner", "requests"];

/** A mistake in the program, with the place where it is. */
export class SourceError extends Error {
  constructor(node, message) {
    const { source, start } = node.range;
    super(`${source.normalizedPath}:${source.lineAt(start)}: ${message}`);
  }
}

/** Each kind as the schema has it, plus the syntax it came from under `node`. */
export function readKinds(sources) {
  const statements = sources.flatMap((source) => source.statements);
  const classes = statements.filter(
    (node) => node.kind === NodeKind.ClassDeclaration && hasDecorator(node, "object"),
  );
  for (const node of statements) if (!classes.includes(node)) refuseStrayDecorators(node);
  const scope = {
    kinds: new Map(classes.map((node) => [node.name.text, snakeCase(node.name.text)])),
    constants: statements
      .filter((node) => node.kind === NodeKind.Variable)
      .flatMap((node) => node.declarations)
      .filter((node) => node.is(CommonFlags.Const)),
  };
  return classes.map((node) => readKind(node, scope));
}

/** The schema goes by the text of a type. Once the program's names are known, this checks that each means what it was taken for. */
export function checkTypeNames(kinds, program) {
  const check = (type, file, isKind) => {
    const { text } = type.name.identifier;
    const declared = file.lookup(text, true)?.declaration;
    if (!declared) return;
    if (isKind && (type.name.next || declared !== kinds.findLast(({ node }) => node.name.text === text).node)) {
      throw new SourceError(type, `\`${type.range}\` is not the @object class ${text} here; call each @object by its own name`);
    }
    if (!isKind && isProgram(declared)) {
      throw new SourceError(type, `this is not the built-in \`${text}\`, so it cannot be stored or sent; give the program's own another name`);
    }
    if (type.typeArguments?.length) check(type.typeArguments[0], file, text === "Ref");
  };
  for (const { node, fields, messages } of kinds) {
    const file = program.filesByName.get(node.range.source.internalPath);
    const values = [...fields, ...messages.flatMap(({ parameters }) => parameters)].map((each) => each.node.type);
    for (const type of [...values, ...messages.map((each) => each.node.signature.returnType)]) check(type, file, false);
  }
}

/** Anywhere else the compiler would pass over them in silence. */
function refuseStrayDecorators(node) {
  if (hasDecorator(node, "object")) throw new SourceError(node, "@object marks a class at the top of a file, outside any namespace");
  const stray = MARKS.find((name) => hasDecorator(node, name));
  if (stray) throw new SourceError(node, `@${stray} means nothing outside an @object class`);
  childrenOf(node).forEach(refuseStrayDecorators);
}

function hasDecorator(node, name) {
  return findDecorator(node, name) !== undefined;
}

function findDecorator(node, name) {
  return node.decorators?.find((decorator) => decorator.name.text === name);
}

function snakeCase(name) {
  return name.replace(/([a-z0-9])([A-Z])/g, "$1_$2").toLowerCase();
}

function readKind(node, scope) {
  if (node.extendsType || node.implementsTypes?.length || node.isGeneric) {
    throw new SourceError(node, "an @object class cannot extend, implement or be generic");
  }
  const constructor = node.members.find((member) => member.is(CommonFlags.Constructor));
  if (constructor) {
    throw new SourceError(constructor, "an @object has no constructor; use a @create message");
  }
  node.members.forEach(checkDecorators);
  const isField = (m) => m.kind === NodeKind.FieldDeclaration && !m.is(CommonFlags.Static);
  const isMessage = (m) => hasDecorator(m, "message") || hasDecorator(m, "create");
  const fields = node.members.filter(isField).map((member) => readField(member, scope));
  const messages = node.members.filter(isMessage).map((member) => readMessage(member, scope));
  const owner = readOwner(node, fields, messages);
  const [shared, conserved] = [readShared(node, fields, owner), readConserved(node, fields)];
  return { node, name: scope.kinds.get(node.name.text), fields, messages, owner, shared, conserved };
}

/** They say who may see and send, so none is passed over in silence. */
function checkDecorators(member) {
  const names = (member.decorators ?? []).map(({ name }) => name.text ?? name.expression.text);
  const unknown = names.find((name) => !DECORATORS.includes(name));
  if (unknown) throw new SourceError(member, `@${unknown} means nothing here; use one of @${MARKS.join(", @")}`);
  if (names.filter((name) => ["message", "create"].includes(name)).length > 1) {
    throw new SourceError(member, "a method has only one @message or @create");
  }
  const twice = ["conserved", "issues"].find((name) => names.indexOf(name) !== names.lastIndexOf(name));
  if (twice) throw new SourceError(member, `write @${twice} only once here`);
  if (names.includes("issues") && !names.includes("message") && !names.includes("create")) {
    throw new SourceError(member, "@issues marks a @message or a @create, and covers all that it calls");
  }
}

function readOwner(node, fields, messages) {
  const [marked, second] = node.members.filter((member) => hasDecorator(member, "owner"));
  const owner = fields.find((field) => field.node === marked);
  if (second) throw new SourceError(second, "an object has only one @owner");
  if (marked && owner?.type !== "string") {
    throw new SourceError(marked, "@owner marks a string field, which holds a member's name");
  }
  const forOwner = messages.find((message) => message.senders === "owner");
  if (forOwner && !owner) {
    throw new SourceError(forOwner.node, "mark the field that names the owner with @owner");
  }
  return owner?.name;
}

/** The tallies that are not private. Only a kind with an owner and a tally has such a list. */
function readShared(node, fields, owner) {
  const tallies = fields.filter((field) => field.type === "tally");
  const shared = node.members.filter((member) => hasDecorator(member, "shared")).map((member) => {
    const tally = tallies.find((field) => field.node === member);
    if (!tally) throw new SourceError(member, "@shared marks a tally, whose room any member may then ask about");
    return tally.name;
  });
  return owner && tallies.length > 0 ? shared : undefined;
}

/** What `@conserved("money", { by: "currency" })` says of each tally. A kind with none has no such list. */
function readConserved(node, fields) {
  const rules = node.members.filter((member) => hasDecorator(member, "conserved")).map((member) => {
    const tally = fields.find((field) => field.node === member && field.type === "tally");
    const [total, options, extra] = findDecorator(member, "conserved").args ?? [];
    const by = options?.names?.map(({ text }) => text).join() === "by" ? options.values[0] : options;
    if (!tally || extra || !isText(total) || (options && (by === options || !isText(by)))) {
      throw new SourceError(member, 'mark a tally with @conserved("money"), or @conserved("money", { by: "currency" })');
    }
    return { tally: tally.name, total: total.value, by: by?.value };
  });
  return rules.length > 0 ? rules : undefined;
}

/** What `@issues("money")` says. */
function readIssues(node) {
  const mark = findDecorator(node, "issues");
  if (mark && !(mark.args?.length > 0 && mark.args.every(isText))) {
    throw new SourceError(mark, 'name the conserved totals that it may change, as in @issues("money")');
  }
  return mark?.args.map(({ value }) => value);
}

function isText(node) {
  return node?.kind === NodeKind.Literal && node.literalKind === LiteralKind.String;
}

/** What `@message("owner")` or `@create("members")` says. Nothing means operators only. */
function readSenders(node) {
  const [senders, extra] = (findDecorator(node, "create") ?? findDecorator(node, "message")).args ?? [];
  if (senders && (extra || !SENDERS.includes(senders.value))) {
    throw new SourceError(senders, 'say who may send it besides operators: "owner" or "members"');
  }
  return senders?.value;
}

function readField(node, scope) {
  const name = node.name.text;
  if (!node.type) throw new SourceError(node, `give the field ${name} a type`);
  if (node.type.range.toString() === "Tally") {
    if (node.initializer && node.initializer.range.toString() !== "new Tally()") {
      throw new SourceError(node, "a tally starts at zero: write `new Tally()`, then add to it");
    }
    return { node, name, type: "tally" };
  }
  const type = readType(node.type, scope);
  const zero = ZEROS[type] ?? (type.ref ? "null" : "[]");
  return { node, name, type, default: node.initializer ? literal(node.initializer, type, scope) : zero };
}

function readMessage(node, scope) {
  const name = node.name.text;
  if (node.kind !== NodeKind.MethodDeclaration || node.is(CommonFlags.Static)) {
    throw new SourceError(node, "a message is an ordinary method");
  }
  if (RESERVED_MESSAGES.includes(name)) {
    throw new SourceError(node, `the HTTP API uses the name ${name}; choose another`);
  }
  const { parameters, returnType } = node.signature;
  const timer = parameters.find((parameter) => holdsTimer(readType(parameter.type, scope)));
  if (timer) {
    throw new SourceError(timer, "a caller could name another's Timer; keep it in a field instead");
  }
  return {
    node,
    name,
    creates: hasDecorator(node, "create"),
    parameters: parameters.map((parameter) => readParameter(parameter, without(scope, parameters))),
    result: returnType.range.toString() === "void" ? undefined : readType(returnType, scope),
    senders: readSenders(node),
    issues: readIssues(node),
  };
}

function readParameter(node, scope) {
  const type = readType(node.type, scope);
  if (node.parameterKind === ParameterKind.Rest) throw new SourceError(node, "a message's arguments go by name; drop the `...`");
  if (node.parameterKind === ParameterKind.Optional && !node.initializer) {
    const zero = ZEROS[type] ?? (type.ref ? `new ${node.type.range}()` : "[]");
    throw new SourceError(node, `there is no \`undefined\`; to let it be left out, write \`${node.name.text}: ${node.type.range} = ${zero}\``);
  }
  const given = node.initializer ? literal(node.initializer, type, scope) : undefined;
  return { node, name: node.name.text, type, default: given };
}

function holdsTimer(type) {
  return type.array ? holdsTimer(type.array) : type.ref === "letter";
}

function readType(node, scope) {
  const name = node.isNullable ? undefined : node.name?.identifier.text;
  const [argument] = node.typeArguments ?? [];
  if (Object.hasOwn(SCALARS, name)) return SCALARS[name];
  if (name === "Array" && argument) return { array: readType(argument, scope) };
  if (name === "Timer") return { ref: "letter" };
  const kind = name === "Ref" && scope.kinds.get(argument?.name?.identifier.text);
  if (kind) return { ref: kind };
  throw new SourceError(
    node,
    `\`${node.range}\` cannot be stored or sent; use bool, i32, i64, string, Timer, ` +
      "a Ref to an @object class, or an array of these",
  );
}

/** A default as JSON text. The host applies defaults too, so it must know them without running. */
function literal(given, type, scope) {
  const node = withoutConstant(given, scope);
  const isLiteral = (kind) => node.kind === NodeKind.Literal && node.literalKind === kind;
  const isNew = (...names) =>
    node.kind === NodeKind.New && node.args.length === 0 && names.includes(node.typeName.identifier.text);
  if (type === "bool" && [NodeKind.True, NodeKind.False].includes(node.kind)) return node.range.toString();
  if (type === "string" && isLiteral(LiteralKind.String)) return JSON.stringify(node.value);
  if (type.ref && isNew("Ref", "Timer")) return "null";
  if (type.array && isNew("Array")) return "[]";
  if (type.array && isLiteral(LiteralKind.Array)) {
    return `[${node.elementExpressions.map((element) => literal(element, type.array, scope))}]`;
  }
  const number = Object.hasOwn(BITS, type) ? integer(node, scope) : undefined;
  if (number === undefined) {
    throw new SourceError(given, "a default must be a literal of its type, or a constant of this file that is one");
  }
  if (BigInt.asIntN(BITS[type], number) !== number) {
    throw new SourceError(given, `the default ${number} does not fit in an ${type}`);
  }
  return number.toString();
}

function integer(given, scope) {
  const node = withoutConstant(given, scope);
  if (node.kind === NodeKind.Literal && node.literalKind === LiteralKind.Integer) {
    return BigInt(node.range.toString().replaceAll("_", ""));
  }
  const isNegation = node.kind === NodeKind.UnaryPrefix && node.operator === Token.Minus;
  const operand = isNegation ? integer(node.operand, scope) : undefined;
  return operand === undefined ? undefined : -operand;
}

/** What a constant stands for. Anything else stands for itself. */
function withoutConstant(node, scope) {
  const isNamed = (c) => c.name.text === node.text && c.range.source === node.range.source;
  const constant = node.kind === NodeKind.Identifier && scope.constants.find(isNamed);
  return constant?.initializer ? withoutConstant(constant.initializer, without(scope, [constant])) : node;
}

/** The scope in which these declarations' names no longer mean constants. */
function without(scope, declarations) {
  const isHidden = (constant) => declarations.some(({ name }) => name.text === constant.name.text);
  return { ...scope, constants: scope.constants.filter((constant) => !isHidden(constant)) };
}
