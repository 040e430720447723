// Collections under any statements. The tests beside this say what each must do.

import * as hopwire from "hopwire";
import type {} from "./mistakes";

const { kind, schema, t } = hopwire;

const Order = t.record({
  id: t.string.default(""),
  price: t.i64,
  number: t.i32,
  memo: t.optional(t.string),
});
const Everything = t.record({
  flag: t.bool,
  small: t.i32,
  large: t.i64,
  huge: t.i128,
  text: t.string,
  amount: t.decimal,
  at: t.time,
  side: t.enum("buy", "sell"),
  book: t.id("book"),
  none: t.optional(t.i64),
  list: t.array(t.time),
  fees: t.map(t.i64),
  terms: t.record({ rate: t.decimal, days: t.i32.default(2) }),
});

const db = schema({
  book: kind({
    firm: t.owner,
    bids: t.sorted(Order, ["-price", "number"], { pageSize: 2 }),
    waiting: t.queue(t.string, { pageSize: 2 }),
    wide: t.sorted(Order, ["id"]),
    all: t.queue(Everything),
    plain: t.optional(Everything),
    paid: t.tally,
  }),
});
const { book } = db.kinds;

book.create("open", { args: { waiting: t.array(t.string).default([]) } }, (_, { waiting }) => ({
  firm: "acme",
  waiting,
}));

const sample = (): hopwire.Infer<typeof Everything> => ({
  flag: true,
  small: -(2 ** 31),
  large: 2n ** 63n - 1n,
  huge: -(2n ** 127n),
  text: 'é🏦"\n',
  amount: "-001.50",
  at: new Date("0001-01-01"),
  side: "sell",
  book: "book:~5-a@b",
  none: null,
  list: [new Date(5)],
  fees: new Map([["b", 1n]]).set("a", 2n).set("🏦", 3n).set("\uff21", 4n),
  terms: { rate: "0.00", days: 3 },
});

/** Runs statements that have the SDK, `db`, `self`, `sample` and `show`. */
function run(self: object, { js }: { js: string }): string {
  const show = (value: unknown): string =>
    JSON.stringify(value, (_, part) =>
      typeof part === "bigint" ? `${part}n` : part instanceof Map ? [...part] : part,
    );
  const scope = { ...hopwire, db, self, sample, show };
  return String(
    new Function(...Object.keys(scope), `"use strict"; ${js}`)(...Object.values(scope)),
  );
}

const statements = { args: { js: t.string }, returns: t.string };
book.query("ask", { from: "owner", ...statements }, run);
book.message("do", { from: "owner", ...statements }, run);

book.query("then", { args: { at: t.string }, returns: t.array(t.string) }, (self, { at }) => [
  ...(db.at(at, self.id)?.waiting ?? []),
]);

const ring = book.message("ring", { posted: true }, (self) => {
  for (const item of "uvwxyz") self.waiting.push(`${item}${self.paid.value}`);
  self.paid.add(1n);
});
book.message("ringTwice", {}, (self) => {
  hopwire.send(ring, self.id, {});
  hopwire.send(ring, self.id, {});
});
