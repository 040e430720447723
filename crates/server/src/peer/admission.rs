//! Whom a node hears. Nothing here does I/O, or asks whether the node's catalog is current.
//!
//! **A node exchanges messages only with the machines that it lists, at the addresses where it lists
//! them.** A copy of a node has the same secret, key and disk, so only its address tells it apart.
//! The list follows the catalog and this node's `cluster.toml`, and never a caller's word for where it is.
//!
//! A machine that joined or moved later than the catalog may *lend* a newer one, and say nothing else.
//! It must descend from a listed machine, and agree on where every listed machine is, or was before
//! it moved by itself. It must agree in the same way on each unlisted machine that this node's `cluster.toml`
//! names, and no other may have moved as a copy does.
//!
//! `lab/spec/src/admission.rs` checks these rules. During a move, `config/edits.rs` lists a second address.

use std::sync::Arc;

use hopwire_directory::{Catalog, PublicKey};
use hopwire_model::{NodeId, Standing};
use serde::{Deserialize, Serialize};

use super::handshake::{Refusal, Verdict};
use hopwire_machine::config::{ClusterConfig, ClusterId, Edits};
use hopwire_machine::tls::Sponsors;

/// The machine that may speak for a node.
#[derive(Clone, Debug, PartialEq)]
pub struct Machine {
    pub address: Arc<str>,
    /// `None` without TLS.
    pub key: Option<PublicKey>,
    /// Why none may, if so.
    pub bar: Option<Refusal>,
}

/// What a machine shows before its catalog is read.
#[derive(Debug, Serialize, Deserialize)]
pub struct Lender {
    /// The name in its certificate.
    pub name: String,
    pub sponsors: Sponsors,
    /// By id.
    pub machines: Vec<Whereabouts>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Whereabouts {
    /// Where the lender lists the machine, and then from where that has come by itself.
    pub addresses: Vec<String>,
    /// It has made a move that nothing tells from the making of a copy.
    pub is_unvouched: bool,
}

/// What one node tells another of the machines that it lists.
#[derive(Debug, Serialize, Deserialize)]
pub struct Roll {
    /// The key of each, by id, and whether it is barred.
    machines: Vec<(Option<PublicKey>, bool)>,
    pub is_current: bool,
}

impl Roll {
    pub fn of(listed: &[Machine], is_current: bool) -> Self {
        let machines = listed.iter().map(|it| (it.key.clone(), it.bar.is_some())).collect();
        Self { machines, is_current }
    }

    pub fn bars(&self, node: NodeId) -> bool {
        self.machines.get(usize::from(node.0)).is_some_and(|&(_, is_barred)| is_barred)
    }

    /// Whether the first listed key of a `lineage` is barred. `None` if none is listed.
    ///
    /// A catalog that bars a machine lists all that the machine brought in while it was welcome. So
    /// whatever else a barred key has signed, it signed in the wrong hands.
    pub fn bars_line<'a>(&self, mut lineage: impl Iterator<Item = &'a PublicKey>) -> Option<bool> {
        let holder = |key| self.machines.iter().find(|(it, _)| it.as_ref() == Some(key));
        lineage.find_map(holder).map(|&(_, is_barred)| is_barred)
    }
}

impl Machine {
    pub fn of(node: NodeId, config: &ClusterConfig, catalog: &Catalog, edits: &Edits) -> Self {
        let is_retired = catalog.placement().standing(node) == Standing::Retired;
        let revoked = catalog.is_revoked(node).then_some(Refusal::Revoked);
        Self {
            address: edits.address(node, config, catalog).into(),
            key: config.key_in(catalog, node).filter(|_| config.uses_tls()).cloned(),
            bar: is_retired.then_some(Refusal::Retired).or(revoked),
        }
    }

    /// Whether whoever has proved `key` is this machine, and is welcome.
    pub fn check(&self, key: Option<&PublicKey>) -> Verdict {
        if key != self.key.as_ref() {
            return Err(Refusal::Key);
        }
        self.bar.clone().map_or(Ok(()), Err)
    }
}

