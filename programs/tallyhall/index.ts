// Tallyhall, a clearing network. Member firms keep accounts of cash and securities, pay each
// other, and trade by delivery versus payment.
//
// Cash and securities enter only when the operator opens something that holds them. Every other
// message moves them: what it takes from one tally it adds to another. For cash, the VM sees to that.
//
// A firm's objects are named `something@firm`, so they share a controller. Handlers read all they
// need of one firm before they turn to the next, and so visit each controller once.
//
// A member may send only what is marked "owner", and only to its own objects. It can give to
// another firm, and take nothing that the other has not offered.
//
// A refusal costs its sender nothing, so none may say more of another firm than it has to. That
// includes `out_of_fuel`, which a sender could place just after a secret has decided something.
// So whatever a member sends, its handler ends far within the limits of a transaction.

/** Bounds a trade's value, so that fees on it cannot overflow. */
const TRADE_VALUE_MAX: i64 = 1_000_000_000_000_000;
const BASIS_POINTS_MAX: i64 = 1_000;
const ESCROWS_PER_TRADE_MAX = 4;
const CUSTODIANS_PER_TRADE_MAX = 32;
const BOOKS_PER_TRADE_MAX = 32;
const CUSTODY_DEPTH_MAX = 16;
const USERS_PER_ESCROW_MAX = 256;
const BULK_MAX = 500;

/** Cash, and a position in one instrument. */
@object class Account {
  /** Who may see it and move its money, besides the operator. */
  @owner firm: string = "";
  instrument: string = "";
  frozen: bool = false;
  /** How far below zero the balance may go. */
  creditLimit: i64 = 0;
  /** The latest ticket that a book gave it. */
  lastTicket: i64 = 0;
  @conserved("money") balance: Tally = new Tally();
  position: Tally = new Tally();

  @create @issues("money") open(
    balance: i64,
    firm: string = "",
    creditLimit: i64 = 0,
    instrument: string = "",
    position: i64 = 0,
  ): void {
    requireNotNegative(balance, "balance");
    requireNotNegative(creditLimit, "creditLimit");
    requireNotNegative(position, "position");
    this.firm = firm;
    this.creditLimit = creditLimit;
    this.instrument = instrument;
    this.balance.add(balance);
    this.position.add(position);
  }

  @message("owner") pay(to: Ref<Account>, amount: i64): void {
    this.requireUnfrozen();
    requirePositive(amount, "amount");
    const payee = to.get(); // the running program hops to the payee's controller
    if (payee.frozen) refuse("payee_frozen", "the payee's account is frozen");
    this.debit(amount);
    payee.balance.add(amount);
  }

  /** The exact balance. Unlike a payment, this conflicts with everything that moves it. */
  @message("owner") statement(): i64 {
    return this.balance.value;
  }

  @message freeze(frozen: bool = true): void {
    this.frozen = frozen;
  }

  @message setCreditLimit(creditLimit: i64): void {
    requireNotNegative(creditLimit, "creditLimit");
    this.creditLimit = creditLimit;
  }

  @message("owner") deposit(escrow: Ref<Escrow>, amount: i64): void {
    this.requireUnfrozen();
    requirePositive(amount, "amount");
    this.debit(amount);
    escrow.get().receive(amount);
  }

  /**
   * Nets accounts against this one: each is brought to `keep`, by taking its surplus or making up
   * its shortfall. Returns what this account gained.
   */
  @message("owner") sweep(accounts: Ref<Account>[], keep: i64 = 0): i64 {
    this.requireUnfrozen();
    requireNotNegative(keep, "keep");
    let net: i64 = 0;
    const swept = new Set<Ref<Account>>();
    for (let i = 0; i < accounts.length; i++) {
      // Repeating an account would do nothing but use up fuel.
      if (swept.has(accounts[i])) continue;
      swept.add(accounts[i]);
      const account = ownAccount(accounts[i]);
      if (account == this) refuse("same_account", "an account cannot be swept into itself");
      account.requireUnfrozen();
      const surplus = checkedSum(account.balance.value, -keep);
      account.balance.add(-surplus);
      net = checkedSum(net, surplus);
    }
    if (net < 0) this.debit(-net);
    else this.balance.add(net);
    return net;
  }

