//! What a program can read of a replica that is in its turn.
//!
//! A busy replica is in its turn most of the time, and a program that had to wait for it would be
//! suspended at most reads. A window gives what a follower would, if that is in memory and needs no
//! waiting. It never serves a read at a cut, so a vote validates all that it gives.

use std::sync::Arc;

use hopwire_model::{KeyRange, ObjectId, SharedHeads, Store};
use hopwire_protocol::{ObjectCopy, Stop};
use hopwire_slots::Viewer;
use hopwire_task::View;

use crate::Replica;
use crate::marks::Marks;
use crate::state::SharedAppends;

pub struct Window {
    /// These two are as the last turn left them.
    pub stop: Stop,
    keys: KeyRange,
    /// Unless there were none.
    marks: Option<Viewer<Marks>>,
    appends: SharedAppends,
    heads: Arc<dyn SharedHeads>,
}

impl Window {
    /// `None` if only the replica itself can say.
    pub fn copy(&self, object: &ObjectId) -> Option<ObjectCopy> {
        if !self.keys.contains(object.key()) {
            return None;
        }
        let marks = self.marks.as_ref();
        let is_hot = marks.map_or(Some(false), |it| it.read(|marks| marks.is_hot(object)))?;
        let version = self.appends.unless_written(object, &*self.heads)?;
        Some(ObjectCopy { version, is_hot, is_doomed: false })
    }
}

impl<S: Store> Replica<S> {
    /// Call it at the end of each turn. Returns whether [`Self::window`] has changed.
    pub fn renew_window(&mut self, view: &View) -> bool {
        let serving = self.stop(view).ok().zip(self.state.lineage().keys);
        let Some(((stop, keys), heads)) = serving.zip(self.store.shared_heads()) else {
            return self.window.take().is_some();
        };
        let (appends, has_marks) = (self.state.appends(), !self.marks.is_empty());
        let is_current = self.window.as_ref().is_some_and(|it| {
            (it.stop.leader, it.keys, it.marks.is_some()) == (stop.leader, keys, has_marks)
                && it.appends.is_of(appends)
                && Arc::ptr_eq(&it.heads, &heads)
        });
        if !is_current {
            let (marks, appends) = (has_marks.then(|| self.marks.viewer()), appends.shared());
            self.window = Some(Arc::new(Window { stop, keys, marks, appends, heads }));
        }
        !is_current
    }

    /// For its next turn.
    pub fn window(&self) -> Option<Arc<Window>> {
        self.window.clone()
    }
}
