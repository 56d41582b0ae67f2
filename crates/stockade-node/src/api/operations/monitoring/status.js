// Renders the status page. Values reach the document only as text nodes and numeric attributes.
"use strict";

const REFRESH_INTERVAL_MS = 2000;
const PLOT = { left: 76, right: 592, top: 8, bottom: 166 };
const MAX_SAMPLE_GAP_MS = 2000;
const CERTIFICATE_WARNING_MS = 14 * 86400000;
const NOTICE_KINDS = ["sanction", "removal", "flooding"];
const NOTICE_DURATION_MS = 3600000;
let previous = null;
let answeredAtMs = Date.now();

function createElement(tag, text, className = "") {
  return Object.assign(document.createElement(tag), { textContent: text, className });
}

function createParent(tag, children) {
  const parent = document.createElement(tag);
  parent.append(...children);
  return parent;
}

function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.textContent = text;
  return shape;
}

// Keeps the nodes that have not changed, and thereby a selection of their text.
function updateChildren(parent, children) {
  const oldChildren = [...parent.childNodes];
  children.forEach((child, index) => {
    const oldChild = oldChildren[index];
    if (!oldChild) parent.append(child);
    else if (oldChild.cloneNode().isEqualNode(child.cloneNode())) updateChildren(oldChild, [...child.childNodes]);
    else oldChild.replaceWith(child);
  });
  oldChildren.slice(children.length).forEach((child) => child.remove());
}

function replaceContent(id, children) {
  updateChildren(document.getElementById(id), [...createParent("div", children).childNodes]);
}

function formatNumber(value) {
  return Number.isFinite(value) ? value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 }) : "–";
}

// The margin of a chart fits six characters.
function formatTick(value) {
  return value < 100000 ? formatNumber(value) : value.toLocaleString("en", { notation: "compact" });
}

function formatTime(unixMs) {
  return `${new Date(unixMs).toISOString().slice(0, 19).replace("T", " ")} UTC`;
}

function renderVerdict({ state, since_unix_ms, message }) {
  document.body.dataset.state = state;
  const name = state[0].toUpperCase() + state.slice(1);
  document.title = `${name} · ${document.getElementById("title").textContent}`;
  replaceContent("verdict", [createElement("b", name), ` since ${formatTime(since_unix_ms)}: ${message}.`]);
}

// Returns the values of the grid lines, and the function that maps a value to its share of the height.
function createLinearScale(values) {
  const peak = Math.max(4, ...values);
  const magnitude = 10 ** Math.floor(Math.log10(peak / 4));
  const step = magnitude * [1, 1.5, 2, 3, 5, 10].find((factor) => 4 * factor * magnitude >= peak);
  return { ticks: [0, 1, 2, 3, 4].map((index) => index * step), getShare: (value) => value / (4 * step) };
}

// It is logarithmic once a spike would flatten the other values.
function createLatencyScale(values) {
  const median = Math.max(1, values.toSorted((left, right) => left - right)[values.length >> 1] ?? 1);
  if (Math.max(...values) <= 5 * median) return createLinearScale(values);
  const [low, high] = [Math.floor(Math.log10(Math.max(1, Math.min(...values)))), Math.ceil(Math.log10(Math.max(...values)))];
  const ticks = Array.from({ length: high - low + 1 }, (_, index) => 10 ** (low + index));
  return { ticks, getShare: (value) => (Math.log10(Math.max(1, value)) - low) / (high - low) };
}

function drawChart(id, samples, keys, createScale, markTimes) {
  if (samples.length === 0) return;
  const scale = createScale(samples.flatMap((sample) => keys.flatMap((key) => sample[key] ?? [])));
  const endMs = samples.at(-1).unix_ms;
  const spanMs = Math.max(30000, endMs - samples[0].unix_ms);
  const toX = (timeMs) => PLOT.right - ((endMs - timeMs) / spanMs) * (PLOT.right - PLOT.left);
  const toY = (value) => PLOT.bottom - scale.getShare(value) * (PLOT.bottom - PLOT.top);
  const grid = scale.ticks.flatMap((value) => [
    createShape("line", { x1: PLOT.left, x2: PLOT.right, y1: toY(value), y2: toY(value) }),
    createShape("text", { x: PLOT.left - 6, y: toY(value) + 4, "text-anchor": "end" }, formatTick(value)),
  ]);
  const times = ["end", "middle", "start"].map((anchor, index) => {
    const timeMs = endMs - (index * spanMs) / 2;
    const label = formatTime(timeMs).slice(11);
    return createShape("text", { x: toX(timeMs), y: PLOT.bottom + 21, "text-anchor": anchor }, label);
  });
  const lines = keys.map((key, keyIndex) => {
    const isConnected = (sample, earlier) => (earlier?.[key] ?? null) !== null && sample.unix_ms - earlier.unix_ms <= MAX_SAMPLE_GAP_MS;
    const segments = samples.map((sample, index) => sample[key] === null ? ""
      : `${isConnected(sample, samples[index - 1]) ? "L" : "M"}${toX(sample.unix_ms)} ${toY(sample[key])}h0`);
    return createShape("path", { d: segments.join(""), class: ["first", "second", "bad"][keyIndex] });
  });
  const outages = samples.slice(1).flatMap((sample, index) => {
    const x = toX(samples[index].unix_ms);
    const attributes = { x, width: Math.max(0, toX(sample.unix_ms) - x), y: PLOT.top, height: PLOT.bottom - PLOT.top };
    return sample.is_ready ? [] : [createShape("rect", { ...attributes, "shape-rendering": "crispEdges" })];
  });
  const marks = markTimes.filter((timeMs) => timeMs >= endMs - spanMs).map((timeMs) => Math.min(toX(timeMs), PLOT.right))
    .map((x) => createShape("line", { x1: x, x2: x, y1: PLOT.top, y2: PLOT.bottom, class: "mark" }));
  replaceContent(id, [...outages, ...grid, ...marks, ...times, ...lines]);
}

