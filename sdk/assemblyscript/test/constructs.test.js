// Each construct here once built and gave a wrong answer. Now it gives the answer of Node.js, or does not build.

import assert from "node:assert/strict";
import test from "node:test";
import { Construction } from "../lib/construction.js";
import { TRAP, asProgram, inNode } from "./programs.js";

const BOX = "class Box { value: i32 = 1; next: Box | null = null; }";
const UNSET = /before a new \w+ has/;
const PLAN = "class Plan { percent: i32 = 1; limit: i32 = 50; }";

/** What the test is named, declarations, and the body of a function of `n`, which is 0, 1, 2 and 3 in turn. */
const AGREE = [
  ["a literal that gives every field runs no initializer, and no constructor of a base", `let last = 0;
    class Paper { sheet: i32 = ++last; constructor() { last += 100; } } class Line extends Paper { amount: i32 = ++last; }
    class Note { text: string = [""][last]; }`,
    `last = n; const line: Line = { sheet: 7, amount: n }, note: Note = { text: "ab" }; return [line.sheet, line.amount, note.text.length, last];`],
  ["a statement after a switch whose cases may break is run", "", `let paid = 0;
    if (n > 0) { switch (n) { case 1: case 2: if (n < 2) break; throw new Error("no"); default: return 7; } paid = 50; } return paid;`],
  ["a change to a target that ends in `!` is made", `${BOX} let calls = 0; function same(box: Box): Box { calls++; return box; }
    class Till { kept: i32 = 0; get paid(): i32 { return this.kept; } set paid(x: i32) { this.kept = x; } }`,
    `const box = new Box(), till = new Till(), dues = [1, 2, 3, 4]; let at = n; calls = 0;
    box.value! += 100; same(box).value! *= 2; (till.paid!) -= 7; dues[at++]! += 5; till.paid! = till.paid * 2;
    return [box.value, till.kept, calls, at].concat(dues);`],
  ["a statement after an endless loop that breaks is run", "let done = 0; function work(): void { for (;;) { done++; break; } done += 10; }", "work(); return done;"],
  ["a statement after a loop that breaks, continues or returns is run", "",
    "let seen = 0; if (n > 0) { for (let i = 0; ; i++) { if (i == n) break; if (i < 2) continue; return 7; } seen = 1; } return seen;"],
  ["`!` is checked after a break", BOX, "let p: Box | null = new Box(); for (let i = 0; i < 3; i++) if (i == n) { p = null; break; } return ++p!.value;"],
  ["`!` is checked after a continue", BOX, "let p: Box | null = new Box(); for (let i = 0; i < 3; i++) { p!.value++; if (i == n) { p = null; continue; } } return 1;"],
  ["`!` is checked after a loop's step", BOX, "let p: Box | null = new Box(); for (let i = 0; i < n; i++, p = p!.next) p!.value += 5; return 1;"],
  ["a local that is set only later in the statement is checked", BOX, "let p: Box | null = null; p!.value = (p = new Box(), n); return 1;"],
  ["a test says nothing of a value that was assigned since", BOX,
    "let p: Box | null = n ? new Box() : null; if (p && (p = p.next, n > 1)) return p == null ? 5 : 6; return 1;"],
  ["what every way shows not to be null needs no `!`", BOX, `let p: Box | null = null, x: i32;
    while (true) { p = n++ > 1 ? new Box() : null; x = n; if (p) break; }
    for (let q: Box | null = p; q; q = q.next) x += q.value;
    switch (n) { case 3: p = new Box(); break; case 4: p = null; return 0; } return p.value + x;`],
  ["a subclass's fields are set after `super()`", `${PLAN} class Dear extends Plan { percent: i32 = 5; daily: i32 = this.limit / 10; constructor() { super(); } }`,
    "const plan = new Dear(); return [plan.percent, plan.daily];"],
  ["a subclass's parameters are set after `super()`, and first", `${PLAN}
    class Dear extends Plan { twice: i32 = this.percent * 2; @inline constructor(public percent: i32) { super(); this.limit += percent; } }
    class Dearer extends Dear { limit: i32 = this.twice + 1; }`, "const plan = new Dearer(n); return [plan.percent, plan.twice, plan.limit, new Dear(n).limit];"],
  ["a subclass's fields are set in its own order, and only if they have a value", `${PLAN} let count = 0;
    class Dear extends Plan { own: i32 = ++count; percent: i32 = ++count; limit: i32; }`, "const plan = new Dear(); return [plan.own, plan.percent, plan.limit];"],
  ["a callback sees the constant of its block", "const rate = 1;", "if (n) { const rate = 5; return [1, 2].map<i32>((a) => a * rate); } return [rate];"],
  ["a callback within a callback sees it too", "", "const rate = 1; { const rate = 5; return [n].map<i32>((a) => [a].map<i32>((b) => b * rate)[0]); }"],
  ["the condition of a `do` does not see into its body", "", "let more = false, turns = 0; do { let more = turns < n; turns++; } while (more); return turns;"],
  ["an initializer does not see a constructor's names", "let k = 7; class Base { constructor(k: i32) {} } class Sub extends Base { x: i32 = k; }",
    "return new Sub(n).x;"],
  ["`++` and `--` begin a line", "", "let a = 10, b = 20, c = 0\n c -= a\n ++b\n c += b // why\n --a\n return [a, b, c]"],
  ["`!` begins a line", "", "let a = 0, no = n > 1, b = no\n !no && (a = 5) > 0\n return a"],
  ["a function that an expression gives is found before its arguments, and keeps its defaults", `type Fee = (a: i32, b?: i32, c?: i32) => i32;
    function usual(a: i32, b: i32 = 70, c: i32 = 900): i32 { return a + b + c; } let count = 0;
    function tariff(): Fee { count++; [1, 2].some((plan: i32) => plan > 1); return usual; } class Plan { get fee(): Fee { return tariff(); } }`,
    `const steps: Fee[] = [usual], plan = new Plan(); let at = 0; count = 0;
    return [tariff()(n), tariff()(n, 1), steps[at++](at), tariff()(count), plan.fee(count), (n ? tariff() : steps[--at])(at)];`],
  ["`instanceof` sees through an interface or `Object`", `interface Item { price(): i32; } class Taxed {} class Plain implements Item { price(): i32 { return 1; } }
    class Wine extends Taxed implements Item { price(): i32 { return 2; } } class Crate<T> implements Item { price(): i32 { return 3; } }
    class Shelf<T> {} class Rack extends Shelf<i32> implements Item { price(): i32 { return 4; } } class Never<T> {}
    function pick(n: i32): Item { if (n == 1) return new Wine(); if (n == 2) return new Crate<i32>(); if (n == 3) return new Rack(); return new Plain(); }`,
    `const item = pick(n), maybe: Item | null = n ? item : null; let any: Object = [n], at = n; if (n > 1) any = new Crate<string>();
    return [item instanceof Taxed, item instanceof Crate, item instanceof Shelf, item instanceof Never, item instanceof Object, maybe instanceof Taxed,
      maybe instanceof Crate, any instanceof Array, any instanceof Crate, any instanceof Taxed, pick(at++) instanceof Shelf, at == n + 1];`],
  ["`instanceof` is a constant in a generic function if no class is both", `interface Item { price(): i32; } class Pen implements Item { price(): i32 { return 2; } }
    interface Named {} class Rack implements Named { slots: i32 = 7; }
    function size<T>(x: T): i32 { if (x instanceof Array) return x.length; if (x instanceof Rack) return x.slots; return 1; }`,
    "return [size<Item>(new Pen()), size([n, n]), size(new Rack())];"],
  ["an enum counts on from a negative value, and up to the largest", "const enum Low { A = -2, B, C, D } enum Plain { A = -1, B } const enum High { A = 2147483646, B }",
    "return [Low.A, Low.B, Low.C, Low.D, Plain.B, High.B];"],
  ["a comma ends a conditional", "", "let a = 0, b = 0; n ? a++ : a--, b++; return [a, b];"],
  ["a cast to bool is saved as it is tested", "class Flags { on: bool = false; }", `const flags = new Flags(), all: bool[] = [];
    flags.on = bool(n << 8); all.push(bool(n << 9)); return [flags.on, all[0], bool(bool(n * 2) & bool(n))];`],
  ["every result of a small type is cut", "function low(n: i32): u8 { if (n > 0) return u8(n + 255); return 1; }", "return i32(low(n));"],
  ["a setter of `super` is the base's, and only that", `class Base { kept: i32 = 0; get v(): i32 { return this.kept; } set v(x: i32) { this.kept = x; } }
    class Mid extends Base { get v(): i32 { return super.v; } set v(x: i32) { super.v = x + 1; } copy(to: Base): void { to.v = super.v; } }`,
    "const a = new Mid(), b = new Mid(); a.v = n; a.copy(b); return [a.v, b.v];"],
  ["an override may repeat a default", `function usual(): i32 { return 4; } class Base { fee(a: i32 = 1, b: i32 = usual()): i32 { return a + b; } }
    class Sub extends Base { fee(a: i32 = 1, b: i32 = usual()): i32 { return super.fee(a, b) * 2; } }`, "const plan: Base = n ? new Sub() : new Base(); return plan.fee();"],
  ["an assignment to the left of `&&` or `||` is made", "const FEE = 3;",
    "let fee = 0, x = 0, w = 9; if ((fee = FEE) > 0 && n > 1) fee++; const y = (x = 5) && n, z = (w = 0) || n; return [fee, x, w, y, z];"],
  ["a cast of a fraction keeps the low bits", "const HUGE = i32(4294967301.5);", `const x = [2147483648.5, -1.5, 1e19, -3e25][n];
    return \`\${i32(x)} \${u32(x)} \${u8(x)} \${i32(x * 1e300 * 0.0)} \${i32(x * 1e200)} \${HUGE}\`;`],
  ["strings are sorted among nulls", "", `const all: (string | null)[] = ["z", null, "b", "o", null, "a", ""];
    return all.sort().map<string>((each) => (each == null ? "-" : each));`],
  ["a function that is written for a type keeps its defaults", `type Fee = (amount: i32, percent?: i32, name?: string) => string;
    const usual: Fee = (amount: i32, percent: i32 = amount + 7, name: string = "usual"): string => name + percent.toString();
    class Plan { fee: Fee = (amount: i32, percent: i32 = 8, name: string = "plan") => name + percent.toString(); }
    function charge(fee: Fee, n: i32): string { return n > 1 ? fee(n, 2) : fee(n); }`,
    `return charge(usual, n) + charge(new Plan().fee, n) + charge((a: i32, p: i32 = 9, s: string = "f"): string => s + p.toString(), n);`],
  ["a function that is written for a type gets an empty rest", "type Count = (first: i32, ...more: i32[]) => i32; const count: Count = (first: i32, ...more: i32[]): i32 => more.push(first);",
    "return [count(n), count(n), count(n, 1, 2)];"],
  ["an object that is being made may use the fields that it has", `${BOX} class Base { box: Box = new Box(); first: i32 = this.read(); size: i32; name: string;
      constructor(n: i32) { if (n) this.size = n; else this.size = 9;
        switch (n) { case 0: case 1: this.name = "a"; break; default: this.name = "b"; } this.reset(); this.size += this.name.length; } read(): i32 { return this.box.value; } reset(): void {} }
    class Sub extends Base { items: i32[] = [this.size]; last: i32 = this.items[0] + this.read(); me: Base | null = null;
      constructor(n: i32) { super(n); this.me = this; } reset(): void { super.reset(); this.items = [4]; this.first += this.items[0]; } }`,
    "const sub = new Sub(n); return [sub.first, sub.last];"],
  ["a conditional's test says nothing of a value that it goes on to assign", BOX,
    "let p: Box | null = n ? new Box() : null; if (p ? (p = p.next) == null : false) return p ? 5 : 6; return 1;"],
  ["an assignment's value sees what its target assigned", BOX,
    "const all: (Box | null)[] = [null, new Box()]; let p: Box | null = new Box(); all[(p = null) ? 0 : 1] = p; return all[1] ? 1 : 0;"],
  ["an assignment's target does not see what its value assigns", BOX, `const all: (Box | null)[] = [null, null]; let p: Box | null = null;
    all[p ? 0 : 1] = p = new Box(); p.next = p = new Box(); all[(p = new Box()).value - 1] = p = null; return [all[1] ? 1 : 0, p ? 1 : 0];`],
  ["only a call on `super` is the base's", `class Plan { name(): string { return "plan"; } toString(): string { return "plan"; } }
    class Dear extends Plan { name(): string { return "dear"; } toString(): string { return "dear"; } base(): string { return (super.name)(); } }
    class Shop { plan(): Plan { return new Dear(); } get best(): Plan { return new Dear(); } }
    class Branch extends Shop { label(): string { return \`\${super.plan()} \${super.best}\`; } }`, "return new Branch().label() + new Dear().base();"],
  ["a class's own static is assigned, and an inherited one is read", "class Plan { static a: i32 = 1; static b: i32 = 1; } class Dear extends Plan { static a: i32 = 2; } let x = 0;",
    "Dear.a += Dear.b; Plan.b = Dear.a; x = Dear.b; x += Dear.b; return [Plan.a, Dear.a, Dear.b, x];"],
  ["a loop that is compiled again may declare a `var` and a function", `${BOX} function work(n: i32): i32 { let sum = 0;
    for (let p: Box | null = new Box(); p; p = p.next) { var v = p.value; function f(a: i32): i32 { return a + 1; } for (var i: u8 = 0; i32(i) < n; i++) { var w = f(v); sum += w; } }
    { function f(a: i32): i32 { return a * 2; } sum = f(sum); } return sum; }`, "return work(n);"],
  ["a clamped array clamps a negative value", "", "const all = new Uint8ClampedArray(4); all[0] = n - 2; all[1] = -5; all[2] = n * 100; all.fill(-n, 3); return all.join();"],
];

