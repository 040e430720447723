//! A shard is held against plain lists of what happened.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hopwire_model::schema::Kind;
use hopwire_model::{
    Change, ControllerId, Entry, HistoryId, KeyRange, Moment, NodeId, ObjectId, Placement, Seq,
    State, Time, Version,
};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::*;

const FIRMS: [&str; 4] = ["a", "ab", "b", "*"];
const AMOUNTS: [i64; 5] = [i64::MIN, -1, 0, 256, i64::MAX];

fn kind() -> Kind {
    let kind = json!({
        "name": "deal",
        "owner": "firm",
        "messages": [],
        "fields": [
            {"name": "firm", "type": "string"},
            {"name": "sum", "type": "tally"},
            {"name": "parties", "type": "readers"},
            {"name": "open", "type": "bool"},
            {"name": "amount", "type": {"optional": "i64"}, "default": "7"},
        ],
        "indexes": [
            {"name": "open", "on": ["parties", "amount"], "only": [{"field": "open", "value": "true"}]},
            {"name": "own", "on": ["firm"]},
            {"name": "largest", "on": ["amount", "firm"]},
        ],
    });
    serde_json::from_value(kind).unwrap()
}

fn plan() -> Plan {
    let definition = |index| Arc::new(Definition::of(&kind(), &index).unwrap());
    let indexes = kind().indexes.into_iter().map(definition).collect();
    Plan { indexes, audiences: Audiences::of([&kind()]), ..Plan::default() }
}

fn search(index: usize, is: Value) -> Result<Search, SearchError> {
    let terms = Terms { is: serde_json::from_value(is).unwrap(), ..Terms::default() };
    Search::new(&kind(), &kind().indexes[index], &terms)
}

/// Fields that are left out are not stored.
fn state(fields: &Value) -> State {
    let mut plain = Vec::new();
    for field in kind().plain_fields() {
        fields.get(&*field.name).inspect(|it| field.encode(Some(it), &mut plain).unwrap());
    }
    State { plain: plain.into(), ..State::default() }
}

fn cut(step: u64) -> HistoryId {
    HistoryId::cut_at(Time::from_millisecond(1_000_000 + step))
}

/// What has been committed, with one transaction at each step.
struct World {
    random: ChaCha8Rng,
    changes: Vec<Changed>,
    step: u64,
}

impl World {
    fn new(seed: u64) -> Self {
        Self { random: ChaCha8Rng::seed_from_u64(seed), changes: Vec::new(), step: 0 }
    }

    fn commit(&mut self, transactions: u64) -> Vec<Changed> {
        let (before, random) = (self.changes.len(), &mut self.random);
        for step in self.step + 1..=self.step + transactions {
            let mut numbers = rand::seq::index::sample(random, 40, 3).into_vec();
            numbers.sort_unstable();
            for number in numbers {
                let parties = (0..random.random_range(0..4)).map(|_| FIRMS.choose(random));
                let mut fields = json!({
                    "parties": Vec::from_iter(parties),
                    "firm": FIRMS.choose(random),
                    "open": random.random_bool(0.7),
                });
                if random.random_bool(0.9) {
                    fields["amount"] = json!(AMOUNTS.get(random.random_range(0..6)));
                }
                let change =
                    if random.random_bool(0.1) { Change::Destroyed } else { Change::Rewritten };
                let object = format!("deal:{number:02}@h{}", number % 7).parse().unwrap();
                let (id, seq, state) = (cut(step), Seq(step), state(&fields));
                self.changes.push(Changed { id, object, seq, change, state });
            }
        }
        self.step += transactions;
        self.changes[before..].to_vec()
    }

    fn advance(&mut self, shards: &mut [Shard], transactions: u64) {
        let changes = self.commit(transactions);
        for shard in shards {
            let own = changes.iter().filter(|it| shard.keys().contains(it.object.key()));
            shard.apply(&Vec::from_iter(own.cloned()), cut(self.step));
        }
    }

