// Fills the page from its data, and polls for more when it is served. Strings are only ever assigned as text.
const WORST_NODE_COUNT = 5;
const ZOOMED_NODE_COUNT = 50;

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

function renderStatus() {
  document.title = `Nudge: ${data.state} at step ${data.committed_step}`;
  getElement("state").textContent = data.state;
  getElement("state").className = `badge ${data.state}`;
  getElement("simulated").hidden = !data.is_simulated;
  getElement("save").hidden = !data.refresh_interval_s;
  const reason = [data.reason, data.waiting_tasks].filter(Boolean).join("\n");
  getElement("reason").textContent = reason;
  getElement("reason").hidden = !reason;
  const {report} = data;
  const hasCommits = report.steps_committed > 0;
  const entries = [
    [`Committed step, of ${formatCount(data.final_step)}`, formatCount(data.committed_step)],
    ["Computed step", formatCount(data.computed_step)],
    ["Steps per hour", hasCommits ? formatCount(report.steps_per_hour) : "–"],
    ["Lost time", hasCommits ? formatPercent(report.lost_fraction) : "–"],
    [`Steals (${formatCount(report.migrated_bytes / 1e6)} MB)`, formatCount(report.migrations)],
    ["Fewest copies of a step", data.min_copies ?? "unknown"],
    ["Nodes", formatCount(data.member_count)],
  ];
  getElement("summary").replaceChildren(
      ...entries.map(([label, value]) => createElement("div", createElement("dt", label), createElement("dd", value))));
}

function renderWorstNodes(nodes) {
  const createRow = (tag, texts) => createElement("tr", ...texts.map(text => createElement(tag, text)));
  getElement("worst-nodes").replaceChildren(
      createRow("th", ["node", "all", ...CAUSES.map(cause => cause.label)]),
      ...nodes.filter(node => node.mean).slice(0, WORST_NODE_COUNT).map(
          ({name, mean}) => createRow("td", [name, ...[sumValues(mean), ...mean].map(formatPercent)])));
}

function renderNodes(period) {
  const cause = getElement("cause").selectedIndex - 1;
  const getValue = cell => cause < 0 ? sumValues(cell) : cell[cause];
  const getMeanValue = node => node.mean ? getValue(node.mean) : 1;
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
  renderStatus();
  const period = data.windows[getElement("window").selectedIndex] ?? data.windows[0];
  getElement("timeline").hidden = !period;
  getElement("no-timeline").hidden = Boolean(period);
  if (!period) return;
  getElement("window").parentElement.hidden = data.windows.length < 2;
  renderNodes(period);
  drawCauseChart(period);
  drawStealChart(period);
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

async function refreshData() {
  if (!document.hidden) {
    try {
      data = await (await fetch("data")).json();
    } catch (error) {
      data = {...data, state: "unreachable", reason: `the dashboard process does not answer: ${error.message}`};
    }
    renderPage();
  }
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
