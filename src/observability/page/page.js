// Fills the page from its data, and polls for more when it is served. Strings are only ever assigned as text.
const WORST_NODE_COUNT = 5;
const ZOOMED_NODE_COUNT = 50;
const MAX_LISTED_NAME_COUNT = 20;
/** A refresh that takes longer marks the figures as old. */
const REFRESH_TIMEOUT_MS = 6000;

let data = JSON.parse(getElement("data").textContent);
let zoomedIndex = null;

function createElement(tag, ...children) {
  const element = document.createElement(tag);
  element.append(...children);
  return element;
}

function createLegendEntry(color, text) {
  const swatch = createElement("i");
  swatch.style.background = color;
  return createElement("span", swatch, text);
}

const createRow = (tag, texts) => createElement("tr", ...texts.map(text => createElement(tag, text)));

function formatDate(seconds, timeStyle = "long") {
  return new Date(1000 * seconds).toLocaleString("en-GB", {dateStyle: "medium", timeStyle});
}

function formatNames(names) {
  const moreCount = names.length - MAX_LISTED_NAME_COUNT;
  return names.slice(0, MAX_LISTED_NAME_COUNT).join(", ") + (moreCount > 0 ? ` and ${moreCount} more` : "");
}

function renderHeader() {
  const isOutdated = data.state === "unreachable";
  document.title = `Nudge: ${data.state} at step ${data.committed_step}`;
  document.body.classList.toggle("outdated", isOutdated);
  getElement("state").textContent = data.state;
  getElement("state").className = `badge ${data.state}`;
  getElement("simulated").hidden = !data.is_simulated;
  getElement("save").hidden = !data.refresh_interval_s;
  const datePrefix = isOutdated ? "Old figures, from" : data.refresh_interval_s ? "Updated" : "Snapshot of";
  getElement("date").textContent = data.snapshot_date_s ? `${datePrefix} ${formatDate(data.snapshot_date_s)}` : "";
  const isSilent = data.node_count === 0 && data.end_date_s;
  const reason = [
    data.reason,
    data.missing_names.length > 0 && `Lost nodes: ${formatNames(data.missing_names)}`,
    data.silent_names.length > 0 && `Nodes that do not answer: ${formatNames(data.silent_names)}`,
    isSilent && `The lost time and the charts are old figures, from ${formatDate(data.end_date_s)}.`,
    data.waiting_tasks,
  ].filter(Boolean).join("\n");
  if (getElement("reason").textContent !== reason) getElement("reason").textContent = reason;
  getElement("reason").hidden = !reason;
  getElement("warnings").replaceChildren(...data.warnings.map(warning => createElement("li", warning)));
}

function describeEnd() {
  if (["finished", "stopped", "failed"].includes(data.state)) {
    return ["Ended", data.end_date_s ? formatDate(data.end_date_s, "short") : "–"];
  }
  const rate = data.forecast_steps_per_hour;
  if (rate === 0 || !["running", "degraded"].includes(data.state)) return ["Expected end", "unknown"];
  const remainingSeconds = 3600 * (data.final_step - data.committed_step) / rate;
  return ["Expected end", formatDate(data.snapshot_date_s + remainingSeconds, "short")];
}

function renderSummary() {
  const {report, node_count: nodeCount, expected_node_count: expectedCount} = data;
  const hasCommits = report.steps_committed > 0;
  const rate = hasCommits ? formatCount(report.steps_per_hour) : "–";
  const formatMeasured = count => expectedCount > 0 ? formatCount(count) : "–";
  const ageSeconds = data.copies_verified_within_s;
  const verification = ageSeconds === null ? "unverified" : `verified within ${Math.ceil(ageSeconds / 60)} min`;
  const entries = [
    [`Committed step, of ${formatCount(data.final_step)}`, formatCount(data.committed_step)],
    ["Computed step", formatCount(data.computed_step)],
    data.state === "paused" ? [`Steps per hour (mean ${rate})`, "0"] : ["Steps per hour, mean", rate],
    describeEnd(),
    ["Lost time", hasCommits ? formatPercent(report.lost_fraction) : "–"],
    [`Steals: patches moved (${formatMeasured(report.migrated_bytes / 1e6)} MB)`, formatMeasured(report.migrations)],
    ["Steals: tasks lent", formatMeasured(report.tasks_lent)],
    [`Fewest copies of a step, ${verification}`, data.min_copies ?? "unknown"],
    ["Nodes", formatMeasured(nodeCount) + (nodeCount < expectedCount ? ` of ${formatCount(expectedCount)}` : "")],
  ];
  getElement("summary").replaceChildren(
      ...entries.map(([label, value]) => createElement("div", createElement("dt", label), createElement("dd", value))));
  getElement("cause-section").hidden = !hasCommits;
  getElement("causes").replaceChildren(
      createRow("th", ["cause", "share", "meaning", "action"]),
      ...listCauseRows(data.lost_time, nodeCount >= expectedCount).map(texts => createRow("td", texts)));
}

