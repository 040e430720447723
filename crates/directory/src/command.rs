//! What an operator may ask of the directory, and why it may say no.

use bytes::Bytes;
use hopwire_model::{Digest, GroupId, NodeId, PlacementError, Standing, Step, Time};
use serde::{Deserialize, Serialize};

use crate::catalog::INVITATIONS_MAX;
use crate::credentials::{ATTRIBUTE_BYTES_MAX, CHILDREN_MAX, CREDENTIALS_MAX};
use crate::rollback::save::Need;
use crate::{
    Address, Catalog, ClosureName, Credential, Evidence, MachineChange, Move, Program,
    QuotaSettings, SPOKEN, Switch,
};

const ADDRESS_BYTES_MAX: usize = 512;
/// Of all the modules that were ever deployed. A checkpoint holds them in one frame, which has room for 4 GiB.
const MODULES_BYTES_MAX: usize = 1 << 30;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Makes a module the current version of the program that it names.
    Deploy(Program),
    /// Says where the machine that now runs a node is to be found.
    Relocate { node: NodeId, address: Address, how: Move },
    /// Invites, enrols, replaces or revokes a machine.
    Machine(MachineChange),
    /// Issues the credentials that are new, and expires or revokes those that are known.
    Record(Vec<Credential>),
    /// Expires or revokes a token, even a founding one that is not listed yet. It needs no room.
    Curtail(Credential),
    /// Replaces what was set for a member, or with `None` the defaults for all.
    SetQuotas { member: Option<String>, settings: QuotaSettings },
    /// Lets cluster time follow the wall clocks up to this time, however far ahead it is.
    AllowLeap(Time),
    /// Changes where a group's replicas are, or which of them leads.
    Place(Step),
    /// Begins or ends the draining of a node, or retires it.
    SetStanding { node: NodeId, standing: Standing },
    /// Begins a drain that waits, where the one above would make a group lose a region.
    DrainKeepingLayout(NodeId),
    /// Turns something on or off, for the whole cluster.
    SetSwitch { switch: Switch, is_on: bool },
    /// Closes the cluster, or opens it.
    SetClosed(bool),
    /// Puts a version that was deployed before in force again, even if it lacks later fields.
    /// One that lacks a later tally needs `past_tallies`.
    RollBack { to: Digest, past_tallies: bool },
    /// Deploys a module even if it widens a field, after which no narrower one can be rolled back to.
    DeployOneWay(Program),
    /// Shuts out for good the builds that do not speak this version of the protocol.
    RequireProtocol(u32),
    /// Lets nodes use a version that is required. Give it only once every node has saved that.
    UseProtocol(u32),
    /// From a node: too many of that group's machines have rebooted. Needs protocol 27.
    CloseAfterReboot(GroupId),
    /// From a node that its operator, or a backup, has given this evidence. Needs protocol 27.
    ConfirmHistory(ClosureName, Evidence),
    /// From a node: the store of personal data has this identity, unless one has been recorded already.
    AdoptPersonalStore(Digest),
    /// Deploys a module even if it drops a conserved rule. Needs protocol 28.
    DeployDroppingRules { program: Program, one_way: bool },
    /// Rolls back even if that drops a conserved rule. Needs protocol 28.
    RollBackDroppingRules { to: Digest, past_tallies: bool },
}

