//! One request of the benchmark: what it asks of Tallyhall, and what it must leave behind.

use std::fmt::{self, Display};
use std::str::FromStr;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::population::text;
use super::{
    COMMISSION_BASIS_POINTS, ESCROWS_PER_FIRM, FirmNo, Item, LEVY_BASIS_POINTS, Population,
    Transaction,
};

/// With any quantity that is drawn, the fees on this price exceed any account's balance.
pub const UNAFFORDABLE_PRICE: i64 = 40_000_000_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// Creates an order, and pays a broker.
    Offer,
    /// An offer whose fees the sender cannot pay. It finds that out after all its reads.
    Unaffordable,
    /// Settles and destroys the order that an earlier request of the same lane created.
    Buy { offer: u32 },
}

/// Small, because one is kept for every request until the check.
#[derive(Clone, Copy, Debug)]
pub struct Trade {
    pub side: Side,
    pub sender: Item,
    /// The broker of an offer, or the seller in a purchase.
    pub counterparty: Item,
    pub quantity: u8,
    pub price: u16,
    /// In its order's id, in seconds since 1970.
    pub date: u32,
    /// The escrow that guarantees it, or the book that numbers it.
    pub venue: Item,
    /// The firm of a second, hot one.
    pub second_venue: Option<FirmNo>,
    pub venues_are_books: bool,
    /// Firms on further controllers, whose custodians are only read.
    pub custodians: [Option<FirmNo>; 2],
    /// It follows a chain of custodians from the sender's controller to the venue's.
    pub chained: bool,
    pub hot: bool,
}

/// A request's place in a run: its generator thread, and its turn there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestNo {
    pub lane: u16,
    pub index: u32,
}

/// Makes a run's keys and order ids differ from every other run's, even one with the same seed.
#[derive(Clone, Debug)]
pub struct RunName {
    pub text: String,
    /// Each key, and so each order's id, ends in 128 bits that cannot be compressed.
    pub has_random_keys: bool,
}

impl RunName {
    pub fn new(text: String) -> Self {
        Self { text, has_random_keys: false }
    }

    pub fn key(&self, request: RequestNo) -> String {
        text(self.spell(request))
    }

    fn spell(&self, request: RequestNo) -> impl Display {
        fmt::from_fn(move |f| {
            write!(f, "{}-{}-{}", self.text, request.lane, request.index)?;
            self.random_bits(request).map_or(Ok(()), |bits| write!(f, "-{bits:032x}"))
        })
    }

    fn random_bits(&self, RequestNo { lane, index }: RequestNo) -> Option<u128> {
        let seed = u64::from(lane) << 32 | u64::from(index);
        self.has_random_keys.then(|| xxh3_128_with_seed(self.text.as_bytes(), seed))
    }

    /// `None` if the key is not of this run.
    pub fn request(&self, key: &str) -> Option<RequestNo> {
        let counted = if self.has_random_keys { key.rsplit_once('-')?.0 } else { key };
        let (lane, index) = counted.strip_prefix(&self.text)?.strip_prefix('-')?.split_once('-')?;
        let request = RequestNo { lane: number(lane)?, index: number(index)? };
        (!self.has_random_keys || self.key(request) == key).then_some(request)
    }
}

/// In its one spelling, so that `account:07` does not pass for `account:7`.
fn number<T: FromStr>(text: &str) -> Option<T> {
    text.parse().ok().filter(|_| text == "0" || !text.starts_with(['0', '+']))
}

/// Something that a trade appends to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Object {
    Account(Item),
    Escrow(Item),
    Book(Item),
    Order { offer: RequestNo, date: u32, firm: FirmNo },
}

impl Object {
    pub fn firm(self) -> FirmNo {
        match self {
            Self::Account(item) | Self::Escrow(item) | Self::Book(item) => item.firm,
            Self::Order { firm, .. } => firm,
        }
    }

    /// The inverse of [`Self::id`].
    pub fn named(id: &str, population: &Population, run: &RunName) -> Option<Self> {
        let (kind, rest) = id.split_once(':')?;
        let (name, firm) = rest.split_once('@')?;
        let firm = population.firm_named(firm)?;
        let item = |count: u32| {
            let number = number(name).filter(|&number: &u16| u32::from(number) < count)?;
            Some(Item { firm, number })
        };
        match kind {
            "account" => item(population.accounts).map(Self::Account),
            "escrow" => item(ESCROWS_PER_FIRM).map(Self::Escrow),
            "book" => item(1).map(Self::Book),
            "order" => {
                let (date, key) = name.strip_prefix('~')?.split_once("000-")?;
                Some(Self::Order { offer: run.request(key)?, date: number(date)?, firm })
            }
            _ => None,
        }
    }

