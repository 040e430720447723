//! Seeded clients of the probe and of generated programs, and the record they keep.

mod audit;
mod cells;
mod dated;
mod keys;
mod letters;
mod mix;
mod programs;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::answer::Answer;
use crate::edition::Edition;
use crate::probe::{INTERPRETER, MODULE, OPEN, RUN, Request, Step, Verdict, is_scripted};
use crate::record::{Call, Exchange, Record, Reply};
use audit::Audit;
use cells::{Cells, Retirement};
use dated::Dated;
pub use dated::DatedIds;
use mix::{Mix, Plan};
use programs::{Heard, Repertoire};
pub use programs::{Pattern, Program, Programs};

/// How many cells of each sort there are at a time. Fewer cells mean more conflicts.
#[derive(Clone, Debug)]
pub struct Shape {
    /// Begins every name and key, so that runs can share a cluster. Letters and digits.
    pub label: String,
    /// Read and rewritten all the time.
    pub hot: usize,
    /// Only ever added to, with balances near their bounds.
    pub escrows: usize,
    pub cold: usize,
    /// Read by half of the probe's requests, and seldom changed. Such cells come to be leased.
    pub references: usize,
    /// A cell is destroyed and replaced after about this many appends.
    pub list_length: usize,
    /// Whether some requests send and cancel letters.
    pub letters: bool,
    /// Whether most requests rewrite two hot cells.
    pub tangled: bool,
    /// What the interpreter is sent, beside the probe's traffic.
    pub programs: Option<Programs>,
    /// So are requests for dated ids, if there are any.
    pub dated_ids: Option<DatedIds>,
    /// A cut from before the run, if the cluster has a past that the audit need not read.
    pub since: Option<String>,
}

impl Shape {
    /// What must be deployed.
    pub fn modules(&self) -> Vec<&'static [u8]> {
        let is_interpreted = self.programs.is_some() || self.dated_ids.is_some();
        [MODULE].into_iter().chain(is_interpreted.then_some(INTERPRETER)).collect()
    }
}

impl Default for Shape {
    fn default() -> Shape {
        Shape {
            label: "p".to_owned(),
            hot: 3,
            escrows: 3,
            cold: 24,
            references: 0,
            list_length: 16,
            letters: false,
            tangled: false,
            programs: None,
            dated_ids: None,
            since: None,
        }
    }
}

/// Names a call that is waiting for its reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(usize);

pub struct Workload {
    label: String,
    random: ChaCha8Rng,
    cells: Cells,
    record: Record,
    next_tag: i64,
    /// Calls that go out before any other, such as a twin that should race its original.
    urgent: VecDeque<Call>,
    /// Resends. They take turns with new work, or a dead controller would absorb every client.
    resends: VecDeque<Call>,
    /// Every identifier that clients were given, to pin reads to.
    identifiers: Vec<String>,
    /// Every letter that clients heard of, to cancel. `None` if they send none.
    letters: Option<Vec<String>>,
    /// The same for the interpreter. A program can cancel only its own.
    scripts_letters: Vec<String>,
    /// Where in the record each key was first sent.
    first_sends: Vec<usize>,
    /// By key, until the first reply.
    retirements: BTreeMap<String, Retirement>,
    audit: Option<Audit>,
    tangled: bool,
    programs: Option<Repertoire>,
    dated: Option<Dated>,
    /// The keys of the programs' setup.
    setup_keys: BTreeSet<String>,
    /// Picks the node to which programs have their affinity.
    favourite: usize,
    since: Option<String>,
}

impl Workload {
    pub fn new(seed: u64, shape: Shape) -> Workload {
        let mut workload = Workload {
            random: ChaCha8Rng::seed_from_u64(seed),
            cells: Cells::new(&shape),
            favourite: (seed / 2) as usize,
            programs: shape.programs.map(|programs| Repertoire::new(programs, &shape.label)),
            dated: shape.dated_ids.map(|dated| Dated::new(dated, &shape.label, seed)),
            setup_keys: BTreeSet::new(),
            since: shape.since,
            label: shape.label,
            record: Record::default(),
            next_tag: 1,
            urgent: VecDeque::new(),
            resends: VecDeque::new(),
            identifiers: Vec::new(),
            letters: shape.letters.then(Vec::new),
            scripts_letters: Vec::new(),
            first_sends: Vec::new(),
            retirements: BTreeMap::new(),
            audit: None,
            tangled: shape.tangled,
        };
        for cell in workload.cells.founders() {
            workload.open(cell);
        }
        workload.set_up_programs();
        for object in workload.dated.iter().flat_map(Dated::founders).collect::<Vec<_>>() {
            workload.setup_keys.insert(workload.new_key());
            workload.open(object);
        }
        workload
    }

    /// How many of the next calls are fixed already. At first, those that create the objects.
    pub fn calls_queued(&self) -> usize {
        self.urgent.len()
    }

