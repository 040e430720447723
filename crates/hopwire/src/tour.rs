//! `hopwire tour`: what Hopwire does, shown on a cluster that lasts a few seconds.

use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use hopwire_client::{Client, Committed, Outcome};
use hopwire_local::{LocalCluster, Shape};
use serde_json::{Value, json};

use crate::history;
use crate::interrupt::unless_interrupted;
use crate::output::{Table, inline};

const PAYER: &str = "account:acme";
const PAYMENT_KEY: &str = "invoice-17";

#[derive(clap::Args)]
pub struct Args {}

pub async fn run(_: Args) -> Result<ExitCode> {
    let dir = tempfile::Builder::new().prefix("hopwire-tour-").tempdir()?;
    let finished = unless_interrupted(async {
        say!("Starting 3 controllers and a directory, each as 3 processes with their own disks...");
        let binary = std::env::current_exe()?;
        let cluster = LocalCluster::start(&binary, dir.path(), Shape::default()).await?;
        Tour::begin(&cluster).await?.walk().await
    });
    Ok(finished.await?.map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS))
}

struct Tour<'a> {
    cluster: &'a LocalCluster,
    client: &'a Client,
    payee: String,
}

impl<'a> Tour<'a> {
    async fn begin(cluster: &'a LocalCluster) -> Result<Self> {
        let client = cluster.client();
        let home = client.owner(PAYER).await?;
        for firm in ["bolt", "crane", "delta", "ember", "flint", "grove", "haven"] {
            let payee = format!("account:{firm}");
            if client.owner(&payee).await? != home {
                return Ok(Self { cluster, client, payee });
            }
        }
        bail!("every candidate for the payee lives with {PAYER}")
    }

    async fn walk(&self) -> Result<()> {
        let before = self.open_accounts().await?;
        let payment = self.pay().await?;
        self.show_histories().await?;
        self.show_cuts(&before, &payment.history_id).await?;
        self.resend_after_a_crash(&payment).await?;
        self.overdraw().await?;
        say!("\nThat is all, and the cluster is now removed. For one that stays: hopwire dev");
        Ok(())
    }

    /// Returns a cut that holds both openings.
    async fn open_accounts(&self) -> Result<String> {
        say!("\n1. Two accounts open, on different controllers.");
        for (account, balance) in [(PAYER, 1000), (&self.payee, 50)] {
            self.commit(account, "open", &json!({"balance": balance}), "opening").await?;
            say!("   {account} has {balance}, on controller {}", self.client.owner(account).await?);
        }
        Ok(self.client.now().await?)
    }

    async fn pay(&self) -> Result<Committed> {
        say!(
            "\n2. One pays the other. The running program hops to the payee, and both commit at once."
        );
        say!("   {PAYER} pay {}", inline(&self.payment(250)));
        let started = Instant::now();
        let payment = self.commit(PAYER, "pay", &self.payment(250), PAYMENT_KEY).await?;
        say!("   committed at {} in {:.1?}", payment.history_id, started.elapsed());
        let manifest = self.cluster.manifest();
        let stops = payment
            .route
            .iter()
            .map(|name| Ok(format!("{name} (process {})", manifest.node(name)?.pid)));
        say!("   ran on {}", stops.collect::<Result<Vec<_>>>()?.join(" -> "));
        Ok(payment)
    }

    async fn show_histories(&self) -> Result<()> {
        say!("\n3. Each account's history gained one entry, under the same identifier.");
        for account in [PAYER, &self.payee] {
            let mut entries = self.client.history(account, None).await?;
            for entry in &mut entries {
                entry.fields = json!({"balance": entry.fields["balance"]});
            }
            say!("   {account}\n{:5}", history::table(&entries));
        }
        Ok(())
    }

    async fn show_cuts(&self, before: &str, payment: &str) -> Result<()> {
        say!(
            "\n4. An identifier names a cut through every controller. No cut shows half a payment."
        );
        let mut rows = Vec::new();
        for (label, at) in [("before the payment", before), ("at the payment", payment)] {
            let payer = self.balance(PAYER, Some(at)).await?;
            let payee = self.balance(&self.payee, Some(at)).await?;
            rows.push([
                label.into(),
                payer.to_string(),
                payee.to_string(),
                (payer + payee).to_string(),
            ]);
        }
        say!("{:3}", Table::new(["CUT", PAYER, &self.payee, "TOTAL"], rows));
        Ok(())
    }

    async fn resend_after_a_crash(&self, payment: &Committed) -> Result<()> {
        let victim = payment.route.first().context("the payment ran nowhere")?;
        say!(
            "\n5. We kill {victim}, where the payment began, and send the payment again with the same key."
        );
        self.cluster.kill(victim)?;
        let again = self.commit(PAYER, "pay", &self.payment(250), PAYMENT_KEY).await?;
        ensure!(again.history_id == payment.history_id, "the payment was made twice");
        say!("   committed at {}, the same answer", again.history_id);
        say!("   {PAYER} still has {}", self.balance(PAYER, None).await?);
        Ok(())
    }

    async fn overdraw(&self) -> Result<()> {
        say!("\n6. A payment that the balance does not cover changes neither account.");
        say!("   {PAYER} pay {}", inline(&self.payment(5000)));
        say!("   {}", self.client.send(PAYER, "pay", &self.payment(5000)).await);
        for account in [PAYER, &self.payee] {
            say!("   {account} has {}", self.balance(account, None).await?);
        }
        Ok(())
    }

    fn payment(&self, amount: i64) -> Value {
        json!({"to": self.payee, "amount": amount})
    }

    async fn commit(
        &self,
        object: &str,
        message: &str,
        arguments: &Value,
        key: &str,
    ) -> Result<Committed> {
        match self.client.send_with_key(object, message, arguments, key).await {
            Outcome::Committed(commit) => Ok(commit),
            other => bail!("{object} {message} ended {other}"),
        }
    }

    async fn balance(&self, account: &str, at: Option<&str>) -> Result<i64> {
        let object = self.client.get(account, at).await?;
        let balance = object.and_then(|object| object.fields["balance"].as_i64());
        balance.with_context(|| format!("{account} has no balance"))
    }
}
