// Writes a module's `hopwire.script` section: where the author's lines went, and then the code.

import { isPackages, isSdks } from "./sources.js";
import { lineStartsOf } from "./syntax.js";

const LINE_BITS = 20;
const FILES_MAX = 2 ** (32 - LINE_BITS);

/**
 * The format is in docs/guest-abi.md.
 *
 * @param {string} folder
 * @param {import("./syntax.js").Bundle} bundle
 * @returns {Buffer}
 */
export function scriptSection(folder, bundle) {
  const { sources, edited } = bundle;
  const files = sources
    .filter((source) => !isPackages(source) && !isSdks(folder, source))
    .slice(0, FILES_MAX);
  const numbers = sources.map((source) => files.indexOf(source));
  /** @type {(origin: import("./syntax.js").Origin) => number} */
  const placeOf = ({ source, line }) =>
    numbers[source] >= 0 ? numbers[source] * 2 ** LINE_BITS + line + 1 : 0;
  for (const [index, origin] of bundle.origins.entries())
    if (index === 0 || placeOf(origin) !== placeOf(bundle.origins[index - 1]))
      edited.addSourcemapLocation(origin.offset);
  const code = edited.toString();
  const lines = code.split("\n");
  const unedited = lineStartsOf(bundle.code, /\n/g);
  /** @type {number[]} */
  const spans = [];
  for (const [index, segments] of edited.generateDecodedMap().mappings.entries()) {
    // A source map counts columns in UTF-16, and the engine in bytes.
    let [counted, bytes] = [0, 0];
    for (const [column, , fromLine = 0, fromColumn = 0] of segments) {
      const place = placeOf(bundle.originAt(unedited[fromLine] + fromColumn));
      if (place === (spans.at(-1) ?? 0)) continue;
      bytes += Buffer.byteLength(lines[index].slice(counted, column));
      counted = column;
      spans.push(index + 1, bytes + 1, place);
    }
  }
  const names = Buffer.from(files.map((file) => `${file}\0`).join(""));
  const table = Buffer.alloc(4 * (2 + spans.length));
  [spans.length / 3, names.length, ...spans].forEach((word, at) =>
    table.writeUInt32LE(word, 4 * at),
  );
  return Buffer.concat([table, names, Buffer.from(code)]);
}
