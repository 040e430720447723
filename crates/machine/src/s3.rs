//! How S3 is opened, for both the archive and backups.

mod answers;
mod failure;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::path::Path as Key;
use object_store::{BackoffConfig, ClientConfigKey, RetryConfig};

pub use self::answers::Tries;
pub(crate) use self::failure::Failure;
pub use self::failure::{explain, needs_new_credentials};

/// S3 is asked again for 0.7 to 1.4 s, which outlasts a burst of throttling and fits a client's wait.
pub(crate) const RETRIES: u32 = 7;
pub(crate) const RETRY_PAUSE_MIN: Duration = Duration::from_millis(100);

/// It makes no request. Pass each of its errors through [`explain`] before anyone is shown it.
pub fn open(bucket: &str) -> io::Result<AmazonS3> {
    configure(settings_from_variables(), bucket).build().map_err(explain)
}

/// The same for small objects, with one limit on the time of every try of a request.
pub(crate) fn open_with_timeout(bucket: &str, limit: Duration) -> io::Result<AmazonS3> {
    let (key, limit) = (ClientConfigKey::Timeout, format!("{}ms", limit.as_millis()));
    let builder = configure(settings_from_variables(), bucket);
    builder.with_config(AmazonS3ConfigKey::Client(key), limit).build().map_err(explain)
}

/// As the library reads them, but trimmed, since a file of variables may have Windows line ends.
fn settings_from_variables() -> AmazonS3Builder {
    let settings = std::env::vars_os().filter_map(|(name, value)| {
        let name = name.to_str().filter(|it| it.starts_with("AWS_"))?;
        Some((name.to_ascii_lowercase().parse().ok()?, value.to_str()?.trim().to_owned()))
    });
    settings.fold(AmazonS3Builder::new(), |builder, (key, value)| builder.with_config(key, value))
}

/// Only the clients of other systems take the process's default. Unlike a node's own TLS, it offers P-384.
pub fn install_default_tls() {
    let mut provider = Arc::unwrap_or_clone(crate::tls::provider());
    provider.kx_groups.push(rustls::crypto::ring::kx_group::SECP384R1);
    let _ = provider.install_default();
}

/// The usual `AWS_` variables give the credentials, the region and the endpoint.
pub(crate) fn configure(given: AmazonS3Builder, bucket: &str) -> AmazonS3Builder {
    install_default_tls();
    let backoff = BackoffConfig {
        init_backoff: RETRY_PAUSE_MIN,
        max_backoff: 2 * RETRY_PAUSE_MIN,
        base: 2.0,
    };
    let retry = RetryConfig { max_retries: RETRIES as usize, backoff, ..RetryConfig::default() };
    let secret_key = given.get_config_value(&AmazonS3ConfigKey::SecretAccessKey);
    let mut builder = given.with_bucket_name(bucket).with_retry(retry);
    builder = builder.with_http_connector(answers::Connector { secret_key });
    // A bucket with Object Lock takes no upload that lacks one.
    if builder.get_config_value(&AmazonS3ConfigKey::Checksum).is_none() {
        builder = builder.with_checksum_algorithm(Checksum::SHA256);
    }
    // The client would load the system's authorities all the same, and fail on a machine with none.
    let endpoint = builder.get_config_value(&AmazonS3ConfigKey::Endpoint);
    let has_keys = builder.get_config_value(&AmazonS3ConfigKey::AccessKeyId).is_some();
    if has_keys && endpoint.is_some_and(|url| url.starts_with("http://")) {
        let key = AmazonS3ConfigKey::Client(ClientConfigKey::NoSystemCertificates);
        builder = builder.with_config(key, "true");
    }
    // Each request has a limit of its own.
    builder.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1h")
}

/// The two spellings of the prefix in an `s3://` URL. They are the same for most prefixes.
#[derive(Clone, Default)]
pub struct Prefix {
    /// What it means to other tools. `None` if the client cannot name those keys, as with `a//b`.
    pub literal: Option<Key>,
    /// Where releases up to `c4310433` stored, with `~`, `%`, `ü` and the like escaped.
    pub escaped: Key,
}

impl Prefix {
    pub const UNUSABLE: &str =
        "no part of an S3 prefix may be empty, `.` or `..`, or hold a control character";

    pub fn new(text: &str) -> Self {
        Self { literal: Key::parse(text).ok(), escaped: Key::from(text) }
    }

    pub fn is_plain(&self) -> bool {
        self.literal.as_ref() == Some(&self.escaped)
    }
}
