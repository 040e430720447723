//! The attributes inside an item, which the compiler does not know and so must not see.

use syn::{Attribute, Expr, Result};

pub fn take(attributes: &mut Vec<Attribute>, name: &str) -> Option<Attribute> {
    let index = attributes.iter().position(|attribute| attribute.path().is_ident(name))?;
    Some(attributes.remove(index))
}

pub fn take_default(attributes: &mut Vec<Attribute>) -> Result<Option<Expr>> {
    take(attributes, "default").map(|mark| mark.parse_args()).transpose()
}
