// The contents of the sections on problems, disks, consumer groups and clients.

import { createElement, createNote, createTable, formatBytes, formatCount } from "./elements.js";

const ROW_COUNT = 5;
const PROBLEM_COUNT = 3;

function createName(text) {
  return createElement("span", { class: "partition", title: text }, text);
}

function createRanking(headings, rows, emptyText) {
  return rows.length === 0 ? [createNote(emptyText)] : [createTable(headings, rows.slice(0, ROW_COUNT))];
}

export function createProblems(problems) {
  const items = problems.slice(0, PROBLEM_COUNT).map((problem) =>
    createElement("li", {},
      createElement("p", {}, problem.cause +
        (problem.partition_count > 0 ? ` (partitions affected: ${formatCount(problem.partition_count)})` : "")),
      createElement("code", {}, problem.next_command)));
  const omittedCount = problems.length - items.length;
  return omittedCount === 0 ? items
    : [...items, createElement("li", {}, `${omittedCount} more: `, createElement("code", {}, "flotilla status --problems"))];
}

export function createDisks(disks) {
  const getUsedFraction = (disk) => 1 - disk.free_bytes / Math.max(1, disk.total_bytes);
  const rows = [...disks].sort((a, b) => getUsedFraction(b) - getUsedFraction(a)).map((disk) => [
    `n${disk.node}`,
    createElement("progress", { value: getUsedFraction(disk) }),
    `${Math.round(100 * getUsedFraction(disk))}%`,
    formatBytes(disk.free_bytes),
  ]);
  return createRanking(["Node", "Used", "", "Free"], rows, "No node has reported its disk.");
}

export function createLags({ lags, complete }) {
  const rows = lags.map(({ group, topic, lag }) =>
    [createName(group), createName(topic), lag === null ? "unknown" : formatCount(lag)]);
  return complete ? createRanking(["Group", "Topic", "Lag"], rows, "No group has committed an offset.")
    : [...createRanking(["Group", "Topic", "Lag"], rows, ""), createNote("Some groups are missing.")];
}

export function createClients({ clients }) {
  const rows = clients.map(({ client, produced_bytes_per_second, fetched_bytes_per_second }) => [
    createName([client.user, client.client_id, client.address].filter(Boolean).join(" · ")),
    `${formatBytes(produced_bytes_per_second)}/s`,
    `${formatBytes(fetched_bytes_per_second)}/s`,
  ]);
  return createRanking(["Client", "Produced", "Fetched"], rows, "No client is connected.");
}
