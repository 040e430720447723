// A bank whose handlers do as they are told, so that only the VM keeps its money right.

import { kind, schema, send, t } from "hopwire";

const db = schema({
  account: kind({
    firm: t.owner,
    currency: t.enum("eur", "jpy").default("eur"),
    available: t.tally.conserved("money", { by: "currency" }),
    points: t.tally.conserved("points"),
    visits: t.tally,
  }),
  hold: kind({ held: t.sharedTally.conserved("money", { by: "unit" }), unit: t.string }),
});
const { account, hold } = db.kinds;

const currency = t.enum("eur", "jpy");
const opening = { firm: t.string, currency, available: t.i64.default(0n) };
account.create("open", { args: opening, issues: ["money"] }, (_, fields) => fields);
account.create("join", { from: "owner", args: opening }, (_, fields) => fields);

const amounts = { amount: t.i64, points: t.i64.default(0n) };
account.message("deposit", { args: amounts, issues: ["money"] }, (self, { amount, points }) => {
  self.available.add(amount);
  self.points.add(points);
});

const payment = { to: t.id("account"), amount: t.i64, fee: t.i64.default(0n) };
account.message("pay", { from: "owner", args: payment }, (self, { to, amount, fee }) => {
  self.available.add(-amount - fee);
  db.get(to).available.add(amount);
  self.visits.add(1n);
});

account.message("redenominate", { args: { currency }, issues: ["money"] }, (self, args) => {
  self.currency = args.currency;
});

const closing = { from: "owner", args: { to: t.optional(t.id("account")) } } as const;
account.message("close", closing, (self, { to }) => {
  if (to) {
    const left = self.available.value;
    self.available.add(-left);
    db.get(to).available.add(left);
  }
  db.destroy(self.id);
});

const mint = account.message("mint", { args: { amount: t.i64 }, posted: true }, (self, args) =>
  self.available.add(args.amount),
);
account.message("mintLater", { args: { amount: t.i64 }, issues: ["money"] }, (self, args) => {
  send(mint, self.id, args);
});

const release = hold.message("release", { args: payment, posted: true }, (self, { to, amount }) => {
  self.held.add(-amount);
  db.get(to).available.add(amount);
  db.destroy(self.id);
});
const later = { from: "owner", args: { ...payment, via: t.id("hold") } } as const;
account.message("payLater", later, (self, { to, amount, via }) => {
  self.available.add(-amount);
  db.create(via, { held: amount, unit: self.currency });
  send(release, via, { to, amount });
});
