//! Whom a node hears, while machines join, leave, lose their disks, move, and are copied.
//!
//! Stands for the server's `peer/admission.rs`, `peer/lending.rs`, `config/edits.rs` and `tls/sponsors.rs`.
//!
//! There is no log here: whichever node has its side's latest catalog may change it. There is no time
//! either, and so no call back, which a silent machine would defeat. An address is a node's id and a site.
//! No machine joins, leaves or loses its disk during a move.

use stateright::{Model, Property};

use crate::logs::{Set, bit, each, has, need};

pub const APART: &str = "no real node takes anything from a copy";
pub const SHUT_OUT: &str = "a node takes nothing from a machine that its catalog bars";
pub const HEALS: &str = "calls alone give every real node the latest catalog and every address";

const FOUNDERS: Node = 2;
const NODES: usize = 4;

type Node = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    AnUnlistedMachineMayLend,
    ALenderAgreesOnAddresses,
    ALenderAgreesOnThoseOfBarredMachinesToo,
    ALenderDescendsFromAWelcomeMachine,
    ALenderMayAgreeOnAFormerAddress,
    OnlyAMachineThatMovesByItselfKeepsItsFormerAddresses,
    AnUnloggedMoveHidesFormerAddresses,
    AListedMachineElsewhereMayLend,
    ItsOwnCatalogPlacesNoMachine,
    NoCallerMayBeElsewhere,
    NoUnlistedMachineHasMovedUnvouched,
    AnUnloggedMoveIsUnvouched,
    AFounderVouchesForNoMove,
    TheHearersFileVouchesForAMove,
    OneMoveInAnOutageIsALoneOne,
    ALoneMoverStillHearsAPeer,
    ASponsorHasLoggedItsAddress,
    /// No rule, but a limit. Otherwise the operator must give a catalog to a node that has forgotten.
    AFounderOutlastsAMove,
}