/// A command that has been checked as far as it can be outside the log. A module is inspected
/// once, before it is proposed, so replaying the log never depends on what the VM accepts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Change {
    Deploy(Program),
    Relocate {
        node: NodeId,
        address: Address,
        how: Move,
    },
    Record(Vec<Credential>),
    Curtail(Credential),
    SetQuotas {
        member: Option<String>,
        settings: QuotaSettings,
    },
    AllowLeap(Time),
    Place(Step),
    SetStanding {
        node: NodeId,
        standing: Standing,
        keeps_layout: bool,
    },
    Machine(MachineChange),
    SetSwitch {
        switch: Switch,
        is_on: bool,
    },
    /// Closes the cluster, or opens it.
    SetClosed(bool),
    RollBack {
        to: Digest,
        past_tallies: bool,
    },
    RequireProtocol(u32),
    UseProtocol(u32),
    CloseAfterReboot(GroupId),
    ConfirmHistory(ClosureName, Evidence),
    AdoptPersonalStore(Digest),
    DeployDroppingRules(Program),
    RollBackDroppingRules {
        to: Digest,
        past_tallies: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DirectoryError {
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// A command may or may not have taken effect. Giving it again is safe.
    #[error(
        "the directory did not answer in time; check that most of its nodes are up, then retry"
    )]
    Unavailable,
    /// It would be lost unnoticed if the directory's disks went back. Giving it again is safe.
    #[error(
        "the change is in force, but too few nodes outside the directory have saved that; start or revoke those that `hopwire status` shows as down, or free their disks, then retry"
    )]
    Unsaved,
}

/// Why a command is not in force.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("{0}")]
    InvalidModule(String),
    #[error("this version would misread stored objects: {0}")]
    Incompatible(String),
    #[error(
        "the kind \"{kind}\" belongs to the program \"{owner}\"; give yours another name, or start a \
         cluster that has no program with `hopwire dev --empty`"
    )]
    KindTaken { kind: String, owner: String },
    #[error("this cluster has no such node; `hopwire status` lists those it has")]
    NoSuchNode,
    #[error("a peer address and a url are both needed, each of at most {ADDRESS_BYTES_MAX} bytes")]
    InvalidAddress,
    #[error("someone else changed {0} at the same time, and theirs is in force; look, then retry")]
    Overtaken(String),
    #[error("a cluster can issue {CREDENTIALS_MAX} tokens in its life; give them longer lifetimes")]
    TooManyTokens,
    #[error("this token was revoked or has expired; ask the operator")]
    Unauthorized,
    #[error(
        "this join token has expired, or is not this cluster's; `hopwire invite` makes another"
    )]
    NoInvitation,
    #[error("another machine has used this join token; `hopwire invite` makes another")]
    SpentInvitation,
    #[error("{INVITATIONS_MAX} join tokens are open; wait for some to expire")]
    TooManyInvitations,
    #[error("this machine has been revoked or retired; to join again, start from an empty folder")]
    RevokedKey,
    #[error(
        "the directory would lose its majority for good; first let its replicas leave the nodes that are revoked"
    )]
    StrandsDirectory,
    #[error(transparent)]
    Placement(#[from] PlacementError),
    #[error("{0}")]
    OneWay(String),
    #[error("a node of the directory does not speak protocol {0}; `hopwire upgrade` shows which")]
    UnspokenProtocol(u32),
    #[error("a token can issue {CHILDREN_MAX} others in its life; ask the operator for a new one")]
    TooManyChildren,
    #[error(
        "the scopes and subjects of all tokens ever issued can take {} MiB; give fewer and shorter scopes",
        ATTRIBUTE_BYTES_MAX >> 20
    )]
    TooManyScopes,
    #[error(
        "after reboots or a restore, the cluster serves nothing until its operator confirms where its history ends; `hopwire status` says how"
    )]
    Unconfirmed,
    #[error("{0}")]
    DropsRules(String),
}

impl Change {
    /// The version of a program that it would put in force.
    pub fn version_named(&self) -> Option<Digest> {
        match self {
            Self::Deploy(program) | Self::DeployDroppingRules(program) => Some(program.hash),
            Self::RollBack { to, .. } | Self::RollBackDroppingRules { to, .. } => Some(*to),
            _ => None,
        }
    }

