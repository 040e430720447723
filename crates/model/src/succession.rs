//! Whether one version of a program may follow another.
//!
//! Objects are not rewritten when a version is deployed, and letters wait for as long as they like.
//! So a new version is held against every earlier one. Requests need no rule, since they are encoded
//! anew, by name, for each version.

use compact_str::CompactString;

use crate::Schema;
use crate::schema::{Field, Kind, Message, Type};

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
    #[error(
        "the default of {parameter} in {kind}.{message} was changed, and with it every letter that was \
         sent before that parameter was added; keep the default, and pass the new value"
    )]
    LettersChanged { kind: CompactString, message: CompactString, parameter: CompactString },
    #[error(
        "objects written before {kind}.{field} was added lack it; give it a default, or make it optional"
    )]
    NoDefault { kind: CompactString, field: CompactString },
    #[error(
        "{kind}.{field} names readers by default, but objects written before that field was added \
         have none; leave it empty, and set it in a message"
    )]
    ReadersByDefault { kind: CompactString, field: CompactString },
    #[error("later versions have other fields in the places of that one's")]
    Diverged,
    #[error(
        "it lacks the tally {kind}.{field}, and would destroy what that holds along with its object; \
         if it destroys no {kind}, or the tally is unused, roll back with --past-tallies"
    )]
    TallyUnknown { kind: CompactString, field: CompactString },
    #[error("{kind}.{field} has been renamed; keep `.was(\"{field}\")` in every later version")]
    NameForgotten { kind: CompactString, field: CompactString },
    #[error("{kind}.{field} has been renamed, and cannot take that name back; choose a third")]
    NameTakenBack { kind: CompactString, field: CompactString },
    #[error(
        "{kind}.{field} has been widened, so no version with the narrower type could be rolled back \
         to; to accept that, deploy with --one-way"
    )]
    Widened { kind: CompactString, field: CompactString },
    #[error(
        "a later version has widened {kind}.{field}, and may have stored what that one cannot hold"
    )]
    TooNarrow { kind: CompactString, field: CompactString },
}

/// How the defaults of two versions are compared. Widening a type can change a default's spelling, as
/// from `[0]` to `["0"]`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Defaults {
    /// As builds before protocol 28 did, whose commands must keep their results.
    BySpelling,
    ByValue,
}

impl Defaults {
    /// Whether two defaults that are spelled differently count as one.
    fn excuses(self, now: &Field, was: &Field) -> bool {
        self == Self::ByValue
            && now.shown_default().is_some_and(|it| Some(it) == was.shown_default())
    }
}

type Checked = Result<(), IncompatibleSchema>;

impl Schema {
    /// Whether this version can take over from `current`. `past` is every version so far.
    pub fn check_replaces(
        &self,
        current: &Schema,
        past: &[&Schema],
        defaults: Defaults,
    ) -> Checked {
        for old in &current.kinds {
            let Some(new) = self.kind(&old.name) else {
                return Err(IncompatibleSchema::KindRemoved(old.name.clone()));
            };
            let past = || past.iter().filter_map(|schema| schema.kind(&old.name));
            let fewest_fields = past().map(|kind| kind.fields.len()).min();
            let always_stored = fewest_fields.unwrap_or(old.fields.len());
            check_fields(new, old, always_stored, defaults)?;
            check_owner(new, always_stored)?;
            check_readers(new, always_stored)?;
            check_owner_is_kept(new, old)?;
            check_names_are_new(new, old)?;
            past()
                .filter(|earlier| old.extends(earlier))
                .try_for_each(|it| check_names(new, it))?;
            past().try_for_each(|earlier| check_letters(new, earlier, defaults))?;
            check_letters_defaults(new, &Vec::from_iter(past()), defaults)?;
        }
        Ok(())
    }

    /// Whether it has every kind, field and owner of `other`, each in its place.
    pub fn extends(&self, other: &Schema) -> bool {
        other.kinds.iter().all(|old| {
            self.kind(&old.name)
                .is_some_and(|new| new.extends(old) && check_owner_is_kept(new, old).is_ok())
        })
    }

    /// Whether `current` could read all that this version can store in the fields that they share.
    pub fn check_widens_nothing(&self, current: &Schema) -> Checked {
        let widened = self.first_widened(current);
        widened.map_or(Ok(()), |(kind, field)| Err(IncompatibleSchema::Widened { kind, field }))
    }

