//! Which machine runs each node: its key, whether that is revoked, and who may bring another.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use hopwire_model::{Digest, GroupId, NodeId, Placement, ReplicaSet, Standing, Time};
use serde::{Deserialize, Serialize};

use super::{Setting, set};
use crate::{Address, Catalog, CatalogVersion, Rejection};

/// That have not expired. They travel with every version of the catalog.
pub const INVITATIONS_MAX: usize = 1_000;
/// For each node.
const FORMER_PEERS_MAX: usize = 16;

/// A SubjectPublicKeyInfo, in DER.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicKey(pub Bytes);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MachineChange {
    /// Lets whoever knows the secret behind `hash` enrol one node. `issuer` is the hash of the
    /// operator's token.
    Invite { hash: Digest, issuer: Digest, issued: Time, expires: Time },
    /// Adds a node. `claim` is the hash of a secret of the machine's, by which a repeat is known.
    Enrol {
        invitation: Digest,
        claim: Digest,
        name: String,
        region: String,
        address: Address,
        key: PublicKey,
    },
    /// Revokes `node`, and adds another with its name, to which its replicas move. No machine ever
    /// speaks under another's id: the old one may still be running, and would count as the same voter.
    Replace { node: NodeId, address: Address, key: PublicKey, survey: Survey },
    /// Shuts out the machine that runs a node, for good.
    Revoke { node: NodeId },
    /// The same, unless the survey is out of date.
    RevokeAfter { node: NodeId, survey: Survey },
}

/// How things stood when the nodes were asked whether the cluster can do without a machine.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Survey {
    /// How many it allowed for. The cluster may bear each of two, but not both.
    pub revocations: u32,
    /// The epoch of an order that the directory's group had carried out. No earlier order's voters count again.
    pub reached: Option<u32>,
}

