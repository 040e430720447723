// Objects that keep changing hands, so that what each member may see depends on the cut.
import { kind, now, refuse, schema, send, t } from "hopwire";

const terms = { parties: t.array(t.string), rank: t.i32, status: t.enum("open", "shut") };

const db = schema({
  purse: kind(
    { firm: t.owner, balance: t.tally },
    { indexes: { byFirm: { on: ["firm"] } }, watched: true },
  ),
  deal: kind(
    { ...terms, parties: t.readers },
    { indexes: { open: { on: ["parties", "rank"], only: { status: "open" } } }, watched: true },
  ),
  hatch: kind({ shut: t.bool, taken: t.i32, last: t.string }),
});
const { purse, deal, hatch } = db.kinds;

purse.create("open", { args: { firm: t.string } }, (_, { firm }) => ({ firm }));

purse.message(
  "pay",
  { from: "owner", args: { to: t.id("purse"), amount: t.i64 } },
  (self, { to, amount }) => {
    if (!self.balance.tryAdd(-amount, { min: -1000n })) refuse("insufficient_funds");
    db.get(to).balance.add(amount);
  },
);

purse.message("give", { from: "owner", args: { firm: t.string } }, (self, { firm }) => {
  self.firm = firm;
});

purse.message(
  "book",
  { from: "owner", args: { deals: t.array(t.id("deal")), ...terms } },
  (_, { deals, ...fields }) => {
    for (const id of deals) {
      const booked = db.find(id);
      if (booked) Object.assign(booked, fields);
      else db.create(id, fields);
    }
  },
);

purse.message("drop", { from: "owner", args: { deal: t.id("deal") } }, (_, { deal }) => {
  db.destroy(deal);
});

purse.query(
  "balances",
  {
    from: "owner",
    args: { purses: t.array(t.id("purse")), since: t.time },
    returns: t.record({ latest: t.array(t.i64), earlier: t.array(t.i64), now: t.time }),
  },
  (_, { purses, since }) => ({
    latest: purses.map((id) => db.get(id).balance.value),
    earlier: purses.map((id) => db.at(since, id)?.balance.value ?? 0n),
    now: now(),
  }),
);

deal.query("rank", { from: "readers", returns: t.i32 }, (self) => self.rank);

hatch.create("open", {}, () => ({ shut: false, taken: 0, last: "" }));

hatch.message("set", { args: { shut: t.bool } }, (self, { shut }) => {
  self.shut = shut;
});

// So few tries that some letters run out of them, and are left to an operator.
const take = hatch.message(
  "take",
  { posted: { retry: { every: "1s", times: 2 } }, args: { tag: t.string } },
  (self, { tag }) => {
    if (self.shut) refuse("shut");
    self.taken += 1;
    self.last = tag;
  },
);

purse.message(
  "post",
  { from: "owner", args: { to: t.id("hatch"), tag: t.string } },
  (_, { to, tag }) => {
    send(take, to, { tag });
  },
);
