// The Bourse, a small exchange, and the benchmark's second program. It is written as anyone would
// write it, with no thought for contention: linked queues, counters, a price that every sale moves.
// What many of its transactions touch depends on what they find.
//
// Only the operator may send its messages. Money enters only when a trader is opened.

/** What a queue's entry holds when it is pushed: money, or units on offer at 1 each. */
const LOT: i64 = 10;

@object class Trader {
  house: Ref<House>;
  /** Units of the one thing that is traded here. */
  holding: i64 = 0;
  lastSeen: i64 = 0;
  balance: Tally = new Tally();

  @create open(house: Ref<House>, balance: i64): void {
    this.house = house;
    this.balance.add(balance);
  }

  @message pay(to: Ref<Trader>, amount: i64): void {
    const payee = to.get();
    this.debit(amount);
    payee.balance.add(amount);
  }

  /** Pays `to`, and issues a slip for that amount. Each of `makers` gains a unit. */
  @message deal(
    to: Ref<Trader>,
    amount: i64,
    slip: Ref<Slip>,
    pool: Ref<Pool>,
    makers: Ref<Trader>[],
  ): void {
    const fee = this.fee();
    const issued = slip.create();
    issued.issuer = Ref.to<Trader>(this);
    issued.amount = amount;
    this.settle(to.get(), amount, fee, pool, makers);
  }

  /** Buys a slip from its issuer, and ends it. */
  @message redeem(slip: Ref<Slip>, pool: Ref<Pool>, makers: Ref<Trader>[]): void {
    const fee = this.fee();
    const issued = slip.get();
    this.settle(issued.issuer.get(), issued.amount, fee, pool, makers);
    slip.destroy();
  }

  /** Queues a payment to `payee`. The entry holds the money until it is popped. */
  @message push(broker: Ref<Trader>, queue: Ref<Queue>, entry: Ref<Link>, payee: Ref<Trader>): void {
    this.payBroker(broker);
    this.debit(LOT);
    queue.get().append(entry, payee).balance = LOT;
  }

  /** Makes the first `count` queued payments, or all if there are fewer. Returns how many. */
  @message pop(broker: Ref<Trader>, queue: Ref<Queue>, count: i32): i32 {
    this.payBroker(broker);
    const waiting = nonEmpty(queue);
    let paid = 0;
    for (; paid < count && !waiting.head.isNull; paid++) {
      const first = waiting.head.get();
      first.trader.get().balance.add(first.balance);
      waiting.removeFirst();
    }
    return paid;
  }

  /** Queues an offer of `maker`'s units. */
  @message list(broker: Ref<Trader>, queue: Ref<Queue>, entry: Ref<Link>, maker: Ref<Trader>): void {
    this.payBroker(broker);
    queue.get().append(entry, maker).units = LOT;
  }

  /** Buys up to `units` from the oldest offers, and pays their makers. Returns how many it got. */
  @message take(broker: Ref<Trader>, queue: Ref<Queue>, units: i64): i64 {
    this.payBroker(broker);
    const offers = nonEmpty(queue);
    let bought: i64 = 0;
    while (bought < units && !offers.head.isNull) {
      const offer = offers.head.get();
      const filled = min(offer.units, units - bought);
      const maker = offer.trader.get();
      maker.holding -= filled;
      maker.balance.add(filled);
      bought += filled;
      offer.units -= filled;
      if (offer.units == 0) offers.removeFirst();
    }
    this.debit(bought);
    return bought;
  }

  /** Writes an invoice, which is named by the next number of the series. Returns that number. */
  @message bill(series: Ref<Series>, amount: i64): i64 {
    const numbers = series.get();
    numbers.last += 1;
    const invoice = Ref.named<Invoice>(numbers.prefix + numbers.last.toString()).create();
    invoice.issuer = Ref.to<Trader>(this);
    invoice.amount = amount;
    return numbers.last;
  }

  /** Pays `seller` the going price, which the sale then moves. Returns what it paid. */
  @message purchase(quote: Ref<Quote>, seller: Ref<Trader>, demand: i64): i64 {
    const market = quote.get();
    const price = market.price;
    market.price = 1 + ((price + demand) % 1_000);
    this.pay(seller, price);
    return price;
  }

  /** Gives each of `traders` a unit, and returns how many they then hold together. */
  @message allot(traders: Ref<Trader>[]): i64 {
    return giveUnits(traders);
  }

  /** The same, for a great many. */
  @message allotAll(traders: Ref<Trader>[]): i64 {
    Ref.getAll(traders);
    return giveUnits(traders);
  }

  /** Pays each of `staff` a wage. */
  @message payAll(staff: Ref<Trader>[], wage: i64): void {
    this.debit(wage * staff.length);
    const payees = Ref.getAll(staff);
    for (let i = 0; i < payees.length; i++) payees[i].balance.add(wage);
  }

  /** Looks at each of `traders` in turn, and pays the last the tariff's fee. Returns their units. */
  @message survey(tariff: Ref<Tariff>, traders: Ref<Trader>[]): i64 {
    const fee = tariff.get().fee;
    let units: i64 = 0;
    for (let i = 0; i < traders.length; i++) units += traders[i].get().holding;
    this.pay(traders[traders.length - 1], fee);
    return units;
  }

  /** The sum of the exact balances of `traders`. It changes nothing. */
  @message total(traders: Ref<Trader>[]): i64 {
    let sum: i64 = 0;
    for (let i = 0; i < traders.length; i++) sum += traders[i].get().balance.value;
    return sum;
  }

