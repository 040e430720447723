//! What an operator does in the midst of the other faults: deploys, issues and revokes tokens, and
//! switches leases. The directory may be down meanwhile, so a command that fails is no failure of the run.

use std::time::Duration;

use hopwire_check::Edition;
use hopwire_client::Method;
use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep};

use super::{CONTROL_TIMEOUT, Nemesis};

/// As promised.
const REVOKED_WITHIN: Duration = Duration::from_secs(10);
/// Often enough to meet a node that has only just come back.
const TRY_EVERY: Duration = Duration::from_millis(10);

pub struct Revoked {
    token: String,
    id: String,
    at: Instant,
}

impl Nemesis<'_> {
    /// A strict edition stops nearly all new work, so it does not stay.
    pub(super) async fn deploy(&mut self) {
        if self.random.random_bool(0.5) {
            let strict = *Edition::STRICT.choose(&mut self.random).expect("there are some");
            self.deploy_edition(strict).await;
            sleep(Duration::from_millis(self.random.random_range(100..600))).await;
        }
        let lenient = *Edition::LENIENT.choose(&mut self.random).expect("there are some");
        self.deploy_edition(lenient).await;
    }

    /// Returns whether every module is known to be in force.
    pub(super) async fn deploy_edition(&mut self, edition: Edition) -> bool {
        self.diary.deployment(edition);
        for module in self.modules {
            if let Err(error) = self.cluster.client().deploy(edition.of(module)).await {
                self.diary.note(format_args!("the deployment may have failed: {error}"));
                return false;
            }
        }
        true
    }

    /// Mostly on, so that the other faults meet leases.
    pub(super) async fn switch_leases(&mut self) {
        let client = self.cluster.client();
        if self.random.random_bool(0.15) && client.set_switch("leases", false).await.is_ok() {
            self.diary.fault("leases are switched off for a while");
            self.linger().await;
        }
        drop(client.set_switch("leases", true).await);
    }

    pub(super) async fn issue_and_revoke(&mut self) {
        let client = self.cluster.client();
        let role = *["operator", "auditor", "member"].choose(&mut self.random).expect("a role");
        let Ok(issued) = client.issue_tokens(role, &["passing"], None).await else { return };
        self.linger().await;
        for issued in issued {
            if client.revoke_token(&issued.about.id).await.is_ok() {
                self.diary.fault(format_args!("the {role}'s token {} is revoked", issued.about.id));
                let (token, id) = (issued.token, issued.about.id);
                self.revoked.borrow_mut().push(Revoked { token, id, at: Instant::now() });
            }
        }
    }

    /// Tries revoked tokens at any node, to read and to issue another token.
    pub(super) async fn try_revoked_tokens(&mut self, until: Instant) -> anyhow::Result<()> {
        let clients = self.manifest.nodes.iter().map(|node| {
            Ok((&node.name, self.manifest.client_of(&node.name)?.with_timeout(CONTROL_TIMEOUT)))
        });
        let clients = clients.collect::<anyhow::Result<Vec<_>>>()?;
        while Instant::now() < until {
            sleep(TRY_EVERY).await;
            let chosen = (self.revoked.borrow().choose(&mut self.random))
                .filter(|revoked| revoked.at.elapsed() > REVOKED_WITHIN)
                .map(|revoked| (revoked.token.clone(), revoked.id.clone()));
            let Some((token, id)) = chosen else { continue };
            let (node, client) = clients.choose(&mut self.random).expect("there are nodes");
            let (method, path, body) = match self.random.random_bool(0.5) {
                true => (Method::GET, "/v1/programs", ""),
                false => (Method::POST, "/v1/tokens", r#"{"role":"operator","names":["heir"]}"#),
            };
            let client = client.clone().with_token(&token)?;
            if client.request(method, path, None, body).await.is_ok_and(|got| got.status < 400) {
                self.diary.fail(format_args!("{node} took the revoked token {id} for {path}"));
            }
        }
        Ok(())
    }
}