    /// Who must save its landmark before it is acknowledged.
    pub fn need(&self) -> Option<Need> {
        match self {
            Self::Record(_) | Self::Curtail(_) => Some(Need::Outsiders),
            _ if self.version_named().is_some() => Some(Need::Outsiders),
            // Repairs are made of these, and must not wait for the nodes that they do without.
            Self::Place(_) => None,
            // The history may be a false one, whose landmark would replace a paused node's proof of that.
            Self::CloseAfterReboot(_) | Self::ConfirmHistory(..) => None,
            _ => Some(Need::WellNodes),
        }
    }

    /// Whether requests must go by it from the moment that it is answered.
    pub fn concerns_access(&self) -> bool {
        self.version_named().is_some()
            || matches!(
                self,
                Self::Record(_)
                    | Self::Curtail(_)
                    | Self::SetClosed(_)
                    | Self::CloseAfterReboot(_)
                    | Self::ConfirmHistory(..)
            )
    }

    /// Whether a node may give it of its own accord while the history is unconfirmed. These let the
    /// cluster start, or report what a group has done already. None begins a move.
    pub fn needs_no_confirmation(&self) -> bool {
        matches!(
            self,
            Self::CloseAfterReboot(_)
                | Self::ConfirmHistory(..)
                | Self::Relocate { .. }
                | Self::Machine(MachineChange::Revoke { .. })
                | Self::Place(
                    Step::Confirm { .. } | Step::ConfirmSplit(_) | Step::ForgoSplit { .. }
                )
        )
    }
}

impl Program {
    /// It can take many seconds, so no task may call it: whoever asks for a deployment does.
    pub fn inspect(module: Bytes) -> Result<Self, Rejection> {
        let invalid =
            |error: hopwire_vm::InvalidModule| Rejection::InvalidModule(error.to_string());
        let schema = hopwire_vm::inspect(&module).map_err(invalid)?;
        Ok(Self { hash: Digest::of(&module), schema, module })
    }

    /// See [`hopwire_vm::protocol_needed`].
    pub fn protocol_needed(&self) -> Option<(u32, &'static str)> {
        hopwire_vm::protocol_needed(&self.module)
    }

    /// See [`hopwire_vm::is_on_an_earlier_engine`].
    pub fn is_on_an_earlier_engine(&self) -> bool {
        hopwire_vm::is_on_an_earlier_engine(&self.module)
    }
}

impl Command {
    /// The module that it deploys.
    pub fn module(&self) -> Option<&Bytes> {
        match self {
            Self::Deploy(program)
            | Self::DeployOneWay(program)
            | Self::DeployDroppingRules { program, .. } => Some(&program.module),
            _ => None,
        }
    }

    /// Whether it is a deployment or a rollback.
    pub fn changes_a_program(&self) -> bool {
        self.module().is_some()
            || matches!(self, Self::RollBack { .. } | Self::RollBackDroppingRules { .. })
    }

    /// Whether a deployment would be obeyed, if nothing else came first. It is applied to a copy.
    pub fn rehearse(self, catalog: &Catalog) -> Result<(), Rejection> {
        assert!(self.module().is_some(), "only a deployment is rehearsed");
        catalog.clone().apply(self.check(catalog)?, catalog.version())
    }

    pub(crate) fn check(self, catalog: &Catalog) -> Result<Change, Rejection> {
        match &self {
            Self::Deploy(program)
            | Self::DeployOneWay(program)
            | Self::DeployDroppingRules { program, .. } => {
                let Program { schema, module, .. } = program;
                check_room_for(program, catalog)?;
                if hopwire_vm::is_script(module) {
                    let past =
                        Vec::from_iter(catalog.versions_of(&schema.name).map(|past| &past.schema));
                    (schema.check_defaults(&past))
                        .map_err(|reason| Rejection::Incompatible(reason.to_string()))?;
                }
                let may_widen = matches!(
                    self,
                    Self::DeployOneWay(_) | Self::DeployDroppingRules { one_way: true, .. }
                );
                if !may_widen && let Some(widest) = catalog.widest_version(&schema.name) {
                    (schema.check_widens_nothing(&widest.schema))
                        .map_err(|reason| Rejection::OneWay(reason.to_string()))?;
                }
            }
            &Self::RequireProtocol(to) if !SPOKEN.contains(to) => {
                return Err(Rejection::UnspokenProtocol(to));
            }
            Self::Relocate { node, address, .. } => {
                let fits = |part: &str| (1..=ADDRESS_BYTES_MAX).contains(&part.len());
                if !catalog.placement().has_node(*node) {
                    return Err(Rejection::NoSuchNode);
                } else if !fits(&address.peer) || !fits(&address.url) {
                    return Err(Rejection::InvalidAddress);
                }
            }
            _ => {}
        }
        Ok(self.into())
    }
}

