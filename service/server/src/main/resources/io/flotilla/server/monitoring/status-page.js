// Polls the admin API and renders the page. It only sends GET requests.

import { createElement, createNote, createTable, formatBytes, formatCount, formatDuration, groupSorted } from "./elements.js";
import { drawLatencyChart } from "./latency-chart.js";
import { createClients, createDisks, createLags, createProblems } from "./usage-tables.js";

const POLL_INTERVAL_MS = 1000;
/** For the resources that all nodes, or all coordinators, have to compute. */
const SURVEY_INTERVAL_MS = 5000;
const REQUEST_TIMEOUT_MS = 10_000;
const HISTORY_MS = 600_000;
/** An append counts in the second of its proposal, so recent seconds still change. */
const REFRESHED_HISTORY_MS = 10_000;
const OPERATION_COUNT = 4;
const COMPACT_NODE_COUNT = 40;
const CATALOG_ID = 0;
const FINISHED_STATES = ["succeeded", "failed", "cancelled"];

const model = {
  status: null,
  operations: null,
  activity: { now_ms: Date.now(), answering_node_count: 0, latency: [], groups: [], moves: [], disks: [] },
  errorsByResource: new Map(),
  selectedGroupId: null,
};

function setChildren(id, children) {
  document.getElementById(id).replaceChildren(...children);
}

function listGroups() {
  return [{ id: CATALOG_ID, outgoing_voters: [], ...model.status.catalog }, ...model.status.groups];
}

function listActiveNodes() {
  return model.status.nodes.filter((node) => node.state !== "retired");
}

function findGroupActivity(groupId) {
  return model.activity.groups.find((group) => group.id === groupId);
}

function sumField(items, field) {
  return items.reduce((sum, item) => sum + item[field], 0);
}

function formatGroupName(groupId) {
  return groupId === CATALOG_ID ? "catalog" : `group ${groupId}`;
}

function renderHeader() {
  const { status, activity } = model;
  const [label, severity] = model.errorsByResource.has("status") ? ["No status", "bad"]
    : status.stale ? ["No catalog quorum", "bad"]
    : status.healthy ? ["Healthy", "good"] : ["Unhealthy", "bad"];
  Object.assign(document.getElementById("health"), { textContent: label, className: `badge ${severity}` });
  if (status === null) {
    return;
  }
  const nodes = listActiveNodes();
  const point = activity.latency.findLast(({ time_ms }) => time_ms > activity.now_ms - 4000);
  const allLeadersAnswered = status.groups.every((group) => findGroupActivity(group.id));
  // Only leaders measure appends, so nothing counts those that wait for one.
  const latencyKnown = status.groups.every((group) => group.partition_count === 0 || findGroupActivity(group.id));
  const figures = [
    ["nodes running", `${nodes.filter((node) => node.running ?? node.state !== "down").length} of ${nodes.length}`],
    ["groups", formatCount(status.groups.length)],
    ["partitions", formatCount(sumField(status.groups, "partition_count"))],
    ["stored", allLeadersAnswered ? formatBytes(sumField(activity.groups, "stored_bytes")) : "unknown"],
    ["appends/s", formatCount(point?.append_count ?? 0)],
    ["append p99", !latencyKnown ? "unknown" : point ? formatDuration(point.p99_ms) : "none"],
  ];
  setChildren("summary", figures.map(([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value))));
}

function renderWarnings() {
  const warnings = [...new Set(model.errorsByResource.values())];
  if (model.status !== null) {
    const leaderless = listGroups().filter((group) => group.leader === null);
    if (leaderless.length > 0) {
      warnings.push(`No leader: ${leaderless.map((group) => formatGroupName(group.id)).join(", ")}`);
    }
    const unusualNodes = listActiveNodes().filter((node) => node.state !== "up");
    for (const [state, nodes] of groupSorted(unusualNodes, (node) => node.state)) {
      warnings.push(`Nodes in state ${state}: ${nodes.map((node) => node.id).join(", ")}`);
    }
  }
  setChildren("warnings", warnings.map((text) => createElement("li", {}, text)));
}