    fn living(&self, at: HistoryId) -> Vec<(ObjectId, State)> {
        let past = self.changes.iter().filter(|it| it.id <= at);
        let last = BTreeMap::from_iter(past.map(|it| (&it.object, it.state_after())));
        last.into_iter().filter_map(|(id, state)| Some((id.clone(), state?.clone()))).collect()
    }

    /// Builds the indexes a few objects at a time, with commits while each page is on its way.
    fn build(&mut self) -> Shard {
        let mut shards = [Shard::new(KeyRange::ALL, cut(self.step), 1)];
        shards[0].adopt(&plan());
        while let Some((index, after)) = shards[0].begin_listing() {
            let everything = search(0, json!([])).unwrap();
            assert_eq!(
                shards[0].page(index.id, &everything, cut(self.step)),
                Err(Refusal::Building)
            );
            self.list_a_page(&mut shards, 0, &index, after);
        }
        let [shard] = shards;
        shard
    }

    fn list_a_page(
        &mut self,
        shards: &mut [Shard],
        which: usize,
        index: &Definition,
        after: Option<ObjectId>,
    ) {
        let keys = shards[which].keys();
        let rest = (self.living(cut(self.step)).into_iter())
            .filter(|(id, _)| Some(id) > after.as_ref() && keys.contains(id.key()));
        let page = Vec::from_iter(rest.take(5).map(|(id, state)| (id, entry(state))));
        self.advance(shards, 4);
        shards[which].take_listed(index.id, &page, page.get(4).map(|(id, _)| id.clone()));
    }
}

fn entry(state: State) -> Entry {
    Entry {
        seq: Seq(1),
        history_id: cut(0),
        request: "key".into(),
        change: Change::Created,
        version: Version { state: Some(state), ..Version::default() },
        hash: Default::default(),
    }
}

/// Through as many pages as it takes.
fn listed(shards: &[Shard], index: usize, mut search: Search, at: HistoryId) -> Vec<ObjectId> {
    let (index, mut all) = (plan().indexes[index].id, Vec::new());
    loop {
        let mut reply =
            Reply(shards.iter().map(|it| it.page(index, &search, at).map(Part::Rows)).collect());
        reply.trim(&search);
        let rows = search.first_of(reply.0.into_iter().flat_map(|part| match part {
            Ok(Part::Rows(rows)) => rows,
            other => panic!("{other:?}"),
        }));
        let Some(last) = rows.last() else { return all };
        search.resume_after(last.as_bytes());
        all.extend(rows.iter().map(|row| row.object("deal").unwrap()));
    }
}

#[test]
fn pages_at_every_cut_agree_with_the_history_through_building_and_a_split() {
    for seed in 0..20 {
        let mut world = World::new(seed);
        world.commit(30);
        let mut whole = [world.build()];
        let built = world.step;
        world.advance(&mut whole, 20);
        let mut shards = [0, 1].map(|half| whole[0].part(KeyRange::part(half, 2)));
        world.advance(&mut shards, 20);

        for at in (built..=world.step).map(cut) {
            let random = &mut world.random;
            let party = *FIRMS.choose(random).unwrap();
            let [from, to] = [(); 2].map(|()| AMOUNTS.get(random.random_range(0..12)).copied());
            let terms = Terms {
                is: vec![party.into()],
                from: from.map(Value::from),
                to: to.map(Value::from),
            };
            let mut search = Search::new(&kind(), &kind().indexes[0], &terms).unwrap();
            (search.is_descending, search.limit) = (random.random(), random.random_range(1..6));
            search.home = random.random_bool(0.2).then(|| "h1".into());

            let wanted = world.living(at).into_iter().filter_map(|(id, state)| {
                let fields = kind().render_fields(&state);
                let amount = fields["amount"].as_i64();
                let is_wanted = fields["open"] == true
                    && fields["parties"].as_array().unwrap().contains(&party.into())
                    && (amount >= from && (to.is_none() || amount < to))
                    && (search.home.is_none() || id.home() == search.home.as_deref());
                is_wanted.then_some((amount, id))
            });
            let mut wanted = Vec::from_iter(wanted);
            wanted.sort_by(|a, b| if search.is_descending { b.cmp(a) } else { a.cmp(b) });
            let wanted = Vec::from_iter(wanted.into_iter().map(|(_, id)| id));
            assert_eq!(listed(&shards, 0, search, at), wanted, "seed {seed}, at {at}");
        }
    }
}

