// What `t.retired` hides, what a new object stores in its place, and what cannot be retired.

import assert from "node:assert/strict";
import { test } from "node:test";
import { hopwireTest, passes } from "./programs.js";

const programOf = (fields, handler = "() => {}") => `import { kind, schema, t } from "hopwire";
  const { jar } = schema({ jar: kind({ ${fields} }) }).kinds;
  jar.create("open", {}, () => ({}) as never);
  jar.message("run", {}, ${handler});`;

test("a new object stores the default of a retired field, or else a blank of its type", () => {
  const stored = {
    "t.bool": "false",
    "t.i32": "0",
    "t.i64.default(7n)": "7",
    "t.i128": '"0"',
    "t.string": '""',
    "t.decimal": '"0"',
    "t.time": "1970-01-01",
    "t.id('jar')": "jar:retired",
    "t.personal": `personal:retired@retired/retired/${"0".repeat(64)}`,
    "t.enum('b', 'a')": "b",
    "t.optional(t.i32)": "null",
    "t.array(t.i32)": "[]",
    "t.map(t.i32)": "{}",
    "t.record({ a: t.i32, b: t.bool.default(true) })": '{"a":0,"b":true}',
  };
  const fields = Object.keys(stored).map((type, at) => `f${at}: t.retired(${type})`);
  const values = Object.values(stored).map((value, at) => `f${at}=${value}`);
  const printed = passes({
    "index.ts": programOf(fields.join(), "(self) => console.log(JSON.stringify(self))"),
    "tests/jar.test": `test it\nsend jar:a open\nsend jar:a run\nget jar:a => ${values.join(" ")}`,
  });
  assert.ok(printed.includes('| {"id":"jar:a"}'), printed);
});

test("no copy of an object carries the value of a retired field to another", () => {
  // No handler of this version can store the secret, so the test reaches it by its symbol.
  passes({
    "index.ts": `import { kind, schema, t } from "hopwire";
      const db = schema({ jar: kind({ name: t.string, old: t.retired(t.string) }) });
      db.kinds.jar.create("open", {}, (id) => ({ name: id }));
      db.kinds.jar.create("copy", {}, () => db.get("jar:a"));
      db.kinds.jar.message("share", {}, (self) => {
        Reflect.set(self, Object.getOwnPropertySymbols(self)[0]!, "secret");
        const { id: _, ...rest } = self;
        db.create("jar:spread", { ...self });
        db.create("jar:whole", self);
        Object.assign(db.get("jar:assigned"), rest);
      });`,
    "tests/jar.test": [
      "test it\nsend jar:a open\nsend jar:assigned open\nsend jar:a share\nsend jar:returned copy",
      "get jar:a => old=secret",
      ...["spread", "whole", "assigned", "returned"].map(
        (it) => `get jar:${it} => name=jar:a old=""`,
      ),
    ].join("\n"),
  });
});

for (const [program, complaint] of [
  [programOf("old: t.retired(t.string)", "(self) => void self.old"), "'old' does not exist"],
  [programOf("old: t.retired(t.tally as never)"), "cannot be retired"],
  [programOf("old: t.array(t.retired(t.i32) as never)"), "only a field of a kind can"],
  [
    programOf("unit: t.retired(t.string), cash: t.tally.conserved('money', { by: 'unit' })"),
    "by which it conserves",
  ],
]) {
  test(`the build says: ${complaint}`, () => {
    const { status, printed } = hopwireTest({ "index.ts": program });
    assert.ok(status !== 0 && printed.includes(complaint), printed);
  });
}
