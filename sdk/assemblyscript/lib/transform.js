// Writes the code that a program's author does not: each @object's encoding, and an exported
// function for each message.

import { CommonFlags, Parser, SourceKind } from "assemblyscript";
import { subclassOf } from "./classes.js";
import { SourceError, checkTypeNames, readKinds } from "./declarations.js";
import { markPosted, postingName, rewriteSends } from "./letters.js";
import { isProgramFile } from "./sources.js";

const IMPORTS = `
  import { Heap as __Heap } from "hopwire/heap";
  import { Wire as __Wire } from "hopwire/wire";`;

/** The name that a message's function is compiled under. It is exported as `kind.message`. */
export function entryName(kind, message) {
  return `__on_${kind.name}__${message.name}`;
}

/** A transform for `asc`. After compiling, `kinds` holds what it found. */
export class ObjectTransform {
  kinds = [];

  afterParse(parser) {
    const sources = parser.sources.filter((source) => isProgramFile(source.normalizedPath));
    this.kinds = readKinds(sources);
    rewriteSends(sources, this.kinds);
    this.kinds.forEach(complete);
    for (const source of new Set(this.kinds.map((kind) => kind.node.range.source))) {
      source.statements.unshift(...parse(IMPORTS, source));
      // Only an entry file's exports become the module's.
      source.sourceKind = SourceKind.UserEntry;
    }
  }

  afterInitialize(program) {
    this.program = program;
    checkTypeNames(this.kinds, program);
    // Only now is it known what a name after `extends` stands for.
    for (const { node } of this.kinds) {
      const type = program.getElementByDeclaration(node);
      const subclass = type && subclassOf(type);
      if (subclass) throw new SourceError(subclass.declaration, "an @object class cannot be extended; a stored object is never of the subclass");
    }
  }

  afterCompile() {
    markPosted(this.kinds, this.program);
  }
}

function parse(text, source) {
  const parser = new Parser();
  parser.parseFile(text, source.normalizedPath, true);
  const [generated] = parser.sources;
  // Its lines are not the file's, so neither an error nor a trap may cite them as such.
  generated.normalizedPath = `~generated/${source.normalizedPath}`;
  return generated.statements;
}

function complete(kind) {
  const { source } = kind.node.range;
  const [additions, ...entries] = parse(generate(kind), source);
  const parameters = kind.messages.flatMap((message) => message.parameters);
  // So that a call within the program, or `new`, gets the same defaults as a request.
  for (const each of [...kind.fields, ...parameters]) {
    if (!each.node.initializer || each.type === "tally") continue;
    each.node.initializer = parse(`${initialValue(each)};`, source)[0].expression;
  }
  kind.node.members.push(...additions.members);
  source.statements.push(...entries);
  for (const field of kind.fields) {
    field.node.flags |= field.node.initializer ? 0 : CommonFlags.DefinitelyAssigned;
    field.node.flags |= field.type === "tally" ? CommonFlags.Readonly : 0;
  }
}

function generate(kind) {
  const className = kind.node.name.text;
  const plain = kind.fields.filter((field) => field.type !== "tally");
  const tallies = kind.fields.filter((field) => field.type === "tally");
  const set = (field, value) =>
    `store<${typeOf(field)}>(changetype<usize>(this), ${value}, ` +
    `offsetof<${className}>("${field.name}"));`;
  const decodePlain = (field) =>
    `if (__isComplete = __Wire.hasMore()) ${set(field, `__Wire.read<${typeOf(field)}>()`)}
     else ${set(field, initialValue(field))}`;
  const entry = (message) =>
    `export function ${entryName(kind, message)}(): void { ${className}.__on_${message.name}(); }`;
  return `
    class ${className} {
      @inline __kind(): string { return "${kind.name}:"; }
      @inline __hasArray(): bool { return ${plain.some((field) => field.type.array)}; }
      __decode(__handle: i32): bool {
        let __isComplete = true;
        ${plain.map(decodePlain).join("\n")}
        ${tallies.map((field, index) => set(field, `Tally.__of(__handle, ${index})`)).join("\n")}
        return __isComplete;
      }
      @inline __encode(): void {
        ${plain.map((field) => `__Wire.write<${typeOf(field)}>(this.${field.name});`).join("\n")}
      }
      ${kind.messages.map((message) => handler(className, message)).join("\n")}
      ${kind.messages.map(posting).join("\n")}
    }
    ${kind.messages.map(entry).join("\n")}`;
}

function handler(className, message) {
  const values = message.parameters.map((parameter) => `__Wire.read<${typeOf(parameter)}>()`);
  const call = `addressed.${message.name}(${values.join(", ")})`;
  const resultType = message.node.signature.returnType.range;
  return `
    static __on_${message.name}(): void {
      const addressed = __Heap.addressed<${className}>(${message.creates});
      __Wire.openArguments();
      ${message.result ? `__Wire.reply<${resultType}>(${call})` : call};
      __Heap.saveAll();
    }`;
}

/** What `send(ref).message(...)` calls. It has the message's parameters, so they are checked. */
function posting({ name, parameters }) {
  const declare = (p) => `${p.name}: ${typeOf(p)}${p.node.initializer ? ` = ${initialValue(p)}` : ""}`;
  return `
    ${postingName(name)}(${parameters.map(declare)}): Timer {
      __Wire.beginWriting();
      ${parameters.map((p) => `__Wire.write<${typeOf(p)}>(${p.name});`).join("\n")}
      return __post(changetype<usize>(this), "${name}");
    }`;
}

function typeOf(field) {
  return spell(field.node.type);
}

function spell(type) {
  const typeArguments = type.typeArguments?.length ? `<${type.typeArguments.map(spell)}>` : "";
  return type.name.identifier.text + typeArguments;
}

/**
 * Written from the schema's default, and not from the source's, so that the two cannot differ.
 * Each use of it makes a fresh array.
 */
function initialValue(field) {
  let element = field.node.type;
  while (element.name.identifier.text === "Array") [element] = element.typeArguments;
  // JSON allows two line separators in a string that the compiler does not.
  const escaped = field.default.replaceAll("\u2028", "\\u2028").replaceAll("\u2029", "\\u2029");
  const isId = ["Ref", "Timer"].includes(element.name.identifier.text);
  return isId ? escaped.replaceAll("null", `new ${spell(element)}()`) : escaped;
}
