//! Rust's types and literals, as the schema spells them in JSON.

use std::borrow::Borrow;
use std::fmt::Write;

use proc_macro2::{Literal, TokenStream};
use quote::quote;
use syn::ext::IdentExt;
use syn::{
    Error, Expr, ExprLit, ExprUnary, GenericArgument, Ident, Lit, PathArguments, Result, UnOp,
};

const LETTER: &str = "letter";

pub enum Type {
    Bool,
    I32,
    I64,
    String,
    Ref(String),
    Array(Box<Type>),
}

/// The last name in a type's path, and the first of its arguments.
pub fn parts(syntax: &syn::Type) -> Option<(&Ident, Option<&syn::Type>)> {
    let last = match syntax {
        syn::Type::Path(path) => path.path.segments.last()?,
        syn::Type::Group(group) => return parts(&group.elem),
        _ => return None,
    };
    let PathArguments::AngleBracketed(bracketed) = &last.arguments else {
        return Some((&last.ident, None));
    };
    let GenericArgument::Type(argument) = bracketed.args.first()? else { return None };
    Some((&last.ident, Some(argument)))
}

pub fn kind_name(name: &Ident) -> String {
    let (mut kind, mut previous) = (String::new(), '_');
    for letter in name.unraw().to_string().chars() {
        if letter.is_ascii_uppercase()
            && (previous.is_ascii_lowercase() || previous.is_ascii_digit())
        {
            kind.push('_');
        }
        kind.push(letter.to_ascii_lowercase());
        previous = letter;
    }
    kind
}

impl Type {
    /// `own` is the struct that `Self` means.
    pub fn of(syntax: &syn::Type, own: &Ident) -> Result<Self> {
        let unsupported = || {
            let advice = "this cannot be stored or sent; use bool, i32, i64, String, Timer, \
                          a Ref to an #[object], or a Vec of these";
            Error::new_spanned(syntax, advice)
        };
        let (name, argument) = parts(syntax).ok_or_else(unsupported)?;
        Ok(match (name.to_string().as_str(), argument) {
            ("bool", None) => Self::Bool,
            ("i32", None) => Self::I32,
            ("i64", None) => Self::I64,
            ("String", None) => Self::String,
            ("Timer", None) => Self::Ref(LETTER.into()),
            ("Vec", Some(element)) => Self::Array(Box::new(Self::of(element, own)?)),
            ("Ref", Some(object)) => {
                let (name, _) = parts(object).ok_or_else(unsupported)?;
                Self::Ref(kind_name(if name == "Self" { own } else { name }))
            }
            _ => return Err(unsupported()),
        })
    }

    pub fn holds_timer(&self) -> bool {
        match self {
            Self::Array(element) => element.holds_timer(),
            _ => matches!(self, Self::Ref(kind) if kind == LETTER),
        }
    }

    pub fn json(&self) -> String {
        match self {
            Self::Bool => string("bool"),
            Self::I32 => string("i32"),
            Self::I64 => string("i64"),
            Self::String => string("string"),
            Self::Ref(kind) => format!(r#"{{"ref":{}}}"#, string(kind)),
            Self::Array(element) => format!(r#"{{"array":{}}}"#, element.json()),
        }
    }

    /// What `Default` gives, as JSON.
    pub fn zero(&self) -> &'static str {
        match self {
            Self::Bool => "false",
            Self::I32 | Self::I64 => "0",
            Self::String => r#""""#,
            Self::Ref(_) => "null",
            Self::Array(_) => "[]",
        }
    }

    /// A default as JSON and as code. The host applies defaults too, so it must know them without
    /// running anything.
    pub fn literal(&self, syntax: &Expr) -> Result<(String, TokenStream)> {
        let json = match (self, syntax) {
            (Self::String, Expr::Lit(ExprLit { lit: Lit::Str(text), .. })) => {
                return Ok((string(&text.value()), quote!(::std::string::String::from(#text))));
            }
            (Self::Array(element), Expr::Array(array)) => {
                let elements = array.elems.iter().map(|each| element.literal(each));
                let (json, code): (Vec<_>, Vec<_>) = elements.collect::<Result<_>>()?;
                return Ok((format!("[{}]", json.join(",")), quote!(::std::vec![#(#code),*])));
            }
            (Self::Ref(_), Expr::Path(path)) if path.path.is_ident("null") => {
                return Ok((self.zero().into(), quote!(::std::default::Default::default())));
            }
            (Self::Bool, Expr::Lit(ExprLit { lit: Lit::Bool(truth), .. })) => {
                Some(truth.value.to_string())
            }
            (Self::I32 | Self::I64, _) => integer(syntax).map(|number| number.to_string()),
            _ => None,
        };
        let advice =
            r#"a default is a literal of its type, such as true, -5, "text", [1, 2] or null"#;
        Ok((json.ok_or_else(|| Error::new_spanned(syntax, advice))?, quote!(#syntax)))
    }
}

fn integer(syntax: &Expr) -> Option<i128> {
    match syntax {
        Expr::Lit(ExprLit { lit: Lit::Int(number), .. }) => number.base10_parse().ok(),
        Expr::Unary(ExprUnary { op: UnOp::Neg(_), expr, .. }) => integer(expr)?.checked_neg(),
        _ => None,
    }
}

pub fn string(text: &str) -> String {
    let mut json = String::from('"');
    for letter in text.chars() {
        match letter {
            '"' | '\\' => json.extend(['\\', letter]),
            ..' ' => write!(json, "\\u{:04x}", u32::from(letter)).expect("a string has room"),
            _ => json.push(letter),
        }
    }
    json + "\""
}

pub fn optional(text: Option<&str>) -> String {
    text.map_or("null".into(), string)
}

/// One more member of a JSON object, with the comma before it.
pub fn list_unless_empty(name: &str, elements: &[impl Borrow<str>]) -> String {
    if elements.is_empty() {
        String::new()
    } else {
        format!(r#","{name}":[{}]"#, elements.join(","))
    }
}

/// A field, or a parameter.
pub fn field(name: &Ident, type_json: &str, default: Option<&str>) -> String {
    let (name, default) = (string(&name.unraw().to_string()), optional(default));
    format!(r#"{{"name":{name},"type":{type_json},"default":{default}}}"#)
}

/// A macro sees one item, so each leaves a line about its kind in a section of the module. The
/// linker joins the lines, and `hopwire build` makes the schema of them.
pub fn part(own: &Ident, members: &str) -> TokenStream {
    let line = format!("{{\"name\":{},{members}}}\n", string(&kind_name(own)));
    let (length, bytes) = (line.len(), Literal::byte_string(line.as_bytes()));
    quote! {
        #[cfg(target_arch = "wasm32")]
        const _: () = {
            #[unsafe(link_section = "hopwire.parts")]
            static PART: [u8; #length] = *#bytes;
        };
    }
}
