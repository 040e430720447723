// Checks that messages of several kinds make.

import { caller, refuse } from "hopwire";
import type { Account } from "./db";

/** Bounds a trade's value, so that fees on it fit in 64 bits. */
const TRADE_VALUE_MAX = 1_000_000_000_000_000n;

export function tradeValue(quantity: bigint, price: bigint): bigint {
  requirePositive(quantity, "quantity");
  requirePositive(price, "price");
  const value = quantity * price;
  if (value > TRADE_VALUE_MAX) refuse("bad_amount", "the trade's value is too large");
  return value;
}

export function debit(account: Account, amount: bigint): void {
  if (!account.balance.tryAdd(-amount, { min: -account.creditLimit })) {
    refuse("insufficient_funds", "the balance and credit limit do not cover this");
  }
}

export function requireUnfrozen(account: Account): void {
  if (account.frozen) refuse("frozen", "the account is frozen");
}

export function requirePayable(payee: Account): void {
  if (payee.frozen) refuse("payee_frozen", "the payee's account is frozen");
}

export function requireAtMost(most: number, count: number, code: string): void {
  if (count > most) refuse(code, `the most is ${most}`);
}

export function requirePositive(amount: bigint, name: string): void {
  if (amount <= 0n) refuse("bad_amount", `${name} must be above zero`);
}

export function requireNotNegative(amount: bigint | number, name: string): void {
  if (amount < 0) refuse("bad_amount", `${name} must not be below zero`);
}

export function actsFor(firm: string): boolean {
  const { name, role } = caller();
  return role === "operator" || name === firm;
}
