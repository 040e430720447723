//! The ways in which generated programs use their objects.

use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::families::{Family, number, pick};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pattern {
    /// Steps up to three numbers, for ever or round a short cycle, so that old values come back.
    Count,
    /// Writes a value back unchanged, or changes it and changes it back, and passes it on.
    WriteBack,
    /// Reads two numbers, and swaps them, or writes one from both.
    Exchange,
    /// A counter names the object that it creates.
    Invoice,
    /// Pushes to and pops from a linked queue.
    Queue,
    /// Follows numbers that name the next object, and rewrites the last.
    Chase,
    /// Bounded adds to tallies that stay close to their bounds.
    Escrow,
    /// Adds that take a tally, or their own sum, to the limits of 64 bits.
    Overflow,
    /// The exact value of a tally decides what else is written.
    ExactRead,
    /// A number that is sometimes rewritten says how much to add to a tally.
    Price,
    /// Creation races destruction, and writes rest on an absence.
    Lifecycle,
    /// A value at a past cut is written in the present.
    Recall,
    /// A text goes between empty and huge, and sometimes beyond the limit.
    Text,
    /// Reads a whole family and writes nothing, while others change one member each.
    Sum,
    /// Keeps the time of the last visit, by `now()`.
    Clock,
    /// Any instructions, in any order.
    Scramble,
}

impl Pattern {
    pub const ALL: [Pattern; 16] = [
        Pattern::Count,
        Pattern::WriteBack,
        Pattern::Exchange,
        Pattern::Invoice,
        Pattern::Queue,
        Pattern::Chase,
        Pattern::Escrow,
        Pattern::Overflow,
        Pattern::ExactRead,
        Pattern::Price,
        Pattern::Lifecycle,
        Pattern::Recall,
        Pattern::Text,
        Pattern::Sum,
        Pattern::Clock,
        Pattern::Scramble,
    ];
}

/// A family's fields of one sort.
type Fields = fn(&Family) -> &Vec<&'static str>;

/// Writes one seed's scripts.
pub struct Author {
    pub random: ChaCha8Rng,
    /// The size of its largest constants. In some seeds every number is small.
    pub bits: u32,
    /// The first are bystanders, which requests are sent to and no script writes.
    pub families: Vec<Family>,
    /// How many holes and private families have been named.
    pub names: usize,
    /// The members of families that the program in hand uses.
    pub touched: Vec<String>,
    /// The longest text that it writes.
    pub text_bytes: usize,
}

impl Author {
    pub fn write(&mut self, pattern: Pattern) -> String {
        match pattern {
            Pattern::Count => self.several(3, Author::count),
            Pattern::WriteBack => self.write_back(),
            Pattern::Exchange => self.exchange(),
            Pattern::Invoice => self.invoice(),
            Pattern::Queue => self.queue(),
            Pattern::Chase => self.chase(),
            Pattern::Escrow => self.several(2, Author::escrow),
            Pattern::Overflow => self.several(3, Author::overflow),
            Pattern::ExactRead => self.exact_read(),
            Pattern::Price => self.price(),
            Pattern::Lifecycle => self.several(2, Author::lifecycle),
            Pattern::Recall => self.recall(),
            Pattern::Text => self.text(),
            Pattern::Sum => self.sum(),
            Pattern::Clock => self.clock(),
            Pattern::Scramble => self.several(12, Author::any_instruction),
        }
    }

    fn several(&mut self, most: usize, part: fn(&mut Author) -> String) -> String {
        let count = self.random.random_range(1..=most);
        (0..count).map(|_| part(self)).collect::<Vec<_>>().join("; ")
    }

    fn count(&mut self) -> String {
        let (counter, step) = (self.number(), self.pick(&[1, 1, 1, -1, 2, 100]));
        let cycle = self.pick(&["", "", "", "; let x x % 2", "; let x x % 7"]);
        format!("load {counter} x; let x x + {step}{cycle}; store {counter} x")
    }

    fn write_back(&mut self) -> String {
        let (kept, copy, constant) =
            (self.number(), self.number(), number(&mut self.random, self.bits));
        match self.random.random_range(0..3) {
            0 => format!("load {kept} x; store {kept} x; let x x + {{up<2}}; store {copy} x"),
            1 => format!("load {kept} x; store {kept} {{tag}}; store {kept} x; store {copy} x"),
            _ => format!("let x {constant} + {{same<2}}; store {kept} x"),
        }
    }

    fn exchange(&mut self) -> String {
        let (one, other) = (self.number(), self.number());
        let writes = match self.random.random_range(0..3) {
            0 => format!("let x x + 1; store {one} y; store {other} x"),
            1 => format!("let x x + y; let x x + 1; store {one} x"),
            _ => format!("let z x < y; if z store {one} y; let x x + 1; unless z store {other} x"),
        };
        format!("load {one} x; load {other} y; {writes}")
    }

