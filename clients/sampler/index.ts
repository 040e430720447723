import { kind, post, refuse, schema, t } from "hopwire";

const Fill = t.record({ at: t.time, price: t.decimal.default("0.5") });
const Terms = t.record({
  side: t.enum("buy", "sell"),
  quantity: t.i32,
  fees: t.map(t.i128).default(new Map([["none", 0n]])),
  fills: t.array(Fill).default([{ at: new Date(0), price: "2" }]),
  dueAt: t.optional(t.time),
});

export const db = schema({
  deal: kind(
    {
      firm: t.owner,
      parties: t.readers.default([]),
      terms: Terms,
      isOpen: t.bool.default(true),
      paid: t.tally,
      room: t.sharedTally,
      replaces: t.optional(t.id("deal")),
    },
    { watched: true, statements: true },
  ),
  note: kind(
    { firm: t.owner, at: t.time },
    { indexes: { byTime: { on: ["firm", "at"] } }, watched: true },
  ),
  // Its names are keywords, are no identifiers, or are those that generated code would use itself.
  odd_one: kind({
    from: t.i64.default(2n ** 63n - 1n),
    str: t.string.default('"\\\n🏦'),
    "2-way": t.enum('"', "é").default("é"),
    aB: t.string.default("first"),
    a_b: t.string.default("second"),
    nothing: t.record({}).default({}),
  }),
  decimal: kind({}),
  customer: kind({ details: t.personal }),
  ladder: kind({
    fills: t.sorted(Fill, ["-price", "at"]),
    terms: t.queue(Terms).was("waiting"),
    sizes: t.queue(t.i64.default(1n)),
  }),
});
const { customer, deal, ladder, note, odd_one } = db.kinds;

export const strike = deal.create(
  "strike",
  { args: { firm: t.string, terms: Terms } },
  (_, given) => given,
);

export const pay = deal.message(
  "pay",
  { from: "owner", args: { amount: t.i64.default(1n) }, returns: Terms },
  (self, { amount }) => {
    post(self, "paid", amount, { ref: "é" });
    return self.terms;
  },
);

export const fillsSince = deal.query(
  "fillsSince",
  { from: "readers", args: { since: t.time }, returns: t.array(Fill) },
  ({ terms }, { since }) => {
    const fills = terms.fills.filter(({ at }) => at >= since);
    return fills.length > 0 ? fills : refuse("no_fills");
  },
);

export const write = note.create(
  "write",
  { args: { firm: t.string, at: t.time } },
  (_, given) => given,
);

const odd = { key: t.i32.default(1), at: t.i32.default(2), self: t.optional(t.i32) };
export const get = odd_one.create("get", {}, () => ({}));
export const list = odd_one.query(
  "list",
  { args: odd, returns: t.array(t.optional(t.i32)) },
  (_, given) => Object.values(given),
);

export const begin = ladder.create(
  "begin",
  { args: { fills: t.array(Fill) } },
  (_, given) => given,
);
export const best = ladder.query("best", { returns: t.array(Fill) }, ({ fills }) => [...fills]);

export const enrol = customer.create(
  "enrol",
  { args: { details: t.personal } },
  (_, given) => given,
);