/// A version that was deployed before needs none.
fn check_room_for(program: &Program, catalog: &Catalog) -> Result<(), Rejection> {
    let kept: usize = catalog.programs.values().map(|kept| kept.module.len()).sum();
    if catalog.program(program.hash).is_none() && kept + program.module.len() > MODULES_BYTES_MAX {
        return Err(Rejection::InvalidModule(format!(
            "all the modules that a cluster has ever deployed can take {} MiB, and this one has no \
             room; the versions in force go on running, and can be rolled back",
            MODULES_BYTES_MAX >> 20
        )));
    }
    Ok(())
}

impl From<Command> for Change {
    fn from(command: Command) -> Self {
        match command {
            Command::Deploy(program) | Command::DeployOneWay(program) => Self::Deploy(program),
            Command::RollBack { to, past_tallies } => Self::RollBack { to, past_tallies },
            Command::DeployDroppingRules { program, .. } => Self::DeployDroppingRules(program),
            Command::RollBackDroppingRules { to, past_tallies } => {
                Self::RollBackDroppingRules { to, past_tallies }
            }
            Command::Record(credentials) => Self::Record(credentials),
            Command::Curtail(credential) => Self::Curtail(credential),
            Command::SetQuotas { member, settings } => Self::SetQuotas { member, settings },
            Command::Machine(change) => Self::Machine(change),
            Command::AllowLeap(time) => Self::AllowLeap(time),
            Command::Place(step) => Self::Place(step),
            Command::SetStanding { node, standing } => {
                Self::SetStanding { node, standing, keeps_layout: false }
            }
            Command::DrainKeepingLayout(node) => {
                Self::SetStanding { node, standing: Standing::Draining, keeps_layout: true }
            }
            Command::SetClosed(closed) => Self::SetClosed(closed),
            Command::CloseAfterReboot(group) => Self::CloseAfterReboot(group),
            Command::ConfirmHistory(name, evidence) => Self::ConfirmHistory(name, evidence),
            Command::AdoptPersonalStore(identity) => Self::AdoptPersonalStore(identity),
            Command::SetSwitch { switch, is_on } => Self::SetSwitch { switch, is_on },
            Command::RequireProtocol(to) => Self::RequireProtocol(to),
            Command::UseProtocol(to) => Self::UseProtocol(to),
            Command::Relocate { node, address, how } => Self::Relocate { node, address, how },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_module_is_refused_before_a_checkpoint_would_outgrow_its_frame() {
        let module = Bytes::from(vec![0; 1 << 20]);
        let version = |number: usize| Program {
            hash: Digest::of(&number.to_le_bytes()),
            schema: Default::default(),
            module: module.clone(),
        };
        let (mut catalog, last) = (Catalog::example(), MODULES_BYTES_MAX / module.len());
        catalog.programs.extend((1..last).map(version).map(|it| (it.hash, it.into())));
        let change = Command::Deploy(version(last)).check(&catalog).unwrap();
        catalog.apply(change, catalog.version()).unwrap();
        let refusal = Command::Deploy(version(last + 1)).check(&catalog).err().unwrap();
        assert!(refusal.to_string().contains("1024 MiB"));
        assert!(Command::Deploy(version(1)).check(&catalog).is_ok());
    }
}
