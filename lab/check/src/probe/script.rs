//! The interpreter (`programs/interpreter`), said again in Rust. docs/checking.md lists its
//! instructions.

use super::model::Run;
use super::{Cell, Verdict};

/// Each of the interpreter's kinds, and its fields. `s` and `t` are tallies.
pub const KINDS: [(&str, &[&str]); 9] = [
    ("gen_mark", &[]),
    ("gen_flag", &["on"]),
    ("gen_count", &["a"]),
    ("gen_gate", &["on", "a"]),
    ("gen_pair", &["a", "b"]),
    ("gen_trio", &["a", "b", "c"]),
    ("gen_page", &["a", "text"]),
    ("gen_meter", &["s", "t"]),
    ("gen_purse", &["a", "s"]),
];

const REGISTERS: &str = "wxyz";

/// Whether the object is of one of the interpreter's kinds.
pub fn is_scripted(object: &str) -> bool {
    object.starts_with("gen_")
}

/// What a refusal that Hopwire words itself comes to.
fn refused(code: &str) -> Verdict {
    Verdict::refused(code, "")
}

impl Run<'_> {
    /// Returns each value that it learned, followed by a comma.
    pub(super) fn interpret(&mut self, script: &str) -> Result<String, Verdict> {
        let mut learned = String::new();
        for instruction in script.split("; ") {
            let words: Vec<&str> = instruction.split(' ').collect();
            match self.unguarded(&words)? {
                None => {}
                Some(["refuse"]) => {
                    self.observations.push(learned);
                    return Err(self.refusal("asked_to"));
                }
                Some(&["let", register, left, operator, right]) => {
                    let result = compute(self.value(left)?, operator, self.value(right)?);
                    *self.register(register)? = result.ok_or_else(|| refused("trapped"))?;
                }
                Some(words) => {
                    if let Some((register, value)) = self.execute(words)? {
                        *self.register(register)? = value;
                        learned += &format!("{value},");
                    }
                }
            }
        }
        Ok(learned)
    }

    /// The instruction behind its guards, if they all hold.
    fn unguarded<'a>(&mut self, words: &'a [&str]) -> Result<Option<&'a [&'a str]>, Verdict> {
        let [guard @ ("if" | "unless"), condition, rest @ ..] = words else {
            return Ok(Some(words));
        };
        let holds = (self.value(condition)? != 0) == (*guard == "if");
        if holds { self.unguarded(rest) } else { Ok(None) }
    }

    /// Returns what it learned, and the register for it.
    fn execute<'a>(&mut self, words: &[&'a str]) -> Result<Option<(&'a str, i64)>, Verdict> {
        let (verb, object, rest) = match *words {
            ["now", register] => return Ok(Some((register, self.now_ms))),
            [verb, object, ref rest @ ..] => (verb, self.resolve(object)?, rest),
            _ => return Err(refused("trapped")),
        };
        match (verb, rest) {
            ("has", &[register]) => Ok(Some((register, self.find(&object).is_some().into()))),
            ("load", &[field, register]) => Ok(Some((register, read(self.get(&object)?, field)?))),
            ("past", &[field, register, at]) => {
                let past = self.model.cell_at(&object, at);
                Ok(Some((register, past.map_or(Ok(-1), |past| read(past, field))?)))
            }
            ("try", &[field, register, delta, min, max]) => {
                let (delta, bounds) = (self.value(delta)?, (self.value(min)?, self.value(max)?));
                Ok(Some((register, self.try_add(&object, field, delta, bounds)?.into())))
            }
            ("add", &[field, delta]) => {
                let delta = self.value(delta)?;
                let fits = self.try_add(&object, field, delta, (i64::MIN, i64::MAX))?;
                if fits { Ok(None) } else { Err(refused("overflow")) }
            }
            ("store", &[field, value]) => {
                let value = self.value(value)?;
                write(self.get(&object)?, field, value).map(|()| None)
            }
            ("fetch", [] | [_]) => Ok(None),
            ("make", []) => self.create(&object).map(|()| None),
            ("drop", []) => self.end(&object).map(|()| None),
            _ => Err(refused("trapped")),
        }
    }

    /// The sum of a transaction's adds to one tally must fit in 64 bits too.
    fn try_add(
        &mut self,
        object: &str,
        field: &str,
        delta: i64,
        (min, max): (i64, i64),
    ) -> Result<bool, Verdict> {
        let start = self.model.latest(object).map_or(Ok(0), |start| read(start, field))?;
        let cell = self.get(object)?;
        let tally = if field == "s" { &mut cell.s } else { &mut cell.t };
        let Some(sum) = tally.checked_add(delta).filter(|sum| (min..=max).contains(sum)) else {
            return Ok(false);
        };
        *tally = sum;
        sum.checked_sub(start).map(|_| true).ok_or_else(|| refused("overflow"))
    }

    fn register(&mut self, name: &str) -> Result<&mut i64, Verdict> {
        let index = REGISTERS.find(name).ok_or_else(|| refused("trapped"))?;
        Ok(&mut self.registers[index])
    }

    fn value(&mut self, word: &str) -> Result<i64, Verdict> {
        word.parse().or_else(|_| self.register(word).copied())
    }

    /// Puts a register's value in the place of `$x`.
    fn resolve(&mut self, id: &str) -> Result<String, Verdict> {
        let Some((before, after)) = id.split_once('$') else { return Ok(id.to_owned()) };
        let (register, after) = after.split_at_checked(1).ok_or_else(|| refused("trapped"))?;
        Ok(format!("{before}{}{after}", self.value(register)?))
    }
}

fn compute(left: i64, operator: &str, right: i64) -> Option<i64> {
    Some(match operator {
        "+" => left.wrapping_add(right),
        "-" => left.wrapping_sub(right),
        "*" => left.wrapping_mul(right),
        "/" => (left as u64).checked_div(right as u64)? as i64,
        "%" => (left as u64).checked_rem(right as u64)? as i64,
        "<" => (left < right).into(),
        _ => return None,
    })
}

fn read(cell: &Cell, field: &str) -> Result<i64, Verdict> {
    Ok(match field {
        "on" => cell.on.into(),
        "a" => cell.a,
        "b" => cell.b,
        "c" => cell.c,
        "text" => cell.text.len() as i64,
        "s" => cell.s,
        "t" => cell.t,
        _ => return Err(refused("trapped")),
    })
}

fn write(cell: &mut Cell, field: &str, value: i64) -> Result<(), Verdict> {
    match field {
        "on" => cell.on = value & 1 != 0,
        "a" => cell.a = value,
        "b" => cell.b = value,
        "c" => cell.c = value,
        "text" if value >= 0 => {
            cell.text = char::from(b'a' + (value % 26) as u8).to_string().repeat(value as usize);
        }
        _ => return Err(refused("trapped")),
    }
    Ok(())
}
