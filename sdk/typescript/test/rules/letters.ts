import { cancel, kind, now, refuse, schema, send, sendAt, t } from "hopwire";

const Note = t.record({ text: t.string, written: t.time, fee: t.decimal.default("0.50") });

const db = schema({
  desk: kind({ notes: t.array(Note).default([]), timer: t.optional(t.id("letter")) }),
});
const { desk } = db.kinds;

const open = desk.create("open", { posted: true }, () => ({}));

const file = desk.message("file", { args: { note: Note }, posted: true }, (self, { note }) => {
  self.notes.push(note);
});

desk.message("greet", { args: { to: t.id("desk") } }, (_self, { to }) => {
  send(open, to, {});
  send(file, to, { note: { text: "hello", written: now() } });
});

desk.message("remind", { args: { at: t.time } }, (self, { at }) => {
  self.timer = sendAt(at, file, self.id, { note: { text: "due", written: now(), fee: "2" } });
});

desk.message("forget", { returns: t.bool }, (self) => self.timer !== null && cancel(self.timer));

const shred = desk.message("shred", { posted: { retry: { every: "1m", times: 2 } } }, (self) => {
  if (!self.notes.pop()) refuse("no_notes");
});

desk.message("tidy", {}, (self) => {
  self.timer = send(shred, self.id, {});
});