function findEntry(entries, replica) {
  return entries?.find((entry) => entry.replica === replica);
}

function describeVotes(status, replica) {
  if (replica === status.replica) return [status.is_draining ? "draining" : status.role, ""];
  const peer = findEntry(status.peers, replica);
  if (!peer) return ["–", ""];
  if (!peer.is_connected) return ["no link", "bad"];
  if (!status.voters.includes(replica)) return ["missing", "bad"];
  return peer.is_draining ? ["draining", "warning"] : ["arriving", "good"];
}

function describeComplaints(status, replica) {
  const tallies = status.complaints.filter((tally) => tally.accused === replica).map((tally) =>
    `${tally.accusers.length} of ${status.thresholds.complaint} needed: ${tally.reasons.join(", ")} (by ${tally.accusers.join(", ")})`);
  const sanctions = status.sanctions.filter((sanction) => sanction.replica === replica).map((sanction) => `sanctioned for ${sanction.reason}`);
  const violation = findEntry(status.peers, replica)?.has_violated_protocol ? ["violated the protocol here"] : [];
  return [...sanctions, ...tallies, ...violation].join("; ");
}

function createEventItem({ first_unix_ms, last_unix_ms, message }) {
  const durationS = Math.round((last_unix_ms - first_unix_ms) / 1000);
  return createParent("li", [createElement("time", formatTime(first_unix_ms)), `${message}${durationS > 0 ? ` (for ${durationS + 1} s)` : ""}`]);
}

function createMemberRow(status, { replica, state }, elapsedS) {
  const getValue = (list, key, source = status) => findEntry(source?.[list], replica)?.[key];
  const getRate = (list, key) => Math.max(0, getValue(list, key) - getValue(list, key, previous?.status ?? null)) / elapsedS;
  const describeCount = (list, key) => [formatNumber(getValue(list, key)), getRate(list, key) > 0 ? "bad" : ""];
  const receivedPerS = getRate("links", "received_bytes");
  const orderedPerS = replica === status.replica
    ? Math.max(0, status.ordered_bytes - previous?.status.ordered_bytes) / elapsedS : getRate("peers", "ordered_bytes");
  const isAtQuota = getRate("links", "read_pause_count") > 0;
  const quotaPercent = Number.isFinite(receivedPerS) ? `${formatNumber((100 * receivedPerS) / status.peer_bytes_per_s)}%` : "–";
  const isUnreachable = getValue("peers", "is_connected") === false || getValue("peers", "silence_ms") > MAX_SAMPLE_GAP_MS;
  const roles = [replica === status.replica && "this replica", replica === status.leader && "leader"].filter(Boolean);
  const cells = [
    [roles.length ? `${replica} (${roles.join(", ")})` : replica],
    isUnreachable && state === "active" ? ["unreachable", "bad"] : [state, { active: "good", demoted: "warning" }[state] ?? "bad"],
    describeVotes(status, replica),
    [formatNumber(isUnreachable ? null : getValue("peers", "round_trip_ms"))],
    [formatNumber(getValue("peers", "vote_lag_blocks"))],
    [formatNumber(orderedPerS / 1000)],
    [formatNumber(receivedPerS / 1000)],
    isAtQuota ? ["exhausted", "bad"] : [quotaPercent],
    [formatNumber(getRate("links", "sent_bytes") / 1000)],
    describeCount("links", "quota_drop_count"),
    describeCount("peers", "rejected_frame_count"),
    describeCount("peers", "stalled_request_count"),
    describeCount("peers", "hedged_request_count"),
  ];
  return createParent("tr", cells.map((cell) => createElement("td", ...cell)));
}

