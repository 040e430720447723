//! TRIAL ONLY.
use std::collections::HashMap;
use std::sync::{LazyLock, RwLock};
static KNOBS: LazyLock<RwLock<HashMap<String, f32>>> = LazyLock::new(Default::default);
pub fn knob(name: &str, default: f32) -> f32 {
    KNOBS.read().unwrap().get(name).copied().unwrap_or(default)
}
pub fn reload_knobs() {
    let text = std::env::var("HOPWIRE_KNOBS").ok().and_then(|it| std::fs::read_to_string(it).ok());
    let pairs = text.iter().flat_map(|it| it.split_whitespace()).filter_map(|it| it.split_once('='));
    *KNOBS.write().unwrap() = pairs.map(|(k, v)| (k.to_owned(), v.parse().unwrap())).collect();
}
