//! Filling a shard with the objects that the benchmark gives the controller of the same number.

use anyhow::Result;
use hopwire_bench::job::{
    ACCOUNTS_PER_FIRM, COMMISSION_BASIS_POINTS, ESCROW_CAP, ESCROWS_PER_FIRM, LEVY_BASIS_POINTS,
    OPENING_BALANCE, OPENING_POSITION, ORDERS_PER_FIRM, Population,
};
use tokio_postgres::Client;

use crate::ids::{ACCOUNTS, BOOKS, ESCROWS, FIRM_SHIFT, ORDERS};

const SCHEMA: &str = include_str!("../../schema.sql");

pub async fn load(primary: &Client, population: &Population, shard: u16) -> Result<()> {
    let (last, step) = (population.firm_count() - 1, population.controllers);
    let firms = format!("generate_series({shard}::bigint, {last}, {step}) f");
    let each = |count: u32| format!("{firms}, generate_series(0, {count} - 1) n order by 1");
    let (accounts, escrows, orders) =
        (each(ACCOUNTS_PER_FIRM), each(ESCROWS_PER_FIRM), each(ORDERS_PER_FIRM));
    let place = format!("(f << {FIRM_SHIFT}) + n");
    let objects = format!(
        "insert into rulebook
           select f, {COMMISSION_BASIS_POINTS}, {LEVY_BASIS_POINTS}, false from {firms};
         insert into firm select f, 'firm' || f, f, false from {firms};
         insert into custodian select f, null, false from {firms};
         insert into book select {BOOKS} + (f << {FIRM_SHIFT}), 0, 0 from {firms};
         insert into account
           select {ACCOUNTS} + {place}, f, 0, {OPENING_BALANCE}, {OPENING_POSITION}, 1, false, 'gilt'
           from {accounts};
         insert into escrow select {ESCROWS} + {place}, f, {ESCROW_CAP}, 0, 1 from {escrows};
         insert into resting_order
           select {ORDERS} + {place}, {ACCOUNTS} + {place}, 10, 1000 from {orders};
         insert into history select id, 1, 0, balance, position from account;
         insert into history select id, 1, 0, balance, 0 from escrow;
         insert into history select id, 1, 0, 0, quantity from resting_order"
    );
    for statements in [SCHEMA, &objects, "vacuum (freeze, analyze)"] {
        primary.batch_execute(statements).await?;
    }
    Ok(())
}