function renderStatus(status, samples) {
  const nowMs = performance.now();
  const spareVoteCount = status.spare_vote_count;
  const newest = samples.at(-1);
  replaceContent("title", [`${status.group_name}: ${status.follower ? "follower" : `replica ${status.replica}`}`]);
  document.querySelectorAll("#members, section:has(> #latency)").forEach((section) => { section.hidden = Boolean(status.follower); });
  replaceContent("identity", [`Group ${status.group_id} · Stockade ${status.version}`]);
  renderVerdict(status.verdict);
  const notices = [
    ...status.warnings.filter((warning) => !status.verdict.message.includes(warning)).map((warning) => `Also: ${warning}.`),
    (status.certificate_expires_at_ms ?? Infinity) < Date.now() + CERTIFICATE_WARNING_MS
      && `The TLS certificate is valid until ${formatTime(status.certificate_expires_at_ms)}.`,
    ...NOTICE_KINDS.map((kind) => [...new Set(status.events
      .filter((event) => event.kind === kind && newest?.unix_ms - event.last_unix_ms < NOTICE_DURATION_MS).map((event) => event.message))])
      .map((messages) => messages.length > 0 && `In the last hour: ${messages.join("; ")}.`),
  ];
  replaceContent("notices", notices.filter(Boolean).map((notice) => createElement("div", notice)));
  // A replica becomes unready only some seconds after the votes of a quorum have stopped.
  const readiness = !status.is_ready ? [status.problem.cause.replaceAll("_", " "), "bad"]
    : spareVoteCount < 0 ? ["awaits votes", "warning"] : ["ready", "good"];
  const lagBlockCount = Math.max(0, status.group_height - status.height);
  const isLeaderMissing = findEntry(status.peers, status.leader) && !status.voters.includes(status.leader);
  const figures = status.follower ? {
    "This follower": readiness,
    "Upstream": [status.follower.upstream ?? "–"],
    "Blocks behind": status.is_caught_up ? [formatNumber(lagBlockCount), "good"] : [lagBlockCount > 0 ? formatNumber(lagBlockCount) : "unknown", "warning"],
    "Blocks in gaps": [formatNumber(status.missing_retained_block_count), status.missing_retained_block_count > 0 ? "warning" : "good"],
    "Copied/s": [formatNumber(newest?.saved_per_s)],
    "Epoch": [status.epoch],
    "Height": [formatNumber(status.height)],
    "Free disk, GB": [formatNumber(status.disk_free_bytes / 1e9)],
  } : {
    "This replica": readiness,
    "Leader": isLeaderMissing ? [`${status.leader}, no votes`, "bad"] : [status.leader],
    "Spare votes": [spareVoteCount, spareVoteCount <= 0 ? "bad" : spareVoteCount < status.thresholds.member_count - status.thresholds.quorum ? "warning" : "good"],
    "Saved/s": [formatNumber(newest?.saved_per_s)],
    "p99, ms": [formatNumber(newest?.p99_ms)],
    "Epoch / view": [`${status.epoch} / ${status.view}`],
    "Height": [formatNumber(status.height)],
    "Free disk, GB": [formatNumber(status.disk_free_bytes / 1e9)],
  };
  replaceContent("figures", Object.entries(figures).map(([name, value]) =>
    createParent("div", [createElement("dt", name), createElement("dd", ...value)])));
  const markTimes = status.events.filter((event) => event.kind === "leader_change").map((event) => event.first_unix_ms);
  drawChart("latency", samples, ["p50_ms", "p99_ms", "stall_ms"], createLatencyScale, markTimes);
  drawChart("throughput", samples, ["saved_per_s", "busy_per_s"], createLinearScale, markTimes);
  replaceContent("events", status.events.length > 0 ? status.events.toReversed().map(createEventItem) : [createElement("li", "None")]);
  replaceContent("complaints", status.members.map(({ replica }) => [replica, describeComplaints(status, replica)])
    .filter(([, text]) => text).map(([replica, text]) => createElement("li", `Member ${replica}: ${text}`, "warning")));
  replaceContent("rows", status.members.map((member) => createMemberRow(status, member, (nowMs - previous?.timeMs) / 1000)));
  previous = { status, timeMs: nowMs };
}

async function fetchDocument(path) {
  const response = await fetch(path, { cache: "no-store", signal: AbortSignal.timeout(5000) });
  if (!response.ok) throw new Error(`${path} returned status ${response.status}`);
  return response.json();
}

async function refreshPage() {
  try {
    const [status, { samples }] = await Promise.all([fetchDocument("v1/status"), fetchDocument("v1/samples")]);
    renderStatus(status, samples);
    answeredAtMs = Date.now();
  } catch (error) {
    const message = `this replica does not answer (${error.message}), so the values below are outdated`;
    renderVerdict({ state: "unreachable", since_unix_ms: answeredAtMs, message });
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

refreshPage();