    /// A kind and its field.
    fn first_widened(&self, earlier: &Schema) -> Option<(CompactString, CompactString)> {
        earlier.kinds.iter().find_map(|old| {
            let mut pairs = self.kind(&old.name)?.fields.iter().zip(&old.fields);
            let (field, _) = pairs.find(|(now, was)| {
                let holds = |wide: &Field, narrow: &Field| {
                    holds(&wide.r#type, &narrow.r#type, Defaults::ByValue)
                };
                holds(now, was) && !holds(was, now)
            })?;
            Some((old.name.clone(), field.name.clone()))
        })
    }

    /// Whether `earlier` can be put in force again, when this version names all that is stored.
    pub fn check_rolls_back_to(&self, earlier: &Schema, past_tallies: bool) -> Checked {
        if !self.extends(earlier) {
            return Err(IncompatibleSchema::Diverged);
        }
        if let Some((kind, field)) = self.first_widened(earlier) {
            return Err(IncompatibleSchema::TooNarrow { kind, field });
        }
        let unknown_tally = earlier.kinds.iter().find_map(|old| {
            let added = &self.kind(&old.name)?.fields[old.fields.len()..];
            let field = added.iter().find(|field| field.r#type == Type::Tally)?.name.clone();
            Some(IncompatibleSchema::TallyUnknown { kind: old.name.clone(), field })
        });
        unknown_tally.filter(|_| !past_tallies).map_or(Ok(()), Err)
    }

    /// For a version whose SDK has no value for a missing field but the default that it declares.
    pub fn check_defaults(&self, past: &[&Schema]) -> Checked {
        for new in &self.kinds {
            let past = past.iter().filter_map(|schema| schema.kind(&new.name));
            let always_stored = past.map(|kind| kind.plain_fields().count()).min();
            let mut added = new.plain_fields().skip(always_stored.unwrap_or(usize::MAX));
            if let Some(field) = added.find(|field| field.default.is_none()) {
                let (kind, field) = (new.name.clone(), field.name.clone());
                return Err(IncompatibleSchema::NoDefault { kind, field });
            }
        }
        Ok(())
    }
}

impl Kind {
    /// Whether it has every field of `other` in its place, perhaps renamed or widened.
    pub fn extends(&self, other: &Kind) -> bool {
        check_fields(self, other, usize::MAX, Defaults::ByValue).is_ok()
    }

    /// That of one of its fields, and then those that the field has had.
    pub fn names_of<'a>(&'a self, field: &'a str) -> impl Iterator<Item = &'a str> {
        let earlier = self.renamed.iter().filter(move |renamed| renamed.field == field);
        [field].into_iter().chain(earlier.map(|renamed| renamed.was.as_str()))
    }

    fn keeps(&self, index: usize, was: &Field, defaults: Defaults) -> Option<&Field> {
        self.fields.get(index).filter(|kept| {
            self.names_of(&kept.name).any(|name| name == was.name)
                && holds(&kept.r#type, &was.r#type, defaults)
        })
    }
}

/// Whether every value of `narrow` is a value of `wide`, with the same encoding and meaning.
fn holds(wide: &Type, narrow: &Type, defaults: Defaults) -> bool {
    match (wide, narrow) {
        (Type::I64, Type::I32) => true,
        (Type::Enum(more), Type::Enum(words)) => words.iter().all(|word| more.contains(word)),
        (Type::Optional(wide), Type::Optional(narrow))
        | (Type::Array(wide), Type::Array(narrow))
        | (Type::Map(wide), Type::Map(narrow)) => holds(wide, narrow, defaults),
        (Type::Record(wide), Type::Record(narrow)) => {
            wide.len() == narrow.len()
                && wide.iter().zip(narrow).all(|(now, was)| {
                    takes(now, was, defaults)
                        && (now.default == was.default || defaults.excuses(now, was))
                })
        }
        _ => wide == narrow,
    }
}

/// So that extending is transitive, and the widest version can be found from any earlier one.
fn check_names(new: &Kind, earlier: &Kind) -> Checked {
    let lost = (0..)
        .zip(&earlier.fields)
        .find(|(index, was)| new.keeps(*index, was, Defaults::ByValue).is_none());
    lost.map_or(Ok(()), |(_, was)| {
        Err(IncompatibleSchema::NameForgotten { kind: new.name.clone(), field: was.name.clone() })
    })
}

/// Otherwise two versions would each extend the other, and nothing would say which is the later.
fn check_names_are_new(new: &Kind, old: &Kind) -> Checked {
    let taken = old.renamed.iter().find(|it| new.fields.iter().any(|field| field.name == it.was));
    taken.map_or(Ok(()), |it| {
        Err(IncompatibleSchema::NameTakenBack { kind: new.name.clone(), field: it.was.clone() })
    })
}

/// Every object has the first `always_stored` fields. For the rest it may rely on the default.
fn check_fields(new: &Kind, old: &Kind, always_stored: usize, defaults: Defaults) -> Checked {
    for (index, was) in old.fields.iter().enumerate() {
        let (kind, field) = (old.name.clone(), was.name.clone());
        let Some(kept) = new.keeps(index, was, defaults) else {
            return Err(IncompatibleSchema::FieldChanged { kind, field });
        };
        if index >= always_stored
            && kept.default_json() != was.default_json()
            && !defaults.excuses(kept, was)
        {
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

/// As with an owner, only what is stored lets a member in.
fn check_readers(new: &Kind, always_stored: usize) -> Checked {
    let readers = new.fields.iter().skip(always_stored).find(|field| field.r#type == Type::Readers);
    let named =
        readers.filter(|field| field.default_json().is_some_and(|names| names.get(0).is_some()));
    named.map_or(Ok(()), |field| {
        Err(IncompatibleSchema::ReadersByDefault {
            kind: new.name.clone(),
            field: field.name.clone(),
        })
    })
}

/// The version in force says whose each past state is.
fn check_owner_is_kept(new: &Kind, old: &Kind) -> Checked {
    let place =
        |kind: &Kind| kind.fields.iter().position(|it| Some(&it.name) == kind.owner.as_ref());
    let moved = old.owner.clone().filter(|_| place(new) != place(old));
    moved.map_or(Ok(()), |field| {
        Err(IncompatibleSchema::OwnerMoved { kind: old.name.clone(), field })
    })
}

impl Message {
    /// Whether it can be given a letter that a version with `posted` sent.
    pub fn takes_letters_for(&self, posted: &Message) -> bool {
        self.takes_letters(posted, Defaults::ByValue)
    }

    fn takes_letters(&self, posted: &Message, defaults: Defaults) -> bool {
        self.parameters.split_at_checked(posted.parameters.len()).is_some_and(|(kept, added)| {
            self.creates == posted.creates
                && kept.iter().zip(&posted.parameters).all(|(kept, was)| takes(kept, was, defaults))
                && added.iter().all(|parameter| parameter.default.is_some())
        })
    }
}

fn check_letters(new: &Kind, earlier: &Kind, defaults: Defaults) -> Checked {
    let is_deliverable =
        |was: &Message| new.message(&was.name).is_some_and(|now| now.takes_letters(was, defaults));
    let stranded = earlier.messages.iter().find(|was| was.posted && !is_deliverable(was));
    stranded.map_or(Ok(()), |was| {
        let (kind, message) = (earlier.name.clone(), was.name.clone());
        Err(IncompatibleSchema::LettersStranded { kind, message })
    })
}

/// A letter lacks the parameters that were added after it was sent, and gets their defaults.
fn check_letters_defaults(new: &Kind, past: &[&Kind], defaults: Defaults) -> Checked {
    for now in &new.messages {
        let earlier = || past.iter().filter_map(|kind| kind.message(&now.name));
        let always_sent = earlier().filter(|was| was.posted).map(|was| was.parameters.len()).min();
        for (index, added) in
            now.parameters.iter().enumerate().skip(always_sent.unwrap_or(usize::MAX))
        {
            let known = earlier().filter_map(|was| was.parameters.get(index));
            let known = known.filter(|was| was.name == added.name);
            // Versions from an earlier release may differ among themselves.
            let known = Vec::from_iter(known.filter(|was| was.default_json().is_some()));
            let is_kept = |was: &&Field| {
                added.default_json() == was.default_json() || defaults.excuses(added, was)
            };
            if !known.is_empty() && !known.iter().any(is_kept) {
                let (kind, message, parameter) =
                    (new.name.clone(), now.name.clone(), added.name.clone());
                return Err(IncompatibleSchema::LettersChanged { kind, message, parameter });
            }
        }
    }
    Ok(())
}

fn takes(now: &Field, was: &Field, defaults: Defaults) -> bool {
    now.name == was.name && holds(&now.r#type, &was.r#type, defaults)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::IncompatibleSchema::*;
    use super::*;
    use crate::schema::Renamed;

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
            kinds: vec![Kind { name: "k".into(), fields, messages, ..Kind::default() }],
        }
    }

    fn last_after_the_rest(versions: &[Schema]) -> Checked {
        let (new, past) = versions.split_last().unwrap();
        new.check_replaces(past.last().unwrap(), &Vec::from_iter(past), Defaults::ByValue)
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
    fn a_renamed_field_keeps_all_its_earlier_names() {
        let renamed = |field: &str, names: &str| {
            let mut schema = version(field, None);
            let renamed = |was: &str| Renamed { field: field.into(), was: was.into() };
            schema.kinds[0].renamed = names.split_whitespace().map(renamed).collect();
            schema.kinds[0].owner = Some(field.into());
            schema
        };
        let after = |field, names| {
            last_after_the_rest(&[renamed("a", ""), renamed("b", "a"), renamed(field, names)])
        };
        assert_eq!(after("c", "a b"), Ok(()));
        assert!(matches!(after("a", "b"), Err(NameTakenBack { .. })));
        assert!(matches!(after("c", "a"), Err(FieldChanged { .. })));
        for (field, names) in [("b", ""), ("c", "b")] {
            assert!(matches!(after(field, names), Err(NameForgotten { .. })), "{field}");
        }
        assert_eq!(renamed("c", "a b").check_rolls_back_to(&renamed("a", ""), false), Ok(()));
    }

    #[test]
    fn a_default_on_which_letters_may_rely_cannot_change() {
        let after = |all: [&str; 3]| last_after_the_rest(&all.map(|it| version("a", Some(it))));
        assert!(matches!(after(["!a", "!a b=0", "!a b=30"]), Err(LettersChanged { .. })));
        assert!(matches!(after(["!a", "a b=0", "a b=30"]), Err(LettersChanged { .. })));
        assert_eq!(after(["!a", "!a b=0", "!a b=0 c=30"]), Ok(()));
        assert_eq!(after(["a", "!a b=0", "!a b=30"]), Ok(()));
    }

    #[test]
    fn a_type_can_be_widened_at_any_depth_but_not_narrowed_again() {
        let typed = |inner: &str| {
            let mut schema = version("a", None);
            let text = format!(r#"{{"map": {{"record": [{{"name": "m", "type": {inner}}}]}}}}"#);
            schema.kinds[0].fields[0].r#type = serde_json::from_str(&text).unwrap();
            schema
        };
        for pair in [[r#""i32""#, r#""i64""#], [r#"{"enum": ["b"]}"#, r#"{"enum": ["a", "b"]}"#]] {
            let [narrow, wide] = pair.map(typed);
            assert_eq!(wide.check_replaces(&narrow, &[&narrow], Defaults::ByValue), Ok(()));
            assert!(matches!(wide.check_widens_nothing(&narrow), Err(Widened { .. })));
            assert_eq!(wide.check_widens_nothing(&wide), Ok(()));
            assert!(matches!(wide.check_rolls_back_to(&narrow, true), Err(TooNarrow { .. })));
            assert!(matches!(
                narrow.check_replaces(&wide, &[&wide], Defaults::ByValue),
                Err(FieldChanged { .. })
            ));
        }
    }

    #[test]
    fn widening_may_respell_a_default_but_not_change_its_value() {
        let added = |field: &serde_json::Value| {
            let (mut schema, field) = (version("a", Some("!a")), field.clone());
            let field: Field = serde_json::from_value(field).unwrap();
            schema.kinds[0].fields.push(field.clone());
            schema.kinds[0].messages[0].parameters.push(field);
            schema
        };
        let array = |of, default| json!({"name": "b", "type": {"array": of}, "default": default});
        let all = [array("i32", "[0]"), array("i64", r#"["0"]"#), array("i64", r#"["1"]"#)];
        let in_record = |it| json!({"name": "r", "type": {"record": [it]}, "default": "{}"});
        for fields in [all.clone(), all.map(in_record)] {
            let (first, [narrow, wide, other]) =
                (version("a", Some("!a")), fields.each_ref().map(added));
            let after =
                |new: &Schema, defaults| new.check_replaces(&narrow, &[&first, &narrow], defaults);
            assert_eq!(after(&wide, Defaults::ByValue), Ok(()));
            assert!(matches!(wide.check_widens_nothing(&narrow), Err(Widened { .. })));
            assert!(after(&wide, Defaults::BySpelling).is_err());
            assert!(after(&other, Defaults::ByValue).is_err());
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
    fn readers_that_stored_objects_lack_have_no_default() {
        let after = |fields| {
            let mut new = version(fields, None);
            new.kinds[0].fields[1].r#type = Type::Readers;
            last_after_the_rest(&[version("a", None), new])
        };
        assert_eq!(after("a r=[]"), Ok(()));
        assert!(matches!(after(r#"a r=["*"]"#), Err(ReadersByDefault { .. })));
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
