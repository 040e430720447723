//! Carries answers from the workers to the HTTP threads, in batches.
//!
//! Waking each handler from a worker would cost a system call for each. Instead one task on each
//! HTTP thread is woken for all its answers. Their handlers then all run before the connection that
//! carries them, and so share a write.

use std::cell::Cell;

use foldhash::HashMap;
use hopwire_model::Moment;
use hopwire_protocol::trace::Trace;
use hopwire_protocol::{Answer, Ticket};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::batching::{Deadline, Interval, Throttle};
use hopwire_machine::clock;

/// A ticket's high bits say which thread waits for it.
const THREAD_SHIFT: u32 = 56;

thread_local! {
    /// Which HTTP thread this is. The first also delivers for any thread that is none.
    static THREAD: Cell<usize> = const { Cell::new(0) };
}

pub type Reply = (Answer, Option<Box<Trace>>);

/// What a request counts for against its caller. It is kept until the node has answered, since a
/// client that cancels drops only the handler.
pub type Holdings = Box<dyn Send>;

pub struct Answers {
    threads: Vec<Mailbox>,
    throttle: Mutex<Throttle>,
    due: Deadline,
}

#[derive(Default)]
#[repr(align(128))]
struct Mailbox {
    waiting: Mutex<Waiting>,
    ready: Mutex<Vec<(Ticket, Reply)>>,
    bell: Notify,
}

#[derive(Default)]
struct Waiting {
    handlers: HashMap<Ticket, (oneshot::Sender<Reply>, Holdings)>,
    tickets_issued: u64,
}

impl Answers {
    pub fn new(threads: usize) -> Self {
        let threads = (0..threads).map(|_| Mailbox::default()).collect();
        Self { threads, throttle: Mutex::default(), due: Deadline::default() }
    }

    pub fn expect(&self, holdings: Holdings) -> (Ticket, oneshot::Receiver<Reply>) {
        let (thread, (reply, answer)) = (THREAD.get(), oneshot::channel());
        let mut waiting = self.threads[thread].waiting.lock();
        waiting.tickets_issued += 1;
        let ticket = Ticket((thread as u64) << THREAD_SHIFT | waiting.tickets_issued);
        waiting.handlers.insert(ticket, (reply, holdings));
        (ticket, answer)
    }

    pub fn push(&self, ticket: Ticket, answer: Reply, interval: Interval) {
        self.threads[(ticket.0 >> THREAD_SHIFT) as usize].ready.lock().push((ticket, answer));
        if self.due.get() == Moment::MAX {
            self.due.lower_to(self.throttle.lock().departure(interval, clock::now()));
        }
    }

    pub fn next_due(&self) -> Moment {
        self.due.get()
    }

    pub fn flush(&self, now: Moment) {
        if self.due.take_if_due(now) {
            let with_answers = self.threads.iter().filter(|thread| !thread.ready.lock().is_empty());
            with_answers.for_each(|thread| thread.bell.notify_one());
        }
    }

    /// Each HTTP thread runs this with its own number, before it serves anybody.
    pub fn deliver_forever(&self, thread: usize) -> impl Future<Output = ()> {
        THREAD.set(thread);
        let (mailbox, mut batch) = (&self.threads[thread], Vec::new());
        async move {
            loop {
                mailbox.bell.notified().await;
                std::mem::swap(&mut batch, &mut mailbox.ready.lock());
                let handlers = &mut mailbox.waiting.lock().handlers;
                for (ticket, answer) in batch.drain(..) {
                    let (reply, holdings) =
                        handlers.remove(&ticket).expect("a request is answered once");
                    drop(holdings);
                    // The client may have gone. Its receipt is there when it comes back.
                    let _ = reply.send(answer);
                }
            }
        }
    }
}
