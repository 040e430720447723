//! The queue on a paused clock, with the test setting the threshold.

use axum::response::IntoResponse;
use futures_util::FutureExt;
use futures_util::future::join_all;
use hopwire_model::Role;
use tokio::sync::watch;

use super::*;

const SECOND: Duration = Duration::from_secs(1);
const TIME_INSIDE: Duration = Duration::from_millis(100);

struct Told {
    waited: Duration,
    /// `None` if it was let in.
    retry_after: Option<String>,
}

/// A queue for a node that has room for about a hundred a second from each caller.
fn busy_queue() -> (AdmissionQueue, watch::Sender<Option<Priority>>) {
    let (sender, threshold) = watch::channel(Some(Priority::threshold_at(10)));
    let for_all = |priority| Threshold { priority, is_for_all: true, is_aside: false };
    (
        AdmissionQueue::new(SlowStart::new(1, || false), move || threshold.borrow().map(for_all)),
        sender,
    )
}

fn firm(name: &str) -> Caller {
    Caller { role: Role::Member, name: name.into() }
}

async fn offer(queue: &AdmissionQueue, name: &str, rate: u32, seconds: u32) -> Vec<Told> {
    let request = |number: u32| async move {
        sleep(SECOND * number / rate).await;
        let (began, mut applicant) = (Instant::now(), queue.apply(&firm(name), 5 * SECOND));
        let refusal = applicant.admit().await.err().map(IntoResponse::into_response);
        let retry_after = refusal.map(|it| it.headers()["retry-after"].to_str().unwrap().into());
        let told = Told { waited: began.elapsed(), retry_after };
        sleep(TIME_INSIDE).await;
        told
    };
    join_all((0..rate * seconds).map(request)).await
}

fn admitted(told: &[Told]) -> usize {
    told.iter().filter(|told| told.retry_after.is_none()).count()
}

/// Nobody waits for over 1.5 s, and nobody at all from 2 s after the first has waited in vain.
fn assert_waits_as_promised(told: &[Told], rate: usize) {
    assert!(told.iter().all(|told| told.waited <= Duration::from_millis(1_501)));
    let first_in_vain = told.iter().position(|told| told.retry_after.is_some()).unwrap();
    let closed = first_in_vain + rate * 3_510 / 1_000;
    assert!(told[closed..].iter().all(|told| told.waited.is_zero()));
}

#[tokio::test(start_paused = true)]
async fn a_threshold_that_soon_lifts_costs_time_and_no_refusals() {
    let (queue, threshold) = busy_queue();
    let lift = async {
        sleep(SECOND * 7 / 10).await;
        threshold.send_replace(None);
    };
    let (told, ()) = tokio::join!(offer(&queue, "acme", 500, 2), lift);
    assert_eq!(admitted(&told), told.len());
    assert!(told.iter().any(|told| told.waited > SECOND / 4));
}