  /** Pays `to` an amount that depends on the exact balance of `other`. Returns that balance. */
  @message follow(other: Ref<Trader>, to: Ref<Trader>): i64 {
    const balance = other.get().balance.value;
    this.pay(to, 1 + (balance % 100));
    return balance;
  }

  /** Notes the time, pays `to` a coin, and returns that time. */
  @message checkIn(to: Ref<Trader>): i64 {
    this.lastSeen = now();
    this.pay(to, 1);
    return this.lastSeen;
  }

  /** Takes all that `tills` hold, and returns how much that was. */
  @message collect(tills: Ref<Trader>[]): i64 {
    let sum: i64 = 0;
    for (let i = 0; i < tills.length; i++) {
      const till = tills[i].get();
      const amount = till.balance.value;
      till.balance.add(-amount);
      sum += amount;
    }
    this.balance.add(sum);
    return sum;
  }

  /** The pool that guarantees a trade earns both parties' fees and its own, from the payer. */
  settle(payee: Trader, amount: i64, ownFee: i64, pool: Ref<Pool>, makers: Ref<Trader>[]): void {
    const payeeFee = payee.fee();
    const guarantor = pool.get();
    const fees = ownFee + payeeFee + feeOf(guarantor.house);
    giveUnits(makers);
    this.debit(amount + fees);
    payee.balance.add(amount);
    guarantor.balance.add(fees);
  }

  payBroker(broker: Ref<Trader>): void {
    this.pay(broker, this.fee() + broker.get().fee());
  }

  fee(): i64 {
    return feeOf(this.house);
  }

  debit(amount: i64): void {
    if (amount < 0) refuse("bad_amount", "an amount must not be below zero");
    if (!this.balance.tryAdd(-amount, 0)) refuse("insufficient_funds", "the balance is too low");
  }
}

/** A linked list. Its entries are named by their senders, and so lie on any controller. */
@object class Queue {
  head: Ref<Link>;
  tail: Ref<Link>;

  @create open(): void {}

  append(entry: Ref<Link>, trader: Ref<Trader>): Link {
    if (this.head.isNull) this.head = entry;
    else this.tail.get().next = entry;
    this.tail = entry;
    const link = entry.create();
    link.trader = trader;
    return link;
  }

  removeFirst(): void {
    const first = this.head;
    this.head = first.get().next;
    if (this.head.isNull) this.tail = new Ref<Link>();
    first.destroy();
  }
}

/** An entry of a queue: a payment to `trader`, or an offer of its units. */
@object class Link {
  next: Ref<Link>;
  trader: Ref<Trader>;
  balance: i64 = 0;
  units: i64 = 0;
}

@object class Slip {
  issuer: Ref<Trader>;
  amount: i64 = 0;
}

@object class Pool {
  house: Ref<House>;
  balance: Tally = new Tally();
}

/** Numbers invoices, without gaps. */
@object class Series {
  prefix: string = "";
  last: i64 = 0;

  @create open(prefix: string): void {
    this.prefix = prefix;
  }
}

@object class Invoice {
  issuer: Ref<Trader>;
  amount: i64 = 0;
}

@object class Quote {
  price: i64 = 1;

  @create open(): void {}
}

@object class Tariff {
  fee: i64 = 1;

  @create open(): void {}

  @message amend(fee: i64): void {
    this.fee = fee;
  }
}

/** A place in a vault, with plain fields only. */
@object class Locker {
  parcel: i64 = 0;
  moves: i64 = 0;

  /** Each locker gets the parcel of the next, and the last gets this one's, which is returned. */
  @message rotate(others: Ref<Locker>[]): i64 {
    const parcel = this.parcel;
    let locker: Locker = this;
    for (let i = 0; i < others.length; i++) {
      const next = others[i].get();
      locker.put(next.parcel);
      locker = next;
    }
    locker.put(parcel);
    return parcel;
  }

  put(parcel: i64): void {
    this.parcel = parcel;
    this.moves += 1;
  }
}

/** A member. Each bulk opening creates `count` objects named `NUMBER@HOME`, from `first` on. */
@object class House {
  tariff: Ref<Tariff>;

  @create open(): void {
    this.tariff = Ref.named<Tariff>(this.nameOf(0));
    this.tariff.create();
  }

  @message openTraders(first: i32, count: i32, balance: i64): void {
    for (let number = first; number < first + count; number++) {
      Ref.named<Trader>(this.nameOf(number)).create().open(Ref.to<House>(this), balance);
    }
  }

  @message openPools(first: i32, count: i32): void {
    for (let number = first; number < first + count; number++) {
      Ref.named<Pool>(this.nameOf(number)).create().house = Ref.to<House>(this);
    }
  }

  /** Their parcels are numbered from `parcel` on. */
  @message openLockers(first: i32, count: i32, parcel: i64): void {
    for (let number = first; number < first + count; number++) {
      Ref.named<Locker>(this.nameOf(number)).create().parcel = parcel + number;
    }
  }

  nameOf(number: i32): string {
    return number.toString() + "@" + Ref.to<House>(this).home;
  }
}

function feeOf(house: Ref<House>): i64 {
  return house.get().tariff.get().fee;
}

function nonEmpty(queue: Ref<Queue>): Queue {
  const found = queue.get();
  if (found.head.isNull) refuse("queue_empty", "nothing is waiting in " + queue.id);
  return found;
}

function giveUnits(traders: Ref<Trader>[]): i64 {
  let units: i64 = 0;
  for (let i = 0; i < traders.length; i++) {
    const trader = traders[i].get();
    trader.holding += 1;
    units += trader.holding;
  }
  return units;
}
