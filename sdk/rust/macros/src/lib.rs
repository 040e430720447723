//! The attributes of `hopwire-sdk`. They write the code that a program's author does not: each
//! object's encoding, an exported function for each message, and their parts of the schema.

mod marks;
mod messages;
mod object;
mod post;
mod schema;

use proc_macro::TokenStream;
use syn::parse::Nothing;
use syn::parse_macro_input;

/// Declares a kind of object: `CreditLine` has ids like `credit_line:acme`.
///
/// A field is a `bool`, `i32`, `i64`, `String`, `Ref<T>`, `Timer`, a `Vec` of these, or a `Tally`. It may
/// be marked `#[default(LITERAL)]`. One `String` may be marked `#[owner]`: it names the member to
/// whom the object belongs. Other members can then make bounded adds only to a `Tally` that is marked
/// `#[shared]`. One that is marked `#[conserved("money")]`, or `#[conserved("money", by = currency)]`,
/// is part of a total that only a message which issues it may change.
#[proc_macro_attribute]
pub fn object(arguments: TokenStream, item: TokenStream) -> TokenStream {
    parse_macro_input!(arguments as Nothing);
    object::expand(parse_macro_input!(item)).unwrap_or_else(syn::Error::into_compile_error).into()
}

/// Goes on the one `impl` block that holds an object's messages.
///
/// A `#[message]` is sent to an object that exists, and a `#[create]` makes the one it is sent to.
/// Only operators may send either, unless it says `(owner)` or `(members)`. A parameter may be
/// marked `#[default(LITERAL)]`. With `#[issues("money")]` a message may change that conserved total.
#[proc_macro_attribute]
pub fn messages(arguments: TokenStream, item: TokenStream) -> TokenStream {
    parse_macro_input!(arguments as Nothing);
    messages::expand(parse_macro_input!(item)).unwrap_or_else(syn::Error::into_compile_error).into()
}
