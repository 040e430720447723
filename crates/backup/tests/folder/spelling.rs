//! The JSON of the types that the catalog borrows from the model. Backups hold it, so it must never change.

use hopwire_model::{LoggedChange, TokenAttributes};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

fn assert_is_kept<T: Serialize + DeserializeOwned>(stored: Value) {
    let read: T = serde_json::from_value(stored.clone()).unwrap();
    assert_eq!(serde_json::to_value(read).unwrap(), stored);
}

#[test]
fn a_tokens_attributes_are_spelled_as_backups_have_them() {
    let scopes = "send send:account send:account.pay read read:account list list:account \
        changes audit backup status operate deploy tokens";
    let (scopes, parent) = (Vec::from_iter(scopes.split(' ')), [7; 32]);
    let stored = json!([{"scopes": scopes}, {"subject": "ada"}, {"parent": parent}]);
    assert_is_kept::<TokenAttributes>(stored);
}

#[test]
fn the_log_of_changes_is_spelled_as_backups_have_it() {
    assert_is_kept::<LoggedChange>(json!({
        "number": 2,
        "time": "2031-05-17T12:00:00Z",
        "by": {"role": "operator", "name": "ops", "token": "0123", "subject": "ada"},
        "action": "revoke",
        "what": "revoked a token",
        "tokens": [{"id": "4567", "name": "acme"}],
        "previous": "89ab",
    }));
}
