//! Those who hold one object, in order of arrival.
//!
//! Most objects have one holder, which takes no allocation. One that every trade of a large firm
//! reads has a thousand, and the one that leaves is near the front.

use std::collections::VecDeque;

pub struct Holders<T> {
    first: Option<T>,
    #[expect(clippy::box_collection, reason = "every object in play has room for this")]
    rest: Option<Box<VecDeque<T>>>,
}

impl<T> Default for Holders<T> {
    fn default() -> Self {
        Self { first: None, rest: None }
    }
}

impl<T: Copy + PartialEq> Holders<T> {
    pub fn push(&mut self, holder: T) {
        match self.first {
            None => self.first = Some(holder),
            Some(_) => self.rest.get_or_insert_default().push_back(holder),
        }
    }

    pub fn remove(&mut self, holder: T) {
        if self.first == Some(holder) {
            self.first = self.rest.as_mut().and_then(|rest| rest.pop_front());
        } else {
            let rest = self.rest.as_mut().expect("only a holder releases");
            let place = rest.iter().position(|other| *other == holder);
            rest.remove(place.expect("only a holder releases"));
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = T> + Clone {
        self.first.into_iter().chain(self.rest.iter().flat_map(|rest| rest.iter().copied()))
    }

    pub fn is_empty(&self) -> bool {
        self.first.is_none()
    }
}
