// Keeps the names of classes and functions, at no cost where esbuild has not changed them.
//
// All files share one scope, so esbuild renames whatever clashes. With `keepNames` it then sets the
// name of every function, which would cost fuel each time that a handler makes a closure.

import { asNode } from "../syntax.js";
import { wasFunctionDeclaration } from "./block-functions.js";

/** @typedef {import("../syntax.js").Node} Node */

/** @param {import("../syntax.js").Bundle} bundle */
export function keepNames(bundle) {
  const { definition, calls } = bundle.helper("__name");
  for (const call of calls) {
    const [target, { value: name }] = call.arguments;
    const { parent } = call;
    if (target.type === "ThisExpression") {
      const block = parent.parent;
      if (ownName(block.parent.parent) === name) bundle.edited.remove(block.start, block.end);
    } else if (target.type !== "Identifier") {
      if ((target.id?.name ?? nameFromPlace(call)) !== name) continue;
      // The parentheses stay, or a function that begins a statement would become a declaration.
      bundle.edited.update(call.start, target.start, "(").update(target.end, call.end, ")");
    } else if (definition) {
      nameDeclared(bundle, call, definition.parent);
    }
  }
}

/**
 * A declared function can be used above its declaration, so its name must be set by then.
 *
 * @param {import("../syntax.js").Bundle} bundle
 * @param {Node} call
 * @param {Node} helper The statement that defines `__name`.
 */
function nameDeclared(bundle, call, helper) {
  const [target, { value: name }] = call.arguments;
  // A parameter or a `var` can have the same name as the function.
  const declared = bundle.references
    .get(target)
    ?.resolved?.defs.find(
      (it) => it.type === "FunctionName" || wasFunctionDeclaration(asNode(it.node)),
    );
  if (!declared || call.parent.expression !== call) return;
  const statement = asNode(declared.parent ?? declared.node);
  const block = statement.parent;
  const naming = bundle.code.slice(call.start, call.end);
  if (target.name === name) {
    bundle.edited.update(call.start, call.end, "");
  } else if (block.type === "SwitchCase") {
    // The test of the first clause always runs, and this one never matches.
    bundle.edited.update(call.start, call.end, "");
    bundle.edited.appendLeft(block.parent.cases[0].start, `case(${naming},0/0):`);
  } else if (statement.type === "FunctionDeclaration" && Array.isArray(block.body)) {
    const first = block.body.find((/** @type {Node} */ it) => !it.directive);
    bundle.edited.update(call.start, call.end, "");
    bundle.edited.appendLeft(block === bundle.tree ? helper.end : first.start, `${naming};`);
  }
}

/**
 * @param {Node} node A class.
 * @returns {string | undefined}
 */
function ownName(node) {
  return node.id?.name ?? nameFromPlace(node);
}

/**
 * @param {Node} node
 * @returns {string | undefined} What the language calls a function with no name that stands here.
 */
function nameFromPlace({ parent }) {
  if (parent.type === "VariableDeclarator") return parent.id.name;
  if (parent.type === "AssignmentExpression" || parent.type === "AssignmentPattern")
    return parent.left.name;
  if (!parent.key || parent.computed) return undefined;
  const name = parent.key.name ?? parent.key.value;
  return parent.key.type === "PrivateIdentifier" ? `#${name}` : name;
}