  /**
   * Offers securities for sale. The new order holds them until it is bought or cancelled. The
   * broker earns a commission, and each escrow that guarantees the offer earns a levy. Give the order
   * a dated id, `order:~MILLISECONDS-name@firm`, so that it can be forgotten once it is gone.
   *
   * The buyer chooses the guarantors of the purchase, and could choose its own. So the seller pays
   * its levy to no more of them than `sharedLevies`.
   */
  @message("owner") offer(
    order: Ref<Order>,
    quantity: i64,
    price: i64,
    broker: Ref<Account>,
    custodians: Ref<Custodian>[] = [],
    escrows: Ref<Escrow>[] = [],
    books: Ref<Book>[] = [],
    sharedLevies: i32 = 0,
  ): void {
    this.requireUnfrozen();
    requireNotNegative(sharedLevies, "sharedLevies");
    const value = tradeValue(quantity, price);
    const levy = this.rules().levyOn(value);
    if (order.home != this.firm) refuse("forbidden", "name the order something@" + this.firm);
    order.create().hold(Ref.to<Account>(this), this.firm, quantity, price, sharedLevies);

    const agent = broker.get();
    if (agent.frozen) refuse("broker_frozen", "the broker's account is frozen");
    const commission = agent.rules().commissionOn(value);

    requireCustody(custodians);
    const guarantors = findGuarantors(escrows);
    this.register(books, price);
    this.debit(commission + levy * guarantors.length);
    if (!this.position.tryAdd(-quantity, 0)) {
      refuse("insufficient_position", "the account holds fewer securities than it offers");
    }
    agent.balance.add(commission);
    payGuarantors(guarantors, levy);
  }

  /**
   * Delivery versus payment: the order's securities come here as its price goes to the seller.
   * Each escrow that guarantees the trade earns both sides' levies. The buyer pays those of the
   * seller's that the order does not share.
   */
  @message("owner") buy(
    order: Ref<Order>,
    custodians: Ref<Custodian>[] = [],
    escrows: Ref<Escrow>[] = [],
    books: Ref<Book>[] = [],
  ): void {
    this.requireUnfrozen();
    const ownRules = this.rules();

    const offered = order.get();
    const seller = offered.seller.get();
    if (seller.frozen) refuse("seller_frozen", "the seller's account is frozen");
    if (seller.instrument != this.instrument) {
      refuse("wrong_instrument", "the order is for " + seller.instrument);
    }
    const value = tradeValue(offered.quantity, offered.price);
    const buyerLevy = ownRules.levyOn(value);
    const sellerLevy = seller.rules().levyOn(value);

    requireCustody(custodians);
    const guarantors = findGuarantors(escrows);
    this.register(books, offered.price);
    const proceeds = value - sellerLevy * min(guarantors.length, offered.sharedLevies);
    this.debit(proceeds + (buyerLevy + sellerLevy) * guarantors.length);
    seller.balance.add(proceeds);
    this.position.add(offered.quantity);
    order.destroy();
    payGuarantors(guarantors, buyerLevy + sellerLevy);
  }

  /** Takes back the securities of an order that nobody has bought. */
  @message("owner") cancel(order: Ref<Order>): void {
    this.requireUnfrozen();
    const offered = order.get();
    if (offered.seller != Ref.to<Account>(this)) {
      refuse("not_seller", "another account placed this order");
    }
    this.position.add(offered.quantity);
    order.destroy();
  }

  requireUnfrozen(): void {
    if (this.frozen) refuse("frozen", "the account is frozen");
  }

  debit(amount: i64): void {
    if (!this.balance.tryAdd(-amount, -this.creditLimit)) {
      refuse("insufficient_funds", "the balance and credit limit do not cover this");
    }
  }

  /** The rules that this account trades under. Its firm must be a member in good standing. */
  rules(): Rulebook {
    if (this.firm == "") refuse("no_firm", "only the accounts of a member firm can trade");
    const rules = memberInGoodStanding(this.firm).rulebook.get();
    if (rules.halted) refuse("halted", "trading is halted");
    return rules;
  }

