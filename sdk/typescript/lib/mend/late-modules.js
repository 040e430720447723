// Makes it an error to use a constant of a file that runs on demand, before that constant is set.
//
// esbuild puts the top level of a file that `import()` or `require` reaches into a function, and
// declares its variables outside that, with `var`. Such a variable now begins as a marker, and each use
// looks for the marker.

import { isDeepStrictEqual } from "node:util";
import { parse } from "acorn";
import { transformSync } from "esbuild";
import { analyze } from "eslint-scope";
import { isSdks } from "../sources.js";
import { asNode } from "../syntax.js";

/**
 * @typedef {import("../syntax.js").Bundle} Bundle
 * @typedef {import("../syntax.js").Node} Node
 */

/** These run first, wherever the file has them. */
const IMPORT = /(?:import|export)\b(?!\s*[(.])/y;
const NAME = /[\p{ID_Continue}$]+/uy;

/**
 * This must be the first change to the bundle, since later ones replace code that it wraps.
 *
 * @param {Bundle} bundle
 * @param {string} folder
 */
export function keepLateDeadZones(bundle, folder) {
  const { calls } = bundle.helper("__esm");
  if (calls.length === 0) return;
  // Every use names the marker twice, so its name is short. It is a function, which throws.
  let marker = "$u";
  while (bundle.code.includes(marker)) marker += "u";
  const error = 'new ReferenceError("a variable is used before it is initialized")';
  bundle.edited.prepend(`const ${marker}=()=>{throw ${error}};`);
  for (const call of calls) {
    const [{ key, value: wrapper }] = call.arguments[0].properties;
    const source = bundle.sources.indexOf(key.value);
    const hoisted = bundle.tree.body[bundle.tree.body.indexOf(call.parent.parent) - 1];
    if (source < 0 || hoisted.kind !== "var" || isSdks(folder, key.value)) continue;
    const lexical = lexicalNamesIn(key.value, bundle.texts[source] ?? "");
    for (const declarator of hoisted.declarations) {
      if (declarator.init || bundle.fileOf(declarator) !== key.value) continue;
      if (lexical.has(bundle.matchAtOrigin(declarator, NAME) ?? ""))
        guard(bundle, declarator, wrapper, marker);
    }
  }
}

/**
 * @param {string} file
 * @param {string} text
 * @returns {Set<string>} What its top level declares with `const`, `let` or `class`.
 */
function lexicalNamesIn(file, text) {
  const loader = /\.[cm]?tsx?$/.test(file) ? "ts" : "js";
  const { code } = transformSync(text, { loader, target: "es2024", logLevel: "silent" });
  const tree = parse(code, { ecmaVersion: "latest", sourceType: "module", ranges: true });
  const scopes = analyze(/** @type {any} */ (tree), { ecmaVersion: 2025, sourceType: "module" });
  const lexical = scopes.scopes[1].variables.filter(
    ({ defs: [{ type, parent }] }) =>
      type === "ClassName" || (type === "Variable" && asNode(parent).kind !== "var"),
  );
  return new Set(["default", ...lexical.map((it) => it.name)]);
}

/**
 * @param {Bundle} bundle
 * @param {Node} declarator
 * @param {Node} wrapper The function that runs the file.
 * @param {string} marker
 */
function guard(bundle, declarator, wrapper, marker) {
  const [{ name: variable, references }] = bundle.scopes.getDeclaredVariables(
    /** @type {any} */ (declarator),
  );
  const declaredAt = { ...bundle.originAt(declarator.start), offset: 0 };
  const check = `${variable}===${marker}?${marker}():`;
  let hasValue = false;
  bundle.edited.appendLeft(declarator.end, `=${marker}`);
  for (const reference of references) {
    const use = asNode(reference.identifier);
    const { parent } = use;
    const origin = bundle.originAt(use.start);
    if (!reference.isWrite())
      bundle.wrap(use, `${parent.shorthand ? `${variable}:` : ""}(${check}`, ")");
    else if (isDeepStrictEqual({ ...origin, offset: 0 }, declaredAt)) hasValue = true;
    else if (parent.operator) bundle.wrap(parent, `(${check}`, ")");
  }
  if (hasValue) return;
  // esbuild leaves nothing in the place of a `let` with no value.
  const { body, end } = wrapper.body;
  const own = body.filter(
    (/** @type {Node} */ it) => !it.directive && !bundle.cameFrom(it, IMPORT),
  );
  const next = bundle.firstReaching(own, declarator);
  bundle.edited.appendLeft(next?.start ?? end - 1, `;${variable}=void 0;`);
}
