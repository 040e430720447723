//! The Bourse's messages once more, as a sequential model over fields in JSON. It shares no code
//! with the program, the SDK or the VM. Money moves only by [`Step::transfer`], so histories that
//! agree with the model conserve it.

use std::collections::BTreeMap;

use serde_json::{Value, json};

const LOT: i64 = 10;

/// The result, or the code of the refusal.
pub type Answer = Result<Value, String>;
type Refusable<T = ()> = Result<T, String>;

/// One transaction's view of the objects. An object that does not exist is null.
pub struct Step<'a> {
    before: &'a dyn Fn(&str) -> Value,
    /// The objects that it wrote, as it left them.
    written: BTreeMap<String, Value>,
}

/// Returns the answer, and what it wrote. `now` is in milliseconds.
pub fn run(
    before: &dyn Fn(&str) -> Value,
    (object, message, arguments): (&str, &str, &Value),
    now: u64,
) -> (Answer, BTreeMap<String, Value>) {
    let mut step = Step { before, written: BTreeMap::new() };
    let answer = step.handle(object, message, arguments, now);
    let written = if answer.is_ok() { step.written } else { BTreeMap::new() };
    (answer, written)
}

impl Step<'_> {
    fn handle(&mut self, me: &str, message: &str, arguments: &Value, now: u64) -> Answer {
        let id = |name: &str| text(&arguments[name]);
        let ids = |name: &str| arguments[name].as_array().into_iter().flatten().map(text);
        let number = |name: &str| integer(&arguments[name]);
        if arguments.get("broker").is_some() {
            self.transfer(me, id("broker"), self.fee(me)? + self.fee(id("broker"))?)?;
        }
        match message {
            "pay" => self.transfer(me, id("to"), number("amount"))?,
            "deal" => {
                self.create(id("slip"), json!({"issuer": me, "amount": number("amount")}))?;
                self.settle(me, id("to"), number("amount"), id("pool"))?;
                self.give_units(ids("makers"))?;
            }
            "redeem" => {
                let slip = self.get(id("slip"))?;
                self.settle(me, text(&slip["issuer"]), integer(&slip["amount"]), id("pool"))?;
                self.give_units(ids("makers"))?;
                self.written.insert(id("slip").into(), Value::Null);
            }
            "push" => {
                self.append(id("queue"), id("entry"), id("payee"))?;
                self.transfer(me, id("entry"), LOT)?;
            }
            "list" => {
                self.append(id("queue"), id("entry"), id("maker"))?;
                self.add(id("entry"), "units", LOT)?;
            }
            "pop" => return self.pop(id("queue"), number("count")),
            "take" => return self.take(me, id("queue"), number("units")),
            "bill" => {
                let last = self.add(id("series"), "last", 1)?;
                let invoice = format!("invoice:{}{last}", text(&self.get(id("series"))?["prefix"]));
                self.create(&invoice, json!({"issuer": me, "amount": number("amount")}))?;
                return Ok(last.into());
            }
            "purchase" => {
                let price = self.number(id("quote"), "price")?;
                self.set(id("quote"), "price", 1 + (price + number("demand")) % 1_000)?;
                self.transfer(me, id("seller"), price)?;
                return Ok(price.into());
            }
            "payAll" => ids("staff").try_for_each(|to| self.transfer(me, to, number("wage")))?,
            "allot" | "allotAll" => return self.give_units(ids("traders")).map(Value::from),
            "survey" => {
                let last = ids("traders").next_back().unwrap_or_default();
                self.transfer(me, last, self.number(id("tariff"), "fee")?)?;
                return self.sum(ids("traders"), "holding").map(Value::from);
            }
            "amend" => self.set(me, "fee", number("fee"))?,
            "total" => return self.sum(ids("traders"), "balance").map(Value::from),
            "follow" => {
                let balance = self.number(id("other"), "balance")?;
                self.transfer(me, id("to"), 1 + balance % 100)?;
                return Ok(balance.into());
            }
            "checkIn" => {
                self.set(me, "lastSeen", now)?;
                self.transfer(me, id("to"), 1)?;
                return Ok(now.into());
            }
            "collect" => {
                let sum = self.sum(ids("tills"), "balance")?;
                for till in ids("tills") {
                    self.transfer(till, me, self.number(till, "balance")?)?;
                }
                return Ok(sum.into());
            }
            "rotate" => return self.rotate(&Vec::from_iter([me].into_iter().chain(ids("others")))),
            _ => return Err(format!("the benchmark never sends {message}")),
        }
        Ok(Value::Null)
    }

    fn settle(&mut self, payer: &str, payee: &str, amount: i64, pool: &str) -> Refusable {
        self.transfer(payer, pool, self.fee(payer)? + self.fee(payee)? + self.fee(pool)?)?;
        self.transfer(payer, payee, amount)
    }

    fn pop(&mut self, queue: &str, count: i64) -> Answer {
        self.first(queue)?.ok_or("queue_empty")?;
        let mut paid = 0;
        while let Some((id, entry)) = self.first(queue)?.filter(|_| paid < count) {
            self.transfer(&id, text(&entry["trader"]), integer(&entry["balance"]))?;
            self.remove_first(queue, id, &entry)?;
            paid += 1;
        }
        Ok(paid.into())
    }

    fn take(&mut self, taker: &str, queue: &str, units: i64) -> Answer {
        self.first(queue)?.ok_or("queue_empty")?;
        let mut bought = 0;
        while let Some((id, offer)) = self.first(queue)?.filter(|_| bought < units) {
            let filled = integer(&offer["units"]).min(units - bought);
            self.transfer(taker, text(&offer["trader"]), filled)?;
            self.add(text(&offer["trader"]), "holding", -filled)?;
            if self.add(&id, "units", -filled)? == 0 {
                self.remove_first(queue, id, &offer)?;
            }
            bought += filled;
        }
        Ok(bought.into())
    }

    fn rotate(&mut self, lockers: &[&str]) -> Answer {
        let parcels = lockers.iter().map(|locker| self.number(locker, "parcel"));
        let parcels: Vec<i64> = parcels.collect::<Result<_, _>>()?;
        for (locker, parcel) in lockers.iter().zip(parcels.iter().cycle().skip(1)) {
            self.set(locker, "parcel", *parcel)?;
            self.add(locker, "moves", 1)?;
        }
        Ok(parcels[0].into())
    }

    fn first(&self, queue: &str) -> Refusable<Option<(String, Value)>> {
        let queue = self.get(queue)?;
        queue["head"].as_str().map(|head| Ok((head.to_owned(), self.get(head)?))).transpose()
    }

    fn append(&mut self, queue: &str, entry: &str, trader: &str) -> Refusable {
        match self.get(queue)?["tail"].as_str() {
            Some(tail) => self.set(tail, "next", entry)?,
            None => self.set(queue, "head", entry)?,
        }
        self.set(queue, "tail", entry)?;
        self.create(entry, json!({"next": null, "trader": trader, "balance": 0, "units": 0}))
    }

    fn remove_first(&mut self, queue: &str, id: String, entry: &Value) -> Refusable {
        self.written.insert(id, Value::Null);
        if entry["next"].is_null() {
            self.set(queue, "tail", Value::Null)?;
        }
        self.set(queue, "head", entry["next"].clone())
    }

    fn give_units<'a>(&mut self, traders: impl Iterator<Item = &'a str>) -> Refusable<i64> {
        traders.map(|trader| self.add(trader, "holding", 1)).sum()
    }

    fn sum<'a>(&self, objects: impl Iterator<Item = &'a str>, field: &str) -> Refusable<i64> {
        objects.map(|object| self.number(object, field)).sum()
    }

    fn fee(&self, party: &str) -> Refusable<i64> {
        let house = self.get(text(&self.get(party)?["house"]))?;
        self.number(text(&house["tariff"]), "fee")
    }

    fn transfer(&mut self, from: &str, to: &str, amount: i64) -> Refusable {
        if self.add(from, "balance", -amount)? < 0 {
            return Err("insufficient_funds".into());
        }
        self.add(to, "balance", amount).map(drop)
    }

    /// Returns the sum.
    fn add(&mut self, id: &str, field: &str, amount: i64) -> Refusable<i64> {
        let sum = self.number(id, field)?.saturating_add(amount);
        self.set(id, field, sum).map(|()| sum)
    }

    fn number(&self, id: &str, field: &str) -> Refusable<i64> {
        Ok(integer(&self.get(id)?[field]))
    }

    fn set(&mut self, id: &str, field: &str, value: impl Into<Value>) -> Refusable {
        let mut fields = self.get(id)?;
        fields[field] = value.into();
        self.written.insert(id.into(), fields);
        Ok(())
    }

    fn create(&mut self, id: &str, fields: Value) -> Refusable {
        if self.get(id).is_ok() {
            return Err("already_exists".into());
        }
        self.written.insert(id.into(), fields);
        Ok(())
    }

    fn get(&self, id: &str) -> Refusable<Value> {
        let fields = self.written.get(id).cloned().unwrap_or_else(|| (self.before)(id));
        if fields.is_null() { Err("not_found".into()) } else { Ok(fields) }
    }
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

fn integer(value: &Value) -> i64 {
    value.as_i64().unwrap_or_default()
}
