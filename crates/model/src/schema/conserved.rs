//! Tallies that together hold something, such as money, which only certain messages may make or destroy.

use std::collections::BTreeSet;

use compact_str::CompactString;
use serde::{Deserialize, Serialize};

use super::{Field, Kind, Schema, Type};
use crate::value::{Reader, Token};

/// One tally's part in a total that no transaction may change, unless its message issues that total.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conserved {
    pub tally: CompactString,
    /// The name of the total, such as `money`. Tallies of several kinds can share it.
    pub total: CompactString,
    /// A field, such as a currency, for each of whose values there is a total of its own.
    pub by: Option<CompactString>,
}

/// A [`Conserved`], by the places at which its fields are stored.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConservedTally {
    pub index: u8,
    pub total: CompactString,
    pub by: Option<CurrencyField>,
}

/// The field that [`Conserved::by`] names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CurrencyField {
    /// Among the plain fields.
    pub place: usize,
    /// For an object that was written before the field was added.
    pub default: CompactString,
}

/// A version of a program does not conserve a tally as an earlier version does.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
#[error(
    "that version does not conserve {kind}.{tally} as part of \"{total}\" in the way that an earlier \
     version does; to accept that, give --drop-rules"
)]
pub struct RuleDropped {
    pub kind: CompactString,
    pub tally: CompactString,
    pub total: CompactString,
}

impl CurrencyField {
    /// Its value in an object with these plain fields.
    pub fn read<'a>(&'a self, plain: &'a [u8]) -> &'a str {
        let mut values = Reader::new(plain);
        (0..self.place).for_each(|_| _ = values.value());
        match values.token() {
            Some(Token::String(currency)) => currency,
            _ => &self.default,
        }
    }
}

impl Kind {
    fn tallies(&self) -> impl Iterator<Item = &Field> {
        self.fields.iter().filter(|field| field.r#type == Type::Tally)
    }

    /// `None` unless it names a tally, and either no field or one whose values are always strings.
    pub fn locate(&self, Conserved { tally, total, by }: &Conserved) -> Option<ConservedTally> {
        let (index, _) =
            (0..=u8::MAX).zip(self.tallies()).find(|(_, field)| field.name == tally)?;
        let by = match by {
            Some(name) => Some(self.currency_field(name)?),
            None => None,
        };
        Some(ConservedTally { index, total: total.clone(), by })
    }

    pub fn currency_field(&self, name: &str) -> Option<CurrencyField> {
        let (place, field) = self.plain_fields().enumerate().find(|(_, it)| it.name == name)?;
        let default = field.default_json().unwrap_or_default();
        matches!(field.r#type, Type::String | Type::Enum(_) | Type::Id(_))
            .then(|| CurrencyField { place, default: default.as_str().unwrap_or("").into() })
    }
}

impl Schema {
    pub fn conserves_anything(&self) -> bool {
        self.kinds.iter().any(|kind| !kind.conserved.is_empty())
    }

    /// For a module whose version of the rules has no conserved tallies, whatever its schema says.
    pub fn forget_conservation(&mut self) {
        for kind in &mut self.kinds {
            kind.conserved.clear();
            kind.messages.iter_mut().chain(&mut kind.queries).for_each(|it| it.issues.clear());
        }
    }

    /// The rules that would end if this version took over from `current`. `past` is every version so far.
    ///
    /// To lack a tally or its whole kind is to drop its rule. A tally that only `current` lacks has been
    /// rolled back past, and still holds its balances, so it is held to every version that conserved it.
    pub fn rules_dropped<'a>(
        &self,
        current: &Schema,
        past: impl Iterator<Item = &'a Schema>,
    ) -> BTreeSet<RuleDropped> {
        let comes_back = |(kind, rule): &(&Kind, &Conserved)| {
            let has = |schema: &Schema| {
                let both = schema.kind(&kind.name).zip(kind.locate(rule));
                both.is_some_and(|(it, rule)| it.tallies().count() > rule.index.into())
            };
            has(self) && !has(current)
        };
        let returning = Vec::from_iter(past.flat_map(Self::rules).filter(comes_back));
        let dropped = current.rules().chain(returning).filter(|(kind, it)| !self.keeps(kind, it));
        let named = dropped.map(|(kind, Conserved { tally, total, .. })| RuleDropped {
            kind: kind.name.clone(),
            tally: tally.clone(),
            total: total.clone(),
        });
        named.collect()
    }

    fn rules(&self) -> impl Iterator<Item = (&Kind, &Conserved)> {
        self.kinds.iter().flat_map(|kind| kind.conserved.iter().map(move |rule| (kind, rule)))
    }

    /// Fields go by their places, since they can be renamed.
    fn keeps(&self, old: &Kind, rule: &Conserved) -> bool {
        let places = |kind: &Kind, rule| {
            let ConservedTally { index, total, by } = kind.locate(rule)?;
            Some((index, total, by.map(|field| field.place)))
        };
        self.kind(&old.name)
            .is_some_and(|new| new.conserved.iter().any(|it| places(new, it) == places(old, rule)))
    }
}

/// For the members of a schema that came after its binary encoding was released. That encoding cannot
/// gain a field, so it leaves them out, and whoever decodes it takes them from the module again.
pub(super) mod only_in_json {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<T: Serialize, S: Serializer>(value: &T, out: S) -> Result<S::Ok, S::Error> {
        if out.is_human_readable() { value.serialize(out) } else { out.serialize_unit() }
    }