function createOperation(operation) {
  const details = [
    `${formatCount(operation.partitions_moved)} of ${formatCount(operation.partition_count)} partitions moved` +
      (operation.handoff_ms === null ? "" : ` in ${formatDuration(operation.handoff_ms)}`),
    `${formatBytes(operation.bytes_copied)} of ${formatBytes(operation.bytes_total)} copied`,
    formatDuration(operation.duration_ms),
  ];
  const progress = operation.state === "succeeded" ? 1
    : operation.bytes_total > 0 ? operation.bytes_copied / operation.bytes_total
    : operation.partitions_moved / Math.max(1, operation.partition_count);
  return createElement("article", { class: `operation ${operation.state}` },
    createElement("h3", { title: operation.description }, `#${operation.operation_id} ${operation.description}`),
    createElement("span", { class: "state" }, operation.state),
    createElement("progress", { value: progress }),
    createNote(details.join(" · ")),
    ...(operation.blocked_reason ? [createElement("p", { class: "reason" }, operation.blocked_reason)] : []));
}

function renderOperations() {
  if (model.operations === null) {
    setChildren("operations", [createNote("Waiting for the catalog.")]);
    return;
  }
  const isFinished = (operation) => FINISHED_STATES.includes(operation.state);
  const unfinished = model.operations.filter((operation) => !isFinished(operation));
  const finished = model.operations.filter(isFinished).reverse();
  const shown = [...unfinished, ...finished.slice(0, Math.max(0, OPERATION_COUNT - unfinished.length))];
  setChildren("operations", shown.length > 0 ? shown.map(createOperation) : [createNote("None so far.")]);
}

function renderMoves() {
  const { groups, moves } = model.activity;
  const moveCount = sumField(groups, "incoming_partition_count");
  if (moveCount === 0) {
    setChildren("moves", [createNote("None.")]);
    return;
  }
  setChildren("moves", [
    createNote(`Copying history: ${formatCount(moveCount)}` +
      (moves.length < moveCount ? `. These ${moves.length} have the most left.` : "")),
    createTable(["Partition", "Groups", "History", "Left"],
      moves.map((move) => [
        createElement("span", { class: "partition", title: move.partition }, move.partition),
        `${move.source_group} → ${move.destination_group}`,
        createElement("progress", { value: 1 - move.bytes_remaining / Math.max(1, move.bytes_total) }),
        formatBytes(move.bytes_remaining),
      ])),
  ]);
}

function getRole(group, nodeId) {
  if (group.leader === nodeId) {
    return "leader";
  }
  if (group.voters.includes(nodeId)) {
    return group.leader === null ? "leaderless" : "voter";
  }
  if (group.outgoing_voters.includes(nodeId)) {
    return "outgoing";
  }
  return group.learners.includes(nodeId) ? "learner" : null;
}

function describeGroup(group) {
  const activity = findGroupActivity(group.id);
  return [
    `${formatGroupName(group.id)}: leader ${group.leader ?? "none"}`,
    `term ${group.term}`,
    `voters ${group.voters.join(", ")}`,
    group.learners.length > 0 && `learners ${group.learners.join(", ")}`,
    group.id !== CATALOG_ID && `${formatCount(group.partition_count)} partitions`,
    activity && `${formatBytes(activity.stored_bytes)} · ${formatCount(activity.appends_per_second)} appends/s`,
  ].filter(Boolean).join(" · ");
}

function createReplica(group, role) {
  const replica = createElement("button",
    { class: `replica ${role}`, "data-group": group.id, title: describeGroup(group) },
    group.id === CATALOG_ID ? "C" : group.id);
  replica.classList.toggle("receiving", findGroupActivity(group.id)?.incoming_partition_count > 0);
  replica.classList.toggle("dimmed", model.selectedGroupId !== null && model.selectedGroupId !== group.id);
  return replica;
}

function createNode(node, groups) {
  const replicas = groups.flatMap((group) => {
    const role = getRole(group, node.id);
    return role === null ? [] : [createReplica(group, role)];
  });
  return createElement("div", { class: `node ${node.state}`, "data-node": node.id },
    createElement("span", { class: "node-id", title: `node ${node.id} · ${node.admin_address}` }, `n${node.id}`),
    ...replicas,
    ...(node.state === "up" ? [] : [createElement("span", { class: "state" }, node.state)]));
}

