// Each class is a kind of object: this one's ids look like jar:mine.
// Each message is a transaction: all of its changes are saved, or none.
@object class Jar {
  sweets: Tally = new Tally();

  @create open(sweets: i64): void {
    if (sweets < 0) refuse("negative_count");
    this.sweets.add(sweets);
  }

  @message give(to: Ref<Jar>, sweets: i64): void {
    if (sweets <= 0) refuse("nothing_to_give");
    if (!this.sweets.tryAdd(-sweets, 0)) refuse("too_few_sweets");
    to.get().sweets.add(sweets); // the running program hops to the other jar's controller
  }
}
