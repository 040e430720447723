// Lets every clause of a `switch` call a function that one of them declares.

/** @typedef {import("../syntax.js").Node} Node */

/**
 * esbuild turns a function that is declared in a block into a `let` at the start of that block. A
 * clause is no block, since the program can jump past its start. So this declares the function again.
 *
 * @param {import("../syntax.js").Bundle} bundle
 */
export function declareInSwitches({ nodes, edited }) {
  for (const node of nodes) {
    if (!wasFunctionDeclaration(node) || node.parent.parent.type !== "SwitchCase") continue;
    const { declarations, start } = node.parent;
    const from = declarations[declarations.indexOf(node) - 1]?.end ?? start;
    edited.update(from, node.init.start + "function".length, `function ${node.id.name}`);
  }
}

/**
 * The author's own `let f = function () {}` differs, in that esbuild wraps its value to keep its name.
 *
 * @param {Node} node
 * @returns {boolean}
 */
export function wasFunctionDeclaration({ type, parent, id, init }) {
  if (type !== "VariableDeclarator" || parent.kind !== "let" || id.type !== "Identifier")
    return false;
  return init?.type === "FunctionExpression" && !init.id && !init.async && !init.generator;
}
