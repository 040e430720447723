//! Reads and scans that meet a split.

use hopwire_model::encoding::decode;
use hopwire_model::{HistoryId, Item, KeyRange};
use hopwire_node::Priority;
use hopwire_protocol::{Found, Query, SCAN_PAGE_BYTES, Scan};

use super::*;

pub fn read(query: Query, at: Option<HistoryId>) -> Request {
    Request::Read {
        query,
        at,
        priority: Priority::FIRST,
        timeout: ms(5_000),
        reader: hopwire_protocol::Reader::unlimited(),
    }
}

/// The objects and keys of all the entries in `keys`, in order.
fn scan(world: &mut World, node: NodeId, keys: KeyRange) -> Vec<(String, String)> {
    let scan = Scan::Stretch { after: HistoryId::default(), bytes: SCAN_PAGE_BYTES };
    let answer = world.ask(node, read(Query::Scan(keys, scan), None));
    let Answer::Found { found: Found::Stretch { stretch, .. }, .. } = answer else {
        panic!("{answer:?}")
    };
    let entry = |(_, row)| match decode(row).unwrap() {
        Item::Entry(object, entry) => Some((object.to_string(), entry.request.to_string())),
        _ => None,
    };
    stretch.rows().unwrap().into_iter().filter_map(entry).collect()
}

#[test]
fn a_read_that_waits_at_the_parent_while_it_splits_sees_the_childs_write() {
    let (mut world, Cells { upper, .. }) = stage_with_halves();
    let cut = HistoryId::cut_at(world.cluster_time() + ms(900));
    let unaware = leader(&world, 2);
    keep_in_the_dark(&mut world, unaware, ms(1_500));
    let reading = world.request(unaware, read(Query::Object(upper.parse().unwrap()), Some(cut)));
    world.run_for(ms(20));
    order_split(&mut world);
    run_until(&mut world, |world| map_of(world, OTHER_GATEWAY).has_keys(CHILD));
    let written = settled(world.ask(OTHER_GATEWAY, append(&[&upper], "child")));
    assert!(written < cut, "the split was too slow to tell");
    let seen = world.run_for(ms(2_000)).into_iter().find_map(|notice| match notice {
        Notice::Answered(ticket, Answer::Found { found: Found::Object(entry), .. })
            if Some(ticket) == reading =>
        {
            entry
        }
        _ => None,
    });
    assert_eq!(seen.expect("it is answered").history_id, written);
}

#[test]
fn a_scan_of_the_old_range_has_every_entry_once_whether_or_not_its_node_knows_of_the_split() {
    let (mut world, Cells { lower, upper, .. }) = stage_with_halves();
    let (whole, unaware) = (world.placement().range(PARENT), leader(&world, 2));
    keep_in_the_dark(&mut world, unaware, ms(2_000));
    split(&mut world);
    settled(world.ask(GATEWAY, append(&[&upper], "child")));
    settled(world.ask(GATEWAY, append(&[&lower], "parent")));
    assert!(!map_of(&world, unaware).has_keys(CHILD));

    let all = [(&lower, "open"), (&upper, "open"), (&upper, "child"), (&lower, "parent")];
    let all = all.map(|(cell, key)| (cell.clone(), key.to_string()));
    assert_eq!(scan(&mut world, unaware, whole), all);
    assert_eq!(scan(&mut world, GATEWAY, whole), all);
}

#[test]
fn a_list_has_the_objects_of_both_halves_once() {
    let (mut world, Cells { lower, upper, .. }) = stage_with_halves();
    let whole = world.placement().range(PARENT);
    split(&mut world);
    let scan = Scan::Kind { kind: "cell".into(), after: None, limit: 10 };
    let answer = world.ask(GATEWAY, read(Query::Scan(whole, scan), None));
    let Answer::Found { found: Found::Kind { living, .. }, .. } = answer else { panic!() };
    let mut both = [lower, upper];
    both.sort();
    assert_eq!(Vec::from_iter(living.iter().map(|(id, _)| id.to_string())), both);
}
