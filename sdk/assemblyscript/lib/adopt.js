// From what rustc made to a program's module. It is here because Binaryen is.

import { withoutCustomSections } from "./binary.js";
import { MARKS, makeMovable } from "./movable.js";

export function adopt(binary, name) {
  const compiled = new WebAssembly.Module(binary);
  const kinds = readKinds(compiled);
  if (kinds.length === 0) throw new Error("the program has no #[object] struct");
  const imports = WebAssembly.Module.imports(compiled);
  const marks = imports.filter(({ module }) => module === MARKS).map((mark) => mark.name);
  const entries = [];
  for (const kind of kinds) {
    for (const message of kind.messages) {
      const entry = `${kind.name}.${message.name}`;
      message.posted = marks.includes(`posted ${entry}`);
      entries.push([entry, entry]);
    }
  }
  return makeMovable(withoutCustomSections(binary), entries, { name, kinds });
}

/** Each macro has left a line of JSON, with its share of what is known about one kind. */
function readKinds(module) {
  const sections = WebAssembly.Module.customSections(module, "hopwire.parts");
  const lines = Buffer.concat(sections.map((bytes) => Buffer.from(bytes))).toString().split("\n");
  const kinds = new Map();
  for (const { name, ...part } of lines.filter(Boolean).map((line) => JSON.parse(line))) {
    const known = kinds.get(name) ?? {};
    if (Object.keys(part).some((key) => key in known)) {
      throw new Error(`the kind ${name} has two #[object] structs or two #[messages] blocks`);
    }
    kinds.set(name, { ...known, ...part });
  }
  return [...kinds.keys()].sort().map((name) => {
    const { fields, owner, shared, conserved, messages = [] } = kinds.get(name);
    return { name, fields, messages, owner, shared, conserved };
  });
}
