//! `worker.toml`. Everything that a worker calls is named here, and all of it is checked at the start.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use hopwire_model::{Caller, ObjectId, parse_span, text};
use humantime::format_duration;
use serde::Deserialize;
use serde_json::Value;

use crate::endpoint::Endpoint;
use crate::feed::{Batches, Feed, Parquet, Sink};
use crate::job::Job;
use crate::webhook::Webhook;

const NAME_BYTES_MAX: usize = 64;
const BATCH_MAX: usize = 10_000;
const CONCURRENCY_MAX: usize = 1000;

pub struct Config {
    pub(crate) lease: Duration,
    pub(crate) metrics: Option<SocketAddr>,
    pub(crate) feeds: Vec<Feed>,
    pub(crate) jobs: Vec<Job>,
    pub(crate) endpoints: Vec<Endpoint>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    lease: Option<String>,
    // Gains alerts on stopped tasks. Off because it opens a port that asks for no token. Turn it on
    // wherever Prometheus watches the cluster. See journal/worker.md.
    metrics: Option<SocketAddr>,
    #[serde(default)]
    feed: BTreeMap<String, FeedTable>,
    /// By kind, and then by name.
    #[serde(default)]
    job: BTreeMap<String, BTreeMap<String, JobTable>>,
    #[serde(default)]
    endpoint: BTreeMap<String, EndpointTable>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EndpointTable {
    url: String,
    secret_file: Option<PathBuf>,
    ca_file: Option<PathBuf>,
    timeout: Option<String>,
    concurrency: Option<usize>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct JobTable {
    args: toml::Table,
    r#where: toml::Table,
    rate: Option<u32>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FeedTable {
    to: String,
    /// A string, or one of TOML's dates.
    from: Option<toml::Value>,
    kinds: Option<Vec<String>>,
    member: Option<String>,
    secret_file: Option<PathBuf>,
    ca_file: Option<PathBuf>,
    timeout: Option<String>,
    batch: Option<usize>,
    every: Option<String>,
}

impl Config {
    /// It reads the files that `path` names too, from the folder that `path` is in. It calls nobody.
    pub fn load(path: &Path) -> Result<Self> {
        let load = || Self::parse(&fs::read_to_string(path)?, path.parent().unwrap_or(path));
        load().with_context(|| path.display().to_string())
    }

    fn parse(contents: &str, folder: &Path) -> Result<Self> {
        let contents = Vec::from_iter(text::lines(contents)).join("\n");
        // The library's own message quotes the line, which may be a URL with a secret.
        let file: File = toml::from_str(&contents).map_err(|error| {
            let before = &contents.as_bytes()[..error.span().map_or(0, |span| span.start)];
            anyhow!("line {}: {}", before.split(|&byte| byte == b'\n').count(), error.message())
        })?;
        let feeds = file.feed.into_iter().map(|(name, table)| {
            table.check(&name, folder).with_context(|| format!("[feed.{}]", name.escape_default()))
        });
        let feeds: Vec<Feed> = feeds.collect::<Result<_>>()?;
        if let Some((kind, _)) =
            file.job.iter().find(|(kind, jobs)| jobs.is_empty() || kind.contains('.'))
        {
            bail!("write a job's table as [job.KIND.JOB], without quotes, and not [job.{kind:?}]");
        }
        let jobs = file.job.into_iter().flat_map(|(kind, jobs)| {
            let check = move |(name, table): (String, JobTable)| {
                let name = format!("{kind}.{name}");
                table.check(&name).with_context(|| format!("[job.{}]", name.escape_default()))
            };
            jobs.into_iter().map(check)
        });
        let jobs: Vec<Job> = jobs.collect::<Result<_>>()?;
        let endpoints = file.endpoint.into_iter().map(|(name, table)| {
            table
                .check(&name, folder)
                .with_context(|| format!("[endpoint.{}]", name.escape_default()))
        });
        let endpoints: Vec<Endpoint> = endpoints.collect::<Result<_>>()?;
        ensure!(
            !(feeds.is_empty() && jobs.is_empty() && endpoints.is_empty()),
            "it names nothing to do; add a table such as [feed.warehouse] or [job.account.accrue]"
        );
        let lease = span("lease", file.lease, 10, 3..=600)?;
        Ok(Self { lease, metrics: file.metrics, feeds, jobs, endpoints })
    }
}

impl EndpointTable {
    fn check(self, name: &str, folder: &Path) -> Result<Endpoint> {
        let Self { url, secret_file, ca_file, timeout, concurrency } = self;
        check_kind(&format!("{name}_call")).context("a name is up to 27 of a-z, 0-9 and _")?;
        let concurrency = concurrency.unwrap_or(32);
        ensure!(
            (1..=CONCURRENCY_MAX).contains(&concurrency),
            "concurrency must be from 1 to {CONCURRENCY_MAX}"
        );
        let webhook = webhook(&url, secret_file, ca_file, timeout, folder)?;
        Ok(Endpoint::new(name.into(), webhook, concurrency))
    }
}

impl JobTable {
    fn check(self, name: &str) -> Result<Job> {
        let is_rate = |rate| (1..=i32::MAX as u32).contains(&rate);
        ensure!(self.rate.is_none_or(is_rate), "rate must be from 1 to {}", i32::MAX);
        Ok(Job {
            name: name.parse()?,
            args: json_of(self.args.into()),
            conditions: self.r#where.into_iter().map(|(name, it)| (name, json_of(it))).collect(),
            rate: self.rate.unwrap_or(0),
            declared: Default::default(),
            first_size: Default::default(),
        })
    }
}

/// A date becomes its text, as the API takes it.
fn json_of(value: toml::Value) -> Value {
    match value {
        toml::Value::Datetime(date) => date.to_string().into(),
        toml::Value::Array(values) => values.into_iter().map(json_of).collect(),
        toml::Value::Table(table) => {
            table.into_iter().map(|(key, it)| (key, json_of(it))).collect()
        }
        plain => serde_json::json!(plain),
    }
}

impl FeedTable {
    fn check(self, name: &str, folder: &Path) -> Result<Feed> {
        check_name(name)?;
        let from = self.from.as_ref().map(|from| match from {
            toml::Value::String(text) => text.trim().parse().context("from"),
            toml::Value::Datetime(date) => date.to_string().parse().context("from"),
            _ => Err(anyhow!("from must be a date, a time or a history identifier")),
        });
        let from = from.transpose()?;
        let sink = match self.to.trim().starts_with("s3:") {
            true => Sink::Parquet(self.parquet()?),
            false => Sink::Webhook(self.batches(folder)?),
        };
        Ok(Feed { name: name.into(), from, sink })
    }

    fn parquet(self) -> Result<Parquet> {
        let Self { kinds, member, secret_file, ca_file, timeout, batch, .. } = &self;
        ensure!(
            kinds.is_none() && member.is_none(),
            "a feed to S3 has every transaction, so that it can be audited; remove kinds and member"
        );
        ensure!(
            secret_file.is_none() && ca_file.is_none() && timeout.is_none() && batch.is_none(),
            "secret_file, ca_file, timeout and batch are only for a webhook"
        );
        let every = span("every", self.every, 300, 1..=86_400)?;
        ensure!(every.subsec_nanos() == 0, "every must be a whole number of seconds");
        Parquet::new(self.to.trim(), every)
    }

    fn batches(self, folder: &Path) -> Result<Batches> {
        let Self { to, kinds, member, secret_file, ca_file, timeout, batch, every, .. } = self;
        ensure!(every.is_none(), "every is only for a feed to s3://");
        ensure!(kinds.as_ref().is_none_or(|kinds| !kinds.is_empty()), "kinds names no kind");
        ensure!(member.is_none() || kinds.is_some(), "a member's feed must name its kinds");
        if let Some(member) = member.as_ref().filter(|member| !Caller::is_name(member)) {
            bail!("no member can be named {member:?}; a name is {}", Caller::NAME_RULE);
        }
        let kinds = kinds.unwrap_or_default();
        kinds.iter().try_for_each(|kind| check_kind(kind))?;
        let batch = batch.unwrap_or(1000);
        ensure!((1..=BATCH_MAX).contains(&batch), "batch must be from 1 to {BATCH_MAX}");
        let webhook = webhook(&to, secret_file, ca_file, timeout, folder)?;
        Ok(Batches { webhook, kinds, member, events_max: batch })
    }
}

fn webhook(
    url: &str,
    secret_file: Option<PathBuf>,
    ca_file: Option<PathBuf>,
    timeout: Option<String>,
    folder: &Path,
) -> Result<Webhook> {
    let secret_file = secret_file.context("give secret_file, since every request is signed")?;
    let ca_file = ca_file.map(|path| folder.join(path));
    let timeout = span("timeout", timeout, 30, 1..=600)?;
    Webhook::new(url, &folder.join(secret_file), ca_file.as_deref(), timeout)
}

fn check_name(name: &str) -> Result<()> {
    let is_name = (1..=NAME_BYTES_MAX).contains(&name.len())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte));
    ensure!(is_name, "a name is 1 to {NAME_BYTES_MAX} letters, digits, '_' or '-'");
    Ok(())
}

fn check_kind(kind: &str) -> Result<()> {
    ensure!(
        ObjectId::kind_of(&format!("{kind}:any")) == Some(kind),
        "{kind:?} is not a kind's name"
    );
    Ok(())
}

/// `default` and `allowed` are in seconds.
fn span(
    key: &str,
    given: Option<String>,
    default: u64,
    allowed: RangeInclusive<u64>,
) -> Result<Duration> {
    let Some(given) = given else { return Ok(Duration::from_secs(default)) };
    let span = parse_span(&given).map_err(|why| anyhow!("{key}: {why}"))?;
    let [least, most] = [*allowed.start(), *allowed.end()].map(Duration::from_secs);
    ensure!(
        (least..=most).contains(&span),
        "{key} must be from {} to {}",
        format_duration(least),
        format_duration(most)
    );
    Ok(span)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    const SECRET: &str = "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw";
    const HOOK: &str = "[feed.a]\nto = 'http://127.0.0.1:1/hook'\nsecret_file = 'secret'\n";

    fn parse_with(contents: &str, secret: &str, mode: u32) -> Result<Config, String> {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("secret"), secret).unwrap();
        fs::set_permissions(dir.path().join("secret"), fs::Permissions::from_mode(mode)).unwrap();
        Config::parse(contents, dir.path()).map_err(|error| format!("{error:#}"))
    }

