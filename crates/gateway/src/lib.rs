//! A node's dealings with its own clients, and all the ways in which a transaction commits.
//!
//! A transaction's program leaves from a [`Gateway`] and comes home to it, and the gateway
//! coordinates the commit. One that meets a conflict is handed to the [`Lanes`] beside some leader,
//! which put many to the vote at once, through the same `coordinator`.
//!
//! Nothing here is durable. If the node dies, the participants finish without it, and the client's
//! resend finds the receipt. To follow a payment, start at `transaction`.

mod arrival;
mod ballots;
mod blame;
mod commit;
mod commit_wait;
mod coordinator;
mod dating;
mod gateway;
mod hand_over;
mod lane_news;
mod lanes;
mod leasing;
mod leftovers;
mod lost_votes;
mod memory;
mod named_call;
mod queries;
mod read;
mod refused_cuts;
mod requester;
mod throttle;
mod time_ahead;
mod transaction;
mod transactions;
mod trips;
mod witnesses;

pub use commit::prepare_ahead;
pub use gateway::Gateway;
pub use lanes::Lanes;
pub use named_call::NamedCall;
pub use requester::Requester;
