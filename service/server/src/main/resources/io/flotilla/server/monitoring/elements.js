// Element construction and number formats. Strings only ever become text nodes or attribute
// values, never markup, because topic, host and zone names are users' text.

function fillElement(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(element, attributes, children);
}

export function createNote(text) {
  return createElement("p", { class: "note" }, text);
}

export function createTable(headings, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {}, createRow("th", headings), ...rows.map((cells) => createRow("td", cells)));
}

export function formatCount(count) {
  return Math.round(count).toLocaleString("en-US");
}

export function formatBytes(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const exponent = Math.floor(Math.log10(Math.max(1, byteCount)) / 3);
  return `${Number((byteCount / 1000 ** exponent).toPrecision(3))} ${units[exponent]}`;
}

export function formatDuration(durationMs) {
  const [unitMs, unit] =
    [[3_600_000, "h"], [60_000, "min"], [1000, "s"]].find(([size]) => durationMs >= size) ?? [1, "ms"];
  return `${Number((durationMs / unitMs).toPrecision(3))} ${unit}`;
}

/** Returns a sorted list of [key, items]. Numbers within keys sort by value. */
export function groupSorted(items, getKey) {
  const groups = new Map(items.map((item) => [getKey(item), []]));
  items.forEach((item) => groups.get(getKey(item)).push(item));
  return [...groups].sort(([a], [b]) => a.localeCompare(b, "en", { numeric: true }));
}
