//! Whether one version of a program may follow another.
//!
//! Objects are not rewritten when a version is deployed, and letters wait for as long as they like.
//! So a new version is held against every earlier one. Requests need no rule, since they are encoded
//! anew, by name, for each version.

use compact_str::CompactString;

use crate::Schema;
use crate::schema::{Field, Kind, Message};

/// A new version of a program that would misread what an earlier one left.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum IncompatibleSchema {
    #[error("the kind \"{0}\" was removed; keep it, since its objects may still exist")]
    KindRemoved(CompactString),
    #[error("{kind}.{field} was removed, moved or changed; add new fields at the end only")]
    FieldChanged { kind: CompactString, field: CompactString },
    #[error(
        "the default of {kind}.{field} was changed, and with it every object written before that \
         field was added; keep the default, and set the field where objects are created"
    )]
    DefaultChanged { kind: CompactString, field: CompactString },
    #[error(
        "{kind}.{field} names an owner by default, but objects written before that field was added \
         belong to nobody; leave it empty, and set it in a message"
    )]
    OwnerByDefault { kind: CompactString, field: CompactString },
    #[error(
        "{kind}.{field} no longer names the owner, which would change who may read every history of \
         that kind; keep it, and give objects away by changing its value"
    )]
    OwnerMoved { kind: CompactString, field: CompactString },
    #[error(
        "letters for {kind}.{message} may still be waiting; keep the message and its parameters, \
         and give any new parameter a default"
    )]
    LettersStranded { kind: CompactString, message: CompactString },
}

type Checked = Result<(), IncompatibleSchema>;

impl Schema {
    /// Whether this version can take over from `current`. `past` is every version so far.
    pub fn check_replaces(&self, current: &Schema, past: &[&Schema]) -> Checked {
        for old in &current.kinds {
            let Some(new) = self.kind(&old.name) else {
                return Err(IncompatibleSchema::KindRemoved(old.name.clone()));
            };
            let past = || past.iter().filter_map(|schema| schema.kind(&old.name));
            let fewest_fields = past().map(|kind| kind.fields.len()).min();
            let always_stored = fewest_fields.unwrap_or(old.fields.len());
            check_fields(new, old, always_stored)?;
            check_owner(new, always_stored)?;
            check_owner_is_kept(new, old)?;
            past().try_for_each(|earlier| check_letters(new, earlier))?;
        }
        Ok(())
    }
}

/// Every object has the first `always_stored` fields. For the rest it may rely on the default.
fn check_fields(new: &Kind, old: &Kind, always_stored: usize) -> Checked {
    for (index, was) in old.fields.iter().enumerate() {
        let (kind, field) = (old.name.clone(), was.name.clone());
        let Some(kept) = new.fields.get(index).filter(|kept| is_same(kept, was)) else {
            return Err(IncompatibleSchema::FieldChanged { kind, field });
        };
        if index >= always_stored && kept.default_json() != was.default_json() {
            return Err(IncompatibleSchema::DefaultChanged { kind, field });
        }
    }
    Ok(())
}

/// Ownership goes by what is stored, while reads and programs fill in a default.
fn check_owner(new: &Kind, always_stored: usize) -> Checked {
    let mut added = new.fields.iter().skip(always_stored);
    let owner = added.find(|field| Some(&field.name) == new.owner.as_ref());
    match owner.filter(|field| field.default_json().is_some_and(|name| name != "")) {
        Some(field) => Err(IncompatibleSchema::OwnerByDefault {
            kind: new.name.clone(),
            field: field.name.clone(),
        }),
        None => Ok(()),
    }
}

/// The version in force says whose each past state is.
fn check_owner_is_kept(new: &Kind, old: &Kind) -> Checked {
    let moved = old.owner.clone().filter(|_| new.owner != old.owner);
    moved.map_or(Ok(()), |field| {
        Err(IncompatibleSchema::OwnerMoved { kind: old.name.clone(), field })
    })
}

