// Puts back parentheses that esbuild drops, and that the engine needs.

/**
 * The engine reads `new new A().B(1)` as `new (new A().B(1))`, which calls `B` with no `new`.
 *
 * @param {import("../syntax.js").Bundle} bundle
 */
export function encloseNestedNew(bundle) {
  for (const { type, callee } of bundle.nodes) {
    if (type !== "NewExpression") continue;
    let first = callee;
    while (first.object) first = first.object;
    if (first.type === "NewExpression") bundle.wrap(callee, "(", ")");
  }
}
