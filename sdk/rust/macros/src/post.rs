//! What `Ref::send` returns: a type with one method for each message, which posts it.

use proc_macro2::{Group, TokenStream, TokenTree};
use quote::{ToTokens, quote};
use syn::Ident;
use syn::ext::IdentExt;

use crate::messages::Message;

pub fn expand(object: &syn::Type, own: &Ident, messages: &[Message]) -> TokenStream {
    let methods = messages.iter().map(|message| method(message, object, own));
    quote! {
        #[allow(dead_code, private_interfaces, clippy::too_many_arguments)]
        const _: () = {
            pub struct __Post(::hopwire::__private::Envelope);

            impl ::std::convert::From<::hopwire::__private::Envelope> for __Post {
                fn from(envelope: ::hopwire::__private::Envelope) -> Self {
                    Self(envelope)
                }
            }

            impl ::hopwire::Messages for #object {
                type Post = __Post;
            }

            impl __Post {
                #(#methods)*
            }
        };
    }
}

/// The schema must say which messages are ever sent, and only the linker sees the whole program.
/// So each method calls an import of its own, and `hopwire build` notes those that are left.
fn method(message: &Message, object: &syn::Type, own: &Ident) -> TokenStream {
    let (name, text) = (&message.name, message.name.unraw().to_string());
    let import = format!("posted {}", message.export_name(own));
    let names: Vec<_> = message.parameters.iter().map(|parameter| &parameter.name).collect();
    let types = message.parameters.iter().map(|p| without_self(p.syntax.to_token_stream(), object));
    quote! {
        pub fn #name(self, #(#names: #types),*) -> ::hopwire::Timer {
            #[link(wasm_import_module = "hopwire.marks")]
            unsafe extern "C" {
                #[link_name = #import]
                safe fn __mark();
            }
            __mark();
            let mut __arguments = ::std::vec::Vec::new();
            #(::hopwire::__private::Value::write(&#names, &mut __arguments);)*
            self.0.post(#text, &__arguments)
        }
    }
}

fn without_self(tokens: TokenStream, object: &syn::Type) -> TokenStream {
    let replace = |token| match token {
        TokenTree::Ident(name) if name == "Self" => object.to_token_stream(),
        TokenTree::Group(group) => {
            Group::new(group.delimiter(), without_self(group.stream(), object)).into_token_stream()
        }
        other => other.into(),
    };
    tokens.into_iter().map(replace).collect()
}