/** What the test is named, declarations, a body, and what the build says. */
const REFUSED = [
  ["a local that a break leaves unset", "", "let x: i32; while (true) { if (n) break; x = 5; } return x;", /used before being assigned/],
  ["a local that a break leaves null", BOX, "let p: Box | null = new Box(); do { if (n) { p = null; break; } } while (false); return p.value;", /not assignable/],
  ["a callback that reads a block's variable", "let rate = 1;", "{ let rate = n; return [1].map<i32>((a) => a * rate); }", /Closures/],
  ["a callback that reads a loop's counter", "let i = 1;", "for (let i = 0; i < n; i++) [1].map<i32>((a) => a * i); return 0;", /Closures/],
  ...["total += a", "total = a", "total++"].map((write) => [`a callback with \`${write}\`, of a block's variable`, "let total = 0;",
    `{ let total = 0; [1].forEach((a) => { ${write}; }); return total; }`, /Closures/]),
  ["a callback that reads a later constant", "const rate = 1;", "const f = (): i32 => rate; const rate = 5; return f();", /declare it earlier/],
  ["a variable of another case", "let x = 1;", "switch (n) { case 0: let x = 5; case 1: x = 6; return x; } return x;", /another case/],
  ["a nested function that is called before it is declared", "function g(): i32 { return 1; }", "const x = g(); function g(): i32 { return 2; } return x;", /declare it earlier/],
  ["a nested function that calls itself", "function g(n: i32): i32 { return 9; }", "function g(n: i32): i32 { return n ? g(n - 1) : 0; } return g(n);", /outside the function/],
  ["a `var` that is used before it is declared", "let x = 1;", "x = 5; var x = 2; return x;", /declare it earlier/],
  ["a `var` that an inlined function uses outside its block", "let x = 1; @inline function f(): i32 { { var x = 2; } return x; }", "return f();", /cannot be seen/],
  ...["stop()", "new Refusal()", 'new Fault("no")', "(new Error(text()))", "text()", "`${text()}`"].map((operand) => [`\`throw ${operand}\``,
    `function text(): string { return "no"; } function stop(): Error { return new Error("no"); }
    class Refusal { constructor() { stop(); } } class Fault extends Error { constructor(why: string) { super(why); stop(); } }`, `throw ${operand};`, /throw new Error/]),
  ["a `throw` of a program's own `RangeError`", "namespace own { export class RangeError {} }", "throw new own.RangeError();", /throw new Error/],
  ...["(n++, fee)(n)", "(n++, Plan).fee(n)", "(n++, new Plan().own)(n)"].map((call) => [`\`${call}\``,
    "function fee(n: i32): i32 { return n; } class Plan { static fee(n: i32): i32 { return n; } own(n: i32): i32 { return n; } }", `return ${call};`, /statement of its own/]),
  ...["const any: Object = \"a\"; return i32(any instanceof String);", "const f = (): i32 => 1; return i32(f instanceof Object);"].map((body) => [`\`${body}\``, "", body, /`instanceof` cannot/]),
  ...["const enum", "enum"].map((kind) => [`a member of an \`${kind}\` beyond the largest i32`, `${kind} Limit { A = 2147483646, B, C }`, "return Limit.C;", /does not fit in an i32/]),
  ["two statements with nothing between them", "", "n -= 1 500; return n;", /Unexpected token/],
  ["a default that an override changes", "class Base { fee(p: i32 = 1): i32 { return p; } } class Sub extends Base { fee(p: i32 = 5): i32 { return p; } }",
    "const plan: Base = new Sub(); return plan.fee();", /another default for `p`/],
  ["a default that is worked out for `super`", `function usual(): i32 { return 1; } class Base { days(x: i32 = usual()): i32 { return 30 + x; } }
    class Sub extends Base { days(x: i32 = usual()): i32 { return x > 1 ? super.days() : 0; } }`, "return new Sub().days(n);", /through `super`/],
  ...["next()", "++last", "1 + (last += 1)"].map((initializer) => [`a literal that leaves out a field, and gives one that is otherwise \`${initializer}\``,
    `let last = 0; function next(): i32 { return ++last; } class Line { id: i32 = ${initializer}; amount: i32 = 0; }`,
    "const line: Line = { id: n }; return line.id;", /give every field/]),
  ["a setter in a literal", "class Order { id: i32; cents: i32; get price(): i32 { return this.cents; } set price(x: i32) { this.cents = x; } }",
    "const order: Order = { id: 77, price: 250 }; return order.price;", /is no field/],
  ["`this` in a static method that is inherited", `class Base { static who(): i32 { return 1; } static ask(): i32 { return this.who(); } }
    class Sub extends Base { static who(): i32 { return 2; } }`, "return Sub.ask();", /write Base/],
  ["an inherited method that an interface cannot find", "interface Fee { fee(): i32; } class Base { fee(): i32 { return 1; } } class Sub extends Base implements Fee {}",
    "const fee: Fee = new Sub(); return fee.fee();", /Base implements Fee/],
  ["a function with no default for what its type lets be left out", "type Fee = (a?: i32) => i32; const fee: Fee = (a: i32): i32 => a;", "return fee();", /give it a default/],
  ["a named function with no such default", "type Fee = (a?: i32) => i32; function flat(a: i32): i32 { return a; } function pay(fee: Fee): i32 { return fee(); }",
    "return pay(flat);", /not assignable/],
  ["a function with no default for what may be null or left out", `${BOX} type Fee = (a?: Box | null) => i32;
    const fee: Fee = (a: Box | null): i32 => (a === null ? 1 : 2);`, "return fee();", /give it a default/],
  ["a named function with no default for what may be null or left out", `${BOX} type Fee = (a?: Box | null) => i32;
    function flat(a: Box | null): i32 { return a === null ? 1 : 2; } function pay(fee: Fee): i32 { return fee(); }`, "return pay(flat);", /not assignable/],
  ["a default before a parameter that is not declared", "type Fee = (a?: i32, b?: i32) => i32; const fee: Fee = (a: i32 = 7): i32 => a;", "return fee();", /later parameters/],
  ["a base's constructor that uses a field that is not yet set", `${BOX} class Base { constructor() { this.start(); } start(): void {} }
    class Sub extends Base { box: Box = new Box(); start(): void { this.box.value = 5; } }`, "return new Sub().box.value;", UNSET],
  ...Object.entries({
    "is set by an initializer": "percent: i32 = 5;",
    "is a parameter": "constructor(public percent: i32 = 5) { super(); }",
    "is set by the constructor": "percent: i32; constructor() { super(); this.percent = 5; }",
  }).map(([how, members]) => [`a base's constructor that reads a number that ${how}`, `class Base { fee: i32 = 0; constructor() { this.fee = this.rate; } get rate(): i32 { return 1; } }
    class Sub extends Base { ${members} get rate(): i32 { return this.percent; } }`, "return new Sub().fee;", UNSET]),
  ["a base's constructor that tests a field that is not yet set", `class Base { constructor() { this.reset(); } reset(): void {} }
    class Sub extends Base { items: i32[] = []; reset(): void { if (this.items) this.items.length = 0; } }`, "return new Sub().items.length;", UNSET],
  ...["this.items ? 10 : 1", "this.items === null ? 10 : 1"].map((test) => [`a base's constructor that works out \`${test}\` of a field that may be null`,
    `class Base { seen: i32 = 0; constructor() { this.reset(); } reset(): void {} }
    class Sub extends Base { items: i32[] | null = []; reset(): void { this.seen += ${test}; } }`, "const sub = new Sub(); sub.reset(); return sub.seen;", UNSET]),
  ["a constructor that calls what tests a field that it sets later, and that may be null", `${BOX} class Plan { fee: i32 = 0; box: Box | null;
    constructor() { this.fee = this.get(); this.box = null; } get(): i32 { return this.box === null ? 1 : 2; } }`, "return new Plan().fee;", UNSET],
  ...Object.entries({
    "reads a later field": "a: i32 = this.box.value;",
    "calls what writes through a later field": "a: i32 = this.pay(); pay(): i32 { return this.go(); } go(): i32 { return this.box.value += 1; }",
    "calls what reads a later field in a default": "a: i32 = this.pay(); pay(box: Box = this.box): i32 { return box.value; }",
    "calls what may not have set a later field": "a: i32 = this.pay(0); pay(n: i32): i32 { if (n) this.box = new Box(); return this.box.value; }",
    "calls a switch that may not have set a later field": `a: i32 = this.pay(0);
      pay(n: i32): i32 { switch (n) { case 0: if (n < 1) break; default: this.box = new Box(); } return this.box.value; }`,
    "sets a field that is then cleared": "a: i32 = this.pay(); b: i32; pay(): i32 { return this.b = 5; }",
    "passes `this` on too early": "a: i32 = Payment.pay(this); static pay(it: Payment): i32 { return it.box.value; }",
  }).map(([what, members]) => [`an initializer that ${what}`, `${BOX} class Payment { ${members} box: Box = new Box(); }`, "return new Payment().a;", UNSET]),
  ...["this.paid += 100", "(this.paid) ^= 1", "this.paid++", "--this.paid", "this.paid! += 1", "this.paid! = 1"].map((write) => [`\`${write}\`, whose setter uses a field that is not yet set,`,
    `${BOX} class Base { constructor() { ${write}; } get paid(): i32 { return 0; } set paid(x: i32) {} }
    class Sub extends Base { box: Box = new Box(); get paid(): i32 { return 0; } set paid(x: i32) { this.box.value += x; } }`, "return new Sub().box.value;", UNSET]),
  ...["if (n) this.box = new Box();", "if (!n) return changetype<Base>(0); this.box = new Box();"].map((body) => [`a use of a field that a base sets only as in \`${body}\``,
    `${BOX} class Base { box!: Box; constructor(n: i32) { ${body} } }
    class Sub extends Base { a: i32 = this.pay(); box: Box = new Box(); pay(): i32 { return this.box.value += 1; } }`, "return new Sub(n).a;", UNSET]),
  ["a constructor that calls what reads a number that it sets later", "class Plan { fee: i32 = 0; rate: i32; constructor() { this.fee = this.get(); this.rate = 5; } get(): i32 { return this.rate; } }",
    "return new Plan().fee;", UNSET],
  ...["Dear.percent = 5", "Dear.percent += n", "Dear.percent++", "--Dear.percent"].map((write) => [`\`${write}\`, of an inherited static,`,
    "class Plan { static percent: i32 = 1; } class Dear extends Plan {}", `${write}; return Plan.percent;`, /Dear inherits `percent`/]),
];