    /// Every account, escrow and book of one controller.
    pub fn loaded_on(controller: u16, population: &Population) -> impl Iterator<Item = Self> {
        let firms = (controller..population.firm_count()).step_by(population.controllers.into());
        firms.map(FirmNo).flat_map(|firm| {
            let items =
                move |count: u32| (0..count as u16).map(move |number| Item { firm, number });
            (items(population.accounts).map(Self::Account))
                .chain(items(ESCROWS_PER_FIRM).map(Self::Escrow))
                .chain(items(1).map(Self::Book))
        })
    }

    pub fn id(self, population: &Population, run: &RunName) -> String {
        text(self.spell(population, run))
    }

    /// Its id, to be written without allocating.
    pub(super) fn spell(self, population: &Population, run: &RunName) -> impl Display {
        fmt::from_fn(move |f| match self {
            Self::Account(item) => population.spell("account", item).fmt(f),
            Self::Escrow(item) => population.spell("escrow", item).fmt(f),
            Self::Book(item) => population.spell("book", item).fmt(f),
            Self::Order { offer, date, firm } => {
                write!(f, "order:~{date}000-{}@{}", run.spell(offer), population.firm_name(firm))
            }
        })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Life {
    Begins,
    #[default]
    Continues,
    Ends,
}

/// The difference that one entry makes to its object.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Effect {
    pub life: Life,
    pub cash: i64,
    pub securities: i64,
    pub tickets: i64,
}

impl Transaction for Trade {
    fn is_hot(&self) -> bool {
        self.hot
    }

    fn member(&self) -> Option<FirmNo> {
        Some(self.sender.firm)
    }

    fn may_commit(&self) -> bool {
        self.expected_refusal().is_none()
    }

    fn may_be_refused(&self, code: &str) -> bool {
        self.expected_refusal() == Some(code)
    }

    fn creates_an_id_dated(&self) -> Option<Duration> {
        (!matches!(self.side, Side::Buy { .. })).then(|| Duration::from_secs(self.date.into()))
    }

    fn controllers(&self, population: &Population) -> Vec<u16> {
        let firms = [self.sender.firm, self.counterparty.firm, self.venue.firm];
        let further = self.custodians.into_iter().chain([self.second_venue]).flatten();
        let mut controllers: Vec<u16> =
            firms.into_iter().chain(further).map(|firm| population.controller(firm)).collect();
        if self.chained {
            controllers.extend(population.chain(controllers[0], controllers[2]));
        }
        controllers.sort_unstable();
        controllers.dedup();
        controllers
    }
}

impl Trade {
    pub fn message(&self) -> &'static str {
        if matches!(self.side, Side::Buy { .. }) { "buy" } else { "offer" }
    }

    pub fn expected_refusal(&self) -> Option<&'static str> {
        (self.side == Side::Unaffordable).then_some("insufficient_funds")
    }

    /// The entries that it appends if it commits, worked out without running the program.
    pub fn appends(&self, me: RequestNo) -> impl Iterator<Item = (Object, Effect)> + use<> {
        let quantity = i64::from(self.quantity);
        let value = quantity * i64::from(self.price);
        let levy = if self.venues_are_books { 0 } else { value * LEVY_BASIS_POINTS / 10_000 };
        let levies = levy * self.venues().count() as i64;
        let moves = |cash, securities| Effect { cash, securities, ..Effect::default() };
        let order = |life, securities| Effect { life, securities, ..Effect::default() };
        let [sender, counterparty, order, venue] = match self.side {
            Side::Buy { .. } => [
                moves(-value - levies, quantity),
                moves(value - levies, 0),
                order(Life::Ends, -quantity),
                moves(2 * levy, 0),
            ],
            Side::Offer | Side::Unaffordable => {
                let commission = value * COMMISSION_BASIS_POINTS / 10_000;
                [
                    moves(-commission - levies, -quantity),
                    moves(commission, 0),
                    order(Life::Begins, quantity),
                    moves(levy, 0),
                ]
            }
        };
        let venue = Effect { tickets: self.venues_are_books.into(), ..venue };
        [
            (Object::Account(self.sender), sender),
            (Object::Account(self.counterparty), counterparty),
            (self.order(me), order),
        ]
        .into_iter()
        .chain(self.venues().map(move |object| (object, venue)))
    }

    /// The book whose ticket ends up in the sender's account.
    pub fn last_book(&self) -> Option<Object> {
        self.venues().last().filter(|_| self.venues_are_books)
    }

    pub fn order(&self, me: RequestNo) -> Object {
        match self.side {
            Side::Buy { offer } => Object::Order {
                offer: RequestNo { index: offer, ..me },
                date: self.date,
                firm: self.counterparty.firm,
            },
            Side::Offer | Side::Unaffordable => {
                Object::Order { offer: me, date: self.date, firm: self.sender.firm }
            }
        }
    }

    pub fn venues(&self) -> impl Iterator<Item = Object> + use<> {
        let kind = if self.venues_are_books { Object::Book } else { Object::Escrow };
        let second = self.second_venue.map(|firm| Item { firm, number: 0 });
        [self.venue].into_iter().chain(second).map(kind)
    }
}
