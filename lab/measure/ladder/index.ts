// The book that `lab/measure/books` changes. Its client numbers the orders.

import { kind, refuse, schema, t } from "hopwire";

const key = { price: t.i64, number: t.i32 };
const order = { ...key, firm: t.string, quantity: t.i64 };
const Order = t.record(order);

const { ladder } = schema({
  ladder: kind({ bids: t.sorted(Order, ["-price", "number"]), waiting: t.queue(Order) }),
}).kinds;

ladder.create("open", {}, () => ({}));

ladder.message("load", { args: { orders: t.array(Order) } }, (self, { orders }) => {
  for (const each of orders) {
    self.bids.add(each);
    self.waiting.push(each);
  }
});

ladder.message("add", { args: order }, (self, given) => self.bids.add(given));

ladder.message("cancel", { args: key }, (self, given) => {
  if (!self.bids.delete(given)) refuse("no_such_order");
});

ladder.message("take", { returns: t.i32 }, (self) => self.bids.shift()?.number ?? refuse("empty"));

ladder.message("turn", { args: order, returns: t.i32 }, (self, given) => {
  self.waiting.push(given);
  return self.waiting.shift()?.number ?? refuse("empty");
});

ladder.query("page", { args: key, returns: t.array(t.record(key)) }, (self, start) =>
  self.bids.from(start).take(2000).toArray(),
);
