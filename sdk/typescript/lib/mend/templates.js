// Keeps a template from depending on `String.prototype.concat`, which a program can replace.

/** @typedef {import("../syntax.js").Node} Node */

const CONCAT = /concat/y;

/**
 * esbuild writes `a${x}b` as `"a".concat(x, "b")`, so that no template has a line break. This puts
 * each value back in a template of its own.
 *
 * @param {import("../syntax.js").Bundle} bundle
 */
export function restoreTemplates(bundle) {
  /** @type {Set<Node>} */
  const parts = new Set();
  for (const node of bundle.nodes) {
    if (node.type !== "CallExpression" || node.callee.property?.name !== "concat") continue;
    const head = node.callee.object;
    if (!parts.has(head) && typeof head.value !== "string") continue;
    if (bundle.cameFrom(node.callee.property, CONCAT) || !bundle.fileOf(head)) continue;
    const [, text] = node.arguments;
    parts.add(node);
    const afterValue = bundle.code.lastIndexOf(text ? "," : ")", (text?.start ?? node.end) - 1);
    bundle.edited.update(head.end, head.end + ".concat(".length, "+`${");
    bundle.edited.update(afterValue, afterValue + 1, text ? "}`+" : "}`)");
    bundle.edited.prependRight(node.start, "(");
  }
}
