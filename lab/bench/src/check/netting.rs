//! Holding the entries of the close's netting against its answer. No I/O.

use super::histories::Head;
use super::judge::{Fault, ensure};
use crate::drive::close::{CLEARING_ACCOUNT, Netting};
use crate::drive::{Fate, fingerprint};
use crate::job::{Effect, FirmNo, Item, Object};

/// `entries` are all that were found under the netting's key.
pub fn is_whole_or_absent(
    netting: &Netting,
    firms: u16,
    mut entries: Vec<(Object, Head, Effect)>,
) -> Result<(), Fault> {
    let id = match (netting.fate, entries.first()) {
        (Fate::Committed, _) => netting.fingerprint,
        (Fate::Unknown, Some((_, head, _))) => fingerprint(head.history_id),
        (Fate::Unknown | Fate::Aborted, None) => return Ok(()),
        _ => return Err(format!("it has {} entries, and was {}", entries.len(), netting.answer)),
    };
    let accounts = (0..firms).map(|firm| Item { firm: FirmNo(firm), number: 0 });
    let mut named = Vec::from_iter(accounts.chain([CLEARING_ACCOUNT]).map(Object::Account));
    named.sort_unstable();
    entries.sort_unstable_by_key(|(object, ..)| *object);
    let found = entries.iter().map(|(object, ..)| *object);
    ensure(found.eq(named), "it is not once in each of its accounts")?;
    for (object, head, effect) in &entries {
        ensure(fingerprint(head.history_id) == id, "its entries differ in their identifier")?;
        ensure(
            *effect == Effect { cash: effect.cash, ..Effect::default() },
            "it moved more than cash",
        )?;
        let is_level = head.holdings.is_some_and(|holdings| holdings.cash == netting.keep);
        let is_clearing = *object == Object::Account(CLEARING_ACCOUNT);
        ensure(is_level || is_clearing, "it netted a balance that was no longer current")?;
    }
    let sum: i128 = entries.iter().map(|(.., effect)| i128::from(effect.cash)).sum();
    ensure(sum == 0, "it did not conserve money")
}

#[cfg(test)]
mod tests {
    use super::super::holdings::Holdings;
    use super::*;

    const KEEP: i64 = 100;

    /// Each entry is of a firm, an account, the balance left and the change.
    fn judge(fate: Fate, entries: &[(u16, u16, i64, i64)]) -> Result<(), Fault> {
        let (key, answer, sent_at, wait) = Default::default();
        let fingerprint = fingerprint(Head::default().history_id);
        let netting = Netting { key, keep: KEEP, fate, fingerprint, sent_at, wait, answer };
        let entry = |&(firm, number, left, cash)| {
            let holdings = Some(Holdings { cash: left, ..Holdings::default() });
            let account = Object::Account(Item { firm: FirmNo(firm), number });
            (account, Head { holdings, ..Head::default() }, Effect { cash, ..Effect::default() })
        };
        is_whole_or_absent(&netting, 2, entries.iter().map(entry).collect())
    }

    #[test]
    fn only_a_whole_netting_that_levels_every_account_and_conserves_money_passes() {
        let whole = [(1, 0, KEEP, -5), (0, 0, KEEP, -2), (0, 1, 7, 7)];
        assert_eq!(judge(Fate::Committed, &whole), Ok(()));
        assert_eq!(judge(Fate::Unknown, &[]), Ok(()));
        assert!(judge(Fate::Aborted, &whole).is_err());
        assert!(judge(Fate::Committed, &[]).is_err());
        assert!(judge(Fate::Unknown, &[whole[0], (0, 1, 5, 5)]).is_err());
        assert!(judge(Fate::Committed, &[(1, 0, KEEP + 1, -5), whole[1], whole[2]]).is_err());
        assert!(judge(Fate::Committed, &[whole[0], whole[1], (0, 1, 8, 8)]).is_err());
    }
}
