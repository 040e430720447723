//! Lists of machines, as flags and files give them.

use std::fs;
use std::net::Ipv6Addr;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use hopwire_model::text;

/// A name or an address, as it goes before `:PORT`.
pub fn parse_host(given: &str) -> Result<String> {
    let host = text::trimmed(given);
    if let Ok(address) = host.trim_matches(['[', ']']).parse::<Ipv6Addr>() {
        return Ok(format!("[{address}]"));
    }
    let is_name = host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    ensure!(
        is_name && !host.is_empty(),
        "{host:?} is not a machine; write only its name or address, with no scheme or port"
    );
    Ok(host.into())
}

/// One machine to a line, or several with commas between. `#` begins a comment.
pub fn read(path: &Path) -> Result<Vec<String>> {
    let list =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut hosts = Vec::new();
    for (number, line) in (1..).zip(text::lines(&list)) {
        let listed = line.split_once('#').map_or(line, |(before, _)| before);
        for host in listed.split(',').filter(|host| !host.trim().is_empty()) {
            hosts.push(parse_host(host).with_context(|| format!("{}:{number}", path.display()))?);
        }
    }
    Ok(hosts)
}
