// Append latency per second on a logarithmic axis, with a band for each operation.

import { createSvgElement, formatCount, formatDuration } from "./elements.js";

const MARGIN = { top: 18, right: 10, bottom: 20, left: 52 };
const MIN_WINDOW_MS = 30_000;
const TICK_INTERVALS_MS = [5000, 10_000, 30_000, 60_000, 120_000, 300_000];
const MIN_TICK_DISTANCE = 90;
const LABEL_CHARACTER_WIDTH = 7;

/** `points` are consecutive seconds, oldest first, except for those without appends. */
export function drawLatencyChart(svg, points, operations, nowMs) {
  const { width, height } = svg.getBoundingClientRect();
  const area = { left: MARGIN.left, right: width - MARGIN.right, top: MARGIN.top, bottom: height - MARGIN.bottom };
  const startMs = Math.min(points[0]?.time_ms ?? nowMs, nowMs - MIN_WINDOW_MS);
  const minExponent = Math.floor(Math.log10(Math.min(1, ...points.map((point) => point.p50_ms))));
  const maxExponent = Math.ceil(Math.log10(Math.max(10, ...points.map((point) => point.p99_ms))));
  const axes = {
    ...area, startMs, nowMs, minExponent, maxExponent,
    getX: (timeMs) => area.left + ((area.right - area.left) * (timeMs - startMs)) / (nowMs - startMs),
    getY: (latencyMs) =>
      area.bottom - ((area.bottom - area.top) * (Math.log10(latencyMs) - minExponent)) / (maxExponent - minExponent),
  };
  svg.replaceChildren(
    ...createGrid(axes),
    ...createOperationBands(axes, operations),
    createLine(axes, points, "p50"),
    createLine(axes, points, "p99"),
    ...points.map((point) => createTooltip(axes, point)),
  );
  if (points.length === 0) {
    svg.append(createSvgElement("text", { x: width / 2, y: height / 2, "text-anchor": "middle" }, "No recent appends"));
  }
}

function createGrid(axes) {
  const elements = [];
  const decadeCount = axes.maxExponent - axes.minExponent;
  const latenciesMs = Array.from({ length: decadeCount }, (_, index) => 10 ** (axes.minExponent + index))
    .flatMap((decadeMs) => (decadeCount > 3 ? [1] : [1, 2, 5]).map((factor) => factor * decadeMs));
  for (const latencyMs of [...latenciesMs, 10 ** axes.maxExponent]) {
    const y = axes.getY(latencyMs);
    elements.push(
      createSvgElement("line", { class: "grid", x1: axes.left, x2: axes.right, y1: y, y2: y }),
      createSvgElement("text", { x: axes.left - 6, y: y + 4, "text-anchor": "end" }, formatDuration(latencyMs)),
    );
  }
  const intervalMs =
    TICK_INTERVALS_MS.find((size) => axes.getX(axes.startMs + size) - axes.left >= MIN_TICK_DISTANCE) ??
    TICK_INTERVALS_MS.at(-1);
  for (let timeMs = Math.ceil(axes.startMs / intervalMs) * intervalMs; timeMs < axes.nowMs; timeMs += intervalMs) {
    const x = axes.getX(timeMs);
    if (x < axes.right - MIN_TICK_DISTANCE / 4) {
      elements.push(createSvgElement("text", { x, y: axes.bottom + 15, "text-anchor": "middle" }, formatTime(timeMs)));
    }
  }
  return elements;
}

/** Newest first, so that of two labels that would overlap the older one is shortened or left out. */
function createOperationBands(axes, operations) {
  let labelLimit = axes.right;
  return operations
    .filter((operation) => operation.submitted_at_ms + operation.duration_ms >= axes.startMs)
    .reverse()
    .map((operation) => {
      const x = axes.getX(Math.max(axes.startMs, operation.submitted_at_ms));
      const endX = axes.getX(Math.min(axes.nowMs, operation.submitted_at_ms + operation.duration_ms));
      const label = `#${operation.operation_id} ${operation.description}`.slice(0, 48);
      const band = createSvgElement("g", { class: "operation-band" },
        createSvgElement("title", {}, label),
        createSvgElement("rect", { x, y: axes.top, width: Math.max(2, endX - x), height: axes.bottom - axes.top }));
      for (const text of [label, label.split(" ", 2).join(" ")]) {
        const textWidth = text.length * LABEL_CHARACTER_WIDTH;
        const textX = Math.min(x, axes.right - textWidth);
        if (textX + textWidth <= labelLimit) {
          band.append(createSvgElement("text", { x: textX, y: axes.top - 5 }, text));
          labelLimit = textX;
          break;
        }
      }
      return band;
    });
}

/** A second without appends interrupts the line. "h0" makes an isolated second a dot. */
function createLine(axes, points, quantile) {
  const segments = points.map((point, index) => {
    const command = points[index - 1]?.time_ms === point.time_ms - 1000 ? "L" : "M";
    return `${command}${axes.getX(point.time_ms + 500).toFixed(1)},${axes.getY(point[`${quantile}_ms`]).toFixed(1)}h0`;
  });
  return createSvgElement("path", { class: quantile, d: segments.join("") });
}

function createTooltip(axes, point) {
  const x = axes.getX(point.time_ms);
  const text = `${formatTime(point.time_ms)}: ${formatCount(point.append_count)} appends, ` +
    `p50 ${formatDuration(point.p50_ms)}, p99 ${formatDuration(point.p99_ms)}`;
  return createSvgElement("rect",
    { class: "tooltip", x, y: axes.top, width: axes.getX(point.time_ms + 1000) - x, height: axes.bottom - axes.top },
    createSvgElement("title", {}, text));
}

function formatTime(timeMs) {
  return new Date(timeMs).toLocaleTimeString("en-GB");
}
