//! What the log of changes says of each command.
//!
//! Replicas of different builds must make the same entry of the same command. So the wording here is
//! part of what a command does: once it is released, it never changes. For the same reason it rests on
//! no `Debug` output, and on no table of Unicode.

use hopwire_model::{
    Author, Digest, LoggedChange, NamedToken, NodeId, Rfc3339, Standing, Step, Time,
};

use super::{Catalog, CatalogVersion, EVERY_MEMBER, MachineChange};
use crate::change_log::Deed;
use crate::command::Change;
use crate::{Command, Credential, QuotaSettings, Switch, since, token_id};

/// What must be known from before a command is applied, to log it afterwards.
pub(crate) struct Draft {
    version: CatalogVersion,
    by: Option<Author>,
    deed: Option<Deed>,
    /// The tokens that it may change, each as it was.
    tokens: Vec<(Digest, Option<Credential>)>,
}

impl Command {
    /// In the words of the log of changes. `None` for a command about tokens, whose entries depend on
    /// what it comes to change.
    pub fn describe(&self, before: &Catalog) -> Option<String> {
        before.describe(&self.clone().into()).map(|deed| deed.what)
    }
}

impl Catalog {
    /// The entries of the log of changes that are kept, of those with a higher number. Oldest first.
    pub fn changes_after(&self, number: u64) -> impl DoubleEndedIterator<Item = &LoggedChange> {
        self.changes.after(number)
    }

    /// For a restore: carries on the old cluster's log, with an entry that says `what` was restored.
    pub fn continue_log(&mut self, old: Vec<LoggedChange>, what: String, time: Time) {
        let version = self.version();
        old.into_iter().for_each(|change| self.changes.keep(change, version));
        let deed = Deed { action: "restore", what, tokens: Vec::new() };
        self.changes.append(deed, None, time, version);
    }

    /// For `change`, which is about to be applied at the word of `token`. A cluster that `awaits_its_time`
    /// is closed, but would open by itself.
    pub(crate) fn draft_entry(
        &self,
        change: &Change,
        token: &Digest,
        awaits_its_time: bool,
    ) -> Draft {
        let keeps_it_closed = awaits_its_time
            && matches!(change, Change::SetClosed(true))
            && self.may_use(since::LOGGED_HALTS);
        let is_by_a_node = *token == Digest::default();
        let named: &[Credential] = match change {
            Change::Record(all) => all,
            Change::Curtail(one) => std::slice::from_ref(one),
            _ => &[],
        };
        let family = |it: &Credential| {
            [it.hash].into_iter().chain(self.children_of(it.hash).map(|child| child.hash))
        };
        let tokens = named.iter().flat_map(family);
        // The balancer's steps would crowd out all else.
        let is_routine = is_by_a_node && matches!(change, Change::Place(_));
        let is_by_a_newcomer = matches!(change, Change::Machine(MachineChange::Enrol { .. }));
        Draft {
            version: self.version(),
            by: (!is_by_a_node && !is_by_a_newcomer).then(|| self.author(token)),
            deed: (!is_routine && (keeps_it_closed || !self.is_in_force(change)))
                .then(|| self.describe(change))
                .flatten(),
            tokens: tokens.map(|hash| (hash, self.credential(&hash).cloned())).collect(),
        }
    }

    /// Once the command has been applied.
    ///
    /// This asks the gate while applying, which is sound only because it asks the replica's own state:
    /// every replica finds the protocol in force from the same entry of the directory's log on, and by
    /// then the builds that keep no log of changes are shut out.
    pub(crate) fn log(&mut self, Draft { version, by, deed, tokens }: Draft, time: Time) {
        if self.version() > version && self.may_use(since::SCOPES) {
            for deed in deed.into_iter().chain(self.describe_tokens(tokens)) {
                self.changes.append(deed, by.clone(), time, self.listing.version);
            }
        }
    }

    /// The only token that gives commands before it is listed is a founding one.
    fn author(&self, token: &Digest) -> Author {
        let founding = Credential::founding(*token);
        let known = self.credential(token).unwrap_or(&founding);
        Author {
            role: known.caller.role.name().into(),
            name: known.caller.name.clone(),
            token: token_id(token).into(),
            subject: known.subject().map(Into::into),
        }
    }

