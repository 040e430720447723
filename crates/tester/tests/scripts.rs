//! Scripts played against the VM's own fixture. A tester is of use only if it can say no.

use hopwire_tester::{Failure, Script, Tester, Travel};

const FIXTURE: &[u8] = include_bytes!("../../vm/tests/fixture/fixture.wasm");
const SETUP: &str = "send account:a open balance=100
send account:b open balance=0
send mailer:a open
test it";

fn play(steps: &str) -> Result<Travel, Failure> {
    let script = Script::parse(&format!("{SETUP}\n{steps}")).unwrap();
    let mut tester = Tester::new(FIXTURE).unwrap();
    let first = tester.run(&script, &script.tests[0]);
    let again = tester.run(&script, &script.tests[0]);
    assert_eq!(format!("{first:?}"), format!("{again:?}"), "a test left something behind");
    first
}

#[test]
fn every_read_is_a_hop_and_the_past_can_be_read() {
    let steps = "mark before
        send account:a pay to=account:b amount=30
        send account:a balanceAt whose=account:b at=$before => 0
        get account:b => balance=30 notes=[]";
    assert_eq!(play(steps).unwrap().hops, 2);
}

#[test]
fn timers_fall_due_in_order_unless_cancelled() {
    let steps = r#"send mailer:a remind time=1893456002000
        send mailer:a remind time=1893456001000
        send mailer:a forget => true
        wait 1999ms
        get mailer:a => heard=[]
        as acme
        send mailer:a tell to=mailer:a number=7
        send mailer:a tell to=mailer:a number=-1
        bounced negative
        wait 1ms
        as operator
        get mailer:a => heard=["acme 7", "operator 0"]"#;
    play(steps).unwrap();
}

#[test]
fn each_wrong_expectation_fails_on_its_line_and_says_what_happened() {
    for (step, said) in [
        ("send account:a pay to=account:b amount=101", "got refused insufficient_funds"),
        ("send account:a pay to=account:b amount=1 => refused no", "got a commit"),
        ("send account:a pay to=account:b amount=101 => refused no", "got refused insufficient"),
        ("send account:a divide by=0 => refused trapped \"range\"", "divide by zero"),
        ("send account:a divide by=1 => 2", "got 1"),
        ("send account:a divide", "\"by\" is missing"),
        ("send account:a dance", "there are: open, pay"),
        ("get account:a => frozen=false balance=99", "got balance=100"),
        ("get account:a => balanse=null", "no field \"balanse\""),
        ("get account:a => absent", "expected no object"),
        ("get acount:a => absent", "no kind \"acount\""),
        ("get account:c => balance=0", "got none"),
        ("send mailer:a tell to=mailer:a number=-1", "`bounced negative`"),
        ("list account open => nothing", "no index \"open\""),
        ("bounced negative", "no refused letter"),
    ] {
        let Failure { line, mismatch } = play(step).expect_err(step);
        assert_eq!(line.number, 5, "{step}");
        assert!(mismatch.to_string().contains(said), "{step}: {mismatch}");
    }
}

#[test]
fn a_line_that_cannot_be_read_is_an_error_and_is_never_skipped() {
    let lines = "test|sned a:b m|send a:b|send a m|send a:b m x|send a:b m x=1 x=2|send a:b m =>|\
                 send a:b m => refused|get a:b|get a:b => x=[|wait soon|=> 1|list a i|\
                 list a i =>|list a i => b|list a i --from => nothing|list a i --limit 1 => nothing";
    for line in lines.split('|') {
        assert_eq!(Script::parse(&format!("\n{line}")).expect_err(line).line.number, 2);
    }
}

#[test]
fn a_member_gets_only_its_own() {
    let failure = play("as acme\nget account:a => balance=100").unwrap_err();
    assert!(failure.mismatch.to_string().contains("`as operator`"), "{failure:?}");
    play("as acme\nget account:a => absent\nas operator\nget account:a => balance=100").unwrap();
}

#[test]
fn arguments_have_the_limits_of_a_body() {
    let wide = format!("{:?}", ["a:b"; 66_000]).replace(' ', "");
    for (others, said) in
        [(wide, "65536 values"), (format!("{:?}", ["a".repeat(600_000)]), "bytes")]
    {
        let failure = play(&format!("send account:a burn rounds=0 others={others}")).unwrap_err();
        assert!(failure.mismatch.to_string().contains(said), "{}", failure.mismatch);
    }
}

#[test]
fn steps_that_no_test_would_play_are_an_error() {
    let error = Script::parse("# Why\nget account:a => balance=1").unwrap_err();
    assert_eq!(error.line.number, 2);
    Script::parse("# Nothing yet").unwrap();
}

#[test]
fn a_wait_that_no_clock_could_count_is_an_error() {
    for span in ["18446744073709551615s1000ms", "18446744073709551615s", "999999years2years"] {
        assert_eq!(Script::parse(&format!("test it\nwait {span}")).expect_err(span).line.number, 2);
    }
}

#[test]
fn a_wait_past_the_end_of_time_does_not_panic() {
    let steps = "wait 9000years
        send mailer:a tell to=mailer:a number=7
        send mailer:a remind time=1893456002000
        wait 9000years
        send account:a pay to=account:b amount=30";
    play(steps).unwrap();
}

#[test]
fn a_cost_is_the_most_of_any_run_and_leaves_out_the_fuel_of_hops() {
    let costs = |steps: &str| {
        let script = Script::parse(&format!("{SETUP}\n{steps}")).unwrap();
        let mut tester = Tester::new(FIXTURE).unwrap();
        tester.measure_costs();
        tester.run(&script, &script.tests[0]).unwrap();
        tester.costs().unwrap()["account.pay"].clone()
    };
    let pay = "send account:a pay to=account:b amount=30";
    let (once, twice) = (costs(pay), costs(&format!("{pay}\n{pay}")));
    assert_eq!((once.runs, twice.runs, twice.objects), (1, 2, 2));
    assert_eq!((once.fuel, once.stored_bytes), (twice.fuel, twice.stored_bytes));
    // The host charges 4,000 for each turn, which no limit counts.
    assert!((100..4000).contains(&once.fuel) && once.stored_bytes > 0, "{once:?}");
}
