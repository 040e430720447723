use std::cell::Cell;
use std::path::Path;
use std::sync::Arc;

use hopwire_directory::Catalog;
use hopwire_model::*;
use hopwire_storage::{FileStore, Options, Storage};

use super::*;
use crate::{Found, Io, Output, Saved, Settings};

const GROUP: GroupId = GroupId::Controller(ControllerId(0));

/// Its clock moves whenever it is read, so every turn takes some time.
#[derive(Default)]
struct Machine(Cell<u64>);

impl Io for Machine {
    fn now(&self) -> Moment {
        Moment(self.0.replace(self.0.get() + 1))
    }

    fn wall(&self) -> Time {
        Time(self.0.get())
    }

    fn obey(&mut self, _: Output) {}
}

/// A store that has just been opened again, with all its heads still to be read from the disk.
fn cold_store(storage: &Storage) -> FileStore {
    let open = || storage.open(Path::new("/data/controller-0"), || {}).unwrap().0;
    let mut store = open();
    for serial in 1..=1_000 {
        let (object, time) = (format!("account:{serial}").parse().unwrap(), Time(serial));
        let write = Some(Write::Put(Revision::new(time, 1), "x".into()));
        let claim =
            Claim { object, revision: Default::default(), tallies: Default::default(), write };
        store.append_claim(&claim, HistoryId { time, serial }, "key".into()).unwrap();
        store.keep_itself_up().unwrap();
        storage.run_jobs();
    }
    let position = LogPosition { term: 1, index: 1 };
    store.begin_checkpoint(Checkpoint { position, ..Checkpoint::default() }).unwrap();
    storage.run_jobs();
    drop(store);
    open()
}

/// The balancer would split a controller that seemed so busy, and each part would then warm its store.
#[test]
fn the_turns_of_a_replica_whose_store_is_warming_are_not_counted_as_work() {
    let options = Options { memory_bytes: 4 << 20, warm_from_rows: Some(0), ..Options::tiny() };
    let storage = Storage::new(hopwire_disk::Disk::new().file_system(), options);
    let catalog = Catalog::new(Arc::new(Placement::even(3, 1, 1, Layout::Spread).unwrap()));
    let (settings, mut io) = (Settings::new(NodeId(0), &catalog, 0, 1), Machine::default());
    let node = Node::start(settings, catalog, [(GROUP, Found::Log(None))], io.now());
    let mut worker = node.worker();
    while node.work(&mut worker, &mut io) {}
    node.start_replica(GROUP, Saved::default(), cold_store(&storage), io.now()).unwrap();

    let slot = node.slots.get(GROUP).unwrap();
    // Returns whether the store still warms, and whether the node's meter and the replica's have moved.
    let mut wake_replica = || {
        node.handle_store_news(GROUP, io.now());
        while node.work(&mut worker, &mut io) {}
        let tenant = slot.tenant.lock();
        let is_warming = tenant.running().unwrap().controller().unwrap().store().is_warming();
        let has_moved = |meter: &Meter| meter.take(Duration::from_secs(1)).0 > 0.0;
        (is_warming, [&node.meter, &slot.meter].map(has_moved))
    };
    // The node's other tasks have their turns at the start.
    wake_replica();
    let turns = std::iter::repeat_with(&mut wake_replica);
    let warming =
        Vec::from_iter(turns.map_while(|(is_warming, moved)| is_warming.then_some(moved)));
    assert!(warming.len() > 20, "it was warm after {} turns", warming.len());
    assert!(warming.iter().all(|&moved| moved == [false; 2]), "{warming:?}");
    assert_eq!(wake_replica(), (false, [true; 2]));
}