  register(books: Ref<Book>[], price: i64): void {
    requireAtMost(BOOKS_PER_TRADE_MAX, books.length, "too_many_books");
    for (let i = 0; i < books.length; i++) this.lastTicket = books[i].get().record(price);
  }
}

/** An offer to sell, holding the securities on offer. */
@object class Order {
  seller: Ref<Account>;
  quantity: i64 = 0;
  /** For one unit. */
  price: i64 = 0;
  @owner firm: string = "";
  /** How many of the buyer's guarantors the seller will pay a levy to. */
  sharedLevies: i32 = 0;

  hold(seller: Ref<Account>, firm: string, quantity: i64, price: i64, sharedLevies: i32): void {
    this.seller = seller;
    this.firm = firm;
    this.sharedLevies = sharedLevies;
    this.quantity = quantity;
    this.price = price;
  }
}

/**
 * Money that a firm holds for others, up to a cap. A firm that may pay into it can also find out how
 * much room is left, so its owner says which may.
 */
@object class Escrow {
  @owner firm: string = "";
  cap: i64 = 0;
  @shared @conserved("money") balance: Tally = new Tally();
  /** Whether every firm may use it. They may also if it belongs to no firm. */
  openToAll: bool = false;
  /** The firms that may use it, besides its own. */
  users: string[] = [];

  @create("owner") open(cap: i64, firm: string = "", users: string[] = [], openToAll: bool = false): void {
    if (!actsFor(firm)) refuse("forbidden", "give your own name as the firm");
    requirePositive(cap, "cap");
    this.firm = firm;
    this.cap = cap;
    this.admit(users, openToAll);
  }

  /** Says which firms may use it from now on, in place of those before. */
  @message("owner") admit(users: string[] = [], openToAll: bool = false): void {
    requireAtMost(USERS_PER_ESCROW_MAX, users.length, "too_many_users");
    this.users = users;
    this.openToAll = openToAll;
  }

  @message("owner") release(to: Ref<Account>, amount: i64): void {
    requirePositive(amount, "amount");
    if (!this.balance.tryAdd(-amount, 0)) refuse("insufficient_funds", "the escrow holds less");
    const payee = to.get();
    if (payee.frozen) refuse("payee_frozen", "the payee's account is frozen");
    payee.balance.add(amount);
  }

  /** The exact balance. */
  @message("owner") statement(): i64 {
    return this.balance.value;
  }

  /** Sets the time at which it expires, in milliseconds since 1970, in place of any set before. */
  @message("owner") expireAt(time: i64, refundTo: Ref<Account>): Timer {
    if (!refundTo.exists()) refuse("not_found", "there is no " + refundTo.id);
    const known = this.term().find();
    const term = known ? known : this.term().create();
    term.firm = this.firm;
    term.timer.cancel();
    term.timer = sendAt(Ref.to(this), time).expire(refundTo);
    return term.timer;
  }

  /** Calls off its expiry, and says whether there was one. */
  @message("owner") keep(): bool {
    const term = this.term().find();
    return term ? term.timer.cancel() : false;
  }

  /** Refunds all that it holds, and ends it. */
  @message expire(refundTo: Ref<Account>): void {
    const payee = refundTo.get();
    if (payee.frozen) refuse("payee_frozen", "the payee's account is frozen");
    const held = this.balance.value;
    this.balance.add(-held);
    payee.balance.add(held);
    this.keep();
    if (this.term().exists()) this.term().destroy();
    Ref.to(this).destroy();
  }

  term(): Ref<Term> {
    return Ref.named<Term>(Ref.to(this).id.substring("escrow:".length));
  }

  receive(amount: i64): void {
    if (!this.tryReceive(amount)) refuse("escrow_full", "this exceeds its cap");
  }

  tryReceive(amount: i64): bool {
    const mayUse = this.openToAll || this.firm == "" || actsFor(this.firm) || this.users.includes(caller().name);
    if (!mayUse) refuse("forbidden", "the escrow's owner has not said that your firm may use it");
    return this.balance.tryAdd(amount, 0, this.cap);
  }
}

