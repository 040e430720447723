//! What a process knows of its disk, from one life of its replica to the next. One that has had the
//! disk all along need not wait for a peer that is down.

/// How many batches the log has, if they hold all that the replica ever acknowledged.
#[derive(Default)]
pub struct Trust(Option<u64>);

impl Trust {
    /// Returns whether the log, which has `batches`, is trusted. `is_vouched_for` is the operator's word.
    pub fn begin_life(&mut self, batches: u64, is_vouched_for: bool, is_empty: bool) -> bool {
        let is_trusted = (is_vouched_for || self.0 == Some(batches)) && !is_empty;
        self.0 = is_trusted.then_some(batches);
        is_trusted
    }

    /// A life that began trusted has forgotten nothing, even if it has not caught up with its leader.
    pub fn end_life(&mut self, batches: Option<u64>, is_whole: bool) {
        self.0 = batches.filter(|_| is_whole || self.0.is_some());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trust_outlasts_lives_that_do_not_catch_up_but_not_a_log_that_has_changed() {
        let mut trust = Trust::default();
        assert!(!trust.begin_life(3, false, false));
        trust.end_life(Some(5), true);
        assert!(trust.begin_life(5, false, false));
        trust.end_life(Some(6), false);
        assert!(trust.begin_life(6, false, false));
        // That start failed, and so had no end.
        assert!(trust.begin_life(6, false, false));
        trust.end_life(Some(8), true);
        assert!(!trust.begin_life(7, false, false));
        trust.end_life(Some(8), false);
        assert!(!trust.begin_life(8, false, false));
    }

    #[test]
    fn an_empty_disk_is_not_trusted_at_its_second_start_either() {
        let mut trust = Trust::default();
        assert!(!trust.begin_life(0, true, true));
        trust.end_life(Some(2), false);
        assert!(!trust.begin_life(2, false, false));
    }
}
