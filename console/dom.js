// Making and updating elements. Text from the cluster only ever becomes text nodes, never markup.

const SVG_TAGS = new Set(["svg", "path"]);

/** `element("b", { class: "bad", onclick }, "text")`. Children that are false or null are left out. */
export function element(tag, { onclick, style, ...attributes } = {}, ...children) {
  const made = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  // The page's content security policy forbids the style attribute, and allows this.
  if (style) made.style.cssText = style;
  made.onclick = onclick ?? null;
  made.append(...present(children));
  return made;
}

/** Changes `parent` to hold these. Elements are kept, so that focus, scrolling and clicks survive. */
export function render(parent, ...children) {
  const wanted = present(children).map((child) => (child instanceof Node ? child : new Text(child)));
  wanted.forEach((child, place) => {
    const old = parent.childNodes[place];
    if (!old) parent.append(child);
    else if (old.nodeName !== child.nodeName) old.replaceWith(child);
    else if (old instanceof Text) old.data === child.data || (old.data = child.data);
    else update(old, child);
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

function update(old, fresh) {
  for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) {
    if (name === "style") old.style.cssText = value;
    else old.setAttribute(name, value);
  }
  old.onclick = fresh.onclick;
  render(old, ...fresh.childNodes);
}

function present(children) {
  return children.flat(Infinity).filter((child) => child !== false && child != null);
}

export const find = (selector) => document.querySelector(selector);
export const empty = (text) => element("p", { class: "empty" }, text);
export const grouped = (number) => number.toLocaleString("en-US", { maximumFractionDigits: 0 });
export const plural = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;

export function duration(milliseconds) {
  if (milliseconds >= 1000) return `${(milliseconds / 1000).toFixed(1)} s`;
  return `${milliseconds.toFixed(milliseconds < 1 ? 2 : milliseconds < 10 ? 1 : 0)} ms`;
}
