//! Reading what a trade's amounts depend on, without locks and without leaving the region.

use futures_util::future::join;
use hopwire_bench::job::{FirmNo, Object, Side};
use tokio_postgres::Row;

use super::legs::{Quote, Rates};
use super::session::Procedure;
use super::{Coordinator, Failure, Request};

pub async fn quote(coordinator: &Coordinator, request: &Request) -> Result<Quote, Failure> {
    let trade = &request.trade;
    let broker = request.run.id(Object::Account(trade.counterparty));
    let buys = matches!(trade.side, Side::Buy { .. });
    let (procedure, id) = if buys {
        (Procedure::QuoteOrder, request.order_id())
    } else {
        (Procedure::QuoteAccount, broker)
    };
    let (ours, theirs) = join(
        read(coordinator, request, trade.sender.firm, Procedure::QuoteAccount, request.sender_id()),
        read(coordinator, request, trade.counterparty.firm, procedure, id),
    )
    .await;
    let (ours, theirs) = (ours?, theirs?);
    let (counterparty_id, quantity, price) = if buys {
        // An account's instrument never changes, so it needs no second look.
        if ours.get::<_, &str>("instrument") != theirs.get::<_, &str>("instrument") {
            return Err(Failure::Refused("wrong_instrument".into()));
        }
        (theirs.get("seller"), theirs.get("quantity"), theirs.get("price"))
    } else {
        (broker, trade.quantity.into(), request.asking_price())
    };
    Ok(Quote {
        sender: rates(&ours),
        counterparty: rates(&theirs),
        counterparty_id,
        quantity,
        price,
    })
}

/// Turns to the primary for a row that the nearest server lacks. If that lacks it too, the row is
/// an order whose COMMIT PREPARED is still on its way.
async fn read(
    coordinator: &Coordinator,
    request: &Request,
    firm: FirmNo,
    procedure: Procedure,
    id: i64,
) -> Result<Row, Failure> {
    let (pools, arguments) = (coordinator.pools(firm), [Some(id)]);
    if let Some(row) = pools.nearest(request.region).call(procedure, &arguments).await? {
        return Ok(row);
    }
    let primary = pools.primary(request.region).finishing.least_busy();
    primary.call(procedure, &arguments).await?.ok_or(Failure::Contended)
}

fn rates(row: &Row) -> Rates {
    Rates { commission: row.get("commission"), levy: row.get("levy") }
}