#[test]
fn while_one_members_share_is_dropped_and_built_again_the_others_have_every_cut() {
    for seed in 0..20 {
        let mut world = World::new(seed);
        let mut whole = [world.build()];
        let (built, index) = (world.step, plan().indexes[0].id);
        let of = |party: &str| search(0, json!([party])).unwrap();
        world.advance(&mut whole, 30);
        let share = Share { index, prefix: row::Prefix(of("ab").from.into()) };
        whole[0].adopt(&plan().without([share].into()));
        world.advance(&mut whole, 20);
        assert!(whole[0].rows_of(index).all(|(row, _)| !of("ab").finds(row)));

        let mut shards = [0, 1].map(|half| whole[0].part(KeyRange::part(half, 2)));
        let dropped = cut(world.step);
        for half in 0..2 {
            for search in
                [of("ab"), search(0, json!([])).unwrap(), search(0, json!(["ab", 0])).unwrap()]
            {
                assert_eq!(shards[half].page(index, &search, dropped), Err(Refusal::TooLarge));
            }
            shards[half].adopt(&plan());
            while let Some((definition, after)) = shards[half].begin_listing() {
                let page = |party| shards[half].page(index, &of(party), cut(world.step));
                assert_eq!((page("ab"), page("a").is_ok()), (Err(Refusal::Building), true));
                world.list_a_page(&mut shards, half, &definition, after);
            }
            assert_eq!(shards[half].page(index, &of("ab"), dropped), Err(Refusal::BuiltLater));
        }
        let rebuilt = world.step;
        world.advance(&mut shards, 5);

        for (party, since) in [("a", built), ("ab", rebuilt), ("b", built)] {
            for at in (since..=world.step).map(cut) {
                let wanted = world.living(at).into_iter().filter_map(|(id, state)| {
                    let fields = kind().render_fields(&state);
                    let is_party = fields["parties"].as_array().unwrap().contains(&party.into());
                    (is_party && fields["open"] == true).then_some(id)
                });
                let mut found = listed(&shards, 0, of(party), at);
                found.sort();
                assert_eq!(found, Vec::from_iter(wanted), "seed {seed}, {party} at {at}");
            }
        }
    }
}

/// What is dropped of the indexes `own` and `largest`, when each of `firms` has made one deal.
fn dropped_of(firms: impl Iterator<Item = String>, bytes_max: usize) -> Vec<Share> {
    let mut world = World::new(1);
    let (mut shard, id) = (world.build(), cut(world.step + 1));
    let changes = firms.enumerate().map(|(number, firm)| {
        let (object, state) =
            (format!("deal:n{number}").parse().unwrap(), state(&json!({"firm": firm})));
        Changed { id, object, seq: Seq(1), change: Change::Created, state }
    });
    shard.apply(&Vec::from_iter(changes), id);
    let dropped = shares_to_drop(&plan(), &[&shard], bytes_max);
    let dropped = Vec::from_iter(dropped.into_iter().map(|(share, _)| share));
    shard.adopt(&plan().without(dropped.iter().cloned().collect()));
    assert!(plan().indexes.iter().map(|it| shard.bytes_of(it.id)).sum::<usize>() <= bytes_max);
    dropped
}

#[test]
fn over_the_budget_only_the_largest_shares_are_dropped() {
    let firms = (0..1000).map(|number| if number < 100 { "modest" } else { "greedy" }.into());
    let dropped = dropped_of(firms, 50_000).into_iter().map(|it| (it.index, it.member()));
    let [own, largest] = [1, 2].map(|index| plan().indexes[index].id);
    assert_eq!(Vec::from_iter(dropped), [(largest, None), (own, Some("greedy".into()))]);
}

#[test]
fn an_index_of_countless_names_is_dropped_whole() {
    let dropped = dropped_of((0..5000).map(|number| format!("firm{number}")), 50_000);
    assert!(dropped.len() < budget::DROPPED_SHARES_MAX + 10);
    assert_eq!(dropped.last(), Some(&Share::whole(plan().indexes[1].id)));
}

