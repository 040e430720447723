// Typical mistakes. Each is a compile error, or else the directive above it would be one.

import { kind, schema, t } from "hopwire";

const Order = t.record({ price: t.i64, number: t.i32, left: t.i64, tags: t.array(t.string) });
const db = schema({
  book: kind({ bids: t.sorted(Order, ["-price", "number"]), waiting: t.queue(t.id("book")) }),
});

db.kinds.book.message("mistakes", {}, (self) => {
  // @ts-expect-error An item is a copy, so this would change nothing.
  self.bids.first()!.left -= 1n;
  // @ts-expect-error Nor would this.
  self.bids.first()!.tags.push("");
  // @ts-expect-error The key has two members.
  self.bids.delete({ price: 1n });
  // @ts-expect-error A member is missing.
  self.bids.add({ price: 1n, number: 1 });
  // @ts-expect-error A collection cannot be assigned.
  self.bids = db.get("book:other").bids;
  // @ts-expect-error Nor can it be given to a new object.
  db.create("book:copy", { bids: self.bids });
  // @ts-expect-error The past cannot be changed.
  db.at("", self.id)?.waiting.push(self.id);
});

db.kinds.book.query("peek", { returns: t.array(Order) }, (self) => {
  // @ts-expect-error A query changes nothing.
  self.bids.shift();
  return self.bids.from({ price: 5n }).take(10).toArray();
});

// @ts-expect-error There is no such member.
t.sorted(Order, ["prize"]);
// @ts-expect-error An array has no order.
t.sorted(Order, ["tags"]);
// @ts-expect-error A collection can only be a field.
t.array(t.queue(t.i32));
