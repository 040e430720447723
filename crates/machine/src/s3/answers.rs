//! A layer beneath the S3 library, which sees each request with the credentials that it really bore.
//!
//! A refusal may quote those, and the library would put all of it in its error. So each is cut down
//! here to its code and message, and no credential gets any further.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use async_trait::async_trait;
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use http::Method;
use http::header::CONTENT_LENGTH;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};

const TEXT_CHARS_MAX: usize = 500;
/// Text that shares so many letters and digits in a row with a credential is taken to quote it.
const TRACE_CHARS: usize = 12;
const HIDDEN: &str = "[hidden]";

/// Put among a request's extensions, it counts the times that the request was sent, by the library's own
/// retries too.
#[derive(Clone, Default)]
pub struct Tries(Arc<AtomicU32>);

impl Tries {
    pub fn count(&self) -> u32 {
        self.0.load(Relaxed)
    }
}

/// All that is kept of a refusal.
#[derive(Default, Serialize, Deserialize)]
#[serde(rename = "Error", rename_all = "PascalCase", default)]
pub(super) struct Refusal {
    pub code: String,
    pub message: String,
    /// Who refused. It may be the service that gives out credentials.
    pub host: String,
    /// The credentials were given at the start, so no retry will bear others.
    pub has_fixed_credentials: bool,
    /// That service wraps its refusals.
    #[serde(skip_serializing)]
    error: Option<Box<Self>>,
}

impl Refusal {
    pub fn parse(body: &str) -> Self {
        let mut refusal: Self = quick_xml::de::from_str(body).unwrap_or_default();
        refusal.error.take().map_or(refusal, |inner| *inner)
    }
}

pub(super) struct Connector {
    pub secret_key: Option<String>,
}

struct Layer {
    client: HttpClient,
    secret_key: Option<String>,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(Layer { client, secret_key: self.secret_key.clone() }))
    }
}

#[derive(Debug, thiserror::Error)]
#[error("no answer from {host}")]
pub(super) struct Unanswered {
    host: String,
    source: HttpError,
}

#[async_trait]
impl HttpService for Layer {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if let Some(Tries(count)) = request.extensions().get() {
            count.fetch_add(1, Relaxed);
        }
        let (secrets, is_post) = (self.secrets_of(&request), request.method() == Method::POST);
        let host = request.uri().host().unwrap_or_default().to_owned();
        let unanswered = |source: HttpError| {
            HttpError::new(source.kind(), Unanswered { host: host.clone(), source })
        };
        let mut pairs = request.uri().query().unwrap_or_default().split('&');
        let is_listing = pairs.any(|pair| pair.starts_with("list-type="));
        let response = self.client.execute(request).await.map_err(unanswered)?;
        // The end of a multipart upload may be refused under the status 200.
        if response.status().is_success() && !is_post && !is_listing {
            return Ok(response);
        }
        let (mut head, body) = response.into_parts();
        let body = body.bytes().await.map_err(unanswered)?;
        let text = String::from_utf8_lossy(&body);
        // The library would read any other page, such as a proxy's, as a listing of nothing.
        if head.status.is_success() && is_listing && !text.contains("ListBucketResult>") {
            let cause = std::io::Error::other("what it sent is no listing");
            return Err(unanswered(HttpError::new(HttpErrorKind::Interrupted, cause)));
        }
        if head.status.is_success() && !text.contains("<Error") {
            return Ok(HttpResponse::from_parts(head, body.into()));
        }
        let Refusal { code, message, .. } = Refusal::parse(&text);
        // The library repeats a request whose refusal was cut short, if it has this code.
        let code =
            if head.status.is_success() && code.is_empty() { "InternalError" } else { &code };
        let [code, message] = [code, &message].map(|text| without(&secrets, text));
        let has_fixed_credentials = self.secret_key.is_some();
        let kept = Refusal { code, message, host, has_fixed_credentials, error: None };
        head.headers.remove(CONTENT_LENGTH);
        let kept = quick_xml::se::to_string(&kept).unwrap_or_default();
        Ok(HttpResponse::from_parts(head, kept.into()))
    }
}

