// Writes lib/case-tables.js from the Unicode of the Node.js that runs it.

import { writeFileSync } from "node:fs";

/** How far a letter's other case lies from it. The library has its own table of those that become several letters. */
function shift(letter, other) {
  return [...other].length === 1 ? other.codePointAt(0) - letter.codePointAt(0) : 0;
}

const PROPERTIES = {
  LOWER: (letter) => shift(letter, letter.toLowerCase()),
  UPPER: (letter) => shift(letter, letter.toUpperCase()),
  CASED: (letter) => Number(/\p{Cased}/u.test(letter)),
  IGNORABLE: (letter) => Number(/\p{Case_Ignorable}/u.test(letter)),
};

function rowsOf(valueOf) {
  const rows = [];
  for (let code = 0; code <= 0x10ffff; code++) {
    const value = valueOf(String.fromCodePoint(code));
    if (value === 0) continue;
    const row = rows.at(-1);
    const step = row && code - row.last;
    if (row?.value === value && (row.first === row.last ? step <= 2 : step === row.step)) Object.assign(row, { last: code, step });
    else rows.push({ first: code, last: code, step: 1, value });
  }
  return rows.map(({ first, last, step, value }) => `${first},${last},${step},${value},`);
}

const tables = Object.entries(PROPERTIES).map(([name, valueOf]) => {
  const lines = rowsOf(valueOf).join(" ").match(/\S.{0,130}(?= |$)/g);
  return `  ${name}: [\n    ${lines.join("\n    ")}\n  ],\n`;
});
writeFileSync(new URL("../lib/case-tables.js", import.meta.url), `// Written by tools/case-tables.js. A row is a first code point, a last, the step between them, and their value.

export const UNICODE = "${process.versions.unicode}";

export const TABLES = {
${tables.join("")}};
`);