#[test]
fn a_cut_is_refused_once_it_is_a_minute_old_and_its_rows_take_no_memory() {
    let mut world = World::new(1);
    let mut shards = [world.build()];
    let (index, all) = (plan().indexes[1].id, search(1, json!([])).unwrap());
    assert_eq!(shards[0].page(index, &all, cut(0)), Err(Refusal::BuiltLater));
    world.advance(&mut shards, 50);
    let ([shard], (then, id)) = (&mut shards, (cut(world.step), cut(world.step + 1)));
    assert_eq!(shard.page(index, &all, id), Err(Refusal::Behind));
    let destroy =
        |(object, state)| Changed { id, object, seq: Seq(0), change: Change::Destroyed, state };
    let living = world.living(then);
    shard.apply(&Vec::from_iter(living.iter().cloned().map(destroy)), cut(world.step + 60_000));
    assert_eq!(shard.page(index, &all, then).unwrap().len(), living.len());
    shard.apply(&[], cut(world.step + 60_001));
    assert_eq!((shard.page(index, &all, then), shard.bytes_of(index)), (Err(Refusal::Expired), 0));
}

#[test]
fn a_long_string_takes_little_room_and_is_not_mistaken_for_its_beginning() {
    let mut world = World::new(1);
    let mut shard = world.build();
    let (id, longest) = (cut(world.step + 1), "x".repeat(STRING_BYTES_MAX));
    let create = |name: &str, firm: String| {
        let (object, state) = (name.parse().unwrap(), state(&json!({"firm": firm})));
        Changed { id, object, seq: Seq(1), change: Change::Created, state }
    };
    let before = shard.bytes_of(plan().indexes[1].id);
    shard.apply(&[create("deal:x", longest.repeat(900)), create("deal:y", longest.clone())], id);
    assert!(shard.bytes_of(plan().indexes[1].id) < before + 1000);
    let found = listed(&[shard], 1, search(1, json!([longest])).unwrap(), id);
    assert_eq!(found, ["deal:y".parse().unwrap()]);
    assert!(matches!(search(1, json!([longest + "x"])), Err(SearchError::TooLong(_))));
}

#[test]
fn no_cursor_widens_a_search() {
    let mut world = World::new(2);
    let shards = [world.build()];
    for (is_descending, cursor) in [(false, &[][..]), (true, &[0xff])] {
        let own = Search { is_descending, ..search(1, json!(["ab"])).unwrap() };
        let mut resumed = own.clone();
        resumed.resume_after(cursor);
        let [own, resumed] = [own, resumed].map(|it| listed(&shards, 1, it, cut(world.step)));
        assert!(!own.is_empty() && own == resumed);
    }
}

#[test]
fn only_its_own_name_or_every_reader_confines_a_search_to_a_member() {
    let confines = |index: usize, is: Value| {
        let terms = Terms { is: serde_json::from_value(is).unwrap(), ..Terms::default() };
        terms.are_confined_to("a", &kind(), &kind().indexes[index])
    };
    assert!(confines(0, json!(["a", 5])) && confines(0, json!(["*"])) && confines(1, json!(["a"])));
    for (index, is) in [(0, json!([])), (0, json!(["b"])), (1, json!(["*"])), (2, json!(["a"]))] {
        assert!(!confines(index, is.clone()), "{index} {is}");
    }
}

#[test]
fn a_members_changes_come_once_and_whole_in_pieces_of_any_size_across_a_split() {
    let mut world = World::new(3);
    let mut whole = [world.build()];
    world.advance(&mut whole, 30);
    let mut shards = [0, 1].map(|half| whole[0].part(KeyRange::part(half, 2)));
    world.advance(&mut shards, 30);
    let is_for_b = |changed: &&Changed| {
        let fields = kind().render_fields(&changed.state);
        fields["firm"] == "b" || fields["parties"].as_array().unwrap().contains(&"b".into())
    };
    for bytes in [0, 100, 1 << 20] {
        let (mut read, mut place) = (Vec::new(), cut(0));
        while place < cut(world.step) {
            let parts =
                shards.each_ref().map(|it| it.log.read(place, &[MemberTag::of("b")], bytes));
            let (changes, through) = merge_changes(&parts, cut(world.step)).unwrap();
            assert!(through > place);
            place = through;
            read.extend(changes);
        }
        assert!(read.iter().eq(world.changes.iter().filter(is_for_b)), "{bytes}");
    }
}