#[derive(Clone, Copy, Debug)]
pub struct Admission {
    pub moves: bool,
    /// Whether an emptied node's file still has the tables of that move. If not, it may stay apart, but must hear no copy.
    pub keeps_tables: bool,
    /// How often one machine is moved by itself, through the directory of either side.
    pub lone_moves: u8,
    pub copies: bool,
    /// Without it nobody proves a descent, and a thief is not kept out.
    pub tls: bool,
    pub emptyings: u8,
    /// How many machines there are once all have joined.
    pub nodes: Node,
    /// Who may be barred. It narrows the search, as symmetry allows.
    pub leavers: Set,
    pub without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Site {
    First,
    Second,
    OfTheCopy,
    /// Where a real machine goes by itself.
    Apart,
    ApartInTheCopy,
}

type Sites = [Option<Site>; NODES];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Id {
    is_copy: bool,
    node: Node,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Catalog {
    version: u8,
    nodes: Node,
    barred: Set,
    logged: Sites,
    /// The sites from which each node has come by itself.
    former: [Set; NODES],
    unvouched: Set,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Machine {
    site: Site,
    file: Sites,
    /// Itself and its sponsors.
    lineage: Set,
    first_catalog: Catalog,
    /// The rest is lost with the disk.
    catalog: Catalog,
    edited: Set,
    overrides: Sites,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// The real ones, and the copy's.
    machines: [[Option<Machine>; NODES]; 2],
    /// The lineage of each machine that has been barred.
    stolen: [Set; NODES],
    has_moved: bool,
    lone_moves: u8,
    emptyings: u8,
    has_mixed: bool,
    has_believed_a_thief: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Join {
        sponsor: Id,
    },
    Bar {
        by: Id,
        node: Node,
    },
    Empty(Id),
    MoveAll,
    MoveAlone {
        id: Id,
        /// A peer is told to expect it, and it logs the move itself.
        is_in_outage: bool,
    },
    Copy(Set),
    Call {
        from: Id,
        to: Id,
    },
    Settle(Id),
    /// A barred machine claims an id that nobody lists.
    Pose {
        thief: Node,
        to: Id,
    },
}

impl Machine {
    fn lists(&self, node: Node) -> Option<Site> {
        let place = usize::from(node);
        need(node < self.catalog.nodes)?;
        self.overrides[place].or(self.catalog.logged[place]).or(self.file[place])
    }

    fn is_listed_as_logged(&self, node: Node) -> bool {
        let place = usize::from(node);
        self.lists(node) == self.catalog.logged[place].or(self.file[place])
    }

    fn moves_with_a_founder(&self) -> bool {
        let mut edited = each(self.edited).filter(|&it| it < FOUNDERS).map(usize::from);
        edited.any(|it| self.catalog.logged[it].or(self.file[it]) == self.file[it])
    }

    fn bars(&self, node: Node) -> bool {
        has(self.catalog.barred, node)
    }

    fn welcomes(&self) -> Set {
        (bit(self.catalog.nodes) - 1) & !self.catalog.barred
    }

    fn take(&mut self, catalog: Catalog) {
        if catalog.version > self.catalog.version {
            for place in (0..NODES).filter(|&it| catalog.logged[it] != self.catalog.logged[it]) {
                self.overrides[place] = None;
            }
            self.catalog = catalog;
        }
    }

    /// The operator moves it with these nodes, and gives its file an entry for each of `tables`.
    fn move_with(&mut self, nodes: Set, tables: Set, site: Site) {
        (self.site, self.overrides) = (site, Sites::default());
        for node in each(nodes) {
            if has(tables, node) {
                self.file[usize::from(node)].get_or_insert(site);
            }
            if let Some(entry) = &mut self.file[usize::from(node)] {
                (*entry, self.edited) = (site, self.edited | bit(node));
            }
        }
        each(self.edited).map(usize::from).for_each(|it| self.overrides[it] = self.file[it]);
    }
}

impl State {
    fn get(&self, id: Id) -> Option<Machine> {
        self.machines[usize::from(id.is_copy)][usize::from(id.node)]
    }

    fn slot(&mut self, id: Id) -> &mut Option<Machine> {
        &mut self.machines[usize::from(id.is_copy)][usize::from(id.node)]
    }

    fn side(&self, is_copy: bool) -> impl Iterator<Item = (Id, Machine)> + Clone {
        let ids = (0..NODES as Node).map(move |node| Id { is_copy, node });
        ids.filter_map(|id| Some((id, self.get(id)?)))
    }

    fn if_current(&self, id: Id) -> Option<Machine> {
        let latest = self.side(id.is_copy).map(|(_, it)| it.catalog.version).max();
        self.get(id).filter(|it| Some(it.catalog.version) == latest)
    }

    fn has_logged_all(&self) -> bool {
        self.side(false).all(|(id, _)| self.if_current(id).is_some_and(|it| is_logged(id, &it)))
    }
}

fn is_logged(id: Id, machine: &Machine) -> bool {
    machine.catalog.logged[usize::from(id.node)].is_none_or(|it| it == machine.site)
}

impl Admission {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn is_moving(&self, state: &State) -> bool {
        let is_settling = state.side(false).any(|(_, it)| it.edited != 0);
        is_settling || (state.has_moved && !state.has_logged_all())
    }

    fn is_sponsored(&self, lineage: Set, hearer: &Machine) -> bool {
        let nearest = each(lineage).filter(|&it| it < hearer.catalog.nodes).max();
        nearest.is_some_and(|it| !hearer.bars(it))
            || !self.keeps(Rule::ALenderDescendsFromAWelcomeMachine)
    }

    fn may_lend(&self, lender: &Machine, hearer: &Machine) -> bool {
        let is_excused =
            |node| hearer.bars(node) && !self.keeps(Rule::ALenderAgreesOnThoseOfBarredMachinesToo);
        let was_at = |node, site: Option<Site>| {
            let former = lender.catalog.former[usize::from(node)];
            self.keeps(Rule::ALenderMayAgreeOnAFormerAddress)
                && site.is_some_and(|site| has(former, site as u8))
                && (lender.is_listed_as_logged(node)
                    || !self.keeps(Rule::AnUnloggedMoveHidesFormerAddresses))
        };
        let has_a_founder = self.has_a_founder(lender);
        let is_vouched = |node| {
            let is_excused = has_a_founder || !self.keeps(Rule::AnUnloggedMoveIsUnvouched);
            !has(lender.catalog.unvouched, node) && (lender.is_listed_as_logged(node) || is_excused)
        };
        let agrees_on = |node, site| site == lender.lists(node) || was_at(node, site);
        let agrees = |node| is_excused(node) || agrees_on(node, hearer.lists(node));
        let is_no_copy = |node| match hearer.file[usize::from(node)] {
            Some(site) if self.keeps(Rule::TheHearersFileVouchesForAMove) => {
                agrees_on(node, Some(site))
            }
            _ => is_vouched(node),
        };
        self.keeps(Rule::AnUnlistedMachineMayLend)
            && (self.is_sponsored(lender.lineage, hearer) || !self.tls)
            && ((0..hearer.catalog.nodes).all(agrees)
                || !self.keeps(Rule::ALenderAgreesOnAddresses))
            && ((hearer.catalog.nodes..lender.catalog.nodes).all(is_no_copy)
                || !self.keeps(Rule::NoUnlistedMachineHasMovedUnvouched))
    }

    fn has_a_founder(&self, mover: &Machine) -> bool {
        mover.moves_with_a_founder() && !self.keeps(Rule::AFounderVouchesForNoMove)
    }

    fn log_own_address(&self, node: Node, mover: &mut Machine, (peer, site): (Node, Site)) {
        let mut next = Catalog { version: mover.catalog.version + 1, ..mover.catalog };
        let place = usize::from(node);
        let from = next.logged[place].replace(mover.site).map_or(0, |it| bit(it as u8));
        let stays = |it| it == node || mover.bars(it) || mover.is_listed_as_logged(it);
        let is_alone = self.keeps(Rule::OneMoveInAnOutageIsALoneOne)
            && node >= FOUNDERS
            && !mover.moves_with_a_founder()
            && (mover.lists(peer) == Some(site) || !self.keeps(Rule::ALoneMoverStillHearsAPeer))
            && (0..next.nodes).all(stays);
        next.former[place] |= from;
        if !is_alone && self.keeps(Rule::OnlyAMachineThatMovesByItselfKeepsItsFormerAddresses) {
            next.former[place] = 0;
        }
        if !is_alone && !self.has_a_founder(mover) {
            next.unvouched |= bit(node);
        }
        mover.take(next);
    }

    fn call(&self, state: &mut State, from: Id, to: Id) -> Option<()> {
        let (mut caller, mut hearer) = (state.get(from)?, state.get(to)?);
        need(from.node != to.node && caller.lists(to.node) == Some(hearer.site))?;
        need(!caller.bars(to.node) && !hearer.bars(from.node))?;
        let (place, listed) = (usize::from(from.node), hearer.lists(from.node));
        // It says where it really is, whatever its catalog has.
        let mut lender = caller;
        lender.overrides[place] = Some(caller.site);
        if listed.is_none() {
            need(self.may_lend(&lender, &hearer))?;
        } else if listed != Some(caller.site) && self.keeps(Rule::NoCallerMayBeElsewhere) {
            let places_itself = !self.keeps(Rule::ItsOwnCatalogPlacesNoMachine)
                && caller.catalog.version > hearer.catalog.version
                && caller.catalog.logged[place] == Some(caller.site);
            let may_lend = self.keeps(Rule::AListedMachineElsewhereMayLend);
            need(places_itself || (may_lend && self.may_lend(&lender, &hearer)))?;
        } else {
            if listed != Some(caller.site) {
                hearer.overrides[place] = Some(caller.site);
            }
            caller.take(hearer.catalog);
            *state.slot(from) = Some(caller);
            if state.if_current(from).is_some() && !is_logged(from, &caller) {
                self.log_own_address(from.node, &mut caller, (to.node, hearer.site));
            }
        }
        hearer.take(caller.catalog);
        (*state.slot(from), *state.slot(to)) = (Some(caller), Some(hearer));
        state.has_mixed |= from.is_copy != to.is_copy;
        Some(())
    }

    fn join(&self, state: &mut State, by: Id) -> Option<()> {
        let sponsor = state.if_current(by).filter(|it| it.catalog.nodes < self.nodes)?;
        let Machine { site, catalog: Catalog { version, nodes: node, .. }, .. } = sponsor;
        let mut catalog = Catalog { version: version + 1, nodes: node + 1, ..sponsor.catalog };
        let mut file = sponsor.file;
        file[FOUNDERS.into()..].fill(None);
        (file[usize::from(node)], catalog.logged[usize::from(node)]) = (Some(site), Some(site));
        state.slot(by).as_mut()?.take(catalog);
        let (lineage, edited, overrides) = (sponsor.lineage | bit(node), 0, Sites::default());
        *state.slot(Id { node, ..by }) = Some(Machine {
            site,
            file,
            lineage,
            first_catalog: catalog,
            catalog,
            edited,
            overrides,
        });
        Some(())
    }

    fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Join { sponsor } => self.join(state, sponsor)?,
            Step::Bar { by, node } => {
                let old = state.if_current(by).filter(|_| by.node != node)?.catalog;
                state.stolen[usize::from(node)] = state.slot(Id { node, ..by }).take()?.lineage;
                let next =
                    Catalog { version: old.version + 1, barred: old.barred | bit(node), ..old };
                state.slot(by).as_mut()?.take(next);
            }
            Step::Empty(id) => {
                need(state.side(false).any(|(it, _)| it != id && state.if_current(it).is_some()))?;
                state.emptyings += 1;
                let it = state.slot(id).as_mut()?;
                (it.catalog, it.edited, it.overrides) = (it.first_catalog, 0, Sites::default());
                for node in
                    (FOUNDERS..self.nodes).filter(|&node| !self.keeps_tables && node != id.node)
                {
                    it.file[usize::from(node)] = None;
                }
            }
            Step::MoveAll => {
                need(state.has_logged_all())?;
                state.has_moved = true;
                let all = bit(NODES as Node) - 1;
                let running = state.side(false).fold(0, |set, (id, _)| set | bit(id.node));
                for it in state.machines[0].iter_mut().flatten() {
                    it.move_with(all, running, Site::Second);
                }
            }
            Step::MoveAlone { id, is_in_outage } => {
                let (mut it, place) = (state.if_current(id)?, usize::from(id.node));
                let is_settled =
                    |by: &Machine| (0..by.catalog.nodes).all(|node| by.is_listed_as_logged(node));
                let may_log = |&(by, ref machine): &(Id, Machine)| {
                    by != id
                        && state.if_current(by).is_some()
                        && is_logged(by, machine)
                        && is_settled(machine)
                };
                let (by, logger) = state.side(id.is_copy).find(may_log)?;
                let mut next = Catalog { version: it.catalog.version + 1, ..it.catalog };
                it.site = if id.is_copy { Site::ApartInTheCopy } else { Site::Apart };
                next.former[place] |= bit(logger.lists(id.node)? as u8);
                (next.logged[place], it.file[place]) = (Some(it.site), Some(it.site));
                if is_in_outage {
                    need(!is_logged(id, &it))?;
                    self.log_own_address(id.node, &mut it, (by.node, logger.site));
                } else {
                    it.take(next);
                }
                *state.slot(id) = Some(it);
                state.slot(by).as_mut()?.take(it.catalog);
                state.lone_moves += 1;
            }
            Step::Copy(nodes) => {
                for node in each(nodes) {
                    let mut copy = state.get(Id { is_copy: false, node })?;
                    copy.move_with(nodes, copy.welcomes(), Site::OfTheCopy);
                    // With no founder, they hear each other only if the operator tells them all.
                    if each(nodes).all(|it| it >= FOUNDERS) {
                        each(nodes)
                            .for_each(|it| copy.overrides[usize::from(it)] = Some(copy.site));
                    }
                    *state.slot(Id { is_copy: true, node }) = Some(copy);
                }
            }
            Step::Call { from, to } => self.call(state, from, to)?,
            Step::Settle(id) => {
                let machine = state.if_current(id)?;
                need(is_logged(id, &machine))?;
                *state.slot(id) = Some(Machine { edited: 0, ..machine });
            }
            Step::Pose { thief, to } => {
                let hearer = state.get(to).filter(|it| it.bars(thief))?;
                state.has_believed_a_thief |=
                    self.is_sponsored(state.stolen[usize::from(thief)], &hearer);
            }
        }
        Some(())
    }

    fn heals(&self, state: &State) -> bool {
        let (ids, mut state) = (Vec::from_iter(state.side(false).map(|(id, _)| id)), state.clone());
        loop {
            let before = state.clone();
            for &from in &ids {
                ids.iter().for_each(|&to| _ = self.call(&mut state, from, to));
            }
            if state == before {
                return state.has_logged_all();
            }
        }
    }
}

impl Model for Admission {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let (site, none) = (Site::First, Sites::default());
        let catalog = Catalog {
            version: 0,
            nodes: FOUNDERS,
            barred: 0,
            logged: none,
            former: [0; NODES],
            unvouched: 0,
        };
        let file: Sites = std::array::from_fn(|node| (node < FOUNDERS.into()).then_some(site));
        let founders = std::array::from_fn(|node| {
            let (lineage, first_catalog) = (bit(node as Node), catalog);
            let it =
                Machine { site, file, lineage, first_catalog, catalog, edited: 0, overrides: none };
            file[node].map(|_| it)
        });
        let (stolen, has_moved, emptyings, has_mixed, has_believed_a_thief) = Default::default();
        let machines = [founders, [None; NODES]];
        vec![State {
            machines,
            stolen,
            has_moved,
            lone_moves: 0,
            emptyings,
            has_mixed,
            has_believed_a_thief,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let ids = state.side(false).chain(state.side(true)).map(|(id, _)| id);
        let is_moving = self.is_moving(state);
        let stays = if self.moves && self.keeps(Rule::AFounderOutlastsAMove) { bit(0) } else { 0 };
        for id in ids.clone() {
            steps.push(Step::Settle(id));
            // Who the sponsor is makes no difference to a copy.
            let first =
                state.side(id.is_copy).map(|(it, _)| it).find(|&it| state.if_current(it).is_some());
            let may_sponsor = !is_moving && (!self.copies || first == Some(id));
            // With a move too, machines join only before the copy is made, which narrows the search.
            let is_too_late = self.moves && state.side(true).next().is_some();
            let is_too_soon = self.keeps(Rule::ASponsorHasLoggedItsAddress)
                && state.get(id).is_some_and(|it| !is_logged(id, &it));
            steps.extend(
                (may_sponsor && !is_too_late && !is_too_soon).then_some(Step::Join { sponsor: id }),
            );
            steps.extend(ids.clone().map(|to| Step::Call { from: id, to }));
            let may_move = state.lone_moves < self.lone_moves && !is_moving;
            steps.extend(may_move.then_some(Step::MoveAlone { id, is_in_outage: false }));
            // A founder moves in an outage by edits of every file.
            let may_move = may_move && id.node >= FOUNDERS;
            steps.extend(may_move.then_some(Step::MoveAlone { id, is_in_outage: true }));
            if !id.is_copy && !is_moving {
                steps.extend(each(self.leavers & !stays).map(|node| Step::Bar { by: id, node }));
                steps.extend((0..NODES as Node).map(|thief| Step::Pose { thief, to: id }));
                steps.extend((state.emptyings < self.emptyings).then_some(Step::Empty(id)));
            }
        }
        steps.extend((self.moves && !state.has_moved).then_some(Step::MoveAll));
        if self.copies && state.side(true).next().is_none() {
            steps.extend((1..bit(NODES as Node)).map(Step::Copy));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(APART, |_, state: &State| !state.has_mixed),
            Property::always(SHUT_OUT, |_, state: &State| !state.has_believed_a_thief),
            Property::always(HEALS, |model: &Self, state| {
                !model.keeps_tables || model.heals(state)
            }),
            Property::sometimes("all has happened", |model: &Self, state: &State| {
                state.get(Id { is_copy: false, node: model.nodes - 1 }).is_some()
                    && (state.has_moved, state.emptyings) == (model.moves, model.emptyings)
                    && state.side(true).next().is_some() == model.copies
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::explore::{assert_breaks, assert_sound};

    const LOSSES: Admission = Admission {
        moves: false,
        keeps_tables: true,
        lone_moves: 0,
        copies: false,
        tls: true,
        emptyings: 3,
        nodes: NODES as Node,
        leavers: 0b1111,
        without: None,
    };
    const MOVE: Admission = Admission { moves: true, ..LOSSES };
    const COPY: Admission = Admission { copies: true, emptyings: 1, leavers: 0b0010, ..LOSSES };
    const PLAIN_COPY: Admission = Admission { tls: false, ..COPY };
    const BOTH: Admission = Admission { moves: true, emptyings: 0, leavers: 0, ..COPY };
    const BOTH_AND_A_LOSS: Admission = Admission { emptyings: 1, nodes: 3, ..BOTH };
    const NO_TABLES: Admission = Admission { keeps_tables: false, ..BOTH_AND_A_LOSS };
    const LONE: Admission = Admission { lone_moves: 2, emptyings: 1, ..LOSSES };
    const LONE_AND_COPY: Admission = Admission { lone_moves: 1, leavers: 0, ..COPY };

    #[test]
    fn real_nodes_find_each_other_and_hear_no_copy() {
        [LOSSES, MOVE, COPY, PLAIN_COPY, BOTH, LONE, LONE_AND_COPY]
            .into_iter()
            .for_each(assert_sound);
    }

    #[test]
    fn a_copy_from_during_a_move_lends_nothing_to_a_node_that_has_lost_its_disk_and_notes() {
        assert_sound(BOTH_AND_A_LOSS);
        assert_sound(NO_TABLES);
    }

    #[test]
    fn every_rule_is_needed() {
        for (rule, bounds, promise) in [
            (Rule::AnUnlistedMachineMayLend, LOSSES, HEALS),
            (Rule::ALenderAgreesOnAddresses, COPY, APART),
            (Rule::ALenderAgreesOnThoseOfBarredMachinesToo, PLAIN_COPY, APART),
            (Rule::ALenderDescendsFromAWelcomeMachine, LOSSES, SHUT_OUT),
            (Rule::ALenderMayAgreeOnAFormerAddress, LONE, HEALS),
            (Rule::OnlyAMachineThatMovesByItselfKeepsItsFormerAddresses, LONE_AND_COPY, APART),
            (Rule::AnUnloggedMoveHidesFormerAddresses, LONE_AND_COPY, APART),
            (Rule::AListedMachineElsewhereMayLend, LONE, HEALS),
            (Rule::ItsOwnCatalogPlacesNoMachine, COPY, APART),
            (Rule::NoCallerMayBeElsewhere, COPY, APART),
            (Rule::NoUnlistedMachineHasMovedUnvouched, COPY, APART),
            (Rule::AnUnloggedMoveIsUnvouched, COPY, APART),
            (Rule::AFounderVouchesForNoMove, NO_TABLES, APART),
            (Rule::TheHearersFileVouchesForAMove, MOVE, HEALS),
            (Rule::OneMoveInAnOutageIsALoneOne, LONE, HEALS),
            (Rule::ALoneMoverStillHearsAPeer, LONE_AND_COPY, APART),
            (Rule::ASponsorHasLoggedItsAddress, COPY, APART),
            (Rule::AFounderOutlastsAMove, MOVE, HEALS),
        ] {
            assert_breaks(Admission { without: Some(rule), ..bounds }, promise);
        }
    }
}