impl Lender {
    /// Whether a node that lists these machines, by id, may take a catalog from the holder of `key`.
    /// `in_file` gives the address that its `cluster.toml` has for a node.
    pub fn check<'a>(
        &self,
        key: Option<&PublicKey>,
        listed: &[Machine],
        in_file: impl Fn(NodeId) -> Option<&'a str>,
        cluster: ClusterId,
    ) -> Verdict {
        key.map_or(Ok(()), |key| self.check_descent(key, listed, cluster))?;
        // Barred machines count, since a copy may be made of those alone.
        let mut nodes = (0..).map(NodeId).zip(listed);
        let disputed = nodes.find(|(node, it)| !self.agrees(*node, &it.address));
        disputed.map_or(Ok(()), |(_, it)| Err(Refusal::Disputed(it.address.to_string())))?;
        let mut unlisted = (0..=u16::MAX).map(NodeId).zip(&self.machines).skip(listed.len());
        unlisted.try_for_each(|(node, machine)| match in_file(node) {
            Some(address) if !self.agrees(node, address) => Err(Refusal::Disputed(address.into())),
            None if machine.is_unvouched => Err(Refusal::Unvouched),
            _ => Ok(()),
        })
    }

    pub fn agrees(&self, node: NodeId, address: &str) -> bool {
        self.machines
            .get(usize::from(node.0))
            .is_some_and(|machine| machine.addresses.iter().any(|it| it == address))
    }

    fn check_descent(&self, key: &PublicKey, listed: &[Machine], cluster: ClusterId) -> Verdict {
        let is_barred = Roll::of(listed, false).bars_line(self.sponsors.lineage(key, cluster));
        (is_barred == Some(false)).then_some(()).ok_or(Refusal::Unsponsored)
    }

    /// The lender claims to be `node`. With TLS that cannot hide it, since it has proved its `key`.
    pub fn is_barred_by(
        &self,
        roll: &Roll,
        (node, key): (NodeId, Option<&PublicKey>),
        cluster: ClusterId,
    ) -> bool {
        let by_key = key.and_then(|key| roll.bars_line(self.sponsors.lineage(key, cluster)));
        roll.bars(node) || by_key == Some(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hopwire_machine::tls::PrivateKey;

    const CLUSTER: ClusterId = ClusterId([1; 16]);

    fn machine(key: &PrivateKey, bar: Option<Refusal>) -> Machine {
        Machine { address: "here:1".into(), key: Some(key.public()), bar }
    }

    /// Each has sponsored the next.
    fn lender(line: &[&PrivateKey], cluster: ClusterId) -> Lender {
        let sponsors = line.windows(2).fold(Sponsors::default(), |sponsors, pair| {
            sponsors.extended(pair[0], &pair[1].public(), cluster).unwrap()
        });
        let here = Whereabouts { addresses: vec!["here:1".into()], is_unvouched: false };
        Lender { name: "lender".into(), sponsors, machines: vec![here; 3] }
    }

    fn keys<const N: usize>() -> [PrivateKey; N] {
        [(); N].map(|()| PrivateKey::generate().unwrap())
    }

    #[test]
    fn a_lender_must_descend_from_a_machine_that_is_welcome() {
        let [founder, stolen, child, last] = keys();
        let listed = [machine(&founder, None), machine(&stolen, Some(Refusal::Revoked))];
        let check = |lender: Lender, key: &PrivateKey| {
            lender.check(Some(&key.public()), &listed, |_| None, CLUSTER)
        };
        assert_eq!(check(lender(&[&founder, &child, &last], CLUSTER), &last), Ok(()));
        for (lender, key, what) in [
            (lender(&[], CLUSTER), &last, "no sponsor"),
            (lender(&[&child, &last], CLUSTER), &last, "an unlisted sponsor"),
            (lender(&[&founder, &child], CLUSTER), &last, "another key's sponsors"),
            (lender(&[&founder, &last], ClusterId([2; 16])), &last, "another cluster's"),
            (lender(&[&founder, &stolen], CLUSTER), &stolen, "a revoked key"),
            (lender(&[&founder, &stolen, &last], CLUSTER), &last, "a revoked sponsor"),
        ] {
            assert_eq!(check(lender, key), Err(Refusal::Unsponsored), "{what}");
        }
    }

    /// The node knows no address to hold the copy's against.
    #[test]
    fn a_copy_of_unlisted_machines_alone_lends_nothing() {
        let [founder, joined] = keys();
        let mut copy = lender(&[&founder, &joined], CLUSTER);
        copy.machines[1] = Whereabouts { addresses: vec!["copy:1".into()], is_unvouched: true };
        let verdict =
            copy.check(Some(&joined.public()), &[machine(&founder, None)], |_| None, CLUSTER);
        assert!(verdict.is_err(), "it takes the copy's catalog");
    }

    #[test]
    fn the_hearers_file_has_the_last_word_on_a_machine_that_it_does_not_list() {
        let [founder] = keys();
        for is_unvouched in [false, true] {
            let mut moved = lender(&[], CLUSTER);
            moved.machines[1] = Whereabouts { addresses: vec!["there:1".into()], is_unvouched };
            let check = |address| {
                let in_file = |node| (node == NodeId(1)).then_some(address);
                moved.check(None, &[machine(&founder, None)], in_file, CLUSTER)
            };
            assert_eq!(check("there:1"), Ok(()));
            assert_eq!(check("elsewhere:1"), Err(Refusal::Disputed("elsewhere:1".into())));
        }
    }

    #[test]
    fn a_lender_must_agree_on_where_every_listed_machine_is() {
        let [key] = keys();
        let moved = |bar| Machine { address: "there:1".into(), ..machine(&key, bar) };
        let check = |bar| {
            lender(&[], CLUSTER).check(None, &[machine(&key, None), moved(bar)], |_| None, CLUSTER)
        };
        assert_eq!(check(None), Err(Refusal::Disputed("there:1".into())));
        assert_eq!(check(Some(Refusal::Retired)), check(None));
        assert_eq!(
            lender(&[], CLUSTER).check(None, &[machine(&key, None)], |_| None, CLUSTER),
            Ok(())
        );
    }
}