    /// To ask for a setting that is in force raises the catalog's version, but changes nothing.
    fn is_in_force(&self, change: &Change) -> bool {
        if let Some(hash) = change.version_named() {
            return self.programs().any(|program| program.hash == hash);
        }
        match change {
            Change::Relocate { node, address, .. } => self.address(*node) == Some(address),
            Change::SetQuotas { member, settings } => {
                let set = self.listing.quotas.get(member.as_deref().unwrap_or(EVERY_MEMBER));
                set.map(|it| it.value).unwrap_or_default() == *settings
            }
            Change::AllowLeap(to) => self.leap_limit() == *to,
            Change::SetStanding { node, standing, keeps_layout } => {
                let set = self.listing.standings.get(node);
                set.map_or((Standing::Active, false), |it| it.value) == (*standing, *keeps_layout)
            }
            Change::SetSwitch { switch, is_on } => self.is_on(*switch) == *is_on,
            Change::SetClosed(closed) => self.is_closed() == *closed,
            _ => false,
        }
    }

    fn describe(&self, change: &Change) -> Option<Deed> {
        let (action, what) = match change {
            Change::Record(_) | Change::Curtail(_) | Change::AdoptPersonalStore(_) => return None,
            Change::Deploy(program) | Change::DeployDroppingRules(program) => {
                let name = quoted(&program.schema.name);
                ("deploy", format!("deployed module {} of the program {name}", program.hash))
            }
            Change::RollBack { to, past_tallies }
            | Change::RollBackDroppingRules { to, past_tallies } => {
                let past = if *past_tallies { ", past any later tallies" } else { "" };
                ("rollback", format!("rolled back to module {to}{past}"))
            }
            Change::Relocate { node, address, .. } => {
                let (node, peer) = (self.name_of(*node), quoted(&address.peer));
                ("move", format!("moved node {node} to {peer} and {}", quoted(&address.url)))
            }
            Change::SetQuotas { member, settings } => {
                let member = member.as_deref().unwrap_or("all members").escape_default();
                ("quota", format!("set the quotas of {member} to {}", as_json(settings)))
            }
            Change::AllowLeap(to) => {
                ("leap", format!("allowed the cluster's time to leap up to {}", Rfc3339(*to)))
            }
            Change::Place(Step::Split { parent, .. }) => {
                ("split", format!("ordered controller {parent} to split"))
            }
            Change::Place(Step::Order { group, nodes, .. }) => {
                let nodes = Vec::from_iter(nodes.iter().map(|&node| self.name_of(node)));
                ("place", format!("ordered {group} to move to {}", nodes.join(", ")))
            }
            Change::Place(_) => ("place", "changed the placement".into()),
            Change::SetStanding { node, standing, keeps_layout } => {
                let standing = match standing {
                    Standing::Active => "active",
                    Standing::Draining if *keeps_layout => "draining",
                    Standing::Draining => "draining, by force",
                    Standing::Retired => "retired",
                };
                ("drain", format!("made node {} {standing}", self.name_of(*node)))
            }
            Change::Machine(change) => self.describe_machine_change(change),
            Change::SetSwitch { switch, is_on } => {
                let switch = match switch {
                    Switch::Balancer => "balancer",
                    Switch::Leases => "leases",
                };
                ("switch", format!("switched \"{switch}\" {}", if *is_on { "on" } else { "off" }))
            }
            Change::SetClosed(true) => ("close", "closed the cluster".into()),
            Change::SetClosed(false) => ("open", "opened the cluster".into()),
            Change::CloseAfterReboot(_) if self.awaits_opening() => {
                ("close", "closed the restored cluster, since its machines had just booted".into())
            }
            Change::CloseAfterReboot(group) => {
                ("close", format!("closed the cluster, since the machines of {group} had rebooted"))
            }
            Change::ConfirmHistory(_, evidence) => match self.unconfirmed()?.check(*evidence) {
                Ok(()) => ("confirm", format!("confirmed the history by {evidence}")),
                Err(_) => ("confirm", format!("refused to confirm the history by {evidence}")),
            },
            Change::RequireProtocol(to) => {
                ("upgrade", format!("required protocol {to} of every node"))
            }
            Change::UseProtocol(to) => {
                ("upgrade", format!("finished the upgrade to protocol {to}"))
            }
        };
        let what = what + &self.describe_dropped_rules(change).unwrap_or_default();
        Some(Deed { action, what, tokens: Vec::new() })
    }

