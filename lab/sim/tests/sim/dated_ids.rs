//! A dated id is created within its window or not at all, and its sender is told which.

use std::collections::BTreeMap;

use hopwire_check::{Programs, probe};
use hopwire_model::{Time, Verdict};
use hopwire_protocol::{Answer, Counter};
use hopwire_sim::world::{Cut, Notice, World};
use hopwire_sim::{Plan, fresh_seeds, simulate};

use crate::stage::*;

/// Asks for ids whose windows close up to `soon_ms` after they are dated, and so often while they are voted on.
fn race_the_window(soon_ms: u64, steps_beside: impl Fn(&[String; 3]) -> Vec<String>) -> World {
    let mut plan = Plan::ordinary(1, 3);
    plan.timing.dated_id_window = ms(2_000);
    let mut world = stage_planned(plan);
    let (cells, mut asked, mut notices) = (open_cells(&mut world), BTreeMap::new(), Vec::new());
    for number in 0..200 {
        let closes_ms = (world.cluster_time() + DATING).millisecond() + number * 37 % soon_ms;
        let create = format!("create cell:~{}-{number}", closes_ms - 2_000);
        let steps = [vec![create], steps_beside(&cells)].concat();
        let request = send(&cells[0], probe::RUN, &steps, &number.to_string());
        asked.insert(world.request(GATEWAY, request).unwrap(), Time::from_millisecond(closes_ms));
        // Readers raise the closed timestamps, and so the proposals of batches that are held up.
        cells.iter().for_each(|cell| _ = world.request(OTHER_GATEWAY, get(cell)));
        if number % 40 == 20 {
            let leaders = [0, 1, 2].map(|controller| leader(&world, controller));
            let cut = Cut { until: world.now() + ms(120), holds_messages: true };
            let other = leaders[number as usize / 40 % 3];
            world.sever(
                &Vec::from_iter(leaders.into_iter().filter(|&it| it != other)),
                &[other],
                cut,
            );
        }
        if number == 150 {
            // So that some prepare is sure to come after a reader.
            let cut = Cut { until: world.now() + ms(60) + 2 * DATING, holds_messages: true };
            world.sever(&[GATEWAY, near(&world, 0)], &[leader(&world, 0)], cut);
        }
        notices.extend(world.run_for(ms(10)));
    }
    notices.extend(world.run_for(ms(3_000)));
    let mut created = 0;
    for notice in notices {
        let Notice::Answered(ticket, answer) = notice else { continue };
        let Some(closes) = asked.remove(&ticket) else { continue };
        let Answer::Settled { receipt, .. } = &answer else { panic!("{answer:?}") };
        let is_in_time = receipt.history_id.time <= closes;
        match &receipt.record.verdict {
            Verdict::Returned(_) => assert!(is_in_time, "{answer:?}"),
            Verdict::Refused { code, .. } => assert!(code == "id_too_old" && !is_in_time),
        }
        created += u32::from(is_in_time);
    }
    assert!(asked.is_empty() && (20..195).contains(&created), "{created} were created");
    world
}

#[test]
fn one_whose_window_closes_during_its_vote_is_refused_as_too_old() {
    assert!(race_the_window(10, |_| Vec::new()).coverage().times(Counter::Mistimed) > 0);
}

#[test]
fn so_it_is_in_a_lane_and_the_rest_of_its_batch_commits() {
    let world = race_the_window(400, |cells| vec![format!("append {}", cells[1])]);
    let batches = world.coverage().times(Counter::BatchCommitted);
    assert!(batches > 7, "{batches}");
}

/// Segments are small and the window is short, so most that is destroyed is soon forgotten.
#[test]
fn storms_that_forget_dated_ids_keep_every_promise() {
    for seed in fresh_seeds(24) {
        println!("seed {seed}");
        let plan = Plan::draw(seed).with_programs(Programs::draw(seed));
        let mut plan = plan.with_dated_ids(ms(1_000), 0.6);
        (plan.storage.segment_bytes, plan.storage.close_index_every) = (2 << 10, ms(1_000));
        plan.tuning.checkpoint_every_bytes = 5_000;
        simulate(plan);
    }
}