/// How a machine comes to a new address. A copy of the cluster begins with a move too, but never with `Alone`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Move {
    /// From this peer address, within a cluster that stays where it is.
    Alone(String),
    /// Only `c4310433` logs this. It counted a founder's new address as proof, but a copy can have that too.
    WithAFounder,
    /// Nothing tells it from a copy.
    Unvouched,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Machines {
    /// A founding machine is not listed until something happens to it.
    by_node: BTreeMap<NodeId, Setting<Machine>>,
    former_peers: BTreeMap<NodeId, Vec<String>>,
    unvouched: BTreeSet<NodeId>,
    /// What the directory has been ordered to since it was last at rest. Any of them may be its voters.
    unconfirmed: Vec<ReplicaSet>,
    invitations: BTreeMap<Digest, Invitation>,
    /// Invitations that had expired by this time are forgotten, and cannot come back.
    forgotten_through: Time,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Machine {
    key: Option<PublicKey>,
    claim: Option<Digest>,
    is_revoked: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Invitation {
    issuer: Digest,
    expires: Time,
    is_spent: bool,
}

impl Machines {
    pub fn note_orders(&mut self, before: &Placement, after: &Placement) {
        let [before, after] = [before, after].map(|it| it.replicas(GroupId::Directory));
        if !after.is_moving() {
            self.unconfirmed.clear();
        } else if !self.unconfirmed.contains(&before.wanted) {
            self.unconfirmed.push(before.wanted);
        }
    }
}

impl Catalog {
    /// `None` for a node that still has the key in the cluster's configuration.
    pub fn key(&self, node: NodeId) -> Option<&PublicKey> {
        self.machine(node)?.key.as_ref()
    }

    pub fn is_revoked(&self, node: NodeId) -> bool {
        self.machine(node).is_some_and(|machine| machine.is_revoked)
    }

    /// Retired or not.
    pub fn revoked(&self) -> impl Iterator<Item = NodeId> {
        self.listing.machines.by_node.keys().copied().filter(|&node| self.is_revoked(node))
    }

    /// Whether any machine may speak as `node`.
    pub fn is_admitted(&self, node: NodeId) -> bool {
        let map = self.placement();
        map.has_node(node) && map.standing(node) != Standing::Retired && !self.is_revoked(node)
    }

    /// The node that came with `key`, if any did since the founding.
    pub fn holder_of(&self, key: &PublicKey) -> Option<NodeId> {
        let mut machines = self.listing.machines.by_node.iter();
        machines.find(|(_, it)| it.value.key.as_ref() == Some(key)).map(|(&node, _)| node)
    }

    /// The node that was enrolled with `claim`.
    pub fn enrolled_by(&self, claim: &Digest) -> Option<NodeId> {
        let mut machines = self.listing.machines.by_node.iter();
        machines.find(|(_, it)| it.value.claim == Some(*claim)).map(|(&node, _)| node)
    }

    /// The peer addresses from which `node` has come by itself, the latest first. Any other move clears
    /// them, since a copy of the cluster begins with such a move.
    pub fn former_peers(&self, node: NodeId) -> &[String] {
        self.listing.machines.former_peers.get(&node).map_or(&[], Vec::as_slice)
    }

    /// Whether `node` has ever made a [`Move::Unvouched`].
    pub fn has_moved_unvouched(&self, node: NodeId) -> bool {
        self.listing.machines.unvouched.contains(&node)
    }

    /// Fails if a later command than one that had `seen` this much has put `node` elsewhere.
    pub fn check_move(
        &self,
        node: NodeId,
        to: Address,
        seen: CatalogVersion,
    ) -> Result<(), Rejection> {
        self.clone().relocate(node, (Move::Unvouched, to), seen)
    }

    pub(super) fn relocate(
        &mut self,
        node: NodeId,
        (how, to): (Move, Address),
        seen: CatalogVersion,
    ) -> Result<(), Rejection> {
        let stays = self.address(node).is_some_and(|it| it.peer == to.peer);
        let listing = &mut self.listing;
        set(&mut listing.addresses, node, (to, seen), &mut listing.version, "that node's address")?;
        let Machines { former_peers, unvouched, .. } = &mut listing.machines;
        match how {
            _ if stays => {}
            Move::Alone(from) => {
                let former = former_peers.entry(node).or_default();
                former.insert(0, from);
                former.truncate(FORMER_PEERS_MAX);
            }
            Move::WithAFounder => _ = former_peers.remove(&node),
            Move::Unvouched => _ = (former_peers.remove(&node), unvouched.insert(node)),
        }
        Ok(())
    }

    pub fn check_invitation(&self, hash: &Digest, time: Time) -> Result<(), Rejection> {
        match self.listing.machines.invitations.get(hash) {
            Some(it) if it.is_spent => Err(Rejection::SpentInvitation),
            Some(it) if time < it.expires && !self.has_ended(&it.issuer, time) => Ok(()),
            _ => Err(Rejection::NoInvitation),
        }
    }

    pub(crate) fn change_machines(
        &mut self,
        change: MachineChange,
        seen: CatalogVersion,
        time: Time,
    ) -> Result<(), Rejection> {
        match change {
            MachineChange::Invite { hash, issuer, issued, expires } => {
                self.invite(hash, Invitation { issuer, expires, is_spent: false }, issued)
            }
            MachineChange::Enrol { claim, .. } if self.enrolled_by(&claim).is_some() => Ok(()),
            MachineChange::Enrol { invitation, claim, name, region, address, key } => {
                self.check_invitation(&invitation, time)?;
                let node = self.change_placement(|map| map.add_node(&name, &region))?;
                let invitations = &mut self.listing.machines.invitations;
                invitations.entry(invitation).and_modify(|it| it.is_spent = true);
                let machine = Machine { key: Some(key), claim: Some(claim), is_revoked: false };
                self.install(node, machine, Some(address));
                Ok(())
            }
            MachineChange::Replace { key, .. } if self.holder_of(&key).is_some() => Ok(()),
            MachineChange::Replace { node, address, key, survey } => {
                self.check_unchanged(node, seen)?;
                let map = self.placement();
                if map.last_named(map.name(node)) != Some(node) {
                    return Err(Rejection::Overtaken("that node's machine".into()));
                }
                self.check_directory_survives(node, Some(survey))?;
                let successor = self.change_placement(|map| map.add_successor(node))?;
                self.revoke(node);
                self.install(
                    successor,
                    Machine { key: Some(key), ..Machine::default() },
                    Some(address),
                );
                Ok(())
            }
            MachineChange::Revoke { node } => self.try_to_revoke(node, None, seen),
            MachineChange::RevokeAfter { node, survey } => {
                self.try_to_revoke(node, Some(survey), seen)
            }
        }
    }

    fn try_to_revoke(
        &mut self,
        node: NodeId,
        survey: Option<Survey>,
        seen: CatalogVersion,
    ) -> Result<(), Rejection> {
        if !self.is_revoked(node) {
            self.check_unchanged(node, seen)?;
            self.check_directory_survives(node, survey)?;
            self.revoke(node);
        }
        Ok(())
    }

    fn invite(&mut self, hash: Digest, new: Invitation, issued: Time) -> Result<(), Rejection> {
        let Machines { invitations, forgotten_through, .. } = &mut self.listing.machines;
        if invitations.contains_key(&hash) || new.expires <= *forgotten_through {
            return Ok(());
        } else if invitations.values().filter(|it| it.expires > issued).count() >= INVITATIONS_MAX {
            return Err(Rejection::TooManyInvitations);
        }
        *forgotten_through = issued.max(*forgotten_through);
        invitations.retain(|_, it| it.expires > issued);
        invitations.insert(hash, new);
        self.listing.version.0 += 1;
        Ok(())
    }

    fn check_unchanged(&self, node: NodeId, seen: CatalogVersion) -> Result<(), Rejection> {
        if !self.placement().has_node(node) {
            Err(Rejection::NoSuchNode)
        } else if self.listing.machines.by_node.get(&node).is_some_and(|it| it.since > seen) {
            Err(Rejection::Overtaken("that node's machine".into()))
        } else {
            Ok(())
        }
    }

    /// Only the directory can let a machine in, so it could never mend the loss of its majority.
    fn check_directory_survives(
        &self,
        without: NodeId,
        survey: Option<Survey>,
    ) -> Result<(), Rejection> {
        if survey.is_some_and(|it| it.revocations as usize != self.revoked().count()) {
            return Err(Rejection::Overtaken("the list of revoked machines".into()));
        }
        let directory = self.placement().replicas(GroupId::Directory);
        // The map learns that only later, once time's seats have moved too.
        let has_moved = survey.is_some_and(|it| it.reached == Some(directory.epoch));
        let earlier = if has_moved { &[] } else { &self.listing.machines.unconfirmed[..] };
        let mut possible = earlier.iter().chain([&directory.wanted]);
        let survives = possible.all(|replicas| {
            let left = replicas.nodes().filter(|&node| node != without && !self.is_revoked(node));
            2 * left.count() > replicas.len()
        });
        survives.then_some(()).ok_or(Rejection::StrandsDirectory)
    }

    fn revoke(&mut self, node: NodeId) {
        let machine = self.machine(node).cloned().unwrap_or_default();
        self.install(node, Machine { is_revoked: true, ..machine }, None);
    }

    fn install(&mut self, node: NodeId, machine: Machine, address: Option<Address>) {
        let setting = self.next_setting(machine);
        self.listing.addresses.extend(address.map(|address| (node, setting.with(address))));
        self.listing.machines.by_node.insert(node, setting);
    }

    fn machine(&self, node: NodeId) -> Option<&Machine> {
        self.listing.machines.by_node.get(&node).map(|setting| &setting.value)
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.0))
    }
}

