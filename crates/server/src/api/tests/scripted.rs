//! A node whose every answer is the test's to give, when it chooses.

use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::*;

/// The test's end of it.
pub struct Script {
    pub requests: mpsc::UnboundedReceiver<(Asked, Pending)>,
    pub catalog: Arc<Mutex<Arc<Catalog>>>,
    pub said: Arc<Mutex<Time>>,
}

/// A request that the node has yet to answer.
pub struct Pending {
    handler: oneshot::Sender<Answer>,
    holdings: Holdings,
}

struct ScriptedNode {
    requests: mpsc::UnboundedSender<(Asked, Pending)>,
    catalog: Arc<Mutex<Arc<Catalog>>>,
    said: Arc<Mutex<Time>>,
}

/// It is in touch with the directory, and ready.
pub fn start() -> (Arc<Api>, Script) {
    let (sender, requests) = mpsc::unbounded_channel();
    let catalog = Arc::<Mutex<_>>::new(catalog_with(Vec::new()).into());
    let said = Arc::<Mutex<Time>>::default();
    let node = ScriptedNode { requests: sender, catalog: catalog.clone(), said: said.clone() };
    (api_on(node, false), Script { requests, catalog, said })
}

impl Pending {
    pub fn answer(self, answer: Answer) {
        drop(self.holdings);
        drop(self.handler.send(answer));
    }
}

impl Backend for ScriptedNode {
    fn ask_holding(
        &self,
        holdings: Holdings,
        _: Option<Parent>,
        request: Asked,
    ) -> BoxFuture<'_, Answer> {
        let (handler, answer) = oneshot::channel();
        drop(self.requests.send((request, Pending { handler, holdings })));
        Box::pin(async { answer.await.unwrap_or(Answer::Failed(Failure::Unknown)) })
    }

    fn catalog(&self) -> Arc<Catalog> {
        self.catalog.lock().clone()
    }

    fn stored(&self) -> Arc<hopwire_model::StoredBytes> {
        Arc::default()
    }

    fn threshold(&self) -> Option<Threshold> {
        None
    }

    fn vouched(&self) -> Option<hopwire_directory::Vouched> {
        None
    }

    fn touch(&self) -> Option<Touch> {
        Some(Touch { at: Moment::MAX, time: Time(9) })
    }

    fn await_first_touch(&self, _: Duration) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    fn said_time(&self) -> Time {
        *self.said.lock()
    }

    fn is_ready(&self) -> bool {
        true
    }

    fn status(&self) -> BoxFuture<'_, Status> {
        panic!("that would lock every replica")
    }

    fn gather(&self, _: Wanted) -> mpsc::Receiver<Glance> {
        panic!("that would lock every replica")
    }

    fn rehearse(&self, _: &Rehearsal) {}

    fn announce_move(&self, _: crate::peer::Announcement) {}

    fn describe_move(&self, _: NodeId) -> hopwire_directory::Move {
        hopwire_directory::Move::Unvouched
    }
}
