-- Tallyhall's `offer` and `buy` on one shard. The program is programs/tallyhall/index.ts.
--
-- Transactions run at READ COMMITTED and are serializable by two-phase locking. What a trade
-- changes is under a row lock. What it only reads is either under such a lock too, or is standing
-- data (firms, rulebooks, custodians), which one shared advisory lock covers. FOR SHARE would write
-- to each row and make multixacts. Both kinds of lock last until COMMIT PREPARED.

create table rulebook (id bigint primary key, commission bigint, levy bigint, halted boolean);
create table firm (id bigint primary key, name text, rulebook bigint, suspended boolean);
create table custodian (id bigint primary key, parent bigint, suspended boolean);
create table book (id bigint primary key, tickets bigint, last_price bigint);

-- The spare room keeps updates on their page, where they need no new index entry.
create table account (
  id bigint primary key, firm bigint, credit_limit bigint, balance bigint, position bigint,
  entries bigint, frozen boolean, instrument text
) with (fillfactor = 80);
create table escrow (
  id bigint primary key, firm bigint, cap bigint, balance bigint, entries bigint
) with (fillfactor = 80);
create table resting_order (id bigint primary key, seller bigint, quantity bigint, price bigint);

create table history (
  object bigint, entry bigint, trade bigint, cash bigint, securities bigint,
  at timestamptz default now(), primary key (object, entry)
);
-- On the sender's shard. A request that is sent again fails on the key, and changes nothing.
create table receipt (trade bigint primary key, at timestamptz default now());
-- What a shard that only read leaves behind, to show after a crash that it had prepared.
create table vote (trade bigint);

create view terms as
  select a.id as account, a.instrument, r.commission, r.levy
  from account a join firm f on f.id = a.firm join rulebook r on r.id = f.rulebook;

create function exclude_trades() returns trigger language plpgsql as $$
begin
  perform pg_advisory_xact_lock(0);
  return null;
end $$;
create trigger amend before update or delete on rulebook execute function exclude_trades();
create trigger amend before update or delete on firm execute function exclude_trades();
create trigger amend before update or delete on custodian execute function exclude_trades();

create function refuse(code text) returns void language plpgsql as $$
begin
  raise using errcode = 'TH001', message = code;
end $$;

-- The functions call each other by assignment, which unlike PERFORM does not start the executor.

create function require_custody(link bigint) returns boolean language plpgsql as $$
declare
  done text := pg_advisory_xact_lock_shared(0);
  is_suspended boolean;
begin
  while link is not null loop
    select parent, suspended into strict link, is_suspended from custodian where id = link;
    if is_suspended then perform refuse('custodian_suspended'); end if;
  end loop;
  return true;
end $$;

-- Changes an account, if the rates that the coordinator was quoted are still in force.
create function post(
  trade bigint, account_id bigint, cash bigint, securities bigint,
  quoted_commission bigint, quoted_levy bigint
) returns boolean language plpgsql as $$
declare
  done text := pg_advisory_xact_lock_shared(0);
  entry bigint;
begin
  update account a
  set balance = balance + cash, position = position + securities, entries = entries + 1
  from firm f, rulebook r
  where a.id = account_id and f.id = a.firm and r.id = f.rulebook
    and not (a.frozen or f.suspended or r.halted)
    and r.commission = quoted_commission and r.levy = quoted_levy
    and (cash >= 0 or balance + cash >= -credit_limit) and position + securities >= 0
  returning entries into entry;
  if not found then
    perform refuse(case
      when a.frozen then 'frozen'
      when f.suspended then 'firm_suspended'
      when r.halted then 'halted'
      when r.commission <> quoted_commission or r.levy <> quoted_levy then 'stale_quote'
      when cash < 0 and balance + cash < -credit_limit then 'insufficient_funds'
      when position + securities < 0 then 'insufficient_position'
      else 'stale_quote' -- it changed again since the update
    end) from account a, firm f, rulebook r
    where a.id = account_id and f.id = a.firm and r.id = f.rulebook;
  end if;
  insert into history values (account_id, entry, trade, cash, securities);
  return true;
end $$;

create function offer(
  trade bigint, seller bigint, cash bigint, commission bigint, levy bigint,
  order_id bigint, quantity bigint, price bigint
) returns boolean language plpgsql as $$
begin
  insert into receipt values (trade);
  insert into resting_order values (order_id, seller, quantity, price);
  insert into history values (order_id, 1, trade, 0, quantity);
  return post(trade, seller, cash, -quantity, commission, levy);
end $$;

create function earn(
  trade bigint, broker bigint, cash bigint, commission bigint, levy bigint, custodian bigint
) returns boolean language plpgsql as $$
begin
  return require_custody(custodian) and post(trade, broker, cash, 0, commission, levy);
end $$;

create function buy(
  trade bigint, buyer bigint, cash bigint, commission bigint, levy bigint, quantity bigint
) returns boolean language plpgsql as $$
begin
  insert into receipt values (trade);
  return post(trade, buyer, cash, quantity, commission, levy);
end $$;

-- An order never changes, so its quote holds for as long as it exists.
create function deliver(
  trade bigint, seller bigint, cash bigint, commission bigint, levy bigint,
  order_id bigint, custodian bigint
) returns boolean language plpgsql as $$
declare
  held bigint;
begin
  delete from resting_order where id = order_id returning quantity into held;
  if not found then perform refuse('not_found'); end if;
  insert into history values (order_id, 2, trade, 0, -held);
  return require_custody(custodian) and post(trade, seller, cash, 0, commission, levy);
end $$;

create function guarantee(trade bigint, escrow_id bigint, levy bigint, custodian bigint)
returns boolean language plpgsql as $$
declare
  done boolean := require_custody(custodian);
  entry bigint;
begin
  update escrow e set balance = balance + levy, entries = entries + 1
  from firm f
  where e.id = escrow_id and f.id = e.firm and not f.suspended and balance + levy <= cap
  returning entries into entry;
  if not found then perform refuse('escrow_unavailable'); end if;
  insert into history values (escrow_id, entry, trade, levy, 0);
  return true;
end $$;

create function vouch(trade bigint, custodian bigint) returns boolean language plpgsql as $$
begin
  insert into vote values (trade);
  return require_custody(custodian);
end $$;