function sourceOf(declarations, body) {
  return `${declarations}\nexport function run(n: i32): string { ${body.replace(/\breturn ([^;]+)(;|$)/g, "return ($1).toString();")} }`;
}

for (const [name, declarations, body] of AGREE) {
  test(name, async () => {
    const source = sourceOf(declarations, body);
    const [program, node] = [await asProgram(source), inNode(source)];
    for (const n of [0, 1, 2, 3]) assert.equal(program("run", n), node("run", n), `with n=${n}`);
  });
}

for (const [name, declarations, body, expected] of REFUSED) {
  test(`${name} does not build`, () => assert.rejects(asProgram(`${declarations}\nexport function run(n: i32): i32 { ${body} }`), expected));
}

test("a field that a literal leaves out has its initializer's value", async () => {
  const program = await asProgram(sourceOf("let last = 4; class Line { id: i32 = ++last; amount: i32 = 0; }", "const line: Line = { amount: n }; return [line.id, line.amount];"));
  assert.equal(program("run", 2), "5,2");
});

test("the message of an `assert` is worked out after its test, even if that holds", async () => {
  const program = await asProgram(`let log = ""; function note(text: string): string { return (log += text); }
    export function run(n: i32): string { log = ""; assert(note("a") && n, note("b")); const kept = assert(n, \`\${n++}\`); return \`\${log} \${kept} \${n}\`; }`);
  assert.deepEqual([program("run", 1), program("run", 0)], ["ab 1 2", TRAP]);
});

