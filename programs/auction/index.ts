// A program for the tests of `now()`. Each message that calls it returns what it was told, and
// calls it before it hops, which is the hardest time to honour.

@object class Purse {
  coins: Tally = new Tally();

  @create open(): void {}

  /** Traffic that does not ask the time. */
  @message give(to: Ref<Purse>): void {
    this.coins.add(-1);
    to.get().coins.add(1);
  }
}

@object class Lot {
  last: i64 = 0;
  price: i64 = 0;
  leader: Ref<Purse> = new Ref<Purse>();

  @create open(): void {}

  /** Gives a coin to each of `purses`. */
  @message touch(purses: Ref<Purse>[]): i64 {
    this.stamp();
    for (let index = 0; index < purses.length; index++) purses[index].get().coins.add(1);
    return this.last;
  }

  @message touchLater(purses: Ref<Purse>[]): Timer {
    return send(Ref.to(this)).touch(purses);
  }

  @message touchBoth(other: Ref<Lot>): i64 {
    this.stamp();
    other.get().stamp();
    return this.last;
  }

  /** Which purse is repaid depends on the bid before. */
  @message bid(purse: Ref<Purse>): i64 {
    this.stamp();
    if (!this.leader.isNull) this.leader.get().coins.add(this.price);
    this.price++;
    purse.get().coins.add(-this.price);
    this.leader = purse;
    return this.last;
  }

  /** What it adds elsewhere depends on the time. */
  @message accrue(purse: Ref<Purse>): i64 {
    const since = this.last;
    this.stamp();
    purse.get().coins.add(this.last - since);
    return this.last;
  }

  /** Changes nothing, and needs the exact value of a tally. */
  @message count(purse: Ref<Purse>): i64 {
    const time = now();
    if (purse.get().coins.value == i64.MIN_VALUE) refuse("empty");
    return time;
  }

  stamp(): void {
    if (now() < this.last) refuse("backwards");
    this.last = now();
  }
}
