// Boxes that write to each other, for timing letters and timers.
import { kind, now, refuse, schema, send, sendAt, t } from "hopwire";

export const db = schema({
  box: kind({ next: t.i32.default(0), received: t.tally }),
  slip: kind({ number: t.i32 }),
});
const { box } = db.kinds;

box.create("open", {}, () => ({}));

const numbered = { args: { number: t.i32 }, posted: true } as const;
const handlers = {
  add: box.message("add", numbered, (self) => {
    self.received.add(1n);
  }),
  rewrite: box.message("rewrite", numbered, (self) => {
    self.next += 1;
    self.received.add(1n);
  }),
  // It creates an object whose name depends on all the letters before it.
  file: box.message("file", numbered, (self, { number }) => {
    if (number !== self.next) refuse("out_of_order");
    db.create(`slip:${self.id.slice("box:".length)}-${self.next++}`, { number });
    self.received.add(1n);
  }),
  stamp: box.message("stamp", numbered, (self) => {
    if (now().getTime() > 0) self.next += 1;
    self.received.add(1n);
  }),
};

const post = {
  to: t.array(t.id("box")),
  handler: t.enum("add", "rewrite", "file", "stamp"),
  first: t.i32,
  at: t.optional(t.time),
};

box.message("post", { args: post }, (_, { to, handler, first, at }) => {
  for (const [place, target] of to.entries()) {
    const args = { number: first + place };
    if (at === null) send(handlers[handler], target, args);
    else sendAt(at, handlers[handler], target, args);
  }
});

box.message("visit", { args: { prefix: t.string, count: t.i32 } }, (_, { prefix, count }) => {
  for (let number = 0; number < count; number++) db.get(`box:${prefix}${number}`).received.add(1n);
});