impl FromStr for PublicKey {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::decode(text).map(|der| Self(der.into()))
    }
}

#[cfg(test)]
mod tests {
    use hopwire_model::{Reason, Step};

    use super::*;
    use crate::Credential;
    use crate::credentials::tests::credential;

    fn hash(text: &str) -> Digest {
        Digest::of(text.as_bytes())
    }

    fn invite(token: &str, issued: u64) -> MachineChange {
        let (issued, expires) = (Time(issued), Time(issued + 10));
        MachineChange::Invite { hash: hash(token), issuer: hash("operator"), issued, expires }
    }

    fn machine(name: &str) -> (Address, PublicKey) {
        (Address { peer: name.into(), url: name.into() }, PublicKey(name.to_owned().into()))
    }

    fn enrol(token: &str, name: &str) -> MachineChange {
        let ((address, key), invitation, claim) = (machine(name), hash(token), hash(name));
        let (name, region) = (name.into(), "south".into());
        MachineChange::Enrol { invitation, claim, name, region, address, key }
    }

    fn replace(node: NodeId, name: &str, revocations: u32) -> MachineChange {
        let (address, key) = machine(name);
        MachineChange::Replace { node, address, key, survey: Survey { revocations, reached: None } }
    }

    fn apply(catalog: &mut Catalog, change: MachineChange, time: u64) -> Result<(), Rejection> {
        catalog.change_machines(change, catalog.version(), Time(time))
    }

