//! Leasing eagerly. A simulated cluster reads nothing hundreds of times a second, so most seeds
//! lease whatever is read at all, however often it is written.

use hopwire_directory::{Command, Switch};
use hopwire_model::NodeId;
use hopwire_node::Request;
use hopwire_task::{LeaseLimits, LeaseTiming};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::chance::{Chance, ms};
use crate::plan::{Plan, Stream};
use crate::world::{FOUNDER, World};

impl Plan {
    pub(crate) fn with_leases_drawn(mut self) -> Self {
        let random = &mut self.random(Stream::Leases);
        if random.random_bool(0.25) {
            return self;
        }
        let usual = (self.timing.lease, self.limits.lease);
        self.limits.lease = LeaseLimits {
            sample: random.pick(&[2, 3, 8]),
            reads: random.pick(&[1, 1, 6]),
            reads_per_append: 0,
            objects: random.pick(&[1, usual.1.objects, usual.1.objects]),
            bytes: random.pick(&[100, usual.1.bytes, usual.1.bytes]),
        };
        // Without a margin, runs reach their votes just as their leases end.
        let term = ms(random.pick(&[20, 100, 300, 1_000, 1_000]));
        self.timing.lease = LeaseTiming {
            term,
            renew_every: term / random.pick(&[1, 2, 4]),
            margin: term.mul_f64(random.pick(&[0.0, 0.0, 0.1])),
            reader_patience: usual.0.reader_patience.mul_f64(random.pick(&[0.0, 0.1, 0.5])),
            writer_patience: self.slowest_vote().max(ms(random.pick(&[0, 1_000]))),
            unread_for: ms(random.pick(&[300, 3_000, 3_000])),
            appends_apart: ms(random.pick(&[0, 0, 200])),
            ..usual.0
        };
        self.switches_leases = random.random_bool(0.2);
        self.cells.references = random.pick(&[0, 1, 2, 2]);
        self
    }
}

/// An operator who switches leases off and on during the storm, and does not wait for the answer.
pub struct Switcher {
    random: Option<ChaCha8Rng>,
}

impl Switcher {
    pub fn new(plan: &Plan) -> Self {
        Self { random: plan.switches_leases.then(|| plan.random(Stream::Switches)) }
    }

    pub fn advance(&mut self, world: &mut World) {
        if let Some(random) = &mut self.random
            && random.random_bool(0.2)
        {
            let node: NodeId = random.pick(&Vec::from_iter(world.placement().nodes()));
            let is_on = random.random_bool(0.7);
            let command = Command::SetSwitch { switch: Switch::Leases, is_on };
            world.request(node, Request::Command(command, FOUNDER));
        }
    }
}
