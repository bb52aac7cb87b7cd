// The top of the page: the age of the figures, what is wrong with the fleet, and its totals.

import {Component, h} from 'preact';
import {sumField} from './fleet.js';
import {NO_VALUE, formatClockTime, formatCount, formatDuration, formatPercent, formatSize} from './format.js';

const MAX_NOTICES = 5;

// Counts on while a request hangs. The figures are out of date after `maxAgeSeconds`.
export class DataAge extends Component {
  componentDidMount() {
    this.timer = setInterval(() => this.forceUpdate(), 500);
  }

  componentWillUnmount() {
    clearInterval(this.timer);
  }

  render({loadTime, error, maxAgeSeconds}) {
    const ageSeconds = (Date.now() - loadTime) / 1000;
    const isStale = Boolean(error) || ageSeconds > maxAgeSeconds;
    const cause = error ?? 'this page’s server does not answer';
    let text = `Updated at ${formatClockTime(loadTime / 1000)}`;
    if (!loadTime) text = error ? `Cannot load the fleet: ${error}` : 'Loading…';
    else if (isStale) text = `These figures are ${formatDuration(ageSeconds)} old: ${cause}`;
    return <p id="data-age" class={isStale && 'stale'}>{text}</p>;
  }
}

function describeAbsentServer(server, loadTime) {
  const omittedCount = server.tenant_count - server.tenants.length;
  const state = {dead: 'is dead', stopped: 'is stopped'}[server.state] ?? `does not answer (${server.error})`;
  const since = 'age_seconds' in server ? ` since ${formatClockTime(loadTime / 1000 - server.age_seconds, {hasSeconds: false})}` : '';
  if (server.tenant_count === 0) return `${server.node} ${state}${since}. It had no tenants.`;
  return `${server.node} ${state}${since}. The fleet lacks its ${formatSize(server.total_pages * server.page_bytes)} and its tenants: ` +
    `${server.tenants.join(', ')}${omittedCount ? ` and ${omittedCount} more` : ''}.`;
}

// They last until the server returns or is forgotten.
export function Notices({fleet: {problems, unreachable, stopped}, loadTime}) {
  const notices = [
    ...unreachable.map((server) => <li>{describeAbsentServer(server, loadTime)}</li>),
    ...problems.map(({description}) => <li>{description}</li>),
    ...stopped.map((server) => <li class="stopped">{describeAbsentServer(server, loadTime)}</li>),
  ];
  const omitted = notices.slice(MAX_NOTICES);
  return (
    <div id="problems" hidden={notices.length === 0}>
      <ul aria-live="polite">{notices.slice(0, MAX_NOTICES)}</ul>
      {omitted.length > 0 && <details><summary>{omitted.length} more</summary><ul>{omitted}</ul></details>}
    </div>
  );
}

// Every get of an absent server's tenants fails, and nobody counts them. So the fleet's hit ratio is then unknown.
export function Totals({fleet: {servers, tenants, unreachable, stopped}}) {
  const absentCount = unreachable.length + stopped.length;
  const gets = sumField(tenants, 'gets_per_second');
  const misses = sumField(tenants, 'misses_per_second');
  const hitRatio = formatPercent(gets ? 1 - misses / gets : null);
  const lacksTenants = sumField([...unreachable, ...stopped], 'tenant_count') > 0;
  const omission = lacksTenants && `without ${absentCount} of ${servers.length + absentCount} servers`;
  const totals = [
    ['Gets/s', formatCount(gets), omission],
    ['Hit ratio', omission ? NO_VALUE : hitRatio, omission && `${hitRatio} ${omission}`],
    ['Misses/s', formatCount(misses), omission],
    ['Misses avoided/s (est.)', formatCount(sumField(tenants, 'misses_avoided_per_second'))],
    ['Borrowed memory', formatSize(sumField(tenants, 'borrowed_bytes'))],
    ['Saved by compression', formatSize(sumField(tenants, 'compression_saved_bytes'))],
    ['Idle memory', formatSize(sumField(servers, 'idle_bytes'))],
  ];
  return <dl id="totals">{totals.map(([title, value, note]) => <div><dt>{title}</dt><dd>{value}<small>{note}</small></dd></div>)}</dl>;
}
