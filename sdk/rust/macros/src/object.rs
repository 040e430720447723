//! `#[object]`: a struct's encoding, and its fields in the schema.

use proc_macro2::TokenStream;
use quote::quote;
use syn::ext::IdentExt;
use syn::parse::ParseStream;
use syn::{Attribute, Error, Fields, Ident, ItemStruct, LitStr, Result, Token};

use crate::marks;
use crate::schema::{self, Type};

struct Field {
    json: String,
    decode: TokenStream,
    encode: TokenStream,
    /// Its name, if it is marked `#[owner]`.
    owner: Option<Ident>,
    /// Its name, if it is a tally.
    tally: Option<Ident>,
    /// Whether it is marked `#[shared]`.
    is_shared: bool,
    /// Its rule as JSON, if it is marked `#[conserved]`.
    conserved: Option<String>,
}

pub fn expand(mut item: ItemStruct) -> Result<TokenStream> {
    let name = item.ident.clone();
    if matches!(item.fields, Fields::Unnamed(_)) || !item.generics.params.is_empty() {
        return Err(Error::new_spanned(name, "an #[object] has named fields, and is not generic"));
    }
    let fields = item.fields.iter_mut().map(|field| read_field(field, &name));
    let fields = fields.collect::<Result<Vec<_>>>()?;
    let part = schema::part(&name, &describe(&fields)?);
    let kind = schema::kind_name(&name);
    let decode = fields.iter().map(|field| &field.decode);
    let encode = fields.iter().map(|field| &field.encode);
    let tallies = fields.iter().filter_map(|field| field.tally.as_ref());
    Ok(quote! {
        #item
        #part
        #[allow(unused_variables)]
        impl ::hopwire::Object for #name {
            const KIND: &'static str = #kind;

            fn decode(fields: &mut ::hopwire::__private::Fields) -> Self {
                Self { #(#decode),* }
            }

            fn encode(&self, bytes: &mut ::std::vec::Vec<u8>) {
                #(#encode)*
            }

            fn tallies(&self) -> impl ::std::iter::Iterator<Item = &::hopwire::Tally> {
                ::std::iter::IntoIterator::into_iter([#(&self.#tallies),*])
            }
        }
    })
}

fn describe(fields: &[Field]) -> Result<String> {
    let mut owners = fields.iter().filter_map(|field| field.owner.as_ref());
    let owner = schema::optional(owners.next().map(|name| name.unraw().to_string()).as_deref());
    if let Some(second) = owners.next() {
        return Err(Error::new_spanned(second, "an object has only one #[owner]"));
    }
    let shared = fields.iter().filter(|field| field.is_shared).filter_map(|it| it.tally.as_ref());
    let shared: Vec<_> =
        shared.map(|name| schema::optional(Some(&name.unraw().to_string()))).collect();
    let rules: Vec<_> = fields.iter().filter_map(|field| field.conserved.as_deref()).collect();
    let conserved = schema::list_unless_empty("conserved", &rules);
    let fields: Vec<_> = fields.iter().map(|field| field.json.as_str()).collect();
    Ok(format!(
        r#""fields":[{}],"owner":{owner},"shared":[{}]{conserved}"#,
        fields.join(","),
        shared.join(",")
    ))
}

fn read_field(field: &mut syn::Field, own: &Ident) -> Result<Field> {
    let name = field.ident.clone().expect("the fields are named");
    let default = marks::take_default(&mut field.attrs)?;
    let owner = marks::take(&mut field.attrs, "owner").map(|_| name.clone());
    let is = |wanted| schema::parts(&field.ty).is_some_and(|(name, _)| name == wanted);
    if owner.is_some() && !is("String") {
        return Err(Error::new_spanned(
            name,
            "#[owner] marks a String, which holds a member's name",
        ));
    }
    let is_shared = marks::take(&mut field.attrs, "shared").is_some();
    if is_shared && !is("Tally") {
        return Err(Error::new_spanned(
            name,
            "#[shared] marks a Tally, whose room any member may then ask about",
        ));
    }
    let conserved = marks::take(&mut field.attrs, "conserved");
    let conserved = conserved.map(|mark| rule(&mark, &name, is("Tally"))).transpose()?;
    if is("Tally") {
        if let Some(default) = default {
            return Err(Error::new_spanned(default, "a tally starts at zero; add to it instead"));
        }
        let json = schema::field(&name, r#""tally""#, None);
        let decode = quote!(#name: fields.tally());
        let (encode, tally) = (quote!(), Some(name));
        return Ok(Field { json, decode, encode, owner, tally, is_shared, conserved });
    }
    let r#type = Type::of(&field.ty, own)?;
    let (default, initial) = match default {
        Some(default) => r#type.literal(&default).map(|(json, code)| (json, quote!(|| #code)))?,
        None => (r#type.zero().into(), quote!(::std::default::Default::default)),
    };
    Ok(Field {
        json: schema::field(&name, &r#type.json(), Some(&default)),
        decode: quote!(#name: fields.plain(#initial)),
        encode: quote!(::hopwire::__private::Value::write(&self.#name, bytes);),
        owner,
        tally: None,
        is_shared,
        conserved,
    })
}

fn rule(mark: &Attribute, field: &Ident, is_tally: bool) -> Result<String> {
    syn::custom_keyword!(by);
    let read = mark.parse_args_with(|input: ParseStream| {
        let total = input.parse::<LitStr>()?.value();
        if input.is_empty() {
            return Ok((total, None));
        }
        input.parse::<Token![,]>()?;
        input.parse::<by>()?;
        input.parse::<Token![=]>()?;
        Ok((total, Some(input.parse::<Ident>()?.unraw().to_string())))
    });
    let advice =
        r#"mark a Tally with #[conserved("money")], or #[conserved("money", by = currency)]"#;
    let (total, currency) =
        read.ok().filter(|_| is_tally).ok_or_else(|| Error::new_spanned(mark, advice))?;
    let (tally, total) = (schema::string(&field.unraw().to_string()), schema::string(&total));
    let currency = schema::optional(currency.as_deref());
    Ok(format!(r#"{{"tally":{tally},"total":{total},"by":{currency}}}"#))
}
