//! Seeing into bundles, since assumptions and aimed faults are about single steps of the protocol.

use hopwire_protocol::{Forwarded, Message, ToGateway, ToReplica};

/// The messages that a bundle stands for, each on the same way. `None` for any other message.
pub fn members(message: &Message) -> Option<Vec<Message>> {
    Some(match message {
        Message::Replica(group, ToReplica::Requests(bundle)) => {
            let for_leader = |request| ToReplica::ForLeader { sender: bundle.sender, request };
            let requests = bundle.clone().into_requests();
            requests.map(|it| Message::Replica(*group, for_leader(it))).collect()
        }
        Message::Gateway(index, ToGateway::Reports(bundle)) => {
            let reports = bundle.clone().into_reports();
            reports.map(|it| Message::Gateway(*index, ToGateway::Report(it))).collect()
        }
        Message::Forwarded(it) => {
            let wrap = |member| Forwarded::wrap(it.from, it.to, member, it.may_detour);
            members(&it.open()?)?.iter().map(|member| Message::Forwarded(wrap(member))).collect()
        }
        _ => return None,
    })
}
