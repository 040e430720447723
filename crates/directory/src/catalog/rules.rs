//! Keeps a program's conserved rules in force, until an operator drops them on purpose.

use std::collections::BTreeSet;

use hopwire_model::schema::{RuleDropped, Schema};

use super::Catalog;
use crate::{Rejection, since};

/// What a deployment or a rollback may do to the rules.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Rules {
    Keep,
    MayDrop,
}

impl Catalog {
    /// Whether `next` would drop no rule. The directory asks this itself from protocol 28 on.
    pub fn check_keeps_rules(&self, next: &Schema) -> Result<(), Rejection> {
        let first = self.rules_dropped_by(next).pop_first();
        first.map_or(Ok(()), |rule| Err(Rejection::DropsRules(rule.to_string())))
    }

    /// Earlier builds obeyed these commands unchecked, and every build must apply their entries alike.
    pub(super) fn enforce(&self, rules: Rules, next: &Schema) -> Result<(), Rejection> {
        let is_checked = rules == Rules::Keep && self.may_use(since::CONSERVED_RULES);
        if is_checked { self.check_keeps_rules(next) } else { Ok(()) }
    }

    pub(super) fn rules_dropped_by(&self, next: &Schema) -> BTreeSet<RuleDropped> {
        let current = self.programs().find(|program| program.schema.name == next.name);
        let past = self.versions_of(&next.name).map(|program| &program.schema);
        current.map(|current| next.rules_dropped(&current.schema, past)).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use hopwire_model::Digest;
    use hopwire_model::schema::{Conserved, Field, Kind, Type};

    use super::*;
    use crate::command::Change;
    use crate::{CatalogVersion, Command, Program};

    /// Each adds to the last: the kind `vault`, its tally, and the tally's rule.
    fn versions() -> [Program; 4] {
        [0, 1, 2, 3].map(|number| {
            let held = Field { name: "held".into(), r#type: Type::Tally, default: None };
            let rule = Conserved { tally: "held".into(), total: "money".into(), by: None };
            let vault = Kind {
                name: "vault".into(),
                fields: Vec::from_iter((number > 1).then_some(held)),
                conserved: Vec::from_iter((number > 2).then_some(rule)),
                ..Kind::default()
            };
            let kinds = Vec::from_iter((number > 0).then_some(vault));
            let schema = Schema { name: "bank".into(), kinds };
            Program { hash: Digest::of(&[number]), schema, module: Bytes::new() }
        })
    }

    fn with_all_deployed(mut catalog: Catalog) -> Catalog {
        for version in versions() {
            catalog.apply(Change::Deploy(version), catalog.version()).unwrap();
        }
        catalog
    }

    /// On a copy, and from a sender that claims to have seen everything.
    fn is_refused(catalog: &Catalog, change: Change) -> bool {
        match catalog.clone().apply(change, CatalogVersion(u64::MAX)) {
            Ok(()) => false,
            Err(Rejection::DropsRules(_)) => true,
            Err(other) => panic!("{other}"),
        }
    }

    fn back_to(version: &Program) -> Change {
        Change::RollBack { to: version.hash, past_tallies: true }
    }

    fn on_purpose(version: &Program) -> Command {
        Command::RollBackDroppingRules { to: version.hash, past_tallies: true }
    }

    #[test]
    fn the_directory_drops_a_rule_only_when_told_to_and_logs_which() {
        let (catalog, [plain, bare, lax, _]) = (with_all_deployed(Catalog::example()), versions());
        for lacking in [&plain, &bare, &lax] {
            assert!(is_refused(&catalog, back_to(lacking)));
            assert!(!is_refused(&catalog, on_purpose(lacking).into()));
            let logged = on_purpose(lacking).describe(&catalog).unwrap();
            assert!(
                logged.ends_with(r#", dropping the conserved rules of "vault.held""#),
                "{logged}"
            );
        }
        assert!(is_refused(&catalog, Change::Deploy(lax.clone())));
        assert!(!is_refused(&catalog, Change::DeployDroppingRules(lax)));
    }

    #[test]
    fn a_tally_that_was_rolled_back_past_comes_back_with_its_rule() {
        let [plain, bare, lax, strict] = versions();
        for (lacking, had_the_tally) in [(&plain, false), (&bare, false), (&lax, true)] {
            let mut catalog = with_all_deployed(Catalog::example());
            catalog.apply(on_purpose(lacking).into(), catalog.version()).unwrap();
            let later = Program { hash: Digest::of(b"later"), ..lax.clone() };
            for unconserved in [back_to(&lax), Change::Deploy(later)] {
                assert_eq!(is_refused(&catalog, unconserved), !had_the_tally);
            }
            for harmless in [&plain, &bare, &strict] {
                assert!(!is_refused(&catalog, back_to(harmless)));
            }
        }
    }

    #[test]
    fn the_entries_of_an_earlier_protocol_are_applied_as_they_were() {
        let (catalog, [_, _, lax, _]) =
            (with_all_deployed(Catalog::example().founded_at(27)), versions());
        assert!(catalog.check_keeps_rules(&lax.schema).is_err());
        assert!(!is_refused(&catalog, back_to(&lax)) && !is_refused(&catalog, Change::Deploy(lax)));
    }
}