/** What the placement shows. It is rebuilt only when this changes, which keeps tooltips and focus. */
let placementKey = "";

function renderPlacement() {
  const groups = listGroups();
  const selected = groups.find((group) => group.id === model.selectedGroupId);
  model.selectedGroupId = selected?.id ?? null;
  setChildren("selection", [selected ? describeGroup(selected) : "Select a replica to highlight its group."]);
  const receivingIds = groups.map((group) => findGroupActivity(group.id)?.incoming_partition_count > 0);
  const key = JSON.stringify([model.status.nodes, groups, receivingIds, model.selectedGroupId]);
  if (key === placementKey) {
    return;
  }
  placementKey = key;
  document.getElementById("placement").classList.toggle("compact", listActiveNodes().length >= COMPACT_NODE_COUNT);
  const createHost = ([host, nodes]) =>
    createElement("div", { class: "host" },
      createElement("h4", { title: host }, host), ...nodes.map((node) => createNode(node, groups)));
  setChildren("placement", groupSorted(listActiveNodes(), (node) => node.zone).map(([zone, nodes]) =>
    createElement("div", { class: "zone" },
      ...(zone === "" ? [] : [createElement("h3", {}, `Zone ${zone}`)]),
      createElement("div", { class: "hosts" }, ...groupSorted(nodes, (node) => node.host).map(createHost)))));
}

function renderPage() {
  renderWarnings();
  if (model.status !== null || model.errorsByResource.has("status")) {
    renderHeader();
  }
  if (model.status !== null) {
    renderPlacement();
  }
  renderOperations();
  renderMoves();
  setChildren("disks", createDisks(model.activity.disks));
  const { latency, now_ms: nowMs } = model.activity;
  drawLatencyChart(document.getElementById("latency"), latency, model.operations ?? [], nowMs);
}

function fetchResource(path) {
  return fetch(`v1/${path}`, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
}

function sleepMs(durationMs) {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

/** Fills the element with the resource's name. If the node does not answer, its last state stays. */
async function pollSection(resource, createChildren) {
  for (;;) {
    try {
      const response = await fetchResource(resource);
      const body = await response.json();
      setChildren(resource, response.ok ? createChildren(body) : [createNote(body.message)]);
      model.errorsByResource.delete(resource);
    } catch (error) {
      model.errorsByResource.set(resource, `The ${resource} are outdated or missing (${error.message}).`);
    }
    renderWarnings();
    await sleepMs(SURVEY_INTERVAL_MS);
  }
}

/** Each resource has its own loop, because operations time out while the catalog has no quorum. */
async function pollResource(resource, getQuery, applyResponse) {
  for (;;) {
    try {
      const response = await fetchResource(resource + getQuery());
      const body = await response.json();
      if (response.ok) {
        applyResponse(body);
        model.errorsByResource.delete(resource);
      } else {
        model.errorsByResource.set(resource, body.message);
      }
    } catch (error) {
      model.errorsByResource.set(resource, `${location.host} does not answer (${error.message}). This is its last state.`);
    }
    renderPage();
    await sleepMs(POLL_INTERVAL_MS);
  }
}

let sinceMs = 0;

function applyActivity(activity) {
  const older = model.activity.latency.filter(
    (point) => point.time_ms < sinceMs && point.time_ms > activity.now_ms - HISTORY_MS);
  const complete = activity.latency.filter((point) => point.time_ms + 1000 <= activity.now_ms);
  model.activity = { ...activity, latency: [...older, ...complete] };
  sinceMs = Math.floor((activity.now_ms - REFRESHED_HISTORY_MS) / 1000) * 1000;
}

document.getElementById("placement").addEventListener("click", (event) => {
  const groupId = Number(event.target.dataset.group ?? NaN);
  model.selectedGroupId = groupId === model.selectedGroupId ? null : groupId;
  renderPlacement();
});
pollResource("status", () => "", (status) => (model.status = status));
pollResource("operations", () => "", (list) => (model.operations = list.operations));
pollResource("activity", () => `?since_ms=${sinceMs}`, applyActivity);
pollSection("problems", (list) => createProblems(list.problems));
pollSection("consumers", createLags);
pollSection("clients", createClients);
