// Writes a module's `hopwire.script` section: where the author's lines went, and then the code.

import { resolve } from "node:path";
import { decode } from "@jridgewell/sourcemap-codec";
import { ENTRY, SDK } from "./bundle.js";

const LINE_BITS = 20;
const FILES_MAX = 2 ** (32 - LINE_BITS);

/**
 * The format is in docs/guest-abi.md.
 *
 * @param {string} folder
 * @param {{ code: string, map: { sources: string[], mappings: string } }} bundled
 * @returns {Buffer}
 */
export function scriptSection(folder, { code, map }) {
  const sources = map.sources.map(decodeURIComponent);
  const files = sources.filter((source) => isAuthors(folder, source)).slice(0, FILES_MAX);
  const numbers = sources.map((source) => files.indexOf(source));
  const lines = code.split("\n");
  /** @type {number[]} */
  const spans = [];
  for (const [index, segments] of decode(map.mappings).entries()) {
    // A source map counts columns in UTF-16, and the engine in bytes.
    let [counted, bytes] = [0, 0];
    for (const [column, source = -1, line = 0] of segments) {
      const place = numbers[source] >= 0 ? numbers[source] * 2 ** LINE_BITS + line + 1 : 0;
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

/**
 * @param {string} folder
 * @param {string} source
 * @returns {boolean}
 */
function isAuthors(folder, source) {
  return (
    source !== ENTRY &&
    !/(^|\/)node_modules\//.test(source) &&
    !resolve(folder, source).startsWith(SDK)
  );
}