    pub fn deserialize<'de, T, D>(from: D) -> Result<T, D::Error>
    where
        T: Deserialize<'de> + Default,
        D: Deserializer<'de>,
    {
        match from.is_human_readable() {
            true => T::deserialize(from),
            false => <()>::deserialize(from).map(|()| T::default()),
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value as Json, json};

    use super::*;
    use crate::encoding::{decode, encode};

    fn bank([currency, balance]: [&str; 2], conserved: Json) -> Schema {
        let fields = json!([
            {"name": "firm", "type": "string"},
            {"name": currency, "type": "string"},
            {"name": "fees", "type": "tally"},
            {"name": balance, "type": "tally"},
        ]);
        let messages =
            json!([{"name": "mint", "creates": false, "parameters": [], "issues": ["money"]}]);
        let kind = json!({"name": "account", "fields": fields, "messages": messages, "conserved": conserved});
        serde_json::from_value(json!({"name": "bank", "kinds": [kind]})).unwrap()
    }

    fn rule(tally: &str, total: &str, by: Option<&str>) -> Json {
        json!({"tally": tally, "total": total, "by": by})
    }

    const NAMES: [&str; 2] = ["currency", "balance"];

    #[test]
    fn a_rule_may_be_added_or_follow_a_renaming_and_any_other_change_drops_it() {
        let kept = rule("balance", "money", Some("currency"));
        let current = bank(NAMES, json!([kept]));
        for (next, is_kept) in [
            (bank(NAMES, json!([rule("fees", "money", Some("currency")), kept])), true),
            (bank(["unit", "cash"], json!([rule("cash", "money", Some("unit"))])), true),
            (Schema::default(), false),
            (bank(NAMES, json!([])), false),
            (bank(NAMES, json!([rule("fees", "money", Some("currency"))])), false),
            (bank(NAMES, json!([rule("balance", "cash", Some("currency"))])), false),
            (bank(NAMES, json!([rule("balance", "money", Some("firm"))])), false),
            (bank(NAMES, json!([rule("balance", "money", None)])), false),
        ] {
            let dropped = next.rules_dropped(&current, [&current].into_iter());
            assert_eq!(dropped.is_empty(), is_kept, "{next:?}");
        }
    }

    #[test]
    fn the_binary_encoding_has_no_trace_of_the_rules() {
        let mut schema = bank(NAMES, json!([rule("balance", "money", None)]));
        let encoded = encode(&schema);
        schema.forget_conservation();
        assert_eq!(decode::<Schema>(&encoded).unwrap(), schema);
        assert_eq!(encode(&schema), encoded);
    }
}
