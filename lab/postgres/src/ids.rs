//! Objects and requests as 64-bit keys, which PostgreSQL compares faster than Hopwire's names.

use std::ops::Range;

use hopwire_bench::job::{Item, Object, RequestNo};

/// The kind is in an id's top bits, so that all objects can share one history table.
pub const ACCOUNTS: i64 = 1 << 60;
pub const ESCROWS: i64 = 2 << 60;
pub const ORDERS: i64 = 3 << 60;
pub const BOOKS: i64 = 4 << 60;
pub const FIRM_SHIFT: u32 = 16;

/// A run's number, from 1. The opening orders are of run 0.
#[derive(Clone, Copy, Debug)]
pub struct RunNo(pub u16);

impl RunNo {
    /// Rises through a run, so that inserts go to the end of an index.
    pub fn key(self, RequestNo { lane, index }: RequestNo) -> i64 {
        self.keys().start | i64::from(index) << 8 | i64::from(lane)
    }

    pub fn keys(self) -> Range<i64> {
        i64::from(self.0) << 40..(i64::from(self.0) + 1) << 40
    }

    pub fn id(self, object: Object) -> i64 {
        let place = |item: Item| i64::from(item.firm.0) << FIRM_SHIFT | i64::from(item.number);
        match object {
            Object::Account(item) => ACCOUNTS | place(item),
            Object::Escrow(item) => ESCROWS | place(item),
            Object::Book(item) => BOOKS | place(item),
            Object::Order { offer, .. } => ORDERS | self.key(offer),
        }
    }
}
