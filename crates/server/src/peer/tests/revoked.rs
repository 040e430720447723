//! A's machine is revoked. C knows that, and B starts with a catalog from before.

use super::*;
use crate::peer::admission::Lender;
use hopwire_machine::tls::{PrivateKey, Sponsors};

fn three(authority: &TestAuthority) -> [End; 3] {
    let mut config = authority.config.clone();
    let ports = [A, B, C].map(|node| (node, listen(&mut config, node)));
    ports.map(|(node, port)| End::start_with(&config, node, Some(authority.tls(node)), port))
}

fn revoke(machine: &mut Machine) {
    machine.bar = Some(Refusal::Revoked);
}

async fn refusal(from: &End, to: NodeId) -> Option<io::Error> {
    opening::connect(from, to, &from.address(to), handshake::Purpose::Probe).await.err()
}

#[tokio::test]
async fn a_node_that_has_missed_a_revocation_learns_of_it_before_it_hears_that_machine() {
    let [a, b, c] = three(&TestAuthority::new(example()));
    c.edit_machine(A, revoke);
    let ((), early) = tokio::join!(b.peers.learn_who_is_barred(PATIENCE), refusal(&a, B));
    assert!(early.is_some(), "it was let in while the node was asking");
    assert_eq!(refusal(&a, B).await.unwrap().downcast().ok(), Some(Refusal::SaidToBeBarred));
    assert!(refusal(&b, A).await.is_some());
    assert!(refusal(&c, B).await.is_none());
}

#[tokio::test]
async fn a_revoked_machine_gains_nothing_by_accusing_its_accuser() {
    let [a, b, c] = three(&TestAuthority::new(example()));
    c.edit_machine(A, revoke);
    a.edit_machine(C, revoke);
    a.trust_catalog(true);
    b.peers.learn_who_is_barred(PATIENCE).await;
    assert!(refusal(&a, B).await.is_some());
}

#[tokio::test]
async fn a_machine_that_joined_and_was_revoked_lends_nothing_to_a_node_that_missed_both() {
    let authority = TestAuthority::new(example());
    let [_, b, c] = three(&authority);
    let (stolen, cluster) = (PrivateKey::generate().unwrap().public(), b.config.cluster_id);
    let sponsors = Sponsors::default().extended(&authority.key(C), &stolen, cluster).unwrap();
    let lender = Lender { sponsors, ..c.as_lender() };
    // It claims an id that nobody lists.
    let judge = || lending::judge(&b.peers, &lender, (NodeId(99), Some(&stolen)), PATIENCE);
    c.edit_machine(A, |it| it.key = Some(stolen.clone()));
    assert_eq!(judge().await, Ok(()));
    c.edit_machine(A, revoke);
    assert_eq!(judge().await, Err(Refusal::SaidToBeBarred));
}

#[tokio::test]
async fn a_listed_machine_still_lends_once_its_sponsor_is_said_to_be_barred() {
    let authority = TestAuthority::new(example());
    let ([_, b, c], heir) = (three(&authority), NodeId(8));
    let (key, cluster) = (PrivateKey::generate().unwrap().public(), b.config.cluster_id);
    let sponsors = Sponsors::default().extended(&authority.key(A), &key, cluster).unwrap();
    c.edit_machine(heir, |it| it.key = Some(key.clone()));
    c.edit_machine(A, revoke);
    b.peers.learn_who_is_barred(PATIENCE).await;
    let lender = Lender { sponsors, ..c.as_lender() };
    assert_eq!(lending::judge(&b.peers, &lender, (heir, Some(&key)), PATIENCE).await, Ok(()));
}

/// It sees just what it would if C had been retired, and A were its only way back.
#[tokio::test]
#[should_panic(expected = "it hears the revoked machine")]
async fn a_node_turns_a_revoked_machine_away_even_if_all_that_know_are_down() {
    let mut config = example();
    let (a, b) = pair(&mut config);
    let out_of_reach = Listener::bind("127.0.0.1", 0, 8).unwrap();
    End::start(&config, C, out_of_reach).edit_machine(A, revoke);
    b.peers.learn_who_is_barred(PATIENCE).await;
    assert!(b.check_machine(a.me, &[]).is_err(), "it hears the revoked machine");
}
