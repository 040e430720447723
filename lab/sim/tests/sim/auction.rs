//! The program in `programs/auction`, for scenarios that the probe cannot play.

use hopwire_model::{Caller, ControllerId, Role};
use hopwire_node::{NamedCall, Priority, Request};
use hopwire_sim::Plan;
use hopwire_sim::world::{Notice, World};
use serde_json::{Value, json};

use crate::stage::*;

const MODULE: &[u8] = include_bytes!("../../../../programs/auction/auction.wasm");

pub fn stage_auction(plan: Plan) -> World {
    let mut world = stage_planned(plan);
    world.deploy(MODULE);
    world.run_for(ms(1_000));
    world
}

pub fn call(object: &str, message: &str, arguments: Value, key: &str) -> Request {
    let (object, json) = (object.parse().unwrap(), arguments.to_string());
    let caller = Caller { role: Role::Operator, name: "operator".into() };
    let call = NamedCall::new(object, message, json, caller, key.into());
    Request::Send { call, priority: Priority::FIRST, timeout: ms(30_000), is_traced: false }
}

/// Opens `count` objects of a kind, each on the controller after the last one's.
pub fn open(world: &mut World, kind: &str, count: usize) -> Vec<String> {
    let placement = world.placement();
    let mut names = (0..).map(|number| format!("{kind}:{number}"));
    let on = |ControllerId(controller)| {
        names.find(|id| placement.owner(&id.parse().unwrap()).0 == controller)
    };
    let objects: Vec<_> = placement.controllers().cycle().take(count).flat_map(on).collect();
    for object in &objects {
        world.request(GATEWAY, call(object, "open", json!({}), "open"));
    }
    let is_open = |notice: &&Notice| matches!(notice, Notice::Answered(_, a) if is_committed(a));
    assert_eq!(world.run_for(ms(1_500)).iter().filter(is_open).count(), count);
    objects
}