    /// Makes the next call a new request that nothing races, for a load that is to be measured.
    /// Returns its program's place among the [`Programs`], or `None` if it is the probe's.
    pub fn queue_request(&mut self) -> Option<usize> {
        let ((program, plan), key) = (self.new_plan(), self.new_key());
        let call = self.send(plan, key);
        self.urgent.push_front(call);
        program
    }

    /// Which of so many nodes the next call is for.
    pub fn choose_node(&self, nodes: usize, random: &mut impl Rng) -> usize {
        match &self.programs {
            Some(programs) if self.audit.is_none() && random.random_bool(programs.affinity()) => {
                self.favourite % nodes
            }
            _ => random.random_range(0..nodes as u32) as usize,
        }
    }

    /// The call that a free client should now make to `node`. None only during the audit, while
    /// what is left to ask depends on replies still to come.
    pub fn next_call(&mut self, node: &str, now_us: u64) -> Option<(Ticket, Call)> {
        let call = match &mut self.audit {
            Some(audit) => audit.next_call(now_us)?,
            None => self.choose_call(),
        };
        self.record.exchanges.push(Exchange {
            node: node.to_owned(),
            invoked_us: now_us,
            completed_us: u64::MAX,
            audit: self.audit.is_some(),
            call: call.clone(),
            reply: Reply::Lost,
        });
        Some((Ticket(self.record.exchanges.len() - 1), call))
    }

    /// Call this at most once for each ticket.
    pub fn handle_reply(&mut self, ticket: Ticket, reply: Reply, now_us: u64) {
        let exchange = &mut self.record.exchanges[ticket.0];
        // A reply that straggles in after the audit began could name a point beyond its cut.
        if self.audit.is_some() && !exchange.audit {
            return;
        }
        let answer = Answer::of(&exchange.call, &reply);
        (exchange.reply, exchange.completed_us) = (reply, now_us);
        let call = exchange.call.clone();
        match &mut self.audit {
            Some(audit) => audit.handle_answer(call, &answer),
            None => self.react(call, &answer),
        }
    }

    /// Call this before the deployment is asked for.
    pub fn note_deployment(&mut self, edition: Edition, now_us: u64) {
        self.record.exchanges.push(Exchange {
            node: String::new(),
            invoked_us: now_us,
            completed_us: u64::MAX,
            audit: false,
            call: Call::Deploy { edition },
            reply: Reply::Lost,
        });
    }

    /// Does what clients are told to do after an outage: the next calls send again up to `limit`
    /// of the requests that ended unknown and were never answered since. Returns how many.
    pub fn resend_unanswered(&mut self, limit: usize) -> usize {
        let mut unanswered = BTreeMap::new();
        for Exchange { call, reply, .. } in &self.record.exchanges {
            let Call::Send { object, key, .. } = call else { continue };
            match Answer::of(call, reply) {
                Answer::Unknown => drop(unanswered.insert((object, key), call)),
                Answer::Decided(_) => drop(unanswered.remove(&(object, key))),
                _ => {}
            }
        }
        let calls = unanswered.into_values().choose_multiple(&mut self.random, limit);
        self.urgent.extend(calls.into_iter().cloned());
        self.urgent.len()
    }

    /// Stops the load. From now on the calls read back every history and receipt, and are
    /// repeated until they are answered. Calls still open count as lost.
    pub fn begin_audit(&mut self) {
        self.audit.get_or_insert_with(|| Audit::new(&self.record, &self.label, self.since.take()));
    }

    pub fn is_finished(&self) -> bool {
        self.audit.as_ref().is_some_and(Audit::is_finished)
    }

    pub fn record(&self) -> &Record {
        &self.record
    }

    pub fn into_record(self) -> Record {
        self.record
    }

    fn choose_call(&mut self) -> Call {
        if let Some(call) = self.urgent.pop_front() {
            return call;
        }
        if let Some(programs) = &mut self.programs
            && programs.redraw_if_due(&self.label, &mut self.random)
        {
            self.set_up_programs();
            return self.choose_call();
        }
        if self.random.random_bool(0.4)
            && let Some(call) = self.resends.pop_front()
        {
            return call;
        }
        if let Some(retirement) = self.cells.due_for_retirement() {
            return self.retire(retirement);
        }
        match self.random.random_range(0..100) {
            0..22 => {
                if let Some(read) = self.dated.as_mut().and_then(|it| it.read(&self.identifiers)) {
                    return read;
                }
                let object = self.programs.as_ref().and_then(|all| all.object(&mut self.random));
                self.mix().read(object)
            }
            22..29 => self.revisit().unwrap_or(Call::Now),
            _ => self.new_request(),
        }
    }