    fn describe_dropped_rules(&self, change: &Change) -> Option<String> {
        let next = match change {
            Change::DeployDroppingRules(program) => program,
            Change::RollBackDroppingRules { to, .. } => self.program(*to)?,
            _ => return None,
        };
        let dropped = self.rules_dropped_by(&next.schema).into_iter();
        let mut names =
            Vec::from_iter(dropped.map(|it| quoted(&format!("{}.{}", it.kind, it.tally))));
        names.dedup();
        (!names.is_empty())
            .then(|| format!(", dropping the conserved rules of {}", names.join(", ")))
    }

    fn describe_machine_change(&self, change: &MachineChange) -> (&'static str, String) {
        match change {
            MachineChange::Invite { hash, expires, .. } => {
                let (token, until) = (token_id(hash), Rfc3339(*expires));
                ("invite", format!("issued join token {token}, until {until}"))
            }
            MachineChange::Enrol { invitation, name, address, .. } => {
                let (name, peer, token) =
                    (quoted(name), quoted(&address.peer), token_id(invitation));
                ("join", format!("enrolled node {name} at {peer}, by join token {token}"))
            }
            MachineChange::Replace { node, address, .. } => {
                let (node, peer) = (self.name_of(*node), quoted(&address.peer));
                (
                    "replace",
                    format!("revoked node {node}, and replaced it with a new one at {peer}"),
                )
            }
            MachineChange::Revoke { node } | MachineChange::RevokeAfter { node, .. } => {
                ("revoke", format!("revoked the machine of node {}", self.name_of(*node)))
            }
        }
    }

    /// Tokens to which the same was done share an entry, since one command can issue thousands.
    fn describe_tokens(&self, before: Vec<(Digest, Option<Credential>)>) -> Vec<Deed> {
        let mut deeds = Vec::<Deed>::new();
        for (hash, was) in before {
            let Some(now) = self.credential(&hash).filter(|&now| Some(now) != was.as_ref()) else {
                continue;
            };
            let (action, what) = describe_token(was.as_ref(), now);
            let token = NamedToken { id: token_id(&hash).into(), name: now.caller.name.clone() };
            match deeds.last_mut().filter(|last| last.what == what) {
                Some(last) => last.tokens.push(token),
                None => deeds.push(Deed { action, what, tokens: vec![token] }),
            }
        }
        deeds
    }

    /// A command may name a node that the cluster does not have. It is then rejected.
    fn name_of(&self, node: NodeId) -> &str {
        if self.placement().has_node(node) { self.placement().name(node) } else { "?" }
    }
}

fn describe_token(was: Option<&Credential>, now: &Credential) -> (&'static str, String) {
    let (role, is_founding) = (now.caller.role.name(), now.issued == Time(0));
    if now.revoked && was.is_none_or(|was| !was.revoked) {
        return ("token-revoke", format!("revoked {role} tokens"));
    }
    if was.is_some() || is_founding && now.expires != Time::MAX {
        return ("token-expire", format!("made {role} tokens expire at {}", Rfc3339(now.expires)));
    }
    if is_founding {
        return ("token-issue", "listed the founding token in a node's cluster.toml".into());
    }
    let scopes = now.attributes.as_ref().and_then(|it| it.spelled_scopes());
    let clauses = [
        Some(format!("issued {role} tokens")),
        scopes.map(|scopes| format!(" that may {scopes}")),
        now.subject().map(|subject| format!(" for {}", quoted(subject))),
        (now.expires != Time::MAX).then(|| format!(" until {}", Rfc3339(now.expires))),
    ];
    ("token-issue", clauses.into_iter().flatten().collect())
}

/// In printable ASCII, whatever `text` holds.
fn quoted(text: &str) -> String {
    format!("\"{}\"", text.escape_default())
}

fn as_json(settings: &QuotaSettings) -> String {
    let QuotaSettings { fuel_per_second, memory_bytes, connections, storage_bytes } = settings;
    let [fuel, memory, connections, storage] =
        [fuel_per_second, memory_bytes, connections, storage_bytes]
            .map(|quota| quota.map_or("null".into(), |number| number.to_string()));
    format!(
        r#"{{"fuel_per_second":{fuel},"memory_bytes":{memory},"connections":{connections},"storage_bytes":{storage}}}"#
    )
}
