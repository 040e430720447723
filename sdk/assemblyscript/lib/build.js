// From a program's folder to its module. The same source always gives the same bytes.

import { readFile } from "node:fs/promises";
import path from "node:path";
import { Module, TypeRef } from "assemblyscript";
import asc from "assemblyscript/asc";
import { correctCompiler } from "./compiler.js";
import { ImportTransform } from "./imports.js";
import { FEATURES, START, makeMovable } from "./movable.js";
import { PlaceTransform } from "./places.js";
import { RUNTIME } from "./sources.js";
import { ObjectTransform, entryName } from "./transform.js";

correctCompiler();

/**
 * Returns the module, the file that it belongs in, and the compiler's warnings.
 * `beforeReading` is told of each file that the result depends on.
 */
export async function build(folder, beforeReading = () => {}) {
  beforeReading(path.join(folder, "package.json"));
  const name = await programName(folder);
  const { binary, kinds, warnings } = await compile(path.resolve(folder), beforeReading);
  if (kinds.length === 0) throw new Error("the program has no @object class");
  const entries = kinds.flatMap((kind) =>
    kind.messages.map((message) => [entryName(kind, message), `${kind.name}.${message.name}`]),
  );
  const module = makeMovable(binary, entries, withoutSyntax({ name, kinds }));
  return { module, file: path.join(folder, `${name}.wasm`), warnings };
}

async function programName(folder) {
  const file = path.join(folder, "package.json");
  const text = await readFile(file).then((bytes) => new TextDecoder().decode(bytes), () => "{}");
  const name = JSON.parse(text).name?.replace(/^@.*\//, "");
  if (/^[\w-]{1,64}$/.test(name ?? "")) return name;
  throw new Error(`${file} must give the program a "name" of letters, digits, '_' or '-'`);
}

async function compile(folder, beforeReading) {
  const [transform, places] = [new ObjectTransform(), new PlaceTransform()];
  const options = [
    ["index.ts", "--baseDir", folder, "--sourceMap", "--noColors"],
    ["--lib", RUNTIME],
    // Nothing outlives a transaction, so memory is never freed and needs no collector.
    ["--runtime", "stub", "--initialMemory", "1"],
    ["--use", "abort=~lib/hopwire/refuse/trap", "--exportStart", START, "--optimizeLevel", "3"],
    // Files with @object classes become entry files, and their exported classes are harmless.
    ["--disableWarning", "235"],
  ];
  const { error, stderr } = await asc.main(options.flat(), {
    transforms: [new ImportTransform(folder, beforeReading), transform, places],
    // The compiler would look for the library under the base folder, absolute though its path is.
    listFiles: () => ["prelude.ts"],
    readFile: (name, base) => {
      const file = path.resolve(base, name);
      beforeReading(file);
      return readFile(file, "utf8").catch(() => null);
    },
  });
  const remarks = stderr.toString().replace(/^FAILURE [^]*/m, "");
  if (!places.binary) throw new Error(remarks.trim() || error.message);
  return { binary: optimize(places.binary), kinds: transform.kinds, warnings: remarks };
}

/** With the compiler's own passes, which suit its code better than Binaryen's usual ones. */
function optimize(binary) {
  const module = Module.createFrom(binary, false, TypeRef.I32);
  module.setFeatures(FEATURES);
  module.optimize(3, 0);
  const { output } = module.toBinary();
  module.dispose();
  return output;
}

function withoutSyntax(declared) {
  return JSON.parse(JSON.stringify(declared, (key, value) => (key === "node" ? undefined : value)));
}
