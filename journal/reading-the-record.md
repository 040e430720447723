# Reading the record as fast as it is written

**Decision.** A reader asks for several spans of time side by side, and each request takes one date. For the feed, the node suggests where the spans should end.
