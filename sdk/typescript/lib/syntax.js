// What esbuild has written, as a tree with its scopes, and the way from there back to the sources.

import { decode } from "@jridgewell/sourcemap-codec";
import { parse } from "acorn";
import { analyze } from "eslint-scope";
import MagicString from "magic-string";

/**
 * A node of an ESTree, with its `parent`. Narrowing each one by its `type` would say little more.
 *
 * @typedef {{ type: string, start: number, end: number, parent: Node, [part: string]: any }} Node
 * @typedef {{ offset: number, source: number, line: number, column: number }} Origin
 */

/** Its message is for the author. */
export class Unsupported extends Error {}

export class Bundle {
  /** @type {number[][]} */
  #lineStartsInSources = [];

  /** @param {import("./bundle.js").Bundled} bundled */
  constructor({ code, map }) {
    this.code = code;
    /** The code with the changes that have been made to it. Offsets stay those of `code`. */
    this.edited = new MagicString(code);
    this.sources = map.sources.map(decodeURIComponent);
    this.texts = map.sourcesContent;
    this.lineStarts = lineStartsOf(code);
    /** @type {Origin[]} In the order of the code. The `source` of esbuild's own code is -1. */
    this.origins = decode(map.mappings).flatMap((segments, index) =>
      segments.map(([at, source = -1, line = 0, column = 0]) => {
        return { offset: this.lineStarts[index] + at, source, line, column };
      }),
    );
    const tree = this.#parse();
    /** @type {Node} */
    this.tree = tree;
    const options = { ecmaVersion: 2025, sourceType: "module", optimistic: true, ignoreEval: true };
    this.scopes = analyze(tree, /** @type {any} */ (options));
    /** @type {Map<unknown, import("eslint-scope").Reference>} For each use of a name. */
    this.references = new Map(
      this.scopes.scopes.flatMap(({ references }) => references.map((it) => [it.identifier, it])),
    );
    /** @type {Node[]} Each comes after the nodes that it contains. */
    this.nodes = [];
    this.#collect(tree);
  }

  /**
   * @returns {any}
   * @throws {Unsupported} Since esbuild lets through a few things that only sloppy mode allows.
   */
  #parse() {
    try {
      return parse(this.code, { ecmaVersion: "latest", sourceType: "module", ranges: true });
    } catch (error) {
      if (!(error instanceof SyntaxError && "pos" in error)) throw error;
      const { source, line } = this.originAt(Number(error.pos));
      const what = error.message.replace(/ \(\d+:\d+\)$/, "");
      throw new Unsupported(
        `${this.sources[source]}:${line + 1}: a program cannot have this: ${what}`,
      );
    }
  }

  /** @param {Node} node */
  #collect(node) {
    for (const name in node) {
      if (name === "parent" || name === "range" || typeof node[name] !== "object") continue;
      for (const child of Array.isArray(node[name]) ? node[name] : [node[name]]) {
        if (!child?.type) continue;
        child.parent = node;
        this.#collect(child);
      }
    }
    this.nodes.push(node);
  }

  /**
   * @param {number} offset
   * @returns {Origin}
   */
  originAt(offset) {
    let [low, high] = [0, this.origins.length];
    while (low < high) {
      const middle = (low + high) >> 1;
      if (this.origins[middle].offset <= offset) low = middle + 1;
      else high = middle;
    }
    return this.origins[low - 1] ?? { offset: 0, source: -1, line: 0, column: 0 };
  }

  /**
   * @param {Node} node
   * @returns {string} The file that it came from, which is empty for esbuild's helpers.
   */
  fileOf(node) {
    return this.sources[this.originAt(node.start).source] ?? "";
  }

  /**
   * @param {Node} node
   * @param {RegExp} pattern A sticky one.
   * @returns {boolean} Whether what the node came from begins so, in its own file.
   */
  cameFrom(node, pattern) {
    return this.matchAtOrigin(node, pattern) !== undefined;
  }

  /**
   * @param {Node} node
   * @param {RegExp} pattern A sticky one.
   * @returns {string | undefined} What it matches where the node came from, in its own file.
   */
  matchAtOrigin(node, pattern) {
    const { offset, source, line, column } = this.originAt(node.start);
    if (offset !== node.start || source < 0) return undefined;
    const text = this.texts[source] ?? "";
    pattern.lastIndex = (this.#lineStartsInSources[source] ??= lineStartsOf(text))[line] + column;
    return pattern.exec(text)?.[0];
  }

  /**
   * @param {Node[]} statements
   * @param {Node} moved What esbuild has taken from among them.
   * @returns {Node | undefined} The first that, in their file, does not end before it.
   */
  firstReaching(statements, moved) {
    const { line, column } = this.originAt(moved.start);
    return statements.find((statement) => {
      const last = this.originAt(statement.end - 1);
      return (last.line - line || last.column - column) >= 0;
    });
  }

  /**
   * @param {Node | null | undefined} node
   * @param {string} name
   * @returns {boolean} Whether it is this name, and no variable of the program.
   */
  isGlobal(node, name) {
    return node?.name === name && this.references.get(node)?.resolved === null;
  }

  /**
   * @param {string} name One of the functions that esbuild adds, such as `__name`.
   * @returns {{ definition?: Node, calls: Node[] }}
   */
  helper(name) {
    const variable = this.scopes.scopes[1].set.get(name);
    const definition = asNode(variable?.defs[0].node);
    if (!variable || !definition || this.fileOf(definition)) return { calls: [] };
    const uses = variable.references.map((it) => asNode(it.identifier));
    const calls = uses.filter((it) => it.parent.callee === it).map((it) => it.parent);
    return { definition, calls };
  }

  /**
   * @param {Node} node
   * @param {string} before
   * @param {string} after
   */
  wrap(node, before, after) {
    this.edited.prependRight(node.start, before).appendLeft(node.end, after);
  }
}

/**
 * @param {string} text
 * @param {RegExp} lineBreak
 * @returns {number[]}
 */
export function lineStartsOf(text, lineBreak = /\r\n|[\r\n\u2028\u2029]/g) {
  return [0, ...Array.from(text.matchAll(lineBreak), (it) => it.index + it[0].length)];
}

/**
 * @param {unknown} node As eslint-scope gives it.
 * @returns {Node}
 */
export function asNode(node) {
  return /** @type {Node} */ (node);
}
