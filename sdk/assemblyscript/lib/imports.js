// An import means the file that it does in TypeScript, or the program fails to build.
//
// The compiler knows a file by a name such as `~lib/fees/index`, and reads each name once, wherever it first finds it. So every
// import is followed here too, as TypeScript would, and files and names must match one to one.

import { readFileSync, realpathSync, statSync } from "node:fs";
import path from "node:path";
import { SourceError } from "./declarations.js";
import { importsIn, isProgramFile, withLineFeeds } from "./sources.js";

/** A transform for `asc`. It must come before any that adds imports. */
export class ImportTransform {
  #folder;
  #beforeReading;

  constructor(folder, beforeReading) {
    this.#folder = folder;
    this.#beforeReading = beforeReading;
  }

  afterParse({ sources }) {
    const named = new Map(sources.map((source) => [source.internalPath, source]));
    const entry = named.get("index") ?? named.get("index/index");
    const files = new Map([[entry, realpathSync(path.join(this.#folder, entry.normalizedPath))]]);
    // The map grows as it is walked.
    for (const [importer, from] of files) {
      for (const node of importsIn(importer)) {
        const source = named.get(node.internalPath) ?? named.get(`${node.internalPath}/index`);
        const file = this.#find(node.path.value, path.dirname(from));
        if (!source || (!file && !isProgramFile(source.normalizedPath))) continue;
        const mistake = file ? mistakeOf(source, file, files) : "cannot be found from here; install it for the package that imports it";
        if (mistake) throw new SourceError(node, `"${node.path.value}" ${mistake}`);
        files.set(source, file);
      }
    }
  }

  #find(name, folder) {
    // A linked package may lean on the program's packages.
    const bases = name.startsWith(".") ? [folder] : [folder, this.#folder].flatMap(packageFolders);
    const endings = name.endsWith("/") ? ["index.ts"] : [".ts", "/index.ts", ".d.ts"];
    const candidates = bases.flatMap((base) => endings.map((ending) => path.join(base, name.replace(/\.ts$/, "")) + ending));
    const file = candidates.find((each) => {
      this.#beforeReading(each);
      return isFile(each);
    });
    return file && realpathSync(file);
  }
}

function mistakeOf(source, file, files) {
  if (!isProgramFile(source.normalizedPath)) return `is ${file}, but the compiler's library has that name too; install it under another name`;
  if ((files.get(source) ?? file) !== file || withLineFeeds(readFileSync(file, "utf8")) !== source.text) {
    return `is ${file}, but the compiler would take another file of that name; keep one copy of each package, or install one under another name`;
  }
  const isTaken = [...files].some(([other, its]) => its === file && other !== source);
  return isTaken ? `is ${file}, which is also imported by another path and would be built twice; import it in one way` : undefined;
}

function packageFolders(folder) {
  const above = path.dirname(folder);
  return [path.join(folder, "node_modules"), ...(above === folder ? [] : packageFolders(above))];
}

function isFile(file) {
  try {
    return statSync(file).isFile();
  } catch {
    return false;
  }
}
