"""`Date.parse` makes a date of text that is none, so a deadline of "soon" is in the year 0, and its timer fires at once.

TypeScript gives an invalid date for each of these, and the library traps for one, as it does for "". A program is to mean what it
says (docs/promise-list.md, O20), and it has no other way to tell that a caller's text was not a date.
"""
from cluster import verdict
from tools import wrong_answers

SOURCE = "@object class Offer { @create open(until: string): string { return Date.parse(until).toISOString(); } }"
wrong = wrong_answers([("a date", SOURCE, 'send offer:a open until="2030-01-15T10:30:00Z" => "2030-01-15T10:30:00.000Z"')])
wrong += wrong_answers(
    (text or "nothing", SOURCE, f'send offer:a open until="{text}" => refused trapped')
    for text in ["", "soon", "2030-15-45", "15/01/2030", "2030-01-15T99:99:00Z"]
)
verdict(bool(wrong), f"taken for dates: {wrong}")
