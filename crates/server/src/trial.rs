//! Not for the product. `KNOBS=a:b,c:d` takes each setting for two seconds in turn.
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
pub static KNOBS: [AtomicU64; 3] = [const { AtomicU64::new(0) }; 3];
pub const TICK_MS: usize = 0;
pub const POLICY: usize = 1;
pub const PATIENCE_EIGHTHS: usize = 2;
pub fn knob(index: usize) -> u64 {
    KNOBS[index].load(Relaxed)
}
pub fn start() {
    let Ok(text) = std::env::var("KNOBS") else { return };
    let parse = |it: &str| Vec::from_iter(it.split(':').map(|it| it.parse::<u64>().unwrap()));
    let all = Vec::from_iter(text.split(',').map(parse));
    std::thread::spawn(move || loop {
        let now = std::time::UNIX_EPOCH.elapsed().unwrap();
        let setting = &all[now.as_secs() as usize / 2 % all.len()];
        KNOBS.iter().zip(setting).for_each(|(knob, &value)| knob.store(value, Relaxed));
        std::thread::sleep(std::time::Duration::from_nanos(1_000_000_000 - u64::from(now.subsec_nanos())));
    });
}
