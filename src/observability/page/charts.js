// Canvas charts over the columns of one window. They share their margins, so their time axes line up.
const getLeftMargin = () => innerWidth < 600 ? 60 : 110;
const RIGHT_MARGIN = 24;
const TOP_MARGIN = 8;
const BOTTOM_MARGIN = 22;
const CHART_HEIGHT = 100;
// In the order of the data's lost_fractions.
const CAUSES = [
  {label: "halo wait", color: "#0072b2"},
  {label: "reduction wait", color: "#56b4e9"},
  {label: "no work", color: "#e69f00"},
  {label: "storage", color: "#009e73"},
  {label: "recovery", color: "#cc79a7"},
  {label: "absent", color: "#d55e00"},
  {label: "overhead", color: "#6b7280"},
];
const STEP_SERIES = [
  {label: "computed", key: "computed_step", color: "#e69f00"},
  {label: "committed", key: "committed_step", color: "#0072b2"},
];

const getElement = id => document.getElementById(id);
const sumValues = values => values.reduce((sum, value) => sum + value, 0);
const formatPercent = fraction => `${(100 * Math.max(0, fraction)).toFixed(1)}%`;
const formatCount = value => Math.round(value).toLocaleString("en");

function chooseTimeUnit(seconds) {
  const units = [[86400, "d"], [3600, "h"], [60, "min"]];
  return units.find(([size]) => seconds >= 5 * size) ?? [1, "s"];
}

function formatTime(seconds, period) {
  const [size, unit] = chooseTimeUnit(period.end_s - period.begin_s);
  return `${Number((seconds / size).toFixed(1)).toLocaleString("en")} ${unit}`;
}

/** The smallest of 1, 2 and 5 times a power of ten that is at least `value`, which is positive. */
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 5, 10].map(factor => factor * power).find(rounded => rounded >= value);
}

/** Sizes and clears a canvas, and draws its time axis. The context's origin is the top left of the plot area. */
function createPlot(id, period, height) {
  const canvas = getElement(id);
  const totalHeight = TOP_MARGIN + height + BOTTOM_MARGIN;
  canvas.style.height = `${totalHeight}px`;
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = totalHeight * devicePixelRatio;
  const context = canvas.getContext("2d");
  context.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
  const leftMargin = getLeftMargin();
  context.translate(leftMargin, TOP_MARGIN);
  context.font = "11px system-ui, sans-serif";
  context.textBaseline = "middle";
  context.textAlign = "center";
  context.fillStyle = "#566070";
  const width = canvas.clientWidth - leftMargin - RIGHT_MARGIN;
  const span = period.end_s - period.begin_s;
  const [unitSize] = chooseTimeUnit(span);
  const tickCount = Math.min(12, width / (context.measureText(formatTime(period.end_s, period)).width + 12));
  const tickInterval = unitSize * roundUp(Math.max(0.1, span / unitSize / tickCount));
  for (let time = Math.ceil(period.begin_s / tickInterval) * tickInterval; time <= period.end_s; time += tickInterval) {
    const x = width * (time - period.begin_s) / span;
    context.fillRect(x, height, 1, 4);
    context.fillText(formatTime(time, period), x, height + 13);
  }
  const getColumnX = column => Math.round(width * column / period.columns.length);
  return {
    canvas, context, width, height, period, getColumnX,
    fillColumn(column, top, bottom, color) {
      context.fillStyle = color;
      context.fillRect(getColumnX(column), top, getColumnX(column + 1) - getColumnX(column), bottom - top);
    },
    drawLabel(text, y) {
      context.fillStyle = "#566070";
      context.textAlign = "right";
      let label = text;
      for (let start = 1; context.measureText(label).width > leftMargin - 8; ++start) label = `…${text.slice(start)}`;
      context.fillText(/^[\d,]+$/.test(text) ? text : label, -6, y, leftMargin - 8);
    },
  };
}

