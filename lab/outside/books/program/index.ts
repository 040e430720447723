// Money in two currencies, with statements, a job and calls to a bank.
import { call, endpoint, kind, post, refuse, schema, t } from "hopwire";

const db = schema({
  wallet: kind(
    { firm: t.owner, currency: t.string, balance: t.tally.conserved("money", { by: "currency" }), fees: t.tally },
    { statements: true, watched: true },
  ),
  bond: kind({ worth: t.tally, visits: t.tally, accrued: t.tally }),
  payout: kind({ state: t.string, endings: t.i32 }),
});
const { wallet, bond, payout } = db.kinds;

const opening = { firm: t.string, currency: t.string, balance: t.i64 };
wallet.create("open", { args: opening, issues: ["money"] }, (_, given) => given);

// A leg that keeps a `skim`, or pays into another currency, would make or destroy money.
const Leg = t.record({ to: t.id("wallet"), amount: t.i64, skim: t.i64, ref: t.string });
wallet.message("pay", { from: "owner", args: { legs: t.array(Leg) } }, (self, { legs }) => {
  for (const { to, amount, skim, ref } of legs) {
    if (!post(self, "balance", -amount, { counterparty: to, ref, min: 0n })) refuse("short");
    post(db.get(to), "balance", amount - skim, { counterparty: self.id, ref });
  }
  self.fees.add(1n);
});

bond.create("issue", {}, () => ({}));
bond.message("raise", { args: { amount: t.i64 } }, (self, { amount }) => self.worth.add(amount));
bond.message("redeem", {}, (self) => db.destroy(self.id));

// The mark differs from run to run, and shows in each entry which run has made it.
bond.job("accrue", { args: { mark: t.i64 } }, (self, { mark }, run) => {
  self.visits.add(mark);
  self.accrued.add(run.atCut().worth.value);
});

const bank = endpoint("bank", {
  args: t.record({ amount: t.i64 }),
  returns: t.record({ paid: t.bool }),
  giveUpAfter: "24h",
});

const ended = payout.message("ended", { posted: true, args: bank.reply }, (self, { answer }) => {
  self.state = !answer ? "unknown" : answer.paid ? "paid" : "declined";
  self.endings += 1;
});

wallet.message(
  "withdraw",
  { from: "owner", args: { payout: t.id("payout"), amount: t.i64 } },
  (_, { payout: id, amount }) => {
    db.create(id, { state: "sent", endings: 0 });
    call(bank, { amount }, { key: id, then: ended, on: id });
    if (amount > 90n) refuse("too_much");
  },
);