    #[test]
    fn files_are_read_as_editors_save_them() {
        for end in ["\n", "\r\n", "\r"] {
            let contents = format!("\u{feff}{HOOK}from = 2027-01-08\n").replace('\n', end);
            let secrets = format!("\u{feff} {SECRET} {end}{end}{}{end}", &SECRET[6..]);
            let config = parse_with(&contents, &secrets, 0o640).unwrap();
            assert_eq!(config.feeds[0].from, "2027-01-08".parse().ok());
        }
    }

    #[test]
    fn a_mistake_is_named_and_no_secret_is_quoted() {
        let to = |url: &str| HOOK.replace("http://127.0.0.1:1/hook", url);
        for (contents, reason) in [
            (String::new(), "names nothing to do"),
            (format!("lease = '1s'\n{HOOK}"), "lease must be from 3s to 10m"),
            (format!("{HOOK}kind = ['a']"), "line 4: unknown field `kind`"),
            (format!("{HOOK}kinds = []"), "names no kind"),
            (format!("{HOOK}kinds = ['a,b']"), "is not a kind's name"),
            (format!("{HOOK}member = 'acme'"), "must name its kinds"),
            (format!("{HOOK}kinds = ['a']\nmember = 'acme '"), "no member can be named \"acme \""),
            (format!("{HOOK}kinds = ['a']\nmember = ''"), "no member can be named"),
            (format!("{HOOK}batch = 0"), "batch must be from 1"),
            (format!("{HOOK}every = '5m'"), "only for a feed to s3://"),
            (format!("{HOOK}from = 'now'"), "from: not a history identifier"),
            (format!("{HOOK}ca_file = 'secret'"), "holds no certificate"),
            (HOOK.replace("feed.a", "feed.'a b'"), "a name is 1 to 64"),
            (HOOK.replace("secret_file", "#"), "give secret_file"),
            (to("http://erp.invalid/?key=hidden"), "must begin with https://"),
            (to("kafka://127.0.0.1/hidden"), "must begin with https://"),
            (to("https://erp.invalid/?key=hidden' x"), "line 2:"),
            ("[job.'account.accrue']".into(), "without quotes"),
            ("[job.account.accrue]\nrate = 0".into(), "rate must be from 1"),
            ("[job.Account.accrue]".into(), "write a job as KIND.JOB"),
            ("[endpoint.a]\nurl = 'https://bank.invalid'".into(), "give secret_file"),
            ("[endpoint.A]\nurl = 'https://bank.invalid'".into(), "a name is up to 27"),
            (to("s3://bucket"), "only for a webhook"),
            ("[feed.a]\nto = 's3://bucket'\nkinds = ['a']".into(), "has every transaction"),
            ("[feed.a]\nto = 's3://bucket/a//b'".into(), "S3 prefix"),
        ] {
            let error = parse_with(&contents, SECRET, 0o600).err().unwrap();
            assert!(error.contains(reason) && !error.contains("hidden"), "{contents}: {error}");
        }
        for (secret, mode, reason) in [
            (SECRET, 0o644, "everyone can read"),
            ("", 0o600, "24 bytes or more"),
            ("hiddenAA", 0o600, "24 bytes or more"),
            (&format!("{SECRET} hidden"), 0o600, "in base64"),
        ] {
            let error = parse_with(HOOK, secret, mode).err().unwrap();
            assert!(error.contains(reason) && !error.contains("hidden"), "{error}");
        }
    }
}