/** The expiry of the escrow of the same name. It is kept apart, since every trade reads an escrow. */
@object class Term {
  @owner firm: string = "";
  timer: Timer;
}

/** Numbers the offers and trades that are reported to it, without gaps. */
@object class Book {
  tickets: i64 = 0;
  lastPrice: i64 = 0;

  @create open(): void {}

  record(price: i64): i64 {
    this.lastPrice = price;
    this.tickets += 1;
    return this.tickets;
  }
}

/** Keeps securities for others, perhaps through another custodian. */
@object class Custodian {
  parent: Ref<Custodian>;
  suspended: bool = false;

  /** `parent` is the name of the custodian that this one keeps them with, if any. */
  @create open(parent: string = ""): void {
    if (parent != "") this.parent = Ref.named<Custodian>(parent);
  }

  @message suspend(suspended: bool = true): void {
    this.suspended = suspended;
  }
}

/** Fees, in hundredths of a percent. A firm may have its own, or all may share one. */
@object class Rulebook {
  commissionBasisPoints: i64 = 0;
  levyBasisPoints: i64 = 0;
  halted: bool = false;
  /** How many times the rates have been set. */
  edition: i64 = 0;

  @create open(commissionBasisPoints: i64 = 0, levyBasisPoints: i64 = 0): void {
    this.amend(commissionBasisPoints, levyBasisPoints);
  }

  @message amend(commissionBasisPoints: i64, levyBasisPoints: i64): void {
    this.commissionBasisPoints = validRate(commissionBasisPoints);
    this.levyBasisPoints = validRate(levyBasisPoints);
    this.edition += 1;
  }

  @message halt(halted: bool = true): void {
    this.halted = halted;
  }

  commissionOn(value: i64): i64 {
    return (value * this.commissionBasisPoints) / 10_000;
  }

  levyOn(value: i64): i64 {
    return (value * this.levyBasisPoints) / 10_000;
  }
}

/**
 * A member, at `firm:NAME@NAME`. Its bulk openings bring an existing business onto the network:
 * each creates `count` objects named `NUMBER@NAME`, numbered from `first`.
 */
@object class Firm {
  @owner name: string = "";
  rulebook: Ref<Rulebook>;
  suspended: bool = false;

  @create open(name: string, rulebook: Ref<Rulebook>): void {
    if (Ref.to<Firm>(this) != firmNamed(name)) {
      refuse("bad_name", "this firm's id must be " + firmNamed(name).id);
    }
    this.name = name;
    this.adopt(rulebook);
  }

  @message adopt(rulebook: Ref<Rulebook>): void {
    if (!rulebook.exists()) refuse("not_found", "there is no " + rulebook.id);
    this.rulebook = rulebook;
  }

  @message suspend(suspended: bool = true): void {
    this.suspended = suspended;
  }

  @message @issues("money") openAccounts(
    first: i32,
    count: i32,
    balance: i64,
    instrument: string = "",
    position: i64 = 0,
  ): void {
    requireBulk(first, count);
    for (let number = first; number < first + count; number++) {
      const account = Ref.named<Account>(this.nameOf(number)).create();
      account.open(balance, this.name, 0, instrument, position);
    }
  }

  @message openEscrows(first: i32, count: i32, cap: i64, openToAll: bool = false): void {
    requireBulk(first, count);
    for (let number = first; number < first + count; number++) {
      Ref.named<Escrow>(this.nameOf(number)).create().open(cap, this.name, [], openToAll);
    }
  }

  /** Each order is sold by the account of the same number, and brings its securities with it. */
  @message openOrders(first: i32, count: i32, quantity: i64, price: i64): void {
    requireBulk(first, count);
    tradeValue(quantity, price);
    for (let number = first; number < first + count; number++) {
      const name = this.nameOf(number);
      Ref.named<Order>(name).create().hold(Ref.named<Account>(name), this.name, quantity, price, 0);
    }
  }

