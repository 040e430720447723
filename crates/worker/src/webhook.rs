//! Signed requests to an address that the operator has named, as Standard Webhooks defines them.

use std::fs;
use std::net::IpAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use hopwire_model::text;
use reqwest::header::{CONTENT_TYPE, DATE, HeaderMap, RETRY_AFTER};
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

/// The body that came with a status from 200 to 299.
pub enum Answer {
    Whole(Vec<u8>),
    TooLong,
    BrokenOff,
}

impl Answer {
    /// For a caller that must read the body. It is `None` if it is too long.
    pub fn unless_broken(self) -> Result<Option<Vec<u8>>, Failure> {
        match self {
            Self::Whole(body) => Ok(Some(body)),
            Self::TooLong => Ok(None),
            Self::BrokenOff => Err(Failure {
                text: "the answer broke off".into(),
                status: None,
                retry_after: Duration::ZERO,
            }),
        }
    }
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
        // A timeout then closes its connection. With HTTP/2, every later try would use the dead one.
        builder = builder.http1_only().timeout(timeout).user_agent("hopwire-worker");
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

    /// Makes one try. Any status from 200 to 299 is a success.
    pub async fn post(&self, key: &str, body: Bytes) -> Result<Answer, Failure> {
        // Full stops divide the id, the time and the body in what is signed.
        let id = &key.replace('%', "%25").replace('.', "%2E");
        let seconds = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        let sign = |signer: &Signer| signer.sign(id, seconds as i64, &body).expect("it is JSON");
        let signatures = Vec::from_iter(self.signers.iter().map(sign)).join(" ");
        let request = (self.http.post(self.url.clone()))
            .header(CONTENT_TYPE, "application/json")
            .header(HEADER_WEBHOOK_ID, id)
            .header("idempotency-key", key)
            .header(HEADER_WEBHOOK_TIMESTAMP, seconds)
            .header(HEADER_WEBHOOK_SIGNATURE, signatures);
        let mut answer = request.body(body).send().await.map_err(|error| Failure {
            text: format!("no answer: {:#}", anyhow::Error::from(error.without_url())),
            status: None,
            retry_after: Duration::ZERO,
        })?;
        let status = answer.status();
        if !status.is_success() {
            return Err(Failure {
                text: format!("the receiver answered {status}"),
                status: Some(status),
                retry_after: retry_after(answer.headers()).unwrap_or_default().min(RETRY_AFTER_MAX),
            });
        }
        let mut whole = Vec::new();
        while whole.len() <= ANSWER_BYTES_MAX {
            match answer.chunk().await {
                Ok(Some(chunk)) => whole.extend(chunk),
                Ok(None) => return Ok(Answer::Whole(whole)),
                Err(_) => return Ok(Answer::BrokenOff),
            }
        }
        Ok(Answer::TooLong)
    }
}

/// It is in seconds, or a date. A date is by the receiver's clock, which its `Date` gives.
fn retry_after(headers: &HeaderMap) -> Option<Duration> {
    let date = |name| httpdate::parse_http_date(headers.get(name)?.to_str().ok()?).ok();
    match headers.get(RETRY_AFTER)?.to_str().ok()?.parse::<u64>() {
        Ok(seconds) => Some(Duration::from_secs(seconds)),
        Err(_) => {
            date(RETRY_AFTER)?.duration_since(date(DATE).unwrap_or_else(SystemTime::now)).ok()
        }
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use parking_lot::Mutex;
    use tokio::io::AsyncReadExt;
    use tokio::net::TcpListener;

    use super::*;

    const SECRET: &str = "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw";

    async fn listen(scheme: &str) -> (TcpListener, Webhook) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let [secret, authority] = [(); 2].map(|()| tempfile::NamedTempFile::new().unwrap());
        fs::write(&secret, SECRET).unwrap();
        fs::write(&authority, rcgen::generate_simple_self_signed([]).unwrap().cert.pem()).unwrap();
        let url = format!("{scheme}://{}/", listener.local_addr().unwrap());
        let webhook = Webhook::new(&url, secret.path(), Some(authority.path()), RETRY_AFTER_MAX);
        (listener, webhook.unwrap())
    }

    /// The headers of a request, and the failure that a 503 with `headers` makes of it.
    async fn refuse(key: &str, headers: [(&'static str, &'static str); 2]) -> (HeaderMap, Failure) {
        let ((listener, webhook), seen) = (listen("http").await, Arc::new(Mutex::default()));
        let theirs = seen.clone();
        let answer = async move |given: HeaderMap, _: Bytes| {
            *theirs.lock() = given;
            (StatusCode::SERVICE_UNAVAILABLE, headers)
        };
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
        let failure = webhook.post(key, "{}".into()).await.err().unwrap();
        (std::mem::take(&mut seen.lock()), failure)
    }

    #[tokio::test]
    async fn a_rest_is_asked_for_in_seconds_or_by_a_date_of_the_receivers_clock() {
        for (asked, seconds) in [
            ("60", 60),
            ("Sun, 06 Nov 1994 08:50:07 GMT", 30),
            ("Sunday, 06-Nov-94 08:50:07 GMT", 30),
            ("Mon, 07 Nov 1994 08:49:37 GMT", 300),
            ("Sun, 06 Nov 1994 08:00:00 GMT", 0),
            ("soon", 0),
        ] {
            let headers = [("date", "Sun, 06 Nov 1994 08:49:37 GMT"), ("retry-after", asked)];
            assert_eq!(refuse("key", headers).await.1.retry_after.as_secs(), seconds, "{asked}");
        }
    }

    #[tokio::test]
    async fn a_signed_id_has_no_full_stop() {
        let (given, _) = refuse("a.1%2E", [("a", "b"); 2]).await;
        assert_eq!([&given["webhook-id"], &given["idempotency-key"]], ["a%2E1%252E", "a.1%2E"]);
        Signer::new(SECRET).unwrap().verify(b"{}", &given).unwrap();
    }

    #[tokio::test]
    async fn no_protocol_is_offered_whose_connection_would_outlive_a_timeout() {
        let (listener, webhook) = listen("https").await;
        tokio::spawn(async move { webhook.post("key", "{}".into()).await.is_ok() });
        let (mut stream, mut head) = (listener.accept().await.unwrap().0, [0; 5]);
        stream.read_exact(&mut head).await.unwrap();
        let mut hello = vec![0; u16::from_be_bytes([head[3], head[4]]).into()];
        stream.read_exact(&mut hello).await.unwrap();
        // The extension for ALPN, with a list of one.
        let only_http1 = b"\x00\x10\x00\x0b\x00\x09\x08http/1.1";
        assert!(hello.windows(only_http1.len()).any(|part| part == only_http1));
    }
}
