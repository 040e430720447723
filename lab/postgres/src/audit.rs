//! After each run: nothing is left prepared, money and securities are conserved, and the histories
//! add up to what the benchmark works out for the trades that were answered `committed`.

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use hopwire_bench::drive::{Fate, Run};
use hopwire_bench::job::{ACCOUNTS_PER_FIRM, OPENING_BALANCE, OPENING_POSITION, ORDERS_PER_FIRM};

use crate::cluster::{Cluster, Shard, connect};
use crate::ids::RunNo;

/// Each object's weight in a sum, so that the right amount on the wrong object shows.
const WEIGHT_MODULUS: i64 = 1_009;
const OPENING_ORDER_QUANTITY: i64 = 10;

#[derive(Debug, Default, PartialEq)]
struct Totals {
    prepared: i64,
    cash_created: i64,
    securities_created: i64,
    /// The rest are of this run alone.
    receipts: i64,
    entries: i64,
    weighted_cash: i64,
    weighted_securities: i64,
}

pub async fn audit(cluster: &Cluster, number: RunNo, run: &Run) -> Result<()> {
    let mut found = Totals::default();
    for row in try_join_all(cluster.shards.iter().map(|shard| sums(shard, number))).await? {
        found.prepared += row.get::<_, i64>(0);
        found.cash_created += row.get::<_, i64>(1);
        found.securities_created += row.get::<_, i64>(2);
        found.receipts += row.get::<_, i64>(3);
        found.entries += row.get::<_, i64>(4);
        found.weighted_cash += row.get::<_, i64>(5);
        found.weighted_securities += row.get::<_, i64>(6);
    }
    let expected = expected(number, run)?;
    ensure!(found == expected, "PostgreSQL holds {found:?}, but the answers imply {expected:?}");
    Ok(())
}

fn expected(number: RunNo, run: &Run) -> Result<Totals> {
    let mut totals = Totals::default();
    for (request, record) in run.records() {
        let committed = record.fate == Fate::Committed;
        let wrong = record.fate == Fate::WronglyRefused
            || committed && record.trade.expected_refusal().is_some();
        let surprises = &run.lanes[usize::from(request.lane)].surprises;
        ensure!(!wrong, "PostgreSQL answered wrongly: {record:?} {surprises:?}");
        totals.receipts += i64::from(committed);
        for (object, effect) in record.trade.appends(request).filter(|_| committed) {
            let weight = number.id(object) % WEIGHT_MODULUS;
            totals.entries += 1;
            totals.weighted_cash += effect.cash * weight;
            totals.weighted_securities += effect.securities * weight;
        }
    }
    Ok(totals)
}

async fn sums(shard: &Shard, number: RunNo) -> Result<tokio_postgres::Row> {
    let (first, last) = (number.keys().start, number.keys().end - 1);
    let firm_cash = i64::from(ACCOUNTS_PER_FIRM) * OPENING_BALANCE;
    let firm_securities = i64::from(ACCOUNTS_PER_FIRM) * OPENING_POSITION
        + i64::from(ORDERS_PER_FIRM) * OPENING_ORDER_QUANTITY;
    let query = format!(
        "select
           (select count(*) from pg_prepared_xacts),
           ((select sum(balance) from account) + (select sum(balance) from escrow)
             - (select sum({firm_cash}) from firm))::bigint,
           ((select sum(position) from account) + (select sum(quantity) from resting_order)
             - (select sum({firm_securities}) from firm))::bigint,
           (select count(*) from receipt where trade between {first} and {last}),
           count(*),
           coalesce(sum(cash * (object % {WEIGHT_MODULUS})), 0)::bigint,
           coalesce(sum(securities * (object % {WEIGHT_MODULUS})), 0)::bigint
         from history where trade between {first} and {last}"
    );
    let primary = connect(shard.nearest(shard.home), "-c enable_seqscan=on").await?;
    Ok(primary.query_one(&query, &[]).await?)
}
