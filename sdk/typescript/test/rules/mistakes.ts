// Typical mistakes. Each is a compile error, or else the directive above it would be one.

import { kind, now, schema, send, t } from "hopwire";

const db = schema({
  account: kind({ firm: t.owner, balance: t.tally }),
  order: kind({
    status: t.enum("open", "cancelled").default("open"),
    price: t.decimal,
    placed: t.time,
  }),
});
const { account, order } = db.kinds;
const expire = order.message("expire", { posted: true }, () => {});
const amend = order.message("amend", {}, () => {});

account.message("mistakes", { args: { order: t.id("order") } }, (self, args) => {
  // @ts-expect-error An amount is a bigint, and never a float.
  self.balance.add(10.5);
  // @ts-expect-error An order has no balance.
  db.get(args.order).balance.add(1n);
  // @ts-expect-error A status is misspelt.
  db.get(args.order).status = "canceled";
  // @ts-expect-error There is no such kind.
  db.get("trade:1");
  // @ts-expect-error A new object needs every field that has no default.
  db.create("order:1", { placed: now() });
  // @ts-expect-error A field is misspelt.
  db.create("order:1", { placed: now(), price: "1", state: "open" });
  // @ts-expect-error The past cannot be changed.
  db.at("", self.id)?.balance.add(1n);
  // @ts-expect-error The letter is addressed to the wrong kind.
  send(expire, self.id, {});
  // @ts-expect-error The message is not declared as `posted`.
  send(amend, args.order, {});
});

// @ts-expect-error A handler is synchronous.
account.message("later", {}, async (self) => self.balance.add(1n));

// @ts-expect-error The result is not of the declared type.
account.message("total", { returns: t.i64 }, (self) => Number(self.balance.value));

order.query("tidy", { returns: t.bool }, (self) => {
  // @ts-expect-error A query changes nothing.
  self.price = "0";
  return true;
});

// @ts-expect-error A query returns something.
order.query("mute", {}, () => {});

// @ts-expect-error No result is declared.
account.message("silent", {}, (self) => self.firm);

// @ts-expect-error A tally cannot be nested.
t.map(t.tally);

// @ts-expect-error Only a field can name the owner.
account.message("give", { args: { firm: t.owner } }, () => {});