#[tokio::test(start_paused = true)]
async fn a_stall_in_which_a_few_wait_in_vain_costs_the_rest_nothing_but_time() {
    let (queue, threshold) = busy_queue();
    threshold.send_replace(Some(Priority::threshold_at(0)));
    let lift = async {
        sleep(PATIENCE + SECOND / 5).await;
        threshold.send_replace(None);
    };
    let (told, ()) = tokio::join!(offer(&queue, "acme", 100, 3), lift);
    assert_eq!([admitted(&told[..15]), admitted(&told[25..])], [0, 275]);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_stepped_aside_sends_its_excess_elsewhere_at_once() {
    let threshold =
        Threshold { priority: Priority::threshold_at(1), is_for_all: true, is_aside: true };
    let queue = AdmissionQueue::new(SlowStart::new(1, || false), move || Some(threshold));
    let [mut first, mut second] = [(); 2].map(|()| queue.apply(&firm("acme"), 5 * SECOND));
    first.admit().await.unwrap();
    let refusal = second.admit().now_or_never().unwrap().err().unwrap();
    assert_eq!(refusal.status(), http::StatusCode::SERVICE_UNAVAILABLE);
}

#[tokio::test(start_paused = true)]
async fn a_caller_that_stays_over_its_share_gets_that_and_is_refused_the_rest_at_once() {
    let (queue, _threshold) = busy_queue();
    let told = offer(&queue, "acme", 350, 15).await;
    assert_waits_as_promised(&told, 350);
    let lasting = &told[5 * 350..];
    assert!((800..=1_010).contains(&admitted(lasting)), "{}", admitted(lasting));
    assert!(lasting.iter().all(|told| told.waited.is_zero()));
    let mut asked: Vec<_> = told.iter().filter_map(|told| told.retry_after.as_deref()).collect();
    asked.dedup();
    assert_eq!(asked, ["1", "2", "3", "4"]);
}

#[tokio::test(start_paused = true)]
async fn a_caller_that_floods_gets_less_than_its_share() {
    let (queue, _threshold) = busy_queue();
    let told = offer(&queue, "bolt", 2_000, 8).await;
    assert_waits_as_promised(&told, 2_000);
    for from in [2, 4] {
        let in_four_seconds = admitted(&told[from * 2_000..(from + 4) * 2_000]);
        assert!((1..200).contains(&in_four_seconds), "{in_four_seconds} from {from} s");
    }
}

/// Open: see journal/bugs/bounds-that-the-release-met.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it still waits")]
async fn a_caller_that_stays_over_its_share_is_refused_at_once_after_two_seconds() {
    let (queue, _threshold) = busy_queue();
    let told = offer(&queue, "acme", 350, 12).await;
    let lasting = &told[2 * 350..];
    assert!(lasting.iter().all(|told| told.waited.is_zero()), "it still waits");
    assert!((800..=1_010).contains(&admitted(lasting)), "{}", admitted(lasting));
}

#[tokio::test(start_paused = true)]
async fn a_flood_holds_up_no_other_caller() {
    let (queue, _threshold) = busy_queue();
    let (_, other) = tokio::join!(offer(&queue, "bolt", 1_000, 3), offer(&queue, "acme", 50, 3),);
    let is_untouched = |told: &Told| told.waited.is_zero() && told.retry_after.is_none();
    assert!(other.iter().all(is_untouched));
}

#[tokio::test(start_paused = true)]
async fn a_caller_that_has_calmed_down_may_wait_again() {
    let (queue, _threshold) = busy_queue();
    offer(&queue, "acme", 500, 3).await;
    sleep(SECOND).await;
    assert_eq!(admitted(&offer(&queue, "acme", 150, 1).await), 150);
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_sent_back_after_a_failover_may_wait_but_not_for_ever() {
    let (queue, _threshold) = busy_queue();
    let (began, mut applicant) = (Instant::now(), queue.apply(&firm("acme"), 60 * SECOND));
    applicant.admit().await.unwrap();
    sleep(2 * PATIENCE).await;
    applicant.admit_again().await.unwrap();
    while applicant.admit_again().await.is_ok() {
        assert!(began.elapsed() <= 3 * PATIENCE);
    }
}

#[tokio::test(start_paused = true)]
async fn a_threshold_for_a_few_controllers_holds_only_those_sent_back_and_nobody_overtakes_them() {
    let priority = Priority::threshold_at(1);
    let queue = AdmissionQueue::new(SlowStart::new(1, || false), move || {
        Some(Threshold { priority, is_for_all: false, is_aside: false })
    });
    let [mut first, mut second, mut third] =
        [(); 3].map(|()| queue.apply(&firm("acme"), 5 * SECOND));
    first.admit().await.unwrap();
    assert!(second.admit().now_or_never().unwrap().is_ok());
    let mut again = std::pin::pin!(second.admit_again());
    assert!(tokio::time::timeout(PATIENCE / 2, &mut again).await.is_err());
    drop(first);
    assert!(!third.admit().await.unwrap().priority.passes(Some(priority)));
    drop(third);
    assert!(again.await.unwrap().priority.passes(Some(priority)));
}

#[tokio::test(start_paused = true)]
async fn a_sudden_burst_goes_in_gradually_though_there_is_no_threshold() {
    let queue = &AdmissionQueue::new(SlowStart::new(1, || false), || None);
    let request = |_| async move {
        let (began, mut applicant) = (Instant::now(), queue.apply(&firm("acme"), 5 * SECOND));
        applicant.admit().await.unwrap();
        let waited = began.elapsed();
        sleep(TIME_INSIDE).await;
        waited
    };
    let waits = join_all((0..2_000).map(request)).await;
    assert_eq!(waits.iter().filter(|waited| **waited < TIME_INSIDE).count(), 256);
}

#[tokio::test(start_paused = true)]
async fn a_flood_does_not_hold_up_an_operator_of_the_same_name() {
    let (queue, _threshold) = busy_queue();
    let operator = async {
        sleep(2 * SECOND).await;
        let (caller, began) = (Caller { role: Role::Operator, ..firm("operator") }, Instant::now());
        (queue.apply(&caller, 5 * SECOND).admit().await.is_ok(), began.elapsed())
    };
    let (_, told) = tokio::join!(offer(&queue, "operator", 2_000, 3), operator);
    assert_eq!(told, (true, Duration::ZERO));
}

#[tokio::test(start_paused = true)]
async fn a_flood_that_fills_the_ramp_keeps_no_light_caller_waiting() {
    let queue = AdmissionQueue::new(SlowStart::new(1, || false), || None);
    let mut flood: Vec<_> = (0..256).map(|_| queue.apply(&firm("bolt"), SECOND)).collect();
    join_all(flood.iter_mut().map(Applicant::admit)).await;
    let gets_in = |name| queue.apply(&firm(name), SECOND).admit().now_or_never().is_some();
    assert!(!gets_in("bolt"));
    assert!(gets_in("acme"));
}

#[tokio::test(start_paused = true)]
async fn beside_a_long_link_four_times_as_much_of_a_burst_goes_in_at_once() {
    let queue = &AdmissionQueue::new(SlowStart::new(1, || true), || None);
    let request = |_| async move {
        let (began, mut applicant) = (Instant::now(), queue.apply(&firm("acme"), 5 * SECOND));
        applicant.admit().await.unwrap();
        sleep(TIME_INSIDE).await;
        began.elapsed()
    };
    let waits = join_all((0..2_000).map(request)).await;
    assert_eq!(waits.iter().filter(|waited| **waited < 2 * TIME_INSIDE).count(), 1_024);
}
