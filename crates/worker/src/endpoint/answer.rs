//! Reads an endpoint's answer as the type that its program declares.
//!
//! Other systems add members to their answers without asking. Those are passed over unread, so
//! nothing in them can spoil an answer. What is declared is held to the nodes' own rules.

use std::borrow::Cow;
use std::fmt;

use anyhow::{Result, anyhow};
use hopwire_model::json;
use hopwire_model::schema::Type;
use serde::de::{DeserializeSeed, Error, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use serde_json::{Map, Value};

/// An empty body stands for `{}`. An error names the declared member that does not fit, and
/// quotes nothing of the body.
pub fn read(body: &[u8], returns: &Type) -> Result<Value> {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body).trim_ascii();
    let mut input =
        serde_json::Deserializer::from_slice(if body.is_empty() { b"{}" } else { body });
    let mut path = Vec::new();
    let answer = Declared { r#type: returns, path: &mut path }.deserialize(&mut input).ok();
    // Null would give the call up.
    let answer = answer.filter(|answer| input.end().is_ok() && !answer.is_null());
    answer.and_then(|answer| returns.respell(&answer)).ok_or_else(|| match path.join(".") {
        member if member.is_empty() => anyhow!("the answer is not JSON of the type `returns`"),
        member => anyhow!("the answer's member `{member}` is missing, or not as `returns` has it"),
    })
}

struct Declared<'a, 't> {
    r#type: &'t Type,
    /// The members that lead to this value. After an error, they lead to the value that caused it.
    path: &'a mut Vec<&'t str>,
}

/// A member's name, as bytes, since that of an undeclared member need not be valid text.
#[derive(Deserialize)]
#[serde(transparent)]
struct Name<'a>(#[serde(borrow)] Cow<'a, [u8]>);

impl<'t> Declared<'_, 't> {
    fn inner(&mut self, r#type: &'t Type) -> Declared<'_, 't> {
        Declared { r#type, path: self.path }
    }
}

impl<'de> DeserializeSeed<'de> for Declared<'_, '_> {
    type Value = Value;

    fn deserialize<D: Deserializer<'de>>(self, input: D) -> Result<Value, D::Error> {
        match self.r#type {
            Type::Optional(_) => input.deserialize_option(self),
            Type::Array(_) => input.deserialize_seq(self),
            Type::Map(_) | Type::Record(_) => input.deserialize_map(self),
            plain => {
                let value = json::parse(<&RawValue>::deserialize(input)?.get().as_bytes()).ok();
                value.and_then(|value| plain.respell(&value)).ok_or_else(misfit)
            }
        }
    }
}

impl<'de> Visitor<'de> for Declared<'_, '_> {
    type Value = Value;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a value of the declared type")
    }

    fn visit_none<E>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_some<D: Deserializer<'de>>(mut self, input: D) -> Result<Value, D::Error> {
        let Type::Optional(inner) = self.r#type else { return Err(misfit()) };
        self.inner(inner).deserialize(input)
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut input: A) -> Result<Value, A::Error> {
        let Type::Array(inner) = self.r#type else { return Err(misfit()) };
        std::iter::from_fn(|| input.next_element_seed(self.inner(inner)).transpose()).collect()
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut input: A) -> Result<Value, A::Error> {
        let mut given = Map::new();
        // Readers disagree on which of two members of one name counts.
        let mut add =
            |name: String, value| given.insert(name, value).map_or(Ok(()), |_| Err(misfit()));
        match self.r#type {
            Type::Map(inner) => {
                while let Some(name) = input.next_key()? {
                    add(name, input.next_value_seed(self.inner(inner))?)?;
                }
            }
            Type::Record(members) => {
                while let Some(Name(name)) = input.next_key()? {
                    let Some(member) = members.iter().find(|it| it.name.as_bytes() == &*name)
                    else {
                        input.next_value::<IgnoredAny>()?;
                        continue;
                    };
                    self.path.push(&member.name);
                    add(
                        member.name.to_string(),
                        input.next_value_seed(self.inner(&member.r#type))?,
                    )?;
                    self.path.pop();
                }
                let mut needed = members.iter().filter(|member| member.default.is_none());
                if let Some(missing) = needed.find(|member| !given.contains_key(&*member.name)) {
                    self.path.push(&missing.name);
                    return Err(misfit());
                }
            }
            _ => return Err(misfit()),
        }
        Ok(given.into())
    }
}

fn misfit<E: Error>() -> E {
    E::custom("it is not of the declared type")
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn answer(body: impl AsRef<[u8]>) -> Result<Value, String> {
        let leg = json!({"array": {"record": [{"name": "amount", "type": "i64"}]}});
        let returns =
            json!({"optional": {"record": [{"name": "legs", "type": leg, "default": "[]"}]}});
        read(body.as_ref(), &Type::deserialize(&returns).unwrap()).map_err(|it| it.to_string())
    }

    #[test]
    fn an_answer_keeps_what_is_declared_and_must_have_all_of_that() {
        let more =
            "\u{feff}{\"id\": 1.5, \"legs\": [{\"amount\": 9007199254740993, \"to\": null}]}\r\n";
        assert_eq!(answer(more), Ok(json!({"legs": [{"amount": 9007199254740993_i64}]})));
        assert_eq!(answer(""), Ok(json!({"legs": []})));
        for body in ["null", "OK", "[]", "{} {}", r#"{"id": }"#] {
            assert!(answer(body).unwrap_err().contains("is not JSON"), "{body}");
        }
        for leg in ["{}", r#"{"amount": 1.5}"#, r#"{"amount": 1, "amount": 2}"#] {
            let error = answer(format!(r#"{{"legs": [{leg}]}}"#)).unwrap_err();
            assert!(error.contains("`legs.amount`"), "{leg}: {error}");
        }
    }

    #[test]
    fn nothing_in_an_undeclared_member_spoils_an_answer() {
        let deep = format!(r#""a": {}{}"#, "[".repeat(5000), "]".repeat(5000));
        let members: [&[u8]; 7] = [
            br#""a": "Thanks \ud83d""#,
            br#""\ud83d": 1"#,
            br#""a": 1e400"#,
            br#""a": 1, "a": {"b": 1, "b": 2}"#,
            br#""a": {"$serde_json::private::RawValue": "["}"#,
            b"\"M\xfcller\": \"M\xfcller\"",
            deep.as_bytes(),
        ];
        for member in members {
            let body =
                [b"{", member, br#", "l\u0065gs": [{"amount": 5, "#, member, b"}]}"].concat();
            assert_eq!(
                answer(body),
                Ok(json!({"legs": [{"amount": 5}]})),
                "{}",
                member.escape_ascii()
            );
        }
    }
}