#[test]
fn a_log_continues_no_place_of_which_it_has_forgotten_anything() {
    let mut world = World::new(4);
    let mut log = world.build().log;
    let mut everyone = FIRMS.map(MemberTag::of);
    everyone.sort_unstable();
    assert!(!log.continues(cut(1), &Audiences::default()));
    while log.bytes() > 0 {
        log.shrink_to(log.bytes() - 1);
        let places = (0..world.step).flat_map(|step| [cut(step).previous(), cut(step)]);
        for place in places.filter(|&it| log.continues(it, &plan().audiences)) {
            let rest = log.read(place, &everyone, usize::MAX).rows().unwrap().len();
            assert_eq!(rest, world.changes.iter().filter(|it| it.id > place).count());
        }
    }
}

#[test]
fn a_cover_turns_to_other_replicas_and_takes_each_key_once() {
    let placement = Placement::even(6, 3, 2, Default::default()).unwrap();
    let (range, nodes) = (placement.range(ControllerId(0)), [0, 1, 2].map(NodeId));
    let (mut cover, at) = (Cover::new(range), |ms| Moment(0) + Duration::from_millis(ms));
    assert_eq!(cover.lacking(&placement), [(ControllerId(0), range)]);
    assert_eq!(cover.choose(range, &nodes, at(0)), Some(nodes[0]));
    assert_eq!(cover.choose(range, &nodes, at(300)), None);
    assert_eq!(cover.choose(range, &nodes, at(500)), Some(nodes[1]));
    cover.take((range, nodes[1]), Err(Refusal::Expired), at(510));
    assert_eq!(cover.refusal(range, &nodes), (Refusal::Expired, false));
    assert_eq!(cover.refusal(range, &nodes[1..2]), (Refusal::Expired, true));
    assert_eq!(cover.choose(range, &nodes, at(510)), Some(nodes[2]));
    cover.take((range, nodes[2]), Ok(Part::Rows(Vec::new())), at(520));
    // As from a node that had yet to hear of a split.
    cover.take((KeyRange::ALL, nodes[0]), Ok(Part::Rows(Vec::new())), at(530));
    assert_eq!((cover.lacking(&placement).len(), cover.into_parts().len()), (0, 1));
}

/// What a client is told, if these are a controller's replicas and each refuses the page.
fn told_by(replicas: &[Shard], at: HistoryId) -> (Refusal, bool) {
    let (index, wanted) = (plan().indexes[0].id, search(0, json!(["ab"])).unwrap());
    let (mut cover, nodes) = (Cover::new(KeyRange::ALL), [0, 1].map(NodeId));
    for (node, replica) in nodes.into_iter().zip(replicas) {
        let refusal = replica.page(index, &wanted, at).unwrap_err();
        cover.take((KeyRange::ALL, node), Err(refusal), Moment(0));
    }
    cover.refusal(KeyRange::ALL, &nodes)
}

#[test]
fn a_cut_whose_only_replica_has_dropped_the_share_is_not_called_expired_before_its_time() {
    let mut world = World::new(1);
    let (mut first_built, at) = (world.build(), cut(world.step));
    let prefix = row::Prefix(search(0, json!(["ab"])).unwrap().from.into());
    first_built.adopt(&plan().without([Share { index: plan().indexes[0].id, prefix }].into()));
    let mut replicas = [first_built, world.build()];
    assert_eq!(told_by(&replicas, at), (Refusal::TooLarge, true));
    replicas.iter_mut().for_each(|replica| replica.apply(&[], cut(world.step + 60_001)));
    assert_eq!(told_by(&replicas, at), (Refusal::Expired, true));
}
