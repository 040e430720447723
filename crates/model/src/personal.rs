//! How the record refers to personal data, which is kept outside it so that it can be erased.

use std::fmt;
use std::str::FromStr;

use crate::Digest;

const PREFIX: &str = "personal:";
const PART_BYTES_MAX: usize = 64;

/// `NAME@FIRM`: whom some values are about, as the firm that stored them calls that person.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Person {
    name: String,
    firm: String,
}

/// Tells one of a person's values from the others. It is also the idempotency key of its upload.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Label(String);

/// `personal:NAME@FIRM/LABEL/HASH`. The hash is salted, and the salt is erased with the value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reference {
    pub person: Person,
    pub label: Label,
    pub hash: Digest,
}

/// None quotes its input, which may be the very data that was to be kept out.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidPersonal {
    #[error("a person is NAME@FIRM, each 1 to {PART_BYTES_MAX} letters, digits or any of '-_.'")]
    Person,
    #[error(
        "a label is 1 to {PART_BYTES_MAX} letters, digits or any of '-_.', and does not begin with '.'"
    )]
    Label,
    #[error("a reference is {PREFIX}NAME@FIRM/LABEL/HASH, as storing the value answered")]
    Reference,
}

fn is_part(text: &str) -> bool {
    (1..=PART_BYTES_MAX).contains(&text.len())
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
}

impl Person {
    pub fn firm(&self) -> &str {
        &self.firm
    }

    /// Whether a member could have this name.
    pub fn is_firm(name: &str) -> bool {
        is_part(name)
    }
}

impl FromStr for Person {
    type Err = InvalidPersonal;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts = text.split_once('@').filter(|(name, firm)| is_part(name) && is_part(firm));
        let (name, firm) = parts.ok_or(InvalidPersonal::Person)?;
        Ok(Self { name: name.into(), firm: firm.into() })
    }
}

impl FromStr for Label {
    type Err = InvalidPersonal;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_label = is_part(text) && !text.starts_with('.');
        is_label.then(|| Self(text.into())).ok_or(InvalidPersonal::Label)
    }
}

/// Verdicts depend on this, so what it takes can never change.
impl FromStr for Reference {
    type Err = InvalidPersonal;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (person, rest) = text.strip_prefix(PREFIX)?.split_once('/')?;
            let (label, digits) = rest.split_once('/')?;
            // Equal values must be equal bytes.
            let hash = digits.parse().ok().filter(|hash: &Digest| hash.to_string() == digits)?;
            Some(Self { person: person.parse().ok()?, label: label.parse().ok()?, hash })
        };
        parse().ok_or(InvalidPersonal::Reference)
    }
}

impl fmt::Display for Person {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.name, self.firm)
    }
}

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl fmt::Display for Reference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{PREFIX}{}/{}/{}", self.person, self.label, self.hash)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reference_has_one_spelling_and_no_part_that_could_leave_its_folder() {
        let hash = Digest::of(b"").to_string();
        let sound = format!("personal:k1@acme/details-1/{hash}");
        assert_eq!(sound.parse::<Reference>().unwrap().to_string(), sound);
        for (was, now) in [
            ("personal:", ""),
            ("k1@acme", "k1"),
            ("k1@acme", "k1@acme@bolt"),
            ("k1", "Jo Smith"),
            ("k1", "../k1"),
            ("k1", &"k".repeat(65)),
            ("details-1", ".."),
            ("details-1", "a/b"),
            (&hash, &hash.to_uppercase()),
            (&hash, &format!("{hash} ")),
            (&hash, &hash[1..]),
        ] {
            assert!(sound.replace(was, now).parse::<Reference>().is_err(), "{now}");
        }
    }
}
