//! The door on a paused clock, with the test setting the bars.

use axum::response::IntoResponse;
use futures_util::FutureExt;
use futures_util::future::join_all;
use hopwire_model::{Moment, Role};

use super::*;

const BUSY: Group = Some(ControllerId(1));
const IDLE: Group = Some(ControllerId(2));
const SECOND: Duration = Duration::from_secs(1);
const TIME_INSIDE: Duration = Duration::from_millis(100);

struct Told {
    waited: Duration,
    /// `None` if it was let in.
    retry_after: Option<String>,
}

/// A door that has heard that `BUSY` has room for about a hundred a second from each caller.
fn barred_door() -> (Door, watch::Sender<Bars>) {
    let mut bars = Bars::default();
    bars.set(BUSY, Some(Rank::bar_at(10)), Moment(0));
    let (sender, bars) = watch::channel(bars);
    (Door::new(NodeId(0), bars), sender)
}

fn firm(name: &str) -> Caller {
    Caller { role: Role::Member, name: name.into() }
}

async fn offer(door: &Door, name: &str, owner: Group, rate: u32, seconds: u32) -> Vec<Told> {
    let request = |number: u32| async move {
        sleep(SECOND * number / rate).await;
        let mut knock = door.knock(&firm(name), owner, 5 * SECOND);
        let refusal = knock.enter().await.err().map(IntoResponse::into_response);
        let retry_after = refusal.map(|it| it.headers()["retry-after"].to_str().unwrap().into());
        let told = Told { waited: knock.began.elapsed(), retry_after };
        sleep(TIME_INSIDE).await;
        told
    };
    join_all((0..rate * seconds).map(request)).await
}

fn admitted(told: &[Told]) -> usize {
    told.iter().filter(|told| told.retry_after.is_none()).count()
}

#[tokio::test(start_paused = true)]
async fn a_bar_that_soon_lifts_costs_time_and_no_refusals() {
    let (door, bars) = barred_door();
    let lift = async {
        sleep(SECOND * 7 / 10).await;
        bars.send_replace(Bars::default());
    };
    let (told, ()) = tokio::join!(offer(&door, "acme", BUSY, 500, 2), lift);
    assert_eq!(admitted(&told), told.len());
    assert!(told.iter().any(|told| told.waited > SECOND / 4));
}

#[tokio::test(start_paused = true)]
async fn a_caller_that_stays_over_its_share_gets_that_and_is_refused_the_rest_at_once() {
    let (door, _bars) = barred_door();
    let told = offer(&door, "acme", BUSY, 350, 12).await;
    let lasting = &told[2 * 350..];
    assert!((800..=1_010).contains(&admitted(lasting)), "{}", admitted(lasting));
    assert!(lasting.iter().all(|told| told.waited.is_zero()));
    let mut asked: Vec<_> = told.iter().filter_map(|told| told.retry_after.as_deref()).collect();
    asked.dedup();
    assert_eq!(asked, ["1", "2", "3"]);
}

#[tokio::test(start_paused = true)]
async fn a_caller_that_floods_gets_less_than_its_share() {
    let (door, _bars) = barred_door();
    let told = offer(&door, "bolt", BUSY, 2_000, 6).await;
    let in_four_seconds = admitted(&told[2 * 2_000..]);
    assert!((1..200).contains(&in_four_seconds), "{in_four_seconds}");
}

#[tokio::test(start_paused = true)]
async fn a_flood_holds_up_neither_other_callers_nor_its_own_work_elsewhere() {
    let (door, _bars) = barred_door();
    let (_, other, elsewhere) = tokio::join!(
        offer(&door, "bolt", BUSY, 1_000, 3),
        offer(&door, "acme", BUSY, 50, 3),
        offer(&door, "bolt", IDLE, 50, 3),
    );
    let is_untouched = |told: &Told| told.waited.is_zero() && told.retry_after.is_none();
    assert!(other.iter().chain(&elsewhere).all(is_untouched));
}

#[tokio::test(start_paused = true)]
async fn a_caller_that_has_calmed_down_may_wait_again() {
    let (door, _bars) = barred_door();
    offer(&door, "acme", BUSY, 500, 3).await;
    sleep(SECOND).await;
    assert_eq!(admitted(&offer(&door, "acme", BUSY, 150, 1).await), 150);
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_sent_back_after_a_failover_may_wait_but_not_for_ever() {
    let (door, _bars) = barred_door();
    let mut knock = door.knock(&firm("acme"), IDLE, 60 * SECOND);
    knock.enter().await.unwrap();
    sleep(2 * PATIENCE).await;
    knock.enter_again(BUSY).await.unwrap();
    while knock.enter_again(BUSY).await.is_ok() {
        assert!(knock.began.elapsed() <= 3 * PATIENCE);
    }
}

#[tokio::test(start_paused = true)]
async fn a_sudden_burst_goes_in_gradually_though_nothing_bars_it() {
    let door = &Door::new(NodeId(0), watch::channel(Bars::default()).1);
    let request = |_| async move {
        let mut knock = door.knock(&firm("acme"), IDLE, 5 * SECOND);
        knock.enter().await.unwrap();
        let waited = knock.began.elapsed();
        sleep(TIME_INSIDE).await;
        waited
    };
    let waits = join_all((0..2_000).map(request)).await;
    assert_eq!(waits.iter().filter(|waited| **waited < TIME_INSIDE).count(), 256);
}

#[tokio::test(start_paused = true)]
async fn a_resend_is_stopped_at_the_door_for_the_controller_that_sent_it_back() {
    let (door, _bars) = barred_door();
    let knock = |key: &str| door.knock(&firm("acme"), IDLE, 5 * SECOND).with_key(&key.into());
    let mut others: Vec<_> = (0..20).map(|number| knock(&number.to_string())).collect();
    join_all(others.iter_mut().map(Knock::enter)).await;
    let mut first = knock("sent back");
    first.enter().await.unwrap();
    assert!(first.enter_again(BUSY).await.is_err());
    assert!(knock("sent back").enter().await.is_err());
    assert!(knock("new").enter().await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_flood_does_not_hold_up_an_operator_of_the_same_name() {
    let (door, _bars) = barred_door();
    let operator = async {
        sleep(2 * SECOND).await;
        let caller = Caller { role: Role::Operator, ..firm("operator") };
        let mut knock = door.knock(&caller, BUSY, 5 * SECOND);
        (knock.enter().await.is_ok(), knock.began.elapsed())
    };
    let (_, told) = tokio::join!(offer(&door, "operator", BUSY, 2_000, 3), operator);
    assert_eq!(told, (true, Duration::ZERO));
}

#[tokio::test(start_paused = true)]
async fn a_flood_that_fills_the_ramp_keeps_no_light_caller_waiting() {
    let door = Door::new(NodeId(0), watch::channel(Bars::default()).1);
    let mut flood: Vec<_> = (0..256).map(|_| door.knock(&firm("bolt"), IDLE, SECOND)).collect();
    join_all(flood.iter_mut().map(Knock::enter)).await;
    let gets_in = |name| door.knock(&firm(name), IDLE, SECOND).enter().now_or_never().is_some();
    assert!(!gets_in("bolt"));
    assert!(gets_in("acme"));
}