    #[test]
    fn an_invitation_admits_one_machine_which_may_ask_again_however_late() {
        let mut catalog = Catalog::example();
        apply(&mut catalog, invite("a", 0), 0).unwrap();
        assert!(matches!(
            apply(&mut catalog, enrol("a", "east-1"), 1),
            Err(Rejection::Placement(_))
        ));
        apply(&mut catalog, enrol("a", "first"), 1).unwrap();
        assert_eq!(catalog.enrolled_by(&hash("first")), catalog.placement().node_named("first"));
        let before = catalog.clone();
        apply(&mut catalog, invite("a", 0), 2).unwrap();
        assert_eq!(apply(&mut catalog, enrol("a", "second"), 2), Err(Rejection::SpentInvitation));
        assert_eq!(apply(&mut catalog, enrol("a", "first"), 99), Ok(()));
        assert_eq!(catalog, before);
    }

    #[test]
    fn a_spent_invitation_that_was_forgotten_is_not_revived_by_a_late_copy() {
        let mut catalog = Catalog::example();
        for change in [invite("a", 0), enrol("a", "first"), invite("b", 10), invite("a", 0)] {
            apply(&mut catalog, change, 0).unwrap();
        }
        assert_eq!(apply(&mut catalog, enrol("a", "second"), 9), Err(Rejection::NoInvitation));
    }

    #[test]
    fn an_invitation_ends_with_its_time_or_its_issuers_token() {
        let mut catalog = Catalog::example();
        apply(&mut catalog, invite("a", 0), 0).unwrap();
        assert_eq!(apply(&mut catalog, enrol("a", "late"), 10), Err(Rejection::NoInvitation));
        catalog.record(vec![Credential { revoked: true, ..credential("operator") }]).unwrap();
        assert_eq!(apply(&mut catalog, enrol("a", "early"), 1), Err(Rejection::NoInvitation));
    }

    #[test]
    fn no_late_copy_readmits_a_revoked_machine_or_revokes_its_successor() {
        let (mut catalog, founder) = (Catalog::example(), NodeId(4));
        let name = catalog.placement().name(founder).to_owned();
        let current = |catalog: &Catalog| catalog.placement().last_named(&name).unwrap();
        apply(&mut catalog, replace(founder, "stolen", 0), 0).unwrap();
        let stolen = current(&catalog);
        apply(&mut catalog, MachineChange::Revoke { node: stolen }, 0).unwrap();
        apply(&mut catalog, replace(stolen, "successor", 2), 0).unwrap();

        let (before, successor) = (catalog.clone(), current(&catalog));
        for node in [founder, stolen, successor] {
            let revoke = MachineChange::Revoke { node };
            for change in [replace(node, "stolen", 2), replace(node, "held up", 2), revoke] {
                let _ = catalog.change_machines(change, CatalogVersion(1), Time(0));
                assert_eq!(catalog, before);
            }
        }
        assert_eq!(
            [founder, stolen, successor].map(|it| catalog.is_admitted(it)),
            [false, false, true]
        );
    }