    fn invoice(&mut self) -> String {
        let size = self.pick(&[1, 1, 3]);
        let (counters, which) = (self.private(&["a"], size), self.member_hole(size));
        let counter = counters.member(&which);
        let invoice = self.unfounded(&[]).member(&format!("{which}-$x"));
        self.touched.push(counter.clone());
        format!("load {counter} a x; let x x + 1; store {counter} a x; make {invoice}")
    }

    /// The head holds the first and the last node's numbers, and a node the next one's. The last
    /// is 0 in an empty queue.
    fn queue(&mut self) -> String {
        let (head, nodes) = (self.unfounded(&["b"]).member("head"), self.unfounded(&["a"]));
        let (new, node) = (nodes.member("{tag}"), nodes.member("$x"));
        let link = format!("if y store {node} a {{tag}}; unless y store {head} a {{tag}}");
        let push = guarded("if {push<2}", &format!("make {new}; {link}; store {head} b {{tag}}"));
        let unlink = format!("store {head} a z; unless z store {head} b 0");
        let pop = format!("load {head} a x; load {node} a z; drop {node}; {unlink}");
        let pop = guarded("unless {push<2} if y", &pop);
        format!("has {head} x; unless x make {head}; load {head} b x; let y x + 0; {push}; {pop}")
    }

    fn chase(&mut self) -> String {
        let mut script = format!("load {} x", self.number());
        let mut last = String::new();
        for _ in 0..self.random.random_range(1..5) {
            let family = self.family(|family| &family.numbers);
            last = format!("{} {}", family.member("$y"), self.pick(&family.numbers));
            script += &format!("; let y x % {}; load {last} x", family.size);
        }
        format!("{script}; let x x + 1; store {last} x")
    }

    fn escrow(&mut self) -> String {
        let ((from, level), (to, _)) = (self.tally(), self.tally());
        let room = self.pick(&[1, 3, 40]);
        let (min, max, amount) = (level - room, level + room, self.hole(2 * room as u64 + 1));
        let otherwise = self.pick(&["", "", "; unless x refuse"]);
        let offer = format!("let y {amount} - {room}; try {from} x y {min} {max}");
        format!("{offer}; let y 0 - y; if x add {to} y{otherwise}")
    }

    fn overflow(&mut self) -> String {
        let ((tally, _), sign) = (self.tally(), self.hole(2));
        let amount = self.pick(&[1, 25, 1 << 62, i64::MAX - 40, i64::MAX, i64::MIN]);
        let delta = format!("let y {amount} + 0; if {sign} let y 0 - y");
        match self.random.random_bool(0.5) {
            true => format!("{delta}; add {tally} y"),
            false => format!("{delta}; try {tally} x y {} {}", i64::MIN, i64::MAX),
        }
    }

    fn exact_read(&mut self) -> String {
        let ((busy, _), (other, _), adds) = (self.tally(), self.tally(), self.hole(4));
        let then = match self.random.random_range(0..3) {
            0 => format!("store {} x", self.number()),
            1 => format!("let y x % 3; let y y - 1; add {other} y"),
            _ => format!("load {other} y"),
        };
        let read = guarded(&format!("unless {adds}"), &format!("load {busy} x; {then}"));
        format!("let y {{step<5}} - 2; if {adds} add {busy} y; {read}")
    }

    fn price(&mut self) -> String {
        let (price, (account, _)) = (self.number(), self.tally());
        let keeps = self.pick(&[1, 3, 20]);
        let keeps = self.hole(keeps);
        let charge = format!("load {price} x; let y x % 9; let y y - 4; add {account} y");
        format!("{charge}; let x x + 1; unless {keeps} store {price} x")
    }

    fn lifecycle(&mut self) -> String {
        let (name, witness, choice) = (self.fleeting(), self.number(), self.hole(2));
        match self.random.random_range(0..4) {
            0 => format!("if {choice} make {name}; unless {choice} drop {name}"),
            1 => format!("has {name} x; if x drop {name}; unless x make {name}"),
            2 => format!("has {name} x; unless x store {witness} {{tag}}; if {choice} make {name}"),
            _ => format!(
                "has {name} x; unless x make {name}; add {name} s 1; if {choice} drop {name}"
            ),
        }
    }

    fn recall(&mut self) -> String {
        let (number, (tally, _)) = (self.number(), self.tally());
        let past = format!("past {number} x {{cut}}; past {tally} y {{cut}}");
        format!("{past}; let x x + 1; store {number} x; try {tally} y 1 {} {}", i64::MIN, i64::MAX)
    }

    /// Twice the largest unit is more than an object may hold.
    fn text(&mut self) -> String {
        let unit = self.pick(&[1, 64, 64, 2_000, 2_000, 35_000, 125_000, 135_000]);
        let pages = self.private(&["text"], 2);
        let (page, units) = (self.member_of(&pages), self.hole(3));
        self.text_bytes = 2 * unit;
        let length = format!("let y {units} * {unit}; if y let y y + {{odd<3}}");
        format!("load {page} text x; {length}; store {page} text y; store {} x", self.number())
    }

