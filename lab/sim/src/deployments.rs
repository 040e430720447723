//! Which version of the program should be in force, and getting it there among the faults.

use bytes::Bytes;
use hopwire_check::{Edition, probe};
use hopwire_directory::{Command, Program};
use hopwire_model::Digest;
use hopwire_node::Request;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::chance::Chance;
use crate::clients::Clients;
use crate::plan::{Plan, Stream};
use crate::world::{FOUNDER, World};

pub struct Deployments {
    random: ChaCha8Rng,
    upgrade_after_calls: usize,
    /// `None` in a seed that deploys modules only as they were built.
    edition: Option<Edition>,
    /// The probe comes first.
    built: Vec<&'static [u8]>,
}

impl Deployments {
    pub fn begin(plan: &Plan, world: &mut World) -> Self {
        let deployments = Self {
            random: plan.random(Stream::Deployments),
            upgrade_after_calls: plan.upgrade_after_calls,
            edition: plan.has_editions.then_some(Edition::Plain),
            built: plan.cells.modules(),
        };
        deployments.wanted().for_each(|module| world.deploy(module));
        deployments
    }

    /// Asks any node, just before a fault, until some node is seen to have the wanted version. The
    /// fault may keep it from others, which then go on running an old one.
    pub fn advance(&mut self, world: &mut World, clients: &mut Clients) {
        if clients.record().exchanges.len() >= self.upgrade_after_calls {
            self.built[0] = probe::NEXT_MODULE;
        }
        if let Some(edition) = &mut self.edition
            && (edition.is_strict() || self.random.random_bool(0.4))
        {
            // A strict one stops nearly all new work, so it does not stay.
            let is_strict = !edition.is_strict() && self.random.random_bool(0.4);
            *edition =
                self.random.pick(if is_strict { &Edition::STRICT } else { &Edition::LENIENT });
            clients.note_deployment(*edition, world);
        }
        let nodes = Vec::from_iter(world.placement().nodes());
        for module in self.wanted() {
            let catalogs = nodes.iter().filter_map(|&node| world.catalog(node));
            let newest = catalogs.max_by_key(|catalog| catalog.version());
            let hash = Digest::of(&module);
            if newest.is_none_or(|catalog| catalog.programs().all(|program| program.hash != hash)) {
                world.request(
                    self.random.pick(&nodes),
                    Request::Command(deployment_of(module), FOUNDER),
                );
            }
        }
    }

    /// For a healed cluster, which must then take every request.
    pub fn end(&mut self, world: &mut World) {
        if self.edition.is_some() {
            self.edition = Some(self.random.pick(&Edition::LENIENT));
            self.wanted().for_each(|module| world.deploy(module));
        }
    }

    fn wanted(&self) -> impl Iterator<Item = Bytes> + use<> {
        let edition = self.edition;
        self.built
            .clone()
            .into_iter()
            .map(move |built| edition.map_or(built.into(), |edition| edition.of(built).into()))
    }
}

/// The command that deploys a valid module.
pub fn deployment_of(module: impl Into<bytes::Bytes>) -> Command {
    Command::Deploy(Program::inspect(module.into()).expect("a valid module"))
}
