// Adds parentheses that the language does not need, and the engine does.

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

/**
 * As it looks ahead, the engine takes a slash after `)` or `}` for a division. It can also begin a
 * statement there, as in `if (text) /['"]/.test(text)`.
 *
 * @param {import("../syntax.js").Bundle} bundle
 */
export function encloseLeadingPatterns(bundle) {
  for (const { type, start, expression } of bundle.nodes)
    if (type === "ExpressionStatement" && bundle.code[start] === "/")
      bundle.wrap(expression, "(", ")");
}