    fn new_plan(&mut self) -> (Option<usize>, Plan) {
        if let Some(plan) = self.dated.as_mut().and_then(|it| it.request(&self.identifiers)) {
            return (None, plan);
        }
        let heard = Heard { identifiers: &self.identifiers, letters: &self.scripts_letters };
        if let Some(programs) = &mut self.programs
            && let Some((program, plan)) = programs.request(heard, &mut self.random)
        {
            return (Some(program), plan);
        }
        let tangles = self.tangled && self.random.random_bool(0.8);
        (None, if tangles { self.mix().tangle_that_may_fail() } else { self.mix().transaction() })
    }

    fn new_request(&mut self) -> Call {
        let (_, plan) = self.new_plan();
        let object = plan.object.clone();
        let key = self.new_key();
        let call = self.send(plan, key.clone());
        self.first_sends.push(self.record.exchanges.len());
        let racer = match self.random.random_range(0..100) {
            0..8 => call.clone(),
            8..10 => self.rival(object, key),
            10..13 => Call::Receipt { object, key },
            _ => return call,
        };
        self.urgent.push_back(racer);
        call
    }

    /// Goes back to an earlier key: resends it, asks for its receipt, or misuses it.
    fn revisit(&mut self) -> Option<Call> {
        let index = *mix::mostly_recent(&mut self.random, &self.first_sends)?;
        let call = self.record.exchanges[index].call.clone();
        let Call::Send { object, key, .. } = call.clone() else { return None };
        Some(match self.random.random_range(0..10) {
            0..4 => call,
            4..8 => Call::Receipt { object, key },
            8 => self.rival(object, key),
            // A key belongs to one object. On another, it is a new request.
            _ => {
                let other = self.cells.cold(&mut self.random);
                self.rival(other, key)
            }
        })
    }

    /// A different request under a key that is already in use.
    fn rival(&mut self, object: String, key: String) -> Call {
        let step = match is_scripted(&object) {
            true => Step::Script(format!("has {object} x")),
            false => Step::Append(self.cells.cold(&mut self.random)),
        };
        self.send(Plan { object, message: RUN, steps: vec![step] }, key)
    }

    fn open(&mut self, object: String) {
        let key = self.new_key();
        let call = self.send(Plan { object, message: OPEN, steps: Vec::new() }, key);
        self.urgent.push_back(call);
    }

    fn set_up_programs(&mut self) {
        let setup = self.programs.as_mut().map(|programs| programs.setup(&mut self.random));
        for plan in setup.into_iter().flatten() {
            let key = self.new_key();
            self.setup_keys.insert(key.clone());
            let call = self.send(plan, key);
            self.urgent.push_back(call);
        }
    }

    fn retire(&mut self, retirement: Retirement) -> Call {
        let heir = self.cells.escrow(&mut self.random);
        let object = retirement.old.clone();
        let steps = vec![
            Step::Destroy { cell: object.clone(), heir },
            Step::Create(retirement.new.clone()),
        ];
        let key = self.new_key();
        self.retirements.insert(key.clone(), retirement);
        self.send(Plan { object, message: RUN, steps }, key)
    }

    fn new_key(&self) -> String {
        keys::key(&self.label, self.next_tag)
    }

    fn send(&mut self, plan: Plan, key: String) -> Call {
        let arguments = json!(Request { tag: self.next_tag, steps: plan.steps });
        self.next_tag += 1;
        Call::Send { object: plan.object, message: plan.message.to_owned(), arguments, key }
    }

    fn mix(&mut self) -> Mix<'_> {
        Mix {
            random: &mut self.random,
            cells: &mut self.cells,
            identifiers: &self.identifiers,
            letters: self.letters.as_deref(),
        }
    }

    fn react(&mut self, call: Call, answer: &Answer) {
        self.identifiers.extend(answer.latest_identifier().map(str::to_owned));
        if let (
            Call::Send { object, .. } | Call::Receipt { object, .. },
            Answer::Decided(decision),
        ) = (&call, answer)
        {
            let heard = if is_scripted(object) {
                Some(&mut self.scripts_letters)
            } else {
                self.letters.as_mut()
            };
            heard.into_iter().for_each(|heard| heard.extend_from_slice(&decision.letters));
        }
        let Call::Send { object, message, arguments, key } = &call else { return };
        let committed = matches!(answer, Answer::Decided(decision)
            if matches!(decision.verdict, Verdict::Returned(_)));
        if committed && let Ok(request) = serde_json::from_value(arguments.clone()) {
            self.cells.count_appends(&request);
        }
        if let Some(retirement) = self.retirements.remove(key) {
            // The old cell is given up whatever the answer, or its list would grow without bound.
            self.cells.replace(&retirement);
            if !committed {
                self.open(retirement.new);
            }
        }
        // Some are left unresolved on purpose: what was only ever aborted must leave no trace.
        let is_needed =
            message == OPEN && (self.cells.is_in_use(object) || self.setup_keys.contains(key));
        if answer.is_inconclusive() && (is_needed || self.random.random_bool(0.6)) {
            self.resends.push_back(call);
        }
    }
}