fn check_letters(new: &Kind, earlier: &Kind) -> Checked {
    let is_deliverable = |was: &Message| {
        new.message(&was.name).is_some_and(|now| {
            let split = now.parameters.split_at_checked(was.parameters.len());
            split.is_some_and(|(kept, added)| {
                now.creates == was.creates
                    && kept.iter().zip(&was.parameters).all(|(kept, was)| is_same(kept, was))
                    && added.iter().all(|parameter| parameter.default.is_some())
            })
        })
    };
    let stranded = earlier.messages.iter().find(|was| was.posted && !is_deliverable(was));
    stranded.map_or(Ok(()), |was| {
        let (kind, message) = (earlier.name.clone(), was.name.clone());
        Err(IncompatibleSchema::LettersStranded { kind, message })
    })
}

fn is_same(one: &Field, other: &Field) -> bool {
    one.name == other.name && one.r#type == other.r#type
}

#[cfg(test)]
mod tests {
    use super::IncompatibleSchema::*;
    use super::*;
    use crate::schema::Type;

    /// Fields and parameters are spelled `a b=7`. A message is posted if they begin with `!`.
    fn version(fields: &str, parameters: Option<&str>) -> Schema {
        let field = |word: &str| Field {
            name: word[..1].into(),
            r#type: Type::I64,
            default: word.get(2..).map(str::to_owned),
        };
        let list = |words: &str| words.split_whitespace().map(field).collect();
        let message = parameters.map(|words| Message {
            name: "m".into(),
            posted: words.starts_with('!'),
            parameters: list(words.trim_start_matches('!')),
            ..Message::default()
        });
        let (fields, messages) = (list(fields), Vec::from_iter(message));
        Schema {
            name: "p".into(),
            kinds: vec![Kind { name: "k".into(), fields, messages, owner: None }],
        }
    }

    fn last_after_the_rest(versions: &[Schema]) -> Checked {
        let (new, past) = versions.split_last().unwrap();
        new.check_replaces(past.last().unwrap(), &Vec::from_iter(past))
    }

    #[test]
    fn fields_may_only_be_added_at_the_end() {
        let after = |new| last_after_the_rest(&[version("a b", None), version(new, None)]);
        assert_eq!(after("a b c"), Ok(()));
        for misreading in ["a", "b a", "a c b"] {
            assert!(matches!(after(misreading), Err(FieldChanged { .. })), "{misreading}");
        }
    }

    #[test]
    fn a_default_that_stored_objects_rely_on_cannot_change() {
        let after = |new| last_after_the_rest(&["a=1", "a=1 b=2", new].map(|f| version(f, None)));
        assert_eq!(after("a=5 b=2"), Ok(()));
        assert!(matches!(after("a=1 b=3"), Err(DefaultChanged { .. })));
    }

    #[test]
    fn an_owner_that_stored_objects_lack_has_no_default() {
        let after = |earlier: &[&str], fields| {
            let mut versions: Vec<_> = earlier.iter().map(|f| version(f, None)).collect();
            versions.push(version(fields, None));
            versions.last_mut().unwrap().kinds[0].owner = Some("o".into());
            last_after_the_rest(&versions)
        };
        assert_eq!(after(&["a"], r#"a o="""#), Ok(()));
        assert_eq!(after(&["a o"], r#"a o="acme""#), Ok(()));
        for earlier in [&["a"][..], &["a", r#"a o="acme""#]] {
            assert!(matches!(after(earlier, r#"a o="acme""#), Err(OwnerByDefault { .. })));
        }
    }

    #[test]
    fn the_field_that_names_the_owner_does_so_for_good() {
        let after = |was: Option<&str>, now: Option<&str>| {
            last_after_the_rest(&[was, now].map(|owner| {
                let mut schema = version("a b", None);
                schema.kinds[0].owner = owner.map(Into::into);
                schema
            }))
        };
        assert_eq!((after(None, Some("a")), after(Some("a"), Some("a"))), (Ok(()), Ok(())));
        for moved in [Some("b"), None] {
            assert!(matches!(after(Some("a"), moved), Err(OwnerMoved { .. })), "{moved:?}");
        }
    }

    #[test]
    fn a_message_that_any_version_posted_stays_deliverable() {
        let after =
            |new| last_after_the_rest(&[Some("!a"), Some("a"), new].map(|m| version("", m)));
        assert_eq!(after(Some("a b=1")), Ok(()));
        for stranding in [None, Some(""), Some("b"), Some("a b")] {
            assert!(matches!(after(stranding), Err(LettersStranded { .. })), "{stranding:?}");
        }
    }
}