    fn sum(&mut self) -> String {
        let fields: Fields = self.pick(&[|family| &family.numbers, |family| &family.tallies]);
        let family = self.family(fields);
        let field = self.pick(fields(&family));
        let load = |index: u64| format!("load {} {field} x", family.member(&index.to_string()));
        let sum = (0..family.size).map(load).collect::<Vec<_>>().join("; ");
        let (member, changes) = (self.member_of(&family), self.hole(4));
        let change = match family.tallies.contains(&field) {
            true => format!("let y {{step<5}} - 2; add {member} {field} y"),
            false => format!("store {member} {field} {{tag}}"),
        };
        let change = guarded(&format!("if {changes}"), &change);
        format!("{change}; {}", guarded(&format!("unless {changes}"), &sum))
    }

    /// Some look at the time before their first hop and some after, and some write nothing.
    fn clock(&mut self) -> String {
        let size = self.pick(&[1, 3, 12]);
        let stamps = self.private(&["a"], size);
        let (stamp, other) = (self.member_of(&stamps), self.number());
        let reads = format!("load {other} z; load {stamp} a y");
        let reads = self.pick(&[format!("now x; {reads}"), format!("{reads}; now x")]);
        format!("{reads}; if {{visits<4}} store {stamp} a x")
    }

    fn any_instruction(&mut self) -> String {
        let [to, one, other] = [(); 3].map(|()| self.pick(&["x", "x", "y", "z"]));
        let constant = number(&mut self.random, self.bits).to_string();
        let value = self.pick(&[other, other, &constant, "1", "{small<9}"]);
        let instruction = match self.random.random_range(0..21) {
            0..5 => format!("load {} {to}", self.number()),
            5..9 => format!("store {} {value}", self.number()),
            9..12 => format!("let {to} {one} {} {value}", self.pick(&["+", "+", "-", "*", "<"])),
            12 => format!("load {} {to}", self.tally().0),
            13 => format!("add {} {value}", self.tally().0),
            14 => format!("try {} {to} {value} {one} {}", self.tally().0, i64::MAX),
            15 => format!("past {} {to} {{cut}}", self.number()),
            16 => format!("has {} {to}", self.fleeting()),
            17 => format!("{} {}", self.pick(&["make", "drop"]), self.fleeting()),
            18 => format!("now {to}"),
            _ => {
                let family = self.family(|family| &family.numbers);
                let (member, field) = (family.member("$w"), self.pick(&family.numbers));
                return format!("let w {one} % {}; store {member} {field} {value}", family.size);
            }
        };
        match self.random.random_range(0..8) {
            0 => format!("if {one} {instruction}"),
            1 => format!("unless {one} {instruction}"),
            _ => instruction,
        }
    }

    /// A name that may not exist yet, may exist, or may be destroyed already.
    pub fn fleeting(&mut self) -> String {
        format!("{}:{{run}}-fleeting{{era}}", self.pick(&["gen_meter", "gen_meter", "gen_purse"]))
    }

    /// An object and one of its plain fields.
    fn number(&mut self) -> String {
        let family = self.family(|family| &family.numbers);
        format!("{} {}", self.member_of(&family), self.pick(&family.numbers))
    }

    /// An object and one of its tallies, and the level at which that began.
    fn tally(&mut self) -> (String, i64) {
        let family = self.family(|family| &family.tallies);
        (format!("{} {}", self.member_of(&family), self.pick(&family.tallies)), family.level)
    }

    /// One of the shared families that has such fields.
    fn family(&mut self, fields: Fields) -> Family {
        let shared = self.families.iter().filter(|family| family.is_shared);
        let suitable: Vec<_> = shared.filter(|family| !fields(family).is_empty()).collect();
        pick(&mut self.random, &suitable).clone()
    }

    /// A family that no other script uses.
    fn private(&mut self, fields: &[&str], size: u64) -> Family {
        let family = Family { size, is_shared: false, ..self.unfounded(fields) };
        self.families.push(family.clone());
        family
    }

    /// Names for objects that scripts create.
    fn unfounded(&mut self, fields: &[&str]) -> Family {
        self.names += 1;
        Family::draw(&mut self.random, &format!("n{}", self.names), fields, 0)
    }

    fn member_of(&mut self, family: &Family) -> String {
        let member = family.member(&self.member_hole(family.size));
        self.touched.push(member.clone());
        member
    }

    fn hole(&mut self, below: u64) -> String {
        self.names += 1;
        format!("{{i{}<{below}}}", self.names)
    }

    fn member_hole(&mut self, size: u64) -> String {
        self.hole(size).replace('i', "m")
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        pick(&mut self.random, choices)
    }
}

fn guarded(guard: &str, script: &str) -> String {
    format!("{guard} {}", script.replace("; ", &format!("; {guard} ")))
}