  nameOf(number: i32): string {
    return number.toString() + "@" + this.name;
  }
}

function firmNamed(name: string): Ref<Firm> {
  return Ref.named<Firm>(name + "@" + name);
}

function memberInGoodStanding(name: string): Firm {
  const firm = firmNamed(name).get();
  if (firm.suspended) refuse("firm_suspended", name + " is suspended");
  return firm;
}

/** Another firm's account is refused like one that does not exist. */
function ownAccount(id: Ref<Account>): Account {
  const account = id.find();
  if (!account || !actsFor(account.firm)) refuse("not_found", "you have no " + id.id);
  return account!;
}

/** Follows each custodian to the top of its chain. None on the way may be suspended. */
function requireCustody(custodians: Ref<Custodian>[]): void {
  requireAtMost(CUSTODIANS_PER_TRADE_MAX, custodians.length, "too_many_custodians");
  for (let i = 0; i < custodians.length; i++) {
    let link = custodians[i];
    for (let depth = 0; !link.isNull; depth++) {
      if (depth == CUSTODY_DEPTH_MAX) refuse("custody_too_deep", "the chain may be a loop");
      const custodian = link.get();
      if (custodian.suspended) refuse("custodian_suspended", link.id + " is suspended");
      link = custodian.parent;
    }
  }
}

function findGuarantors(escrows: Ref<Escrow>[]): Escrow[] {
  requireAtMost(ESCROWS_PER_TRADE_MAX, escrows.length, "too_many_escrows");
  const guarantors = new Array<Escrow>(escrows.length);
  for (let i = 0; i < escrows.length; i++) {
    const escrow = escrows[i].get();
    if (escrow.firm != "") memberInGoodStanding(escrow.firm);
    guarantors[i] = escrow;
  }
  return guarantors;
}

/**
 * It must come last. Otherwise a sender who arranged to be refused after it could find another's
 * escrow balance by halving, from which of two refusals it gets. For the same reason its own
 * refusal does not say which escrow is full: the sender could put a full one of its own last.
 *
 * Nor does it stop at a full one. The sender could keep changing one of its own that comes next,
 * and see from `attempts` whether the run had got that far.
 */
function payGuarantors(guarantors: Escrow[], levy: i64): void {
  let allFit = true;
  for (let i = 0; i < guarantors.length; i++) {
    if (!guarantors[i].tryReceive(levy)) allFit = false;
  }
  if (!allFit) refuse("escrow_full", "this exceeds its cap");
}

function tradeValue(quantity: i64, price: i64): i64 {
  requirePositive(quantity, "quantity");
  requirePositive(price, "price");
  if (quantity > TRADE_VALUE_MAX / price) refuse("bad_amount", "the trade's value is too large");
  return quantity * price;
}

function validRate(basisPoints: i64): i64 {
  if (basisPoints < 0 || basisPoints > BASIS_POINTS_MAX) {
    refuse("bad_amount", "a fee is 0 to " + BASIS_POINTS_MAX.toString() + " basis points");
  }
  return basisPoints;
}

/** Refuses a sum that overflows, or whose negation would. */
function checkedSum(a: i64, b: i64): i64 {
  const sum = a + b;
  if (((a ^ sum) & (b ^ sum)) < 0 || sum == i64.MIN_VALUE) refuse("overflow", "too large a sum");
  return sum;
}

function requireBulk(first: i32, count: i32): void {
  if (count < 1 || count > BULK_MAX || first < 0 || first > i32.MAX_VALUE - count) {
    refuse("bad_range", "open 1 to " + BULK_MAX.toString() + " at a time, numbered from 0 up");
  }
}

function requireAtMost(most: i32, count: i32, code: string): void {
  if (count > most) refuse(code, "the most is " + most.toString());
}

function requirePositive(amount: i64, name: string): void {
  if (amount <= 0) refuse("bad_amount", name + " must be above zero");
}

function requireNotNegative(amount: i64, name: string): void {
  if (amount < 0) refuse("bad_amount", name + " must not be below zero");
}

function actsFor(firm: string): bool {
  return caller().isOperator || caller().name == firm;
}
