// Collections behave as a sorted list and a plain array do. Tests on a cluster are in crates/cli/tests.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { SDK, hopwireTest, passes } from "./programs.js";

/** Each way to order a member, with its values from the lowest up. */
// prettier-ignore
const RISING = {
  flag: ["false", "true"],
  price: ["-10", "-9.5", "-0.25", "0", "0.09", "0.1", "9.99", "10", "10.5", "100"].map((it) => `"${it}"`),
  at: ["new Date(-1)", "new Date(0)", "new Date(999)", "new Date(1e12)"],
  name: ['""', '"B"', '"a"', '"a b"', '"ab"', '"é"'],
  size: ["-(2n ** 100n)", "-1n", "9n", "10n", "2n ** 100n"],
};
const VALUES = Object.entries(RISING).map(([name, values]) => `const ${name}s = [${values}];`);

/**
 * A step of `run` names a key by the place of each member in `RISING`.
 *
 * @param {number} pageSize
 * @returns {string}
 */
const program = (pageSize) => `import { kind, schema, t } from "hopwire";
const Item = t.record({ value: t.i32, flag: t.bool, price: t.decimal, at: t.time, name: t.string, size: t.i128 });
const options = { pageSize: ${pageSize} };
const db = schema({ jar: kind({ sorted: t.sorted(Item, ["-price", "at", "-name", "size", "flag"], options), queue: t.queue(t.i32, options) }) });
${VALUES.join("\n")}
db.kinds.jar.create("open", {}, () => ({}));
const Step = t.record({ verb: t.string, key: t.array(t.i32), value: t.i32 });
db.kinds.jar.message("run", { args: { steps: t.array(Step) }, returns: t.array(t.array(t.i32)) }, ({ sorted, queue }, { steps }) =>
  steps.map(({ verb, key: [p, a, n, s, f], value }) => {
    const key = { price: prices[p]!, at: ats[a]!, name: names[n]!, size: sizes[s]!, flag: flags[f]! };
    const verbs: Record<string, () => ({ value: number } | number | undefined | void)[]> = {
      put: () => [sorted.get(key) ? sorted.update({ ...key, value }) : sorted.add({ ...key, value })],
      delete: () => [sorted.delete(key)],
      take: () => [sorted.shift()],
      ends: () => [sorted.first(), sorted.last(), queue.first(), queue.last()],
      from: () => sorted.from(key).take(5).toArray(),
      push: () => [queue.push(value)],
      shift: () => [queue.shift()],
      all: () => [...sorted, ...queue],
    };
    return verbs[verb]!().map((it) => (typeof it === "object" ? it.value : (it ?? -1)));
  }));`;

/**
 * Random transactions, each with the answer that plain arrays give. They grow the collections,
 * empty them, and grow them again.
 *
 * @param {number} seed
 * @param {number} count
 * @returns {{ lines: string[], sizes: number[] }}
 */
function transactions(seed, count) {
  let [state, values] = [seed, 0];
  const below = (bound) => {
    state = (Math.imul(state, 1_664_525) + 1_013_904_223) >>> 0;
    return Math.floor((state / 2 ** 32) * bound);
  };
  const rank = ([p = 9, a = 0, n = 5, s = 0, f = 0]) => Number([9 - p, a, 5 - n, s, f].join(""));
  const [sorted, queue, sizes] = [[], [], []];
  const answer = ({ verb, key, value }) => {
    const after = sorted.findIndex((item) => rank(item.key) >= rank(key));
    const at = after < 0 ? sorted.length : after;
    const isThere = at < sorted.length && rank(sorted[at].key) === rank(key);
    const verbs = {
      put: () => (sorted.splice(at, Number(isThere), { key, value }), [isThere ? value : -1]),
      delete: () => [sorted.splice(at, Number(isThere))[0]],
      take: () => [sorted.shift()],
      ends: () => [sorted[0], sorted.at(-1), queue[0], queue.at(-1)],
      from: () => sorted.slice(at, at + 5),
      push: () => (queue.push(value), [-1]),
      shift: () => [queue.shift()],
      all: () => [...sorted, ...queue],
    };
    return verbs[verb]().map((it) => it?.value ?? it ?? -1);
  };
  const lines = Array.from({ length: count }, (_, n) => {
    const isGrowing = n < count * 0.6 || n > count * 0.9;
    const usual = isGrowing ? "put put put put push push" : "delete delete take take shift shift";
    const verbs = `${usual} ${usual} ${usual} put push delete take shift ends from`.split(" ");
    const answers = [];
    const steps = Array.from({ length: 1 + below(isGrowing ? 36 : 90) }, (_, place) => {
      const verb = n % 25 === 24 && place === 0 ? "all" : verbs[below(verbs.length)];
      const known = verb === "delete" && below(4) > 0 && sorted[below(sorted.length)]?.key;
      const key = (known || [10, 4, 6, 5, 2].map(below)).slice(0, verb === "from" ? below(6) : 5);
      const step = { verb, key, value: values++ };
      answers.push(answer(step));
      return step;
    });
    sizes.push(sorted.length);
    return `send jar:a run steps=${JSON.stringify(steps)} => ${JSON.stringify(answers)}`;
  });
  return { lines, sizes };
}

for (const [pageSize, count] of [
  [2, 100],
  [3, 100],
  [32, 400],
]) {
  test(`with ${pageSize} items a page, collections answer as plain arrays do`, () => {
    const { lines, sizes } = transactions(pageSize, count);
    assert.ok(Math.max(...sizes) > pageSize * (pageSize + 1), "the tree never has three levels");
    assert.ok(sizes.slice(count / 2).includes(0), "it is never emptied");
    const steps = ["test they agree", "send jar:a open", ...lines].join("\n");
    passes({ "index.ts": program(pageSize), "tests/a.test": steps });
  });
}

test("collections follow the SDK's rules", () => {
  passes(join(SDK, "test/collections"));
});

test("a collection that cannot work fails to build, with the reason", () => {
  const head = `import { kind, schema, t as typed } from "hopwire";
    const t: any = typed, Item = t.record({ a: t.i32, b: t.optional(t.i32) });\n`;
  for (const [type, told] of [
    ['t.sorted(Item, ["c"])', "index.ts:3: TypeError: t.sorted cannot sort by c"],
    ['t.sorted(Item, ["-b"])', "cannot sort by b: it is optional"],
    ['t.sorted(Item, ["a", "-a"])', "twice"],
    ["t.sorted(Item, [])", "needs the members to sort by"],
    ['t.sorted(t.i32, ["a"])', "needs a t.record"],
    ["t.queue(Item, { pageSize: 1 })", "from 2 to 32"],
    ["t.queue(t.queue(Item))", "only a field of a kind can"],
    ["t.record({ inner: t.queue(Item) })", "inner cannot be a collection"],
    ["t.queue(t.tally)", "a tally can only be a field"],
  ]) {
    const source = `${head}schema({ jar: kind({ items: ${type} }) });`;
    const { status, printed } = hopwireTest({ "index.ts": source, "tests/a.test": "test it" });
    assert.ok(status === 1 && printed.includes(told), `${type}\n${printed}`);
  }
});
