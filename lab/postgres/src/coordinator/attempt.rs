//! One try at two-phase commit.

use futures_util::future::{join, join_all, join3};
use hopwire_bench::job::FirmNo;
use tokio::sync::{Mutex, OwnedSemaphorePermit};
use tokio::time::{Instant, timeout_at};

use super::legs::Leg;
use super::pools::{Loan, Route};
use super::quote::quote;
use super::session::Procedure;
use super::{Coordinator, Failure, Readers, Request};

pub struct Attempt<'a> {
    coordinator: &'a Coordinator,
    request: &'a Request,
    give_up: Instant,
    /// Of its prepared transactions: the key, the attempt, and the shards.
    name: String,
    turns: Vec<OwnedSemaphorePermit>,
    /// Open transactions on shards that are only read.
    reading: Vec<Loan<'a>>,
    prepared: Vec<u16>,
}

impl<'a> Attempt<'a> {
    pub fn new(
        coordinator: &'a Coordinator,
        request: &'a Request,
        number: u8,
        give_up: Instant,
    ) -> Self {
        let name = format!("{}-{number}", request.key());
        let (turns, reading, prepared) = Default::default();
        Self { coordinator, request, give_up, name, turns, reading, prepared }
    }

    /// `Ok` means that it is committed. Either way, [`Self::finish`] must follow.
    pub async fn decide(&mut self) -> Result<(), Failure> {
        let (coordinator, request) = (self.coordinator, self.request);
        for row in request.hot_rows() {
            let turn = coordinator.turns(request.region, row).acquire_owned();
            self.turns.push(timeout_at(self.give_up, turn).await?.expect("never closed"));
        }
        let (quote, custody) = join(quote(coordinator, request), self.hold_readers()).await;
        let vouching = coordinator.readers == Readers::Prepare;
        let legs = request.legs(&custody.and(quote)?, &coordinator.population, vouching);
        self.name.extend(legs.iter().map(|leg| format!(",{}", leg.shard)));

        let hot_order = Mutex::new(());
        let votes = join_all(legs.iter().map(|leg| self.prepare(leg, &hot_order))).await;
        let yes = legs.iter().zip(&votes).filter(|(_, vote)| vote.is_ok());
        self.prepared = yes.map(|(leg, _)| leg.shard).collect();
        votes.into_iter().collect()
    }

    pub async fn finish(self, committed: bool) {
        let verb = if committed { "commit" } else { "rollback" };
        let command = &format!("{verb} prepared '{}'", self.name);
        let writers = self.prepared.iter().map(|&shard| {
            let session = self.route(shard).finishing.least_busy();
            async move { session.command(command).await }
        });
        let readers = self.reading.iter().map(|session| session.command(verb));
        let (writers, readers) = join(join_all(writers), join_all(readers)).await;
        writers.iter().chain(&readers).for_each(|result| self.coordinator.note_breakage(result));
    }

    async fn hold_readers(&mut self) -> Result<(), Failure> {
        let holds = self.coordinator.readers == Readers::Hold;
        let mut firms: Vec<FirmNo> =
            self.request.trade.custodians.into_iter().flatten().filter(|_| holds).collect();
        // Connections are borrowed in order too, since one is kept while the next is awaited.
        firms.sort_by_key(|&firm| self.coordinator.population.controller(firm));
        for &firm in &firms {
            let route = self.coordinator.pools(firm).primary(self.request.region);
            self.reading.push(route.reading.borrow(self.give_up).await?);
        }
        let checks = self.reading.iter().zip(firms).map(|(session, firm)| async move {
            let custodian = [Some(firm.0.into())];
            let check = session.call(Procedure::RequireCustody, &custodian);
            let (begun, checked) = join(session.command("begin"), check).await;
            begun.and(checked).map(drop)
        });
        join_all(checks).await.into_iter().collect()
    }

    /// Legs with hot rows take `hot_order` in turn, and pass it on once their rows are locked. So
    /// two trades cannot each hold a hot row that the other wants. Other legs do not wait.
    async fn prepare(&self, leg: &Leg, hot_order: &Mutex<()>) -> Result<(), Failure> {
        let turn = if leg.locks_hot_row { Some(hot_order.lock().await) } else { None };
        let session = self.route(leg.shard).writing.borrow(self.give_up).await?;
        let calls = async {
            let calls = leg.calls.iter().map(|call| session.call(call.procedure, &call.arguments));
            let results = join_all(calls).await;
            drop(turn);
            results.into_iter().try_for_each(|result| result.map(drop))
        };
        // After a call has failed, PREPARE rolls back instead.
        let prepare = format!("prepare transaction '{}'", self.name);
        let (begun, called, prepared) =
            join3(session.command("begin"), calls, session.command(&prepare)).await;
        begun.and(called).and(prepared)
    }

    fn route(&self, shard: u16) -> &'a Route {
        self.coordinator.shards[usize::from(shard)].primary(self.request.region)
    }
}
