//! An auction house. A bid takes the bidder's money and gives the last bidder's back, in one
//! transaction on as many as three controllers. A timer closes each lot.

use hopwire::{Ref, Tally, Timer, caller, messages, now, object, refuse};

#[object]
struct Purse {
    #[owner]
    member: String,
    coins: Tally,
    won: Vec<String>,
}

#[messages]
impl Purse {
    #[create]
    fn open(&mut self, member: String, #[default(0)] coins: i64) {
        self.member = member;
        self.coins.add(coins);
    }

    #[message(owner)]
    fn pay(&self, to: Ref<Purse>, coins: i64) {
        self.spend(coins);
        to.get().coins.add(coins);
    }

    #[message(owner)]
    fn pay_each(&self, to: Vec<Ref<Purse>>, coins: i64) {
        for purse in Ref::get_all(&to) {
            self.spend(coins);
            purse.coins.add(coins);
        }
    }

    #[message(owner)]
    fn coins_at(&self, history_id: String) -> i64 {
        Ref::to(self).at(&history_id).map_or(0, |then| then.coins.value())
    }

    #[message]
    fn win(&mut self, lot: String) {
        self.won.push(lot);
    }

    fn spend(&self, coins: i64) {
        if coins <= 0 {
            refuse!("bad_amount", "{coins} is not positive");
        }
        if !self.coins.try_add(-coins, 0..) {
            refuse!("too_few_coins");
        }
    }

    /// The host guards only the object that a message is sent to.
    fn check_is_callers(&self) {
        let caller = caller();
        if !caller.is_operator && caller.name != self.member {
            refuse!("not_yours");
        }
    }
}

#[object]
struct Lot {
    #[owner]
    member: String,
    seller: Ref<Purse>,
    closes_at: i64,
    closing: Timer,
    #[default(10)]
    least_raise_percent: i32,
    leader: Ref<Purse>,
    bids: Vec<i64>,
}

#[messages]
impl Lot {
    #[create(owner)]
    fn offer(&mut self, seller: Ref<Purse>, seconds: i64) {
        seller.get().check_is_callers();
        self.member = caller().name;
        self.seller = seller;
        self.closes_at = now() + seconds * 1000;
        self.closing = Ref::to(self).send_at(self.closes_at).close();
    }

    #[message(members)]
    fn bid(&mut self, from: Ref<Purse>, coins: i64) {
        if now() >= self.closes_at {
            refuse!("closed");
        }
        let least = self.price() + self.price() * i64::from(self.least_raise_percent) / 100;
        if coins <= least {
            refuse!("too_low", "bid more than {least}");
        }
        let bidder = from.get(); // the running program hops to the bidder's controller
        bidder.check_is_callers();
        if let Some(outbid) = self.leader.find() {
            outbid.coins.add(self.price());
        }
        bidder.spend(coins);
        self.leader = from;
        self.bids.push(coins);
    }

    #[message(owner)]
    fn withdraw(&self) {
        if !self.bids.is_empty() || !self.closing.cancel() {
            refuse!("too_late");
        }
        Ref::to(self).destroy();
    }

    #[message]
    fn close(&self) {
        let lot = Ref::to(self);
        if !self.leader.is_null() {
            self.seller.get().coins.add(self.price());
            self.leader.send().win(lot.to_string());
        }
        lot.destroy();
    }

    fn price(&self) -> i64 {
        self.bids.last().copied().unwrap_or(0)
    }
}
