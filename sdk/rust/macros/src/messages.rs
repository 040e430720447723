//! `#[messages]`: an exported function for each message, and its place in the schema.

use proc_macro2::TokenStream;
use quote::quote;
use syn::ext::IdentExt;
use syn::punctuated::Punctuated;
use syn::{
    Attribute, Error, FnArg, Ident, ImplItem, ImplItemFn, ItemImpl, LitStr, Meta, Pat, PatType,
    Result, ReturnType, Signature, Token,
};

use crate::schema::{self, Type};
use crate::{marks, post};

pub struct Message {
    pub name: Ident,
    creates: bool,
    senders: String,
    /// The conserved totals that it may change, each as JSON.
    issues: Vec<String>,
    changes_fields: bool,
    pub parameters: Vec<Parameter>,
    result: Option<Type>,
}

pub struct Parameter {
    pub name: Ident,
    pub syntax: syn::Type,
    json: String,
}

pub fn expand(mut item: ItemImpl) -> Result<TokenStream> {
    let own = schema::parts(&item.self_ty).filter(|_| item.trait_.is_none());
    let misplaced = || Error::new_spanned(&item.self_ty, "write `impl Name`, for an #[object]");
    let own = own.ok_or_else(misplaced)?.0.clone();
    let mut messages = Vec::new();
    for member in &mut item.items {
        if let ImplItem::Fn(method) = member {
            messages.extend(Message::read(method, &own)?);
        }
    }
    let described: Vec<_> = messages.iter().map(Message::json).collect();
    let part = schema::part(&own, &format!(r#""messages":[{}]"#, described.join(",")));
    let entries = messages.iter().map(|message| message.entry(&item.self_ty, &own));
    let post = post::expand(&item.self_ty, &own, &messages);
    Ok(quote!(#item #part #post #(#entries)*))
}

impl Message {
    /// `None` for an ordinary method.
    fn read(method: &mut ImplItemFn, own: &Ident) -> Result<Option<Self>> {
        let create = marks::take(&mut method.attrs, "create");
        let creates = create.is_some();
        let Some(mark) = create.or_else(|| marks::take(&mut method.attrs, "message")) else {
            return Ok(None);
        };
        let changes_fields = changes_fields(&method.sig)?;
        let parameters = method.sig.inputs.iter_mut().filter_map(|input| match input {
            FnArg::Typed(parameter) => Some(Parameter::read(parameter, own)),
            FnArg::Receiver(_) => None,
        });
        Ok(Some(Self {
            parameters: parameters.collect::<Result<_>>()?,
            name: method.sig.ident.clone(),
            creates,
            senders: senders(&mark)?,
            issues: issues(&mut method.attrs)?,
            changes_fields,
            result: match &method.sig.output {
                ReturnType::Default => None,
                ReturnType::Type(_, result) => Some(Type::of(result, own)?),
            },
        }))
    }

    fn json(&self) -> String {
        let Self { creates, senders, .. } = self;
        let name = schema::string(&self.name.unraw().to_string());
        let parameters: Vec<_> = self.parameters.iter().map(|each| each.json.as_str()).collect();
        let parameters = parameters.join(",");
        let result = self.result.as_ref().map_or("null".into(), Type::json);
        let issues = schema::list_unless_empty("issues", &self.issues);
        format!(
            r#"{{"name":{name},"creates":{creates},"senders":"{senders}","parameters":[{parameters}],"result":{result}{issues}}}"#
        )
    }

    pub fn export_name(&self, own: &Ident) -> String {
        format!("{}.{}", schema::kind_name(own), self.name.unraw())
    }

    fn entry(&self, object: &syn::Type, own: &Ident) -> TokenStream {
        let Self { name, creates, .. } = self;
        let export = self.export_name(own);
        let receiver = match self.changes_fields {
            true => quote!(&mut object.borrow_mut()),
            false => quote!(&object.borrow()),
        };
        let read =
            self.parameters.iter().map(|_| quote!(::hopwire::__private::Value::read(_given)));
        let mut call = quote!(<#object>::#name(#receiver, #(#read),*));
        if self.result.is_some() {
            call = quote!(::hopwire::__private::reply(#call));
        }
        quote! {
            const _: () = {
                #[unsafe(export_name = #export)]
                extern "C" fn entry() {
                    ::hopwire::__private::handle::<#object>(#creates, |object, _given| #call);
                }
            };
        }
    }
}

impl Parameter {
    fn read(parameter: &mut PatType, own: &Ident) -> Result<Self> {
        let default = marks::take_default(&mut parameter.attrs)?;
        let Pat::Ident(pattern) = &*parameter.pat else {
            return Err(Error::new_spanned(
                &parameter.pat,
                "arguments are sent by name; give it one",
            ));
        };
        let r#type = Type::of(&parameter.ty, own)?;
        if r#type.holds_timer() {
            let advice = "a caller could name another's Timer; keep it in a field instead";
            return Err(Error::new_spanned(&parameter.ty, advice));
        }
        let default = default.map(|default| r#type.literal(&default)).transpose()?;
        let default = default.as_ref().map(|(json, _)| json.as_str());
        let json = schema::field(&pattern.ident, &r#type.json(), default);
        Ok(Self { name: pattern.ident.clone(), syntax: (*parameter.ty).clone(), json })
    }
}

fn changes_fields(signature: &Signature) -> Result<bool> {
    let is_plain = signature.asyncness.is_none() && signature.generics.params.is_empty();
    let receiver = signature.receiver().filter(|receiver| is_plain && receiver.reference.is_some());
    let advice = "a message takes `&self` or `&mut self`, and is neither async nor generic";
    Ok(receiver.ok_or_else(|| Error::new_spanned(signature, advice))?.mutability.is_some())
}

fn issues(attributes: &mut Vec<Attribute>) -> Result<Vec<String>> {
    let Some(mark) = marks::take(attributes, "issues") else { return Ok(Vec::new()) };
    let advice = r#"name the conserved totals that it may change, as in #[issues("money")]"#;
    let totals = (mark.parse_args_with(Punctuated::<LitStr, Token![,]>::parse_separated_nonempty))
        .map_err(|_| Error::new_spanned(&mark, advice))?;
    Ok(totals.iter().map(|total| schema::string(&total.value())).collect())
}

fn senders(mark: &Attribute) -> Result<String> {
    if let Meta::Path(_) = mark.meta {
        return Ok("operators".into());
    }
    match mark.parse_args::<Ident>() {
        Ok(senders) if senders == "owner" || senders == "members" => Ok(senders.to_string()),
        _ => {
            Err(Error::new_spanned(mark, "say who may send it besides operators: owner or members"))
        }
    }
}
