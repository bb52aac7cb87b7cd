// The three charts of the selected shard.

import {formatClockTime, formatCount, formatPercent} from './format.js';

const MAX_TIME_TICKS = 5;
const TICK_STEPS_SECONDS = [2, 5, 10, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200];

const getColor = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();

// Memory axes count in one unit, so that their ticks are round numbers.
function selectMemoryUnit(tenant) {
  const [name, bytes] = tenant.size_pages * tenant.page_bytes >= 2 ** 31 ? ['GiB', 2 ** 30] : ['MiB', 2 ** 20];
  return {perPage: tenant.page_bytes / bytes, format: (value) => `${formatCount(value)} ${name}`};
}

function makeLine(label, colorName, data, options = {}) {
  const color = getColor(colorName);
  return {label, data, borderColor: color, backgroundColor: color, borderWidth: 2, pointRadius: 0, ...options};
}

// Replaces the contents of the chart on the canvas `id`. An axis has a `format` and Chart.js scale options.
function drawChart(id, datasets, xAxis, yAxis) {
  const makeScale = ({format, formatTick = format, ...options}) => ({
    type: 'linear',
    grid: {color: getColor('line')},
    ticks: {color: getColor('muted'), callback: formatTick, maxTicksLimit: 7, maxRotation: 0, includeBounds: false},
    ...options,
  });
  const chart = Chart.getChart(id) ?? new Chart(id, {type: 'line'});
  chart.data.datasets = datasets;
  chart.options = {
    animation: false,
    responsive: true,
    maintainAspectRatio: false,
    interaction: {mode: 'nearest', axis: 'x', intersect: false},
    scales: {x: makeScale(xAxis), y: makeScale({beginAtZero: true, ...yAxis})},
    plugins: {
      legend: {position: 'bottom', onClick: null, labels: {color: getColor('muted'), boxWidth: 14, boxHeight: 2}},
      tooltip: {callbacks: {
        title: ([item]) => xAxis.format(item.parsed.x),
        label: (item) => `${item.dataset.label}: ${yAxis.format(item.parsed.y)}`,
      }},
    },
  };
  chart.update();
}

function drawCurve(tenant, curve, unit) {
  const heldPages = tenant.local_pages + tenant.remote_pages;
  const points = curve.map((point) => ({x: point.pages * unit.perPage, y: point.miss_ratio}));
  const makeMarker = (label, colorName, pages, options) =>
    makeLine(label, colorName, [0, 1].map((y) => ({x: pages * unit.perPage, y})), options);
  drawChart('curve-chart', [
    makeLine('Estimate', 'local', points),
    makeMarker('Held now', 'remote', heldPages),
    makeMarker('Size', 'muted', tenant.size_pages, {borderDash: [5, 4], borderWidth: 1.5}),
  ], {format: unit.format, min: 0, max: 2 * Math.max(heldPages, tenant.size_pages) * unit.perPage},
  {format: formatPercent, max: 1});
}

// Unix seconds, with ticks at round clock times.
function makeTimeAxis(min, max) {
  const step = TICK_STEPS_SECONDS.find((seconds) => max - min <= MAX_TIME_TICKS * seconds) ?? TICK_STEPS_SECONDS.at(-1);
  const zoneOffset = 60 * new Date().getTimezoneOffset();
  const ticks = [];
  for (let value = Math.ceil((min - zoneOffset) / step) * step + zoneOffset; value <= max; value += step) ticks.push({value});
  return {
    min,
    max,
    format: formatClockTime,
    formatTick: (value) => formatClockTime(value, {hasSeconds: step < 60}),
    afterBuildTicks: (scale) => scale.ticks = ticks.map((tick) => ({...tick})),
  };
}

// The ages in `history` count back from `unixSeconds`.
export function drawShardCharts(tenant, {curve, history}, unixSeconds) {
  const unit = selectMemoryUnit(tenant);
  const makeSeries = (getValue) => history.map((sample) => ({x: unixSeconds - sample.age_seconds, y: getValue(sample)}));
  const timeAxis = makeTimeAxis(unixSeconds - Math.max(10, history[0]?.age_seconds ?? 0), unixSeconds);
  drawCurve(tenant, curve, unit);
  drawChart('memory-chart', [
    makeLine('Size', 'text', makeSeries(() => tenant.size_pages * unit.perPage), {borderDash: [5, 4], borderWidth: 1.5}),
    makeLine('Local', 'local', makeSeries((sample) => sample.local_pages * unit.perPage), {fill: 'origin'}),
    makeLine('With remote', 'remote', makeSeries((sample) => (sample.local_pages + sample.remote_pages) * unit.perPage), {fill: '-1'}),
  ], timeAxis, {format: unit.format, grace: '5%'});
  drawChart('misses-chart', [
    makeLine('Measured', 'misses', makeSeries((sample) => sample.peak_misses_per_second)),
    makeLine('Estimate without trading', 'muted', makeSeries((sample) => sample.peak_misses_without_trading),
      {borderDash: [5, 4], borderWidth: 1.5}),
  ], timeAxis, {format: formatCount});
}
