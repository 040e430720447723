//! A server that accepts the conditions of an upload, and ignores them.

use super::*;

#[test]
fn a_server_that_ignores_either_condition_is_refused_before_the_backup_is_touched() {
    let if_match: fn(&Condition) -> bool = |it| matches!(it, Condition::Matches(_));
    let if_none_match: fn(&Condition) -> bool = |it| *it == Condition::IsAbsent;
    for (ignores, ignored) in [(if_match, "If-Match"), (if_none_match, "If-None-Match")] {
        let (begun, begun_by_an_earlier_release) = (begin().0, begin().0);
        begun_by_an_earlier_release.0.lock().unwrap().objects.remove("probe").unwrap();
        for bucket in [Arc::default(), begun, begun_by_an_earlier_release] {
            let contents = || {
                let mut objects = bucket.0.lock().unwrap().objects.clone();
                objects.remove("probe");
                objects
            };
            let before = contents();
            bucket.0.lock().unwrap().ignores = Some(ignores);
            let refusal =
                Writer::open_at(&Place::bucket("s3://b/p", bucket.clone()), IDENTITY).err();
            assert!(
                matches!(refusal, Some(Error::IgnoresConditions { header, .. }) if header == ignored),
                "{refusal:?}"
            );
            assert_eq!(contents(), before);
        }
    }
}
