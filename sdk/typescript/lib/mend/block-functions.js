// Mends the functions that are declared in blocks, which esbuild turns into a `let` at the block's start.

/** @typedef {import("../syntax.js").Node} Node */

/**
 * A program can jump past the start of a `switch`'s clause, so a function there is declared again.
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
 * In sloppy mode such a function is also assigned to a variable outside its block. esbuild does that
 * just after the `let`, and the language only when the program comes to the declaration.
 *
 * @param {import("../syntax.js").Bundle} bundle
 */
export function assignWhereDeclared(bundle) {
  const namings = bundle.helper("__name").calls;
  for (const node of bundle.nodes.filter(wasFunctionDeclaration)) {
    const block = node.parent.parent;
    /** @type {Node[]} */
    const statements = block.consequent ?? block.body;
    const [next, ...rest] = statements.slice(statements.indexOf(node.parent) + 1);
    const copies = next?.declarations ?? next?.expression?.expressions ?? [next?.expression];
    const copy = copies.find(
      (/** @type {Node} */ it) => (it?.init ?? it?.right)?.name === node.id.name,
    );
    if (!copy) continue;
    const own = rest.filter((it) => !namings.includes(it.expression));
    const at = bundle.firstReaching(own, node)?.start ?? statements[statements.length - 1].end;
    bundle.edited.update(copy.start, copy.end, (copy.id ?? copy.left).name);
    bundle.edited.appendLeft(at, `;${bundle.code.slice(copy.start, copy.end)};`);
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
