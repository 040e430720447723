// Desks post long lines of letters to shelves, which clients also trade on, with money that is always short.
import { caller, cancel, kind, now, refuse, schema, send, t } from "hopwire";

const db = schema({
  desk: kind({ unused: t.i32.default(0) }),
  shelf: kind({ turns: t.i32.default(0), received: t.tally }),
  pot: kind({ balance: t.tally }),
  slip: kind({ taken: t.i32 }),
  decree: kind({ edition: t.i32.default(0) }),
});
const { desk, shelf, pot, decree } = db.kinds;

desk.create("open", {}, () => ({}));
shelf.create("open", {}, () => ({}));
decree.create("open", {}, () => ({}));
pot.create("open", { args: { balance: t.i64 } }, (_, { balance }) => ({ balance }));

decree.message("amend", { returns: t.i32 }, (self) => ++self.edition);
desk.message("consult", { from: "members", returns: t.i32 }, () => db.get("decree:one").edition);

const payment = { from: t.id("pot"), to: t.id("pot") };
const pay = (from: `pot:${string}`, to: `pot:${string}`) => {
  if (db.get(from).balance.tryAdd(-7n, { min: 0n })) db.get(to).balance.add(7n);
};

shelf.message("trade", { args: { ...payment, slip: t.id("slip") } }, (self, { from, to, slip }) => {
  self.turns += 1;
  if (!db.find(slip)) db.create(slip, { taken: 1 });
  pay(from, to);
});

// Each answers with its poster's name.
const posted = { args: payment, posted: true, returns: t.string } as const;
const handlers = {
  // Nothing but their line orders these.
  add: shelf.message("add", posted, (self) => {
    self.received.add(1n);
    return caller().name;
  }),
  pay: shelf.message("pay", posted, (self, { from, to }) => {
    self.received.add(1n);
    pay(from, to);
    return caller().name;
  }),
  stamp: shelf.message("stamp", posted, (self) => {
    self.received.add(1n);
    if (now().getTime() > 0) self.turns += 1;
    return caller().name;
  }),
  balk: shelf.message("balk", posted, () => refuse("balked")),
};

const letter = t.record({ handler: t.enum("add", "pay", "stamp", "balk"), ...payment });

desk.message(
  "post",
  { from: "members", args: { shelf: t.id("shelf"), letters: t.array(letter) }, returns: t.array(t.id("letter")) },
  (_, { shelf, letters }) => letters.map(({ handler, ...args }) => send(handlers[handler], shelf, args)),
);

desk.message(
  "recall",
  { from: "members", args: { letter: t.id("letter") }, returns: t.bool },
  (_, { letter }) => cancel(letter),
);
