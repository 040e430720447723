"""A model of payments, and the statements that follow from it."""

from collections import Counter, defaultdict

from verdicts import Verdicts

LINE = ("tally", "amount", "balance", "message", "counterparty", "ref")


class Ledger:
    """Replays the feed's payments, each alone. `lines` then has each entry's lines, by object and entry number."""

    def __init__(self, feed: list[dict], check: Verdicts) -> None:
        self.wallets: dict[str, dict] = {}
        self.lines: dict[tuple[str, int], list[tuple]] = {}
        self.outcomes: Counter[str] = Counter()
        for each in feed:
            entries = {entry["object"]: entry for entry in each["entries"] if entry["object"].startswith("wallet:")}
            code, lines = None, {}
            if each["object"].startswith("wallet:") and each["message"] == "open":
                self.wallets[each["object"]] = (opening := each["arguments"]) | {"fees": 0}
                lines = {each["object"]: [("balance", opening["balance"], opening["balance"], None, None, None)]}
            elif each["message"] == "pay":
                code, lines = self.pay(each["object"], each["arguments"]["legs"])
                self.outcomes[code or "committed"] += 1
                row = "A6" if "unbalanced" in (code, each.get("code")) else "P3a"
                check(row, each.get("code") == code, f"a payment should have ended as {code or 'committed'}", each)
            left = {wallet: entry["fields"] for wallet, entry in entries.items()}
            due = {wallet: self.wallets[wallet] for wallet in lines}
            check("P2", left == due, "a transaction left other wallets than it would alone", each, due)
            self.lines |= {(wallet, entry["seq"]): lines.get(wallet, []) for wallet, entry in entries.items()}

    def pay(self, payer: str, legs: list[dict]) -> tuple[str | None, dict[str, list[tuple]]]:
        balances, totals, lines = {}, Counter(), defaultdict(list)
        for leg in legs:
            halves = (payer, -leg["amount"], leg["to"]), (leg["to"], leg["amount"] - leg["skim"], payer)
            for wallet, amount, counterparty in halves:
                balances[wallet] = balances.get(wallet, self.wallets[wallet]["balance"]) + amount
                if balances[wallet] < 0:
                    return "short", {}
                totals[self.wallets[wallet]["currency"]] += amount
                lines[wallet].append(("balance", amount, balances[wallet], "pay", counterparty, leg["ref"]))
        if any(totals.values()):
            return "unbalanced", {}
        for wallet, balance in balances.items():
            self.wallets[wallet] = self.wallets[wallet] | {"balance": balance}
        self.wallets[payer]["fees"] += 1
        lines[payer].append(("fees", 1, self.wallets[payer]["fees"], None, None, None))
        return None, lines