    #[test]
    fn a_successor_has_the_name_and_the_groups_but_no_id_of_the_node_that_it_replaces() {
        let mut catalog = Catalog::example();
        let before = catalog.placement().clone();
        let old = before.replicas(GroupId::Directory).nodes().next().unwrap();
        apply(&mut catalog, replace(old, "new", 0), 0).unwrap();
        let map = catalog.placement();
        let new = map.node_named(before.name(old)).unwrap();
        assert!(!before.has_node(new) && map.share_a_region(old, new) && catalog.is_revoked(old));
        assert!(map.groups_on(new).eq(before.groups_on(old)));
        for replicas in map.groups_on(new).map(|group| map.replicas(group)) {
            assert!(replicas.wanted.on(old).is_none() && replicas.serves(old));
        }
    }

    #[test]
    fn former_addresses_outlast_a_repeat_but_no_move_that_may_be_a_copys() {
        let (mut catalog, node) = (Catalog::example(), NodeId(4));
        let mut after = |how, to| {
            catalog.relocate(node, (how, machine(to).0), catalog.version()).unwrap();
            (catalog.former_peers(node).concat(), catalog.has_moved_unvouched(node))
        };
        assert_eq!(after(Move::Alone("a".into()), "b"), ("a".into(), false));
        assert_eq!(after(Move::Alone("b".into()), "c"), ("ba".into(), false));
        assert_eq!(after(Move::Unvouched, "c"), ("ba".into(), false));
        assert_eq!(after(Move::WithAFounder, "d"), ("".into(), false));
        assert_eq!(after(Move::Alone("d".into()), "e"), ("d".into(), false));
        assert_eq!(after(Move::Unvouched, "f"), ("".into(), true));
        assert_eq!(after(Move::Alone("f".into()), "g"), ("f".into(), true));
    }

    #[test]
    fn the_directory_keeps_a_majority_of_an_order_that_was_overtaken() {
        let map = Placement::even(9, 3, 1, Default::default()).unwrap().with_small_directory(true);
        let (group, mut catalog) = (GroupId::Directory, Catalog::new(map.clone().into()));
        let members = Vec::from_iter(map.replicas(group).nodes());
        let free = Vec::from_iter(map.nodes().filter(|it| !members.contains(it)));
        for (after, nodes) in (1..).zip([vec![members[0], free[0], free[1]], members.clone()]) {
            let (leader, reason) = (members[0], Reason::Safety);
            catalog.take_step(Step::Order { group, after, nodes, leader, reason }).unwrap();
        }
        let revoke = |catalog: &mut _, node| apply(catalog, MachineChange::Revoke { node }, 0);
        revoke(&mut catalog, free[0]).unwrap();
        assert_eq!(revoke(&mut catalog, free[1]), Err(Rejection::StrandsDirectory));
        for (reached, expected) in [(2, Err(Rejection::StrandsDirectory)), (3, Ok(()))] {
            let survey = Survey { revocations: 1, reached: Some(reached) };
            let change = MachineChange::RevokeAfter { node: free[1], survey };
            assert_eq!(apply(&mut catalog.clone(), change, 0), expected);
        }
        catalog.take_step(Step::Confirm { group, epoch: 3 }).unwrap();
        revoke(&mut catalog, free[1]).unwrap();
    }

    #[test]
    fn of_two_revocations_that_were_judged_at_once_the_second_is_overtaken() {
        let mut catalog = Catalog::example();
        let mut revoke = |node, revocations| {
            let survey = Survey { revocations, reached: None };
            apply(&mut catalog, MachineChange::RevokeAfter { node: NodeId(node), survey }, 0)
        };
        assert_eq!([revoke(0, 0), revoke(0, 0)], [Ok(()), Ok(())]);
        assert!(matches!(revoke(1, 0), Err(Rejection::Overtaken(_))));
        assert_eq!(revoke(1, 1), Ok(()));
        let late = apply(&mut catalog, replace(NodeId(4), "new", 1), 0);
        assert!(matches!(late, Err(Rejection::Overtaken(_))));
    }

    #[test]
    fn the_directory_does_not_revoke_its_own_majority() {
        let mut catalog = Catalog::example();
        let directory = *catalog.placement().replicas(GroupId::Directory);
        let revoke = |node| apply(&mut catalog, MachineChange::Revoke { node }, 0).is_ok();
        assert_eq!(
            directory.nodes().map(revoke).filter(|&ok| ok).count(),
            directory.serving.len() / 2
        );
    }
}