function renderEvents() {
  const namesByPrefix = new Map();
  const pauses = data.pause_events.map(
      ({time_s, reason}) => ({time_s, kind: reason ? "paused:" : "continued", name: reason}));
  const events = [...data.events, ...pauses].sort((left, right) => left.time_s - right.time_s);
  for (const {time_s: time, kind, name} of events) {
    const date = data.end_date_s ? `${formatDate(data.end_date_s - data.elapsed_s + time)}, ` : "";
    const prefix = `${date}at ${formatTime(time, {begin_s: 0, end_s: data.elapsed_s})}: ${kind}`;
    namesByPrefix.set(prefix, [...namesByPrefix.get(prefix) ?? [], name]);
  }
  getElement("event-section").hidden = events.length === 0;
  getElement("events").replaceChildren(
      ...[...namesByPrefix].reverse().map(([prefix, names]) => createElement("li", `${prefix} ${formatNames(names)}`)));
}

function renderWorstNodes(nodes) {
  getElement("worst-nodes").replaceChildren(
      createRow("th", ["node", "all", ...CAUSES.map(cause => cause.label)]),
      ...nodes.filter(node => node.mean).slice(0, WORST_NODE_COUNT).map(
          ({name, mean}) => createRow("td", [name, ...[sumValues(mean), ...mean].map(formatPercent)])));
}

function renderNodes(period) {
  const cause = getElement("cause").selectedIndex - 1;
  const getValue = cell => cause < 0 ? sumValues(cell) : cell[cause];
  const getMeanValue = node => node.mean ? getValue(node.mean) : -1;
  const nodesByName = decodeNodes(data.node_names, period);
  const nodesByLoss = [...nodesByName].sort((left, right) => getMeanValue(right) - getMeanValue(left));
  let nodes = getElement("order").selectedIndex === 0 ? nodesByName : nodesByLoss;
  if (zoomedIndex !== null) {
    const first = Math.max(0, Math.min(zoomedIndex - ZOOMED_NODE_COUNT / 2, nodes.length - ZOOMED_NODE_COUNT));
    nodes = nodes.slice(first, first + ZOOMED_NODE_COUNT);
  }
  getElement("all-nodes").hidden = zoomedIndex === null;
  drawHeatMap(period, nodes, getValue, setZoom);
  renderWorstNodes(nodesByLoss);
}

function renderPage() {
  renderHeader();
  renderSummary();
  renderEvents();
  const period = data.windows[getElement("window").selectedIndex] ?? data.windows[0];
  getElement("timeline").hidden = !period;
  getElement("no-timeline").hidden = Boolean(period);
  if (!period) return;
  getElement("window").parentElement.hidden = data.windows.length < 2;
  renderNodes(period);
  drawCauseChart(period);
  drawRateChart("steal-chart", period, "migrations_per_s", "patches");
  drawRateChart("loan-chart", period, "lent_tasks_per_s", "tasks");
  drawStepChart(period);
  getElement("cause-legend").replaceChildren(
      ...describeCauses(period.lost_fractions).map((text, cause) => createLegendEntry(CAUSES[cause].color, text)));
}

function setZoom(index) {
  zoomedIndex = index;
  renderPage();
}

function saveReport() {
  const page = document.documentElement.cloneNode(true);
  const savedData = JSON.stringify({...data, refresh_interval_s: undefined});
  page.querySelector("#data").textContent = savedData.replaceAll("<", "\\u003c");
  const link = createElement("a");
  link.href = URL.createObjectURL(new Blob(["<!DOCTYPE html>\n", page.outerHTML], {type: "text/html"}));
  link.download = `nudge-step-${data.committed_step}.html`;
  link.click();
  URL.revokeObjectURL(link.href);
}

function scheduleRefresh() {
  if (data.refresh_interval_s) setTimeout(refreshData, 1000 * data.refresh_interval_s);
}

function markOutdated(reason) {
  data = {...data, state: "unreachable", reason};
  renderPage();
}

async function refreshData() {
  if (document.hidden) {
    markOutdated("the page is not refreshed while it is hidden");
    document.title = "Nudge";
    return document.addEventListener("visibilitychange", refreshData, {once: true});
  }
  const timer = setTimeout(markOutdated, REFRESH_TIMEOUT_MS, "the dashboard process does not answer");
  try {
    data = await (await fetch("data")).json();
    renderPage();
  } catch (error) {
    markOutdated(`the dashboard process does not answer: ${error.message}`);
  }
  clearTimeout(timer);
  scheduleRefresh();
}

getElement("cause").replaceChildren(...["all", ...CAUSES.map(cause => cause.label)].map(text => new Option(text)));
getElement("step-legend").replaceChildren(...STEP_SERIES.map(({label, color}) => createLegendEntry(color, label)));
getElement("all-nodes").onclick = () => setZoom(null);
getElement("save").onclick = saveReport;
addEventListener("change", renderPage);
addEventListener("resize", renderPage);
renderPage();
scheduleRefresh();
