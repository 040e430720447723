//! Inputs that once brought a node down. They are built from types where they can be, since saved
//! bytes would stop meaning anything at the next change of a format.

use hopwire_model::encoding::{decode, encode};
use hopwire_model::schema::Type;

#[test]
fn a_type_nested_without_end_is_malformed_and_does_not_overflow_the_stack() {
    let list = Type::Array(Box::new(Type::Bool));
    let [array, boolean] = encode(&list)[..] else { panic!("a tag for each") };
    assert!(decode::<Type>(&[vec![array; 1 << 20], vec![boolean]].concat()).is_err());
    assert_eq!(decode::<Type>(&[array, boolean]).unwrap(), list);
}
