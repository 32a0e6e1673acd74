// The node-by-time heat map. When nodes outnumber its rows, a row stands for several, and a click zooms in.
const CELL_SCALE = 200;
const CELL_OFFSET = 50;
const UNKNOWN_CELL = 255;
const MAX_MAP_HEIGHT = 400;
const MAX_ROW_COUNT = 100;
const MAX_ROW_HEIGHT = 22;
const LABEL_HEIGHT = 14;
const HEAT_COLORS = [[253, 249, 235], [253, 204, 120], [240, 120, 60], [190, 35, 55], [70, 10, 50]];

const selectedCell = {row: 0, column: 0};

/** `level` is clamped to 0 to 1. */
function getHeatColor(level) {
  const position = Math.max(0, Math.min(level, 1)) * (HEAT_COLORS.length - 1);
  const index = Math.min(Math.floor(position), HEAT_COLORS.length - 2);
  const [lower, upper] = HEAT_COLORS.slice(index);
  return `rgb(${lower.map((value, channel) => Math.round(value + (upper[channel] - value) * (position - index)))})`;
}

/** The mean of each cause over `cells`, which are arrays of fractions or null. Null if all are null. */
function averageCells(cells) {
  const present = cells.filter(Boolean);
  if (present.length === 0) return null;
  return CAUSES.map((_, cause) => sumValues(present.map(cell => cell[cause])) / present.length);
}

/** Returns {name, cells, mean} for each node. */
function decodeNodes(names, period) {
  const bytes = atob(period.cells);
  return names.map((name, node) => {
    const cells = period.columns.map((_, column) => {
      const offset = (node * period.columns.length + column) * CAUSES.length;
      if (bytes.charCodeAt(offset) === UNKNOWN_CELL) return null;
      return CAUSES.map((_, cause) => (bytes.charCodeAt(offset + cause) - CELL_OFFSET) / CELL_SCALE);
    });
    return {name, cells, mean: period.node_fractions[node]};
  });
}

/** The cell that stands for `nodes` in `column`. A node without data counts as having lost most. */
function combineCells(nodes, column, getValue, statistic) {
  const cells = nodes.map(node => node.cells[column]);
  if (statistic === "mean") return averageCells(cells);
  const sorted = cells.filter(Boolean).sort((left, right) => getValue(left) - getValue(right));
  return sorted[statistic === "least lost" ? 0 : cells.length - 1] ?? null;
}

/** Draws the legend, and returns the value of the darkest color. That is the 99th percentile, rounded up. */
function drawColorScale(values) {
  const sorted = Float64Array.from(values).sort();
  const limit = Math.min(1, roundUp(Math.max(0.1, sorted[Math.floor(0.99 * sorted.length)] ?? 0)));
  const context = getElement("scale").getContext("2d");
  for (let x = 0; x < 100; ++x) {
    context.fillStyle = getHeatColor(x / 99);
    context.fillRect(x, 0, 1, 1);
  }
  getElement("scale-limit").textContent = limit < 1 ? `≥ ${100 * limit}%` : "100%";
  return limit;
}

/** While the map has the focus, the arrow keys move selectedCell, and Enter calls `zoomAt(y)`. */
function attachKeyboard(plot, rowCount, showTooltip, zoomAt) {
  const {canvas} = plot;
  const cursor = getElement("cursor");
  const columnCount = plot.period.columns.length;
  const [width, height] = [plot.width / columnCount, plot.height / rowCount];
  const moveSelection = (rows, columns) => {
    const row = selectedCell.row = Math.max(0, Math.min(selectedCell.row + rows, rowCount - 1));
    const column = selectedCell.column = Math.max(0, Math.min(selectedCell.column + columns, columnCount - 1));
    cursor.hidden = false;
    Object.assign(cursor.style, {
      left: `${canvas.getBoundingClientRect().left + scrollX + getLeftMargin() + column * width}px`,
      top: `${canvas.getBoundingClientRect().top + scrollY + TOP_MARGIN + row * height}px`,
      width: `${width}px`,
      height: `${height}px`,
    });
    showTooltip((column + 0.5) * width, (row + 0.5) * height);
  };
  const moves = {ArrowUp: [-1, 0], ArrowDown: [1, 0], ArrowLeft: [0, -1], ArrowRight: [0, 1], PageUp: [-10, 0],
                 PageDown: [10, 0], Home: [0, -columnCount], End: [0, columnCount]};
  canvas.onkeydown = event => {
    if (event.key === "Enter") zoomAt((selectedCell.row + 0.5) * height);
    if (!moves[event.key]) return;
    event.preventDefault();
    moveSelection(...moves[event.key]);
  };
  canvas.onfocus = () => { if (canvas.matches(":focus-visible")) moveSelection(0, 0); };
  canvas.onblur = () => { cursor.hidden = getElement("tooltip").hidden = true; };
  canvas.onfocus();
}

/** `getValue(cell)` is the fraction shown. `zoomTo(index)` gets the index in `nodes` of a clicked group. */
function drawHeatMap(period, nodes, getValue, zoomTo) {
  const groupSize = Math.ceil(nodes.length / MAX_ROW_COUNT);
  const statistic = getElement("statistic").value;
  const rows = Array.from({length: Math.ceil(nodes.length / groupSize)}, (_, row) => {
    const group = nodes.slice(row * groupSize, (row + 1) * groupSize);
    return {group, cells: period.columns.map((_, column) => combineCells(group, column, getValue, statistic))};
  });
  getElement("grouping").hidden = groupSize === 1;
  getElement("grouping").firstElementChild.textContent = `Row of ${groupSize} nodes`;

  const limit = drawColorScale(rows.flatMap(row => row.cells.filter(Boolean).map(getValue)));
  const rowHeight = Math.min(MAX_ROW_HEIGHT, Math.floor(MAX_MAP_HEIGHT / rows.length));
  const plot = createPlot("heat-map", period, rowHeight * rows.length);
  rows.forEach(({group, cells}, row) => {
    cells.forEach((cell, column) => {
      const color = cell ? getHeatColor(getValue(cell) / limit) : "#9aa5b5";
      plot.fillColumn(column, row * rowHeight, (row + 1) * rowHeight, color);
    });
    if (row % Math.ceil(LABEL_HEIGHT / rowHeight) === 0) plot.drawLabel(group[0].name, (row + 0.5) * rowHeight);
  });

  const showTooltip = attachTooltip(plot, (column, y) => {
    const {group, cells} = rows[Math.floor(y / rowHeight)];
    const title = groupSize === 1 ? group[0].name : `${group[0].name} to ${group.at(-1).name} (click to zoom)`;
    return [title, ...(cells[column] ? describeCauses(cells[column]) : ["no data"])];
  });
  plot.canvas.style.cursor = groupSize > 1 ? "zoom-in" : "";
  const zoomAt = y => { if (groupSize > 1) zoomTo(Math.floor(groupSize * y / rowHeight)); };
  plot.canvas.onclick = event => zoomAt(event.offsetY - TOP_MARGIN);
  attachKeyboard(plot, rows.length, showTooltip, zoomAt);
}
