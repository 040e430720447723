// @ts-check
// Tables with a row of headings.

import { element } from "./dom.js";

/**
 * @template Row
 * @typedef {[heading: string, cell: (row: Row) => unknown, look?: string]} Column
 */

/**
 * @template Row
 * @param {Row[]} rows
 * @param {Column<Row>[]} columns
 * @returns {Element}
 */
export function table(rows, columns) {
  const headings = columns.map(([heading, , look = ""]) => element("th", { class: look }, heading));
  const lines = rows.map((row) => columns.map(([, cell, look = ""]) => element("td", { class: look }, cell(row))));
  const [head, ...body] = [headings, ...lines].map((cells) => element("tr", {}, cells));
  return element("table", { class: "listing" }, element("thead", {}, head), element("tbody", {}, body));
}
