// Gives back to each file what it loses by becoming part of one ES module.

import { readFileSync } from "node:fs";
import { resolve } from "node:path";
import { tokTypes, tokenizer } from "acorn";
import { isSdks, userOf } from "../sources.js";

/**
 * @typedef {import("../syntax.js").Bundle} Bundle
 * @typedef {import("../syntax.js").Node} Node
 */

const LEXICAL = /(?:export\s+)?(?:const(?!\s+enum\s)|let|class|abstract|default)(?![\w$])/y;

/**
 * esbuild makes a `var` of every constant and class at the top level. One that is read too early,
 * as in a circle of imports, would then be undefined, where Node.js throws.
 *
 * @param {Bundle} bundle
 * @param {string} folder
 */
export function keepDeadZones(bundle, folder) {
  for (const statement of bundle.tree.body) {
    if (statement.kind !== "var" || !statement.declarations[0].id) continue;
    if (!bundle.cameFrom(statement, LEXICAL) || isSdks(folder, bundle.fileOf(statement))) continue;
    // Those of a file that runs only on demand are declared in one place and set in another.
    const variables = bundle.scopes.getDeclaredVariables(statement);
    const isPlain = statement.declarations.every((/** @type {Node} */ it) => it.init);
    if (isPlain && variables.every(({ defs }) => defs.length === 1))
      bundle.edited.update(statement.start, statement.start + "var".length, "let");
  }
}

/**
 * What `import * as` gives inherits nothing, so a word such as `constructor` is not found in it.
 * Nor can it be given more members.
 * What is imported from CommonJS goes through the SDK's `imported`.
 *
 * @param {Bundle} bundle
 */
export function keepNamespaces(bundle) {
  const additions = bundle.helper("__reExport").calls;
  for (const call of bundle.helper("__export").calls) {
    const bare = "Object.setPrototypeOf(";
    const tagged = `,null),Symbol.toStringTag,{value:"Module"})`;
    bundle.wrap(call.arguments[0], `Object.defineProperty(${bare}`, tagged);
    // esbuild adds what `export *` takes from CommonJS afterwards.
    const { name } = call.arguments[0];
    const last = additions.findLast((it) => it.arguments[0].name === name) ?? call;
    bundle.wrap(last, "(", `,Object.preventExtensions(${name}))`);
  }
  for (const call of bundle.helper("__toESM").calls) {
    const [required] = call.arguments;
    if (required.type !== "CallExpression" || required.arguments.length > 0) continue;
    const start = `__hopwireBundle.imported(__toESM,${required.callee.name}`;
    bundle.edited.update(call.start, required.end, start);
  }
}

/**
 * A module is strict, but CommonJS is not unless it says so. The engine loads only a module, so
 * such a file is compiled from a string. This must be the last change to the bundle.
 *
 * @param {Bundle} bundle
 * @param {string} folder
 */
export function keepSloppyMode(bundle, folder) {
  for (const call of bundle.helper("__commonJS").calls) {
    const [property] = call.arguments[0].properties;
    const wrapper = property.value;
    const file = resolve(folder, property.key.value);
    if (wrapper.body.body.length === 0 || !/\.c?js$/.test(file)) continue;
    if (saysStrict(readFileSync(file, "utf8"))) continue;
    // esbuild adds this to the author's files, if the program's tsconfig.json is strict.
    const [first] = wrapper.body.body;
    if (first?.directive === "use strict") bundle.edited.remove(first.start, first.end);
    // These are other files and esbuild's helpers. All are set by the time that the file runs.
    const used = bundle.scopes.acquire(wrapper)?.through.filter((it) => it.resolved) ?? [];
    const outer = [...new Set(used.map((it) => it.identifier.name))];
    const text = `(${outer})=>function${bundle.edited.slice(wrapper.start, wrapper.end)}`;
    const compiled = `(0,eval)(${JSON.stringify(text)})`;
    const start = `:((__make)=>(...__given)=>__make(${outer})(...__given))(${compiled})`;
    bundle.edited.overwrite(wrapper.start, wrapper.end, start);
  }
}

/**
 * @param {string} text
 * @returns {boolean}
 */
function saysStrict(text) {
  for (const { type, start, end } of tokenizer(text, { ecmaVersion: "latest" })) {
    if (type !== tokTypes.string && type !== tokTypes.semi) break;
    if (text.slice(start + 1, end - 1) === "use strict") return true;
  }
  return false;
}

/**
 * The text that `eval` is given can name the variables round it, which esbuild may have renamed or
 * left out if they are at the top level of an ES module.
 *
 * @param {Bundle} bundle
 * @returns {string[]} Warnings.
 */
export function findDirectEvals(bundle) {
  const commonJs = bundle.helper("__commonJS").calls;
  const users = bundle.nodes
    .filter((node) => node.type === "CallExpression" && bundle.isGlobal(node.callee, "eval"))
    .filter((node) => !commonJs.some(({ start, end }) => start < node.start && node.end < end))
    .map((node) => userOf(bundle.fileOf(node)));
  const harm = "calls eval, which may not see the variables at the top level of its file";
  return [...new Set(users)].map((user) => `${user} ${harm}`);
}
