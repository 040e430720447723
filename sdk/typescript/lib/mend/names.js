// Keeps the names of classes and functions, at no cost where esbuild has not changed them.
//
// All files share one scope, so esbuild renames whatever clashes. With `keepNames` it then sets the
// name of every function, which would cost fuel each time that a handler makes a closure.

import { asNode } from "../syntax.js";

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
  const declared = asNode(bundle.references.get(target)?.resolved?.defs[0].node);
  if (declared?.type !== "FunctionDeclaration" || call.parent.expression !== call) return;
  const block = declared.parent;
  const first = block.body?.find?.((/** @type {Node} */ statement) => !statement.directive);
  if (!first) return;
  bundle.edited.update(call.start, call.end, "");
  if (target.name === name) return;
  const at = block === bundle.tree ? helper.end : first.start;
  bundle.edited.appendLeft(at, `${bundle.code.slice(call.start, call.end)};`);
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
