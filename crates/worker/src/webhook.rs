//! Signed requests to an address that the operator has named, as Standard Webhooks defines them.

use std::fs;
use std::net::IpAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use hopwire_model::text;
use reqwest::header::{CONTENT_TYPE, RETRY_AFTER};
use reqwest::redirect::Policy;
use reqwest::{Certificate, StatusCode, Url};
use standardwebhooks::{
    HEADER_WEBHOOK_ID, HEADER_WEBHOOK_SIGNATURE, HEADER_WEBHOOK_TIMESTAMP, Webhook as Signer,
};

/// In base64 this is 24 bytes, the least that the standard allows.
const SECRET_CHARACTERS_MIN: usize = 32;
const RETRY_AFTER_MAX: Duration = Duration::from_secs(300);
const ANSWER_BYTES_MAX: usize = 64 << 10;

pub struct Webhook {
    http: reqwest::Client,
    url: Url,
    /// One for each line of the secret's file, so that a secret can be changed without a stop.
    signers: Vec<Signer>,
}

/// Its text has neither the URL, which may hold a secret, nor anything that the receiver wrote.
#[derive(Debug)]
pub struct Failure {
    pub text: String,
    /// `None` if no answer came.
    pub status: Option<StatusCode>,
    pub retry_after: Duration,
}

impl Webhook {
    pub fn new(
        url: &str,
        secret_file: &Path,
        ca_file: Option<&Path>,
        timeout: Duration,
    ) -> Result<Self> {
        let url = Url::parse(url).context("the address is not a URL")?;
        ensure!(
            url.scheme() == "https" || url.scheme() == "http" && is_loopback(&url),
            "the address must begin with https://, or with http:// if it is on this machine's loopback"
        );
        hopwire_machine::s3::install_default_tls();
        // Neither a receiver nor a variable can send the requests anywhere else.
        let mut builder = reqwest::Client::builder().redirect(Policy::none()).no_proxy();
        builder = builder.timeout(timeout).user_agent("hopwire-worker");
        if let Some(path) = ca_file {
            let authorities = read_authorities(path);
            builder =
                builder.tls_certs_only(authorities.with_context(|| path.display().to_string())?);
        } else if url.scheme() == "http" {
            builder = builder.tls_certs_only([]);
        }
        let signers =
            read_secrets(secret_file).with_context(|| secret_file.display().to_string())?;
        Ok(Self { http: builder.build()?, url, signers })
    }

    /// Makes one try. Any status from 200 to 299 is a success, and gives the answer's body, or
    /// `None` if that is too long or breaks off.
    pub async fn post(&self, id: &str, body: Bytes) -> Result<Option<Vec<u8>>, Failure> {
        let seconds = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        let sign = |signer: &Signer| signer.sign(id, seconds as i64, &body).expect("it is JSON");
        let signatures = Vec::from_iter(self.signers.iter().map(sign)).join(" ");
        let request = (self.http.post(self.url.clone()))
            .header(CONTENT_TYPE, "application/json")
            .header(HEADER_WEBHOOK_ID, id)
            .header("idempotency-key", id)
            .header(HEADER_WEBHOOK_TIMESTAMP, seconds)
            .header(HEADER_WEBHOOK_SIGNATURE, signatures);
        let mut answer = request.body(body).send().await.map_err(|error| Failure {
            text: format!("no answer: {:#}", anyhow::Error::from(error.without_url())),
            status: None,
            retry_after: Duration::ZERO,
        })?;
        let status = answer.status();
        if !status.is_success() {
            let seconds = answer.headers().get(RETRY_AFTER);
            let seconds = seconds.and_then(|value| value.to_str().ok()?.parse().ok());
            return Err(Failure {
                text: format!("the receiver answered {status}"),
                status: Some(status),
                retry_after: Duration::from_secs(seconds.unwrap_or(0)).min(RETRY_AFTER_MAX),
            });
        }
        let mut whole = Vec::new();
        while whole.len() <= ANSWER_BYTES_MAX {
            match answer.chunk().await {
                Ok(Some(chunk)) => whole.extend(chunk),
                Ok(None) => return Ok(Some(whole)),
                Err(_) => break,
            }
        }
        Ok(None)
    }
}

fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
}

fn read_authorities(path: &Path) -> Result<Vec<Certificate>> {
    let pem = fs::read_to_string(path)?;
    let authorities = Certificate::from_pem_bundle(text::unmarked(&pem).as_bytes())?;
    ensure!(!authorities.is_empty(), "it holds no certificate in PEM");
    Ok(authorities)
}

/// No error quotes the file.
fn read_secrets(path: &Path) -> Result<Vec<Signer>> {
    const FORM: &str = "each line must be a secret of 24 bytes or more, in base64; make one with \
                        `head -c 32 /dev/urandom | base64`";
    let is_private = fs::metadata(path)?.permissions().mode() & 0o004 == 0;
    ensure!(is_private, "everyone can read this secret; run `chmod 600` on it");
    let contents = fs::read_to_string(path)?;
    let lines = text::lines(&contents).map(str::trim).filter(|line| !line.is_empty());
    let signer = |line: &str| {
        let is_long = line.trim_start_matches("whsec_").len() >= SECRET_CHARACTERS_MIN;
        Signer::new(line).ok().filter(|_| is_long)
    };
    let signers: Option<Vec<Signer>> = lines.map(signer).collect();
    signers.filter(|signers| !signers.is_empty()).context(FORM)
}