test("a message that quotes an element that is not there does not trap an `assert` that holds", async () => {
  const program = await asProgram(`class Book { all: string[] = ["a"]; check(at: i32): void { assert(at < 0, \`\${this.all[at]}\`); } }
    export function run(n: i32): string { const all = [1]; const at = all.indexOf(n); new Book().check(at); assert(at < 0, \`\${all[at]} at \${at}\`); return "new"; }`);
  assert.deepEqual([program("run", 0), program("run", 1)], ["new", TRAP]);
});

test("a message that quotes an element that is not there, in a sum, does not trap an `assert` that holds", async () => {
  const program = await asProgram(`export function run(at: i32): string {
    const all = ["a"]; assert(at < 0, "twice: " + all[at]); assert(at < 0, all[at - 1] + (" and " + \`\${all[at]}\`)); assert(at < 0, all[at]); return "new"; }`);
  assert.deepEqual([program("run", -1), program("run", 0)], ["new", TRAP]);
});

for (const [what, classes] of Object.entries({
  "a class": "class Sub { a: i32 = this.pay(); box: Box = new Box(); pay(): i32 { return this.box.value += 1; } }",
  "a subclass": `class Base { constructor() { this.pay(); } pay(): i32 { return 0; } }
    class Sub extends Base { box: Box = new Box(); pay(): i32 { return this.box.value += 1; } }`,
  "a base": `class Base { a: i32 = this.pay(); box: Box = new Box(); pay(): i32 { return 0; } }
    class Sub extends Base { pay(): i32 { return this.box.value += 1; } }`,
})) {
  test(`a read of an unset reference of ${what} traps, if the build has let it pass`, async (context) => {
    context.mock.method(Construction.prototype, "check", () => {});
    const program = await asProgram(sourceOf(`${BOX} ${classes}`, "return new Sub().box.value;"));
    assert.equal(program("run", 0), TRAP);
  });
}