impl Layer {
    fn secrets_of(&self, request: &HttpRequest) -> Vec<String> {
        let mut secrets = Vec::from_iter(self.secret_key.clone());
        for (name, value) in request.headers() {
            let (name, value) = (name.as_str(), value.to_str().unwrap_or_default());
            if let Some((_, signed)) = value.split_once("Credential=") {
                secrets.extend(signed.split('/').next().map(String::from));
                secrets.extend(signed.split_once("Signature=").map(|(_, it)| it.into()));
            } else if name == "authorization" || name.ends_with("-token") || name.ends_with("-key")
            {
                secrets.push(value.into());
            }
        }
        let pairs = request.uri().query().unwrap_or_default().split('&');
        let identities = pairs.filter_map(|pair| pair.strip_prefix("WebIdentityToken="));
        secrets.extend(identities.map(|it| percent_decode_str(it).decode_utf8_lossy().into()));
        secrets.retain(|it| !it.is_empty());
        // One may be a part of another.
        secrets.sort_by_key(|it| std::cmp::Reverse(it.len()));
        secrets
    }
}

/// `text` on one line, with each secret hidden. If a part or an encoding of one is left, all of it is hidden.
fn without(secrets: &[String], text: &str) -> String {
    let text = secrets.iter().fold(text.to_owned(), |text, secret| text.replace(secret, HIDDEN));
    let text = Vec::from_iter(
        text.split(|it: char| it.is_whitespace() || it.is_control()).filter(|it| !it.is_empty()),
    )
    .join(" ");
    let text = String::from_iter(text.chars().take(TEXT_CHARS_MAX));
    let bare =
        |text: &str| text.to_ascii_lowercase().replace(|it: char| !it.is_ascii_alphanumeric(), "");
    let shown = bare(&percent_decode_str(&text).decode_utf8_lossy());
    let has_trace = |form: &str, chars| {
        form.as_bytes()
            .windows(chars)
            .any(|it| str::from_utf8(it).is_ok_and(|it| shown.contains(it)))
    };
    let is_quoted = |secret: &String| {
        // Base64 has three forms, by where the secret begins in what was encoded.
        let mut encoded =
            (0..3).map(|skip| BASE64.encode(secret.as_bytes().get(skip..).unwrap_or_default()));
        has_trace(&bare(secret), TRACE_CHARS)
            || has_trace(&hex::encode(secret), 2 * TRACE_CHARS)
            || encoded.any(|it| has_trace(&bare(&it), 2 * TRACE_CHARS))
    };
    if secrets.iter().any(is_quoted) { HIDDEN.into() } else { text }
}

// The library demands these, and they must not show the key.
impl fmt::Debug for Connector {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Connector")
    }
}

impl fmt::Debug for Layer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Layer")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOKEN: &str = "FwoGZXIvYXdzEB4a+Dk3/Zq9mW1xT0pL7s==";

    #[test]
    fn a_message_keeps_its_words_and_loses_the_credential() {
        let said = without(&[TOKEN.into()], &format!("The token\n{TOKEN} has expired."));
        assert_eq!(said, "The token [hidden] has expired.");
    }

    #[test]
    fn a_message_with_a_part_or_an_encoding_of_a_credential_is_hidden() {
        let spaced = Vec::from_iter(TOKEN.bytes().map(|it| format!("{it:02X}"))).join(" ");
        let escaped =
            percent_encoding::utf8_percent_encode(TOKEN, percent_encoding::NON_ALPHANUMERIC);
        let wrapped = format!("{}\n{}", &TOKEN[..9], &TOKEN[9..]);
        let base64 = BASE64.encode(format!("x{TOKEN}"));
        for quoted in
            [&TOKEN[..20], &hex::encode(TOKEN), &spaced, &escaped.to_string(), &wrapped, &base64]
        {
            assert_eq!(without(&[TOKEN.into()], &format!("Bad: {quoted}")), HIDDEN, "{quoted}");
        }
    }

    #[test]
    fn a_refusal_is_read_bare_or_wrapped_and_anything_else_is_dropped() {
        let error = "<Error><Code>C</Code><Message>a &amp; b</Message><Token-0>t</Token-0></Error>";
        for body in
            [error, &format!("<?xml version=\"1.0\"?><ErrorResponse>{error}</ErrorResponse>")]
        {
            let Refusal { code, message, .. } = Refusal::parse(body);
            assert_eq!([code, message], ["C", "a & b"]);
        }
        assert_eq!(Refusal::parse("<html><body>secret</body></html>").message, "");
    }
}
