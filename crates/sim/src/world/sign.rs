//! The steps of the protocol that can be seen from outside a node, so that faults can be aimed.

use hopwire_controller::{Answer, Errand, Message, Output, Standing};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sign {
    Hop,
    Prepare,
    /// The last prepare of an attempt, which asks the owner of a hot object to decide it.
    Referral,
    Report,
    /// A report of a commit, as a decider makes.
    Decision,
    Outcome,
    Withdrawal,
    Inquiry,
    /// Log entries handed to the disk, and not yet synced.
    Write,
    /// A client is told that its transaction is settled.
    Acknowledgement,
}

impl Sign {
    pub const MESSAGES: [Self; 8] = [
        Self::Hop,
        Self::Prepare,
        Self::Referral,
        Self::Report,
        Self::Decision,
        Self::Outcome,
        Self::Withdrawal,
        Self::Inquiry,
    ];

    pub fn of(output: &Output) -> Option<Self> {
        match output {
            Output::Send { message, .. } => Self::of_message(message),
            Output::Write(write) if !write.entries.is_empty() => Some(Self::Write),
            Output::Answer { answer: Answer::Settled { .. }, .. } => Some(Self::Acknowledgement),
            _ => None,
        }
    }

    fn of_message(message: &Message) -> Option<Self> {
        Some(match message {
            Message::Parcel(parcel) => return Self::of_message(parcel.peek()?),
            Message::Run(_) | Message::Home(_) => Self::Hop,
            Message::Report { standing: Standing::Committed(_), .. } => Self::Decision,
            Message::Report { .. } => Self::Report,
            Message::ForLeader { errand: Errand::Prepare(prepare), .. }
            | Message::Relay(Errand::Prepare(prepare)) => {
                if prepare.referral.is_some() {
                    Self::Referral
                } else {
                    Self::Prepare
                }
            }
            Message::ForLeader { errand: Errand::Outcome { .. }, .. }
            | Message::Relay(Errand::Outcome { .. }) => Self::Outcome,
            Message::ForLeader { errand: Errand::Withdraw(_), .. } => Self::Withdrawal,
            Message::ForLeader { errand: Errand::Inquire(_), .. } => Self::Inquiry,
            _ => return None,
        })
    }
}