test("a cast of a fraction to 64 bits keeps the low ones, and one of infinity traps", async () => {
  const program = await asProgram("export function run(x: f64): string { return `${i64(x)} ${u64(x)}`; }");
  for (const x of [0.5, -1.5, 2 ** 63, -(2 ** 63), 2 ** 64, 1e19, -1e19, 1e25, 2 ** 115 + 2 ** 63, 2 ** 116 + 2 ** 64, 1e300]) {
    const whole = BigInt(Math.trunc(x));
    assert.equal(program("run", x), `${BigInt.asIntN(64, whole)} ${BigInt.asUintN(64, whole)}`);
  }
  for (const x of [Infinity, -Infinity]) assert.equal(program("run", x), TRAP);
});

test("text is read as the nearest fraction", async () => {
  const program = await asProgram(`let text = "";
    export function add(code: i32): string { return (text += String.fromCharCode(code)); }
    export function read(): string { const value = parseFloat(text); text = ""; return reinterpret<u64>(value).toString(); }`);
  const mixed = (index) => (BigInt(index + 1) ** 3n * 0x9e37_79b9_7f4a_7c15n) % 10n ** BigInt(1 + (index % 24));
  // Exactly halfway between two fractions, and just beyond.
  const halves = [1n, 3n, 2n ** 53n + 1n, 2n ** 53n + 3n, 2n ** 54n - 1n].flatMap((odd) => [1n, 60n, 1075n].map((places) => [odd * 5n ** places, places]));
  const texts = [
    ...Array.from({ length: 3000 }, (_, index) => `${mixed(index)}e${((index * 37) % 680) - 350}`),
    ...Array.from({ length: 2000 }, (_, index) => String((index * 7919) / ((index % 997) + 1))),
    ...halves.flatMap(([digits, places]) => [`${digits}e-${places}`, `${digits}.${"0".repeat(800)}1e-${places}`]),
    ...["1.7976931348623158e308", "1.7976931348623159e308", "2.2250738585072011e-308", "2e-324", "3e-324", "-0", "-0.0e5", "1e99999999999999999999", "0.00100"],
  ];
  for (const text of texts) {
    for (const letter of text) program("add", letter.charCodeAt(0));
    assert.equal(program("read"), String(new BigUint64Array(new Float64Array([parseFloat(text)]).buffer)[0]), text);
  }
});
