import { type Id, homeOf, refuse, t } from "hopwire";
import { type Account, type Custodian, type Escrow, type Firm, type Rulebook, db } from "./db";
import { tryReceive } from "./escrows";
import { debit, requireAtMost, requireNotNegative, requireUnfrozen, tradeValue } from "./rules";

const { account } = db.kinds;

const ESCROWS_PER_TRADE_MAX = 4;
const CUSTODIANS_PER_TRADE_MAX = 32;
const BOOKS_PER_TRADE_MAX = 32;
const CUSTODY_DEPTH_MAX = 16;

const venues = {
  custodians: t.array(t.id("custodian")).default([]),
  escrows: t.array(t.id("escrow")).default([]),
  books: t.array(t.id("book")).default([]),
};
const offer = {
  order: t.id("order"),
  quantity: t.i64,
  price: t.i64,
  broker: t.id("account"),
  ...venues,
  sharedLevies: t.i32.default(0),
};
const purchase = { order: t.id("order"), ...venues };

/** Offers securities for sale. The new order holds them until it is bought or cancelled. */
account.message("offer", { from: "owner", args: offer }, (self, args) => {
  const { order, quantity, price, sharedLevies } = args;
  requireUnfrozen(self);
  requireNotNegative(sharedLevies, "sharedLevies");
  const value = tradeValue(quantity, price);
  const levy = fee(value, rulesOf(self).levyBasisPoints);
  if (homeOf(order) !== self.firm) refuse("forbidden", `name the order something@${self.firm}`);
  db.create(order, { seller: self.id, quantity, price, firm: self.firm, sharedLevies });

  const broker = db.get(args.broker);
  if (broker.frozen) refuse("broker_frozen", "the broker's account is frozen");
  const commission = fee(value, rulesOf(broker).commissionBasisPoints);

  requireCustody(args.custodians);
  const guarantors = findGuarantors(args.escrows);
  register(self, args.books, price);
  debit(self, commission + levy * BigInt(guarantors.length));
  if (!self.position.tryAdd(-quantity, { min: 0n })) {
    refuse("insufficient_position", "the account holds fewer securities than it offers");
  }
  broker.balance.add(commission);
  payGuarantors(guarantors, levy);
});

/** Delivery versus payment: the order's securities come here as its price goes to the seller. */
account.message("buy", { from: "owner", args: purchase }, (self, args) => {
  requireUnfrozen(self);
  const ownRules = rulesOf(self);

  const order = db.get(args.order);
  const seller = db.get(order.seller!);
  if (seller.frozen) refuse("seller_frozen", "the seller's account is frozen");
  if (seller.instrument !== self.instrument) {
    refuse("wrong_instrument", `the order is for ${seller.instrument}`);
  }
  const value = tradeValue(order.quantity, order.price);
  const sellerLevy = fee(value, rulesOf(seller).levyBasisPoints);
  const levies = fee(value, ownRules.levyBasisPoints) + sellerLevy;

  requireCustody(args.custodians);
  const guarantors = findGuarantors(args.escrows);
  register(self, args.books, order.price);
  const proceeds = value - sellerLevy * BigInt(Math.min(guarantors.length, order.sharedLevies));
  debit(self, proceeds + levies * BigInt(guarantors.length));
  seller.balance.add(proceeds);
  self.position.add(order.quantity);
  db.destroy(order.id);
  payGuarantors(guarantors, levies);
});

/** Takes back the securities of an order that nobody has bought. */
account.message("cancel", { from: "owner", args: { order: t.id("order") } }, (self, args) => {
  requireUnfrozen(self);
  const order = db.get(args.order);
  if (order.seller !== self.id) refuse("not_seller", "another account placed this order");
  self.position.add(order.quantity);
  db.destroy(order.id);
});

function fee(value: bigint, basisPoints: bigint): bigint {
  return (value * basisPoints) / 10_000n;
}

function memberInGoodStanding(name: string): Firm {
  const firm = db.get(`firm:${name}@${name}`);
  if (firm.suspended) refuse("firm_suspended", `${name} is suspended`);
  return firm;
}

function rulesOf({ firm }: Account): Rulebook {
  if (firm === "") refuse("no_firm", "only the accounts of a member firm can trade");
  const rules = db.get(memberInGoodStanding(firm).rulebook!);
  if (rules.halted) refuse("halted", "trading is halted");
  return rules;
}

function register(trader: Account, books: Id<"book">[], price: bigint): void {
  requireAtMost(BOOKS_PER_TRADE_MAX, books.length, "too_many_books");
  for (const id of books) {
    const book = db.get(id);
    book.lastPrice = price;
    trader.lastTicket = ++book.tickets;
  }
}

/** Follows each custodian to the top of its chain. None on the way may be suspended. */
function requireCustody(custodians: Id<"custodian">[]): void {
  requireAtMost(CUSTODIANS_PER_TRADE_MAX, custodians.length, "too_many_custodians");
  for (const first of custodians) {
    let link: Id<"custodian"> | null = first;
    for (let depth = 0; link; depth++) {
      if (depth === CUSTODY_DEPTH_MAX) refuse("custody_too_deep", "the chain may be a loop");
      const custodian: Custodian = db.get(link);
      if (custodian.suspended) refuse("custodian_suspended", `${link} is suspended`);
      link = custodian.parent;
    }
  }
}

function findGuarantors(escrows: Id<"escrow">[]): Escrow[] {
  requireAtMost(ESCROWS_PER_TRADE_MAX, escrows.length, "too_many_escrows");
  return escrows.map((id) => {
    const escrow = db.get(id);
    if (escrow.firm !== "") memberInGoodStanding(escrow.firm);
    return escrow;
  });
}

/** It must come last, try every escrow, and not say which is full, or it would give a balance away. */
function payGuarantors(guarantors: Escrow[], levy: bigint): void {
  let allFit = true;
  for (const escrow of guarantors) if (!tryReceive(escrow, levy)) allFit = false;
  if (!allFit) refuse("escrow_full", "this exceeds its cap");
}
