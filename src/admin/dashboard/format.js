// Formats numbers for display.

const compactFormat = new Intl.NumberFormat('en', {notation: 'compact', maximumSignificantDigits: 3});
const SIZE_UNITS = ['B', 'KiB', 'MiB', 'GiB', 'TiB'];

export const NO_VALUE = '–';

export function formatCount(value) {
  return compactFormat.format(Math.round(100 * value) / 100 || 0);
}

export function formatSize(bytes) {
  if (bytes < 1) return '0';
  const exponent = Math.min(Math.floor(Math.log2(bytes) / 10), SIZE_UNITS.length - 1);
  const value = bytes / 1024 ** exponent;
  return `${value >= 100 ? Math.round(value) : Number(value.toPrecision(3))} ${SIZE_UNITS[exponent]}`;
}

export function formatPercent(ratio) {
  return ratio === null ? NO_VALUE : `${(100 * ratio).toFixed(1)}%`;
}

export function formatLatency(seconds) {
  if (seconds === null) return NO_VALUE;
  return seconds < 1 ? `${Number((1000 * seconds).toPrecision(2))} ms` : `${seconds.toFixed(1)} s`;
}

export function formatDuration(seconds) {
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

// In the browser's time zone, with the date unless it is within the last day.
export function formatClockTime(unixSeconds, {hasSeconds = true} = {}) {
  const date = Date.now() / 1000 - unixSeconds > 24 * 3600 ? {month: 'short', day: 'numeric'} : {};
  const time = {hour: '2-digit', minute: '2-digit', second: hasSeconds ? '2-digit' : undefined, hourCycle: 'h23'};
  return new Date(1000 * unixSeconds).toLocaleString('en', {...date, ...time});
}

export function formatOwner(node, tenant) {
  return tenant ? `${tenant} @ ${node}` : node;
}
