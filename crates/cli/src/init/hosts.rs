//! Turns the operator's list of machines into named nodes, each with a region and ports.

use std::collections::BTreeMap;
use std::fs;
use std::net::Ipv6Addr;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use hopwire_machine::config::NodeAddress;
use hopwire_model::{Layout, Placement, text};

pub const DEFAULT_PORT: u16 = 7400;

/// `[[NAME@]REGION=]HOST[:PORT]`.
#[derive(Clone, Debug)]
pub struct Host {
    name: Option<String>,
    region: Option<String>,
    host: String,
    port: Option<u16>,
}

pub struct PlannedNode {
    pub name: String,
    pub region: String,
    pub address: NodeAddress,
}

impl FromStr for Host {
    type Err = anyhow::Error;

    fn from_str(given: &str) -> Result<Self> {
        let text = text::trimmed(given);
        let (label, socket) = text.split_once('=').map_or((None, text), |(l, s)| (Some(l), s));
        let (name, region) = match label.and_then(|label| label.split_once('@')) {
            Some((name, region)) => (Some(name), Some(region)),
            None => (None, label),
        };
        let (host, port) = split_port(socket)?;
        let [name, region] = [name, region].map(|text| text.map(String::from));
        Ok(Self { name, region, host, port })
    }
}

/// One machine to a line, or several with commas between. `#` begins a comment.
pub fn read(path: &Path) -> Result<Vec<Host>> {
    let list =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut hosts = Vec::new();
    for (number, line) in (1..).zip(text::lines(&list)) {
        let listed = line.split_once('#').map_or(line, |(before, _)| before);
        for host in listed.split(',').filter(|host| !host.trim().is_empty()) {
            hosts.push(host.parse().with_context(|| format!("{}:{number}", path.display()))?);
        }
    }
    Ok(hosts)
}

/// `HOST` or `HOST:PORT`.
pub fn parse_address(text: &str) -> Result<NodeAddress> {
    let (host, port) = split_port(text::trimmed(text))?;
    address(&host, port.unwrap_or(DEFAULT_PORT))
}

/// Deals `count` nodes out to `hosts` in turn. Unless the hosts name their regions, the nodes are
/// dealt out in the same way to so many `regions`.
pub fn plan(hosts: &[Host], count: u16, regions: u8, first_port: u16) -> Result<Vec<PlannedNode>> {
    ensure!(!hosts.is_empty(), "the list of hosts is empty");
    ensure!(usize::from(count) >= hosts.len(), "--nodes is fewer than the hosts; leave some out");
    let with_regions = hosts.iter().filter(|host| host.region.is_some()).count();
    ensure!([0, hosts.len()].contains(&with_regions), "give every host a region, or none");
    let even = Placement::even(count, regions, 1, Layout::Spread)?;
    let (mut next_ports, mut region_sizes) = (BTreeMap::new(), BTreeMap::new());
    let mut nodes = Vec::new();
    for (node, Host { name, region, host, port }) in even.nodes().zip(hosts.iter().cycle()) {
        let region = region.as_deref().unwrap_or(even.region_name(even.region(node)));
        let number = region_sizes.entry(region).and_modify(|size| *size += 1).or_insert(1);
        let next_port = next_ports.entry((host, port)).or_insert(port.unwrap_or(first_port));
        let address = address(host, *next_port)?;
        *next_port = next_port.saturating_add(2);
        let name = name.clone().unwrap_or_else(|| format!("{region}-{number}"));
        nodes.push(PlannedNode { name, region: region.into(), address });
    }
    Ok(nodes)
}

/// The host is given as it goes before `:PORT`. An IPv6 address needs its brackets only beside a port.
fn split_port(text: &str) -> Result<(String, Option<u16>)> {
    let as_ipv6 =
        |host: &str| Some(format!("[{}]", host.trim_matches(['[', ']']).parse::<Ipv6Addr>().ok()?));
    if let Some(host) = as_ipv6(text) {
        return Ok((host, None));
    }
    let (host, port) =
        text.rsplit_once(':').map_or((text, None), |(host, port)| (host, Some(port)));
    let is_name = host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    let host = as_ipv6(host).or_else(|| (is_name && !host.is_empty()).then(|| host.into()));
    let port = port.map(str::parse).transpose().ok();
    host.zip(port).with_context(|| {
        format!("{text:?} is not a machine; write its name or address and perhaps a port, with no scheme")
    })
}

/// The port is for clients, and the next one for peers.
fn address(host: &str, port: u16) -> Result<NodeAddress> {
    let peer_port = port.checked_add(1).context("the ports run out; choose a lower one")?;
    let address = NodeAddress::new(host, peer_port, port);
    address.http_socket()?;
    Ok(address)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn planned(hosts: &str, count: u16, regions: u8) -> Result<Vec<String>> {
        let hosts: Vec<Host> = hosts.split(',').map(str::parse).collect::<Result<_>>()?;
        let nodes = plan(&hosts, count, regions, DEFAULT_PORT)?.into_iter();
        Ok(nodes.map(|it| format!("{} {} {}", it.name, it.region, it.address.peer)).collect())
    }

    #[test]
    fn bare_hosts_are_dealt_out_to_the_regions_in_turn() {
        let expected = ["east-1 east a:7401", "west-1 west b:7401", "east-2 east c:9001"];
        assert_eq!(planned("a,b,c:9000", 3, 2).unwrap(), expected);
    }

    #[test]
    fn nodes_that_share_a_machine_take_its_next_ports() {
        let expected = ["ams-1 ams a:7401", "ams-2 ams a:7403", "ams-3 ams a:7405"];
        assert_eq!(planned("ams=a", 3, 3).unwrap(), expected);
    }

    #[test]
    fn regions_and_names_may_be_given() {
        let expected = ["ams-1 ams a:7401", "db7 fra [::1]:81", "ams-2 ams c:7401"];
        assert_eq!(planned("ams=a,db7@fra=[::1]:80,ams=c", 3, 3).unwrap(), expected);
        assert!(planned("ams=a,b,c", 3, 3).is_err());
    }
}
