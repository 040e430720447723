"""A program with room for a later field, and its first value."""

PROGRAM = """import { kind, schema, t } from "hopwire";
const { box } = schema({ box: kind({ count: t.i64, %s }) }).kinds;
box.create("make", {}, () => ({ count: 0n, %s }));
box.message("count", {}, (self) => { self.count += 1n; });
"""
