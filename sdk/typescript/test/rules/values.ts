import { kind, schema, t } from "hopwire";

const Money = t.record({ currency: t.enum("USD", "EUR"), amount: t.i64.default(7n) });
const fields = {
  flag: t.bool.default(true),
  small: t.i32.default(-1),
  large: t.i64.default(-(2n ** 63n)),
  huge: t.i128.default(2n ** 127n - 1n),
  text: t.string.default("Zürich \u{1F3E6}"),
  price: t.decimal.default("1.50"),
  at: t.time.default(new Date(-1)),
  next: t.optional(t.id("bag")),
  due: t.optional(Money),
  legs: t.array(Money).default([{ currency: "EUR" }]),
  rates: t.map(t.array(t.optional(t.time))).default(new Map([["a", [null, new Date(0)]]])),
};

const db = schema({ bag: kind(fields) });
const { bag } = db.kinds;

bag.create("fill", { args: fields }, (_id, given) => given);

bag.message("show", { returns: t.record(fields) }, (self) => self);

bag.message("change", {}, (self) => {
  self.huge = -self.huge - 1n;
  self.at.setUTCFullYear(2027);
  self.legs[0].amount++;
  self.legs.push({ currency: "USD", amount: 1n });
  self.rates.set("\u{1F3E6}", []).set("\uFFFF", []).set("", []).delete("a");
  self.next = self.id;
});

/** Gives a field what the compiler would not let through. */
bag.message("force", { args: { field: t.string, to: t.string } }, (self, { field, to }) => {
  Object.assign(self, { [field]: new Function(`return ${to}`)() });
});
