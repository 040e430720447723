// What a collection takes as an item, how it changes one, and how it keeps long ones apart.

import { test } from "node:test";
import { passes } from "./programs.js";

const HEAD = 'import { kind, schema, t } from "hopwire";';
const reference = (person, label, hash = "0a".repeat(32)) =>
  `"personal:${person}/${label}/${hash}"`;

/** For each type, the values that fit it, and then those that do not. */
// prettier-ignore
const VALUES = {
  "t.personal": [
    [reference("k_1@a.b", "x-1."), reference(`${"k".repeat(64)}@a`, "x")],
    ['"personal:Erika Mustermann"', '""', "1", reference("k", "x"), reference("k@a@b", "x"),
      reference("é@a", "x"), reference(`${"k".repeat(65)}@a`, "x"), reference("k@a", ".x"),
      reference("k@a", "x/y"), reference("k@a", "x", "0A".repeat(32)), reference("k@a", "x", "0a"),
      `${reference("k@a", "x")} + "\\n"`],
  ],
  "t.optional(t.array(t.personal))": [["null", "[]"], ['["Erika Mustermann"]']],
  "t.map(t.map(t.bool))": [
    ['new Map([["$serde_json:", new Map([["", true]])]])'],
    ['new Map([["$serde_json::x", new Map()]])', 'new Map([["", new Map([["$serde_json::", true]])]])',
      "new Map([[1, new Map()]])", "{}"],
  ],
  't.id("jar")': [
    ['"jar:a@b"', '"jar:~1-a"', `"jar:${"a".repeat(128)}"`],
    ['"jar:"', '"lid:a"', '"jar:a b"', '"jar:~a"', '"jar:~1-"', `"jar:${"a".repeat(129)}"`, '"jar:a\\n"'],
  ],
  "t.i32": [["-(2 ** 31)"], ["2 ** 31", "0.5", "1n"]],
  "t.i64": [["2n ** 63n - 1n"], ["2n ** 63n", "1"]],
  "t.i128": [["-(2n ** 127n)"], ["2n ** 127n"]],
  "t.decimal": [['"-01.50"'], ['"1."', '"1e3"', `"${"9".repeat(39)}"`]],
  "t.time": [["new Date(253402300799999)"], ["new Date(253402300800000)", "new Date(NaN)"]],
  "t.string": [['"😀"'], ['"😀"[0]']],
  't.enum("a")': [['"a"'], ['"b"']],
};

test("an item takes exactly the values that a field of its type takes", () => {
  const types = Object.keys(VALUES);
  const fields = types.map(
    (it, at) => `field${at}: t.array(${it}).default([]), item${at}: t.queue(${it})`,
  );
  const values = types.map((type) => `[${VALUES[type].flat()}]`);
  const steps = types.flatMap((type, at) =>
    VALUES[type].flat().flatMap((value, place) => {
      const verdict = VALUES[type][0].includes(value) ? "" : "=> refused trapped";
      return ["field", "item"].map(
        (to) => `send jar:a put to=${to}${at} at=${at} place=${place} ${verdict}`,
      );
    }),
  );
  passes({
    "index.ts": `${HEAD}
      const { jar } = schema({ jar: kind({ ${fields} }) }).kinds;
      jar.create("open", {}, () => ({}));
      jar.message("put", { args: { to: t.string, at: t.i32, place: t.i32 } }, (self: any, it) =>
        void self[it.to].push(([${values}] as any)[it.at][it.place]));`,
    "tests/a.test": ["test they agree", "send jar:a open", ...steps].join("\n"),
  });
});

test("updateFirst keeps the members of an optional record that it is not given", () => {
  passes({
    "index.ts": `${HEAD}
      const Payment = t.optional(t.record({ amount: t.i32.default(0), payee: t.optional(t.string) }));
      const { jar } = schema({ jar: kind({ waiting: t.queue(Payment) }) }).kinds;
      jar.create("open", {}, () => ({ waiting: [{ amount: 500, payee: "bolt" }] }));
      jar.message("change", { args: { to: t.string }, returns: Payment }, (self, { to }) =>
        self.waiting.updateFirst(JSON.parse(to)));`,
    "tests/a.test": `test it
      send jar:a open
      send jar:a change to="{}" => {"amount":500,"payee":"bolt"}
      send jar:a change to="{\\"payee\\":null}" => {"amount":500,"payee":null}
      send jar:a change to="{\\"payer\\":null}" => refused trapped
      send jar:a change to="null" => null
      send jar:a change to="{\\"payee\\":\\"cork\\"}" => {"amount":0,"payee":"cork"}`,
  });
});

test("long items cannot be gathered in one page", () => {
  const steps = [];
  // A long item halves the first page, and the short ones then fill it up again.
  for (let [turn, price] = [0, 1_000_000]; turn < 20; turn++) {
    for (let left = turn ? 15 : 31; left > 0; left--) steps.push([price--, 1]);
    steps.push([1000 - turn, 16_370]);
  }
  const sends = steps.map(([price, length]) => `send jar:a add price=${price} length=${length}`);
  passes({
    "index.ts": `${HEAD}
      const asks = t.sorted(t.record({ price: t.i32, note: t.string }), ["price"]);
      const { jar } = schema({ jar: kind({ asks }) }).kinds;
      jar.create("open", {}, () => ({}));
      jar.message("add", { args: { price: t.i32, length: t.i32 } }, (self, { price, length }) =>
        self.asks.add({ price, note: "x".repeat(length) }));
      jar.query("count", { returns: t.i32 }, (self) => [...self.asks].length);`,
    "tests/a.test": [
      "test it",
      "send jar:a open",
      ...sends,
      `query jar:a count => ${steps.length}`,
    ].join("\n"),
  });
});
