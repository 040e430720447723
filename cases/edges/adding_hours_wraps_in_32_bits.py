"""`d.setUTCHours(d.getUTCHours() + 720)` goes 20 days back, and minutes, seconds and `Date.UTC` wrap in the same way.

In TypeScript these carry into days, and a program is to mean what it says (docs/promise-list.md, O20). A deadline of 30 days, given in hours,
is then in the past. Spans of under 24.8 days are right, so a program's first tests pass.
"""
from cluster import verdict
from tools import wrong_answers

SOURCE = """@object class Offer {
  @create open(span: i32): string {
    const due = Date.parse("2030-01-15");
    %s;
    return due.toISOString().slice(0, 10);
  }
}"""
wrong = wrong_answers((name, SOURCE % step, f"send offer:a open span={span} => {due}") for name, step, span, due in [
    ("48 hours", "due.setUTCHours(due.getUTCHours() + span)", 48, "2030-01-17"),
    ("720 hours", "due.setUTCHours(due.getUTCHours() + span)", 720, "2030-02-14"),
    ("43,200 minutes", "due.setUTCMinutes(due.getUTCMinutes() + span)", 43_200, "2030-02-14"),
    ("2,592,000 seconds", "due.setUTCSeconds(due.getUTCSeconds() + span)", 2_592_000, "2030-02-14"),
    ("720 hours in Date.UTC", "due.setTime(Date.UTC(2030, 0, 15, span))", 720, "2030-02-14"),
])
verdict(bool(wrong), f"the wrong day for: {wrong}")
