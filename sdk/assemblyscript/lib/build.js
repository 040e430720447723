// From a program's folder to its module. The same source always gives the same bytes.

import { readFile } from "node:fs/promises";
import path from "node:path";
import { fileURLToPath } from "node:url";
import asc from "assemblyscript/asc";
import { START, makeMovable } from "./movable.js";
import { ObjectTransform, entryName } from "./transform.js";

const RUNTIME = fileURLToPath(new URL("../assembly", import.meta.url));

// AssemblyScript 0.28.20 cuts the only element of an i64[] to 32 bits when it joins it.
asc.libraryFiles["util/string"] = asc.libraryFiles["util/string"]
  .replace("itoa64(<i32>value, 10)", "itoa64(<i64>value, 10)");

/** Returns the module, the file that it belongs in, and the compiler's warnings. */
export async function build(folder) {
  const name = await programName(folder);
  const { binary, kinds, warnings } = await compile(path.resolve(folder));
  if (kinds.length === 0) throw new Error("the program has no @object class");
  const entries = kinds.flatMap((kind) =>
    kind.messages.map((message) => [entryName(kind, message), `${kind.name}.${message.name}`]),
  );
  const module = makeMovable(binary, entries, withoutSyntax({ name, kinds }));
  return { module, file: path.join(folder, `${name}.wasm`), warnings };
}

async function programName(folder) {
  const file = path.join(folder, "package.json");
  const text = await readFile(file, "utf8").catch(() => "{}");
  const name = JSON.parse(text).name?.replace(/^@.*\//, "");
  if (/^[\w-]{1,64}$/.test(name ?? "")) return name;
  throw new Error(`${file} must give the program a "name" of letters, digits, '_' or '-'`);
}

async function compile(folder) {
  const transform = new ObjectTransform();
  const options = [
    ["index.ts", "--baseDir", folder, "--outFile", "program.wasm"],
    ["--lib", RUNTIME],
    // Nothing outlives a transaction, so memory is never freed and needs no collector.
    ["--runtime", "stub", "--initialMemory", "1"],
    ["--use", "abort=~lib/hopwire/refuse/trap", "--exportStart", START, "--optimizeLevel", "3"],
    // Files with @object classes become entry files, and their exported classes are harmless.
    ["--disableWarning", "235"],
  ];
  let binary;
  const { error, stderr } = await asc.main(options.flat(), {
    transforms: [transform],
    // The compiler would look for the library under the base folder, absolute though its path is.
    listFiles: () => ["prelude.ts"],
    writeFile: (_name, contents) => void (binary = contents),
  });
  if (error) throw new Error(stderr.toString().replace(/^FAILURE [^]*/m, "").trim() || error.message);
  return { binary, kinds: transform.kinds, warnings: stderr.toString() };
}

function withoutSyntax(declared) {
  return JSON.parse(JSON.stringify(declared, (key, value) => (key === "node" ? undefined : value)));
}
