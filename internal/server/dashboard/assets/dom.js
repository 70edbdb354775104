// Building blocks. A string given to any of them becomes text, never markup.

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    // The page's policy forbids style attributes, and allows this.
    if (name === "style") Object.assign(node.style, value);
    else node.setAttribute(name, value);
  }
  node.append(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return node;
}

export const h = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// Replaces an element's content. Nodes are reused, so that a refresh spoils no click, selection or scroll.
export function show(id, ...children) {
  patch(document.getElementById(id), h("div", {}, children));
}

function patch(parent, wanted) {
  const old = [...parent.childNodes];
  const fresh = [...wanted.childNodes];
  fresh.forEach((node, i) => {
    if (!old[i]) parent.append(node);
    else if (old[i].nodeName !== node.nodeName) old[i].replaceWith(node);
    else if (!old[i].isEqualNode(node)) update(old[i], node);
  });
  old.slice(fresh.length).forEach((node) => node.remove());
}

function update(old, node) {
  if (old.nodeType === Node.TEXT_NODE) {
    old.data = node.data;
    return;
  }
  for (const name of old.getAttributeNames()) if (!node.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of node.attributes) {
    if (name === "style") old.style.cssText = value;
    else if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  }
  patch(old, node);
}

export const dim = (...text) => h("span", { class: "dim" }, text);
export const badge = (tone, text, title = "") => h("span", { class: `badge tone-${tone}`, title }, text);
export const notice = (tone, ...text) => h("p", { class: `notice tone-${tone}` }, text);
export const heading = (title, ...note) => h("div", { class: "heading" }, h("h2", {}, title), dim(note));
export const prose = (...text) => h("div", { class: "prose" }, text);

// A user's label, which can neither widen its column nor reverse the text beside it.
export const name = (text) => h("bdi", { class: "name", title: text }, text);

export const linkTo = (place) => "#" + new URLSearchParams(place);
// A table's name and a partition's wrap, since long names often differ only at their ends.
export const tableLink = (table) => h("a", { class: "table-link", href: linkTo({ table }) }, h("bdi", {}, table));

export const partitionName = (text) => h("bdi", { class: "partition" }, text);

export const meter = (part, whole) =>
  svg("svg", { class: "meter" }, svg("rect", { width: `${whole > 0 ? (100 * part) / whole : 0}%`, height: "100%" }));

export const facts = (pairs) =>
  h("dl", {}, Object.entries(pairs).map(([term, value]) => h("div", {}, h("dt", {}, term), h("dd", {}, value))));

// Each column is [title, function of a row, class].
export function grid(rows, columns, ifEmpty) {
  if (rows.length === 0) return h("p", { class: "dim" }, ifEmpty);
  return h("div", { class: "scroll" }, h("table", {},
    h("thead", {}, h("tr", {}, columns.map(([title, , kind = ""]) => h("th", { class: kind }, title)))),
    h("tbody", {}, rows.map((row) => h("tr", {}, columns.map(([title, of, kind = ""]) => h("td", { class: kind, "data-title": title }, of(row))))))));
}