/** Shows the lines of `describePoint(column, y)` under the pointer. Returns a function that shows them at x, y. */
function attachTooltip(plot, describePoint) {
  const tooltip = getElement("tooltip");
  const {period} = plot;
  const showTooltip = (x, y) => {
    tooltip.hidden = x < 0 || x >= plot.width || y < 0 || y >= plot.height;
    if (tooltip.hidden) return;
    const column = Math.floor(period.columns.length * x / plot.width);
    const time = period.begin_s + (period.end_s - period.begin_s) * (column + 0.5) / period.columns.length;
    tooltip.textContent = [`at ${formatTime(time, period)}`, ...describePoint(column, y)].join("\n");
    const {left, top} = plot.canvas.getBoundingClientRect();
    tooltip.style.left = `${Math.min(left + getLeftMargin() + x + 14, innerWidth - tooltip.offsetWidth - 20)}px`;
    tooltip.style.top = `${Math.min(top + TOP_MARGIN + y + 14, innerHeight - tooltip.offsetHeight - 4)}px`;
  };
  plot.canvas.onmouseleave = () => { tooltip.hidden = true; };
  plot.canvas.onmousemove = event => showTooltip(event.offsetX - getLeftMargin(), event.offsetY - TOP_MARGIN);
  return showTooltip;
}

/** Draws the grid, and returns the function from a value to its y. */
function drawValueAxis(plot, minimum, maximum, formatValue) {
  const getY = value => plot.height * (maximum - value) / (maximum - minimum);
  for (const value of [minimum, (minimum + maximum) / 2, maximum]) {
    plot.drawLabel(formatValue(value), getY(value));
    plot.context.fillStyle = "#e6e9ee";
    plot.context.fillRect(0, getY(value), plot.width, 1);
  }
  return getY;
}

function describeCauses(fractions) {
  return CAUSES.map(({label}, cause) => `${label} ${formatPercent(fractions[cause])}`);
}

function drawCauseChart(period) {
  const plot = createPlot("cause-chart", period, CHART_HEIGHT);
  const maximum = Math.max(0.01, ...period.columns.map(column => sumValues(column.lost_fractions)));
  const getY = drawValueAxis(plot, 0, Math.min(1, roundUp(maximum)), formatPercent);
  period.columns.forEach(({lost_fractions: fractions}, column) => {
    let base = 0;
    fractions.forEach((fraction, cause) => {
      plot.fillColumn(column, getY(base + fraction), getY(base), CAUSES[cause].color);
      base += fraction;
    });
  });
  attachTooltip(plot, column => describeCauses(period.columns[column].lost_fractions));
}

function drawRateChart(id, period, key, unit) {
  const plot = createPlot(id, period, CHART_HEIGHT / 2);
  const rates = period.columns.map(column => column[key]);
  const getY = drawValueAxis(plot, 0, roundUp(Math.max(1, ...rates)), value => value.toLocaleString("en"));
  rates.forEach((rate, column) => plot.fillColumn(column, getY(rate), getY(0), "#7c5cbf"));
  attachTooltip(plot, column => [`${rates[column].toFixed(1)} ${unit}/s`]);
}

function drawStepChart(period) {
  const plot = createPlot("step-chart", period, CHART_HEIGHT);
  const minimum = period.columns[0].committed_step;
  const range = Math.max(1, ...period.columns.map(column => column.computed_step - minimum));
  const getY = drawValueAxis(plot, minimum, minimum + 2 * Math.ceil(range / 2), formatCount);
  STEP_SERIES.forEach(({key, color}, series) => {
    plot.context.beginPath();
    period.columns.forEach((values, column) => {
      const y = getY(Math.max(minimum, values[key]));
      plot.context.lineTo(plot.getColumnX(column), y);
      plot.context.lineTo(plot.getColumnX(column + 1), y);
    });
    // The first line is wider, so that it stays visible where the two coincide.
    plot.context.lineWidth = series === 0 ? 4 : 1.5;
    plot.context.strokeStyle = color;
    plot.context.stroke();
  });
  attachTooltip(plot, column => STEP_SERIES.map(({label, key}) => `${label} ${period.columns[column][key]}`));
}
