use hopwire::{Ref, Tally, messages, object, refuse};

/// Each struct is a kind of object: this one's ids look like jar:mine.
#[object]
struct Jar {
    sweets: Tally,
}

/// Each message is a transaction: all of its changes are saved, or none.
#[messages]
impl Jar {
    #[create]
    fn open(&self, sweets: i64) {
        if sweets < 0 {
            refuse!("negative_count");
        }
        self.sweets.add(sweets);
    }

    #[message]
    fn give(&self, to: Ref<Jar>, sweets: i64) {
        if sweets <= 0 {
            refuse!("nothing_to_give");
        }
        if !self.sweets.try_add(-sweets, 0..) {
            refuse!("too_few_sweets");
        }
        to.get().sweets.add(sweets); // the running program hops to the other jar's controller
    }
}
