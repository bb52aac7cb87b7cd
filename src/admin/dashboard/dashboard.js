// Polls the fleet through the server that served this page, and renders its tables.

import {drawTenantCharts} from './charts.js';
import {NO_VALUE, formatCount, formatDuration, formatOwner, formatPercent, formatSize} from './format.js';
import {Table, createElement} from './table.js';

const MIN_REFRESH_MILLISECONDS = 2000;
const MAX_NAMED_SERVERS = 10;

const getElement = (id) => document.getElementById(id);
const sumField = (rows, key) => rows.reduce((sum, row) => sum + row[key], 0);
const formatOptionalSize = (bytes) => (bytes ? formatSize(bytes) : NO_VALUE);
const formatOptionalCount = (count) => (count ? formatCount(count) : NO_VALUE);

let fleet = {servers: [], tenants: [], leases: [], unreachable: [], maxTenantBytes: 0};
let selection = null;  // The tenant that the user chose. Until then, the table's first row is shown.
let shownTenant = null;

const isSameTenant = (left, right) => left?.node === right?.node && left?.name === right?.name;

function renderBar(segments, maxBytes) {
  return createElement('div', {className: 'bar'}, ...Object.entries(segments).map(([className, bytes]) => {
    const segment = createElement('span', {className, title: `${className}: ${formatSize(bytes)}`});
    segment.style.width = `${100 * bytes / maxBytes}%`;
    return segment;
  }));
}

const tenantTable = new Table(getElement('tenants'), {
  pageSize: 10,
  sortKey: 'misses_per_second',
  emptyText: 'No tenant matches.',
  isSelected: (tenant) => isSameTenant(tenant, shownTenant),
  onSelect: (tenant) => {
    selection = tenant;
    renderSelection();
  },
  columns: [
    {title: 'Tenant', key: 'name'},
    {title: 'Server', key: 'node'},
    {title: 'Local, remote, lent', key: 'held',
      render: ({local, remote, lent}) => renderBar({local, remote, lent}, fleet.maxTenantBytes)},
    {title: 'Size', key: 'size', format: formatSize},
    {title: 'Floor', key: 'floor', format: formatSize},
    {title: 'Local', key: 'local', format: formatSize},
    {title: 'Lent', key: 'lent', format: formatOptionalSize},
    {title: 'Borrowed', key: 'borrowed', format: formatOptionalSize},
    {title: 'Gets/s', key: 'gets_per_second', format: formatCount},
    {title: 'Hit ratio', key: 'hit_ratio', format: formatPercent},
    {title: 'Misses/s', key: 'misses_per_second', format: formatCount},
    {title: 'Avoided/s', key: 'misses_avoided_per_second', format: formatCount,
      help: 'Estimated misses avoided by trading; negative where lending costs hits'},
    {title: 'Utility', key: 'marginal_utility', format: formatCount, help: 'Weighted hits per second from one more page'},
  ],
});

const leaseTable = new Table(getElement('leases'), {
  pageSize: 6,
  sortKey: 'bytes',
  emptyText: 'No memory is leased between these servers.',
  columns: [
    {title: 'Lender', key: 'lender'},
    {title: 'Borrower', key: 'borrower'},
    {title: 'Memory', key: 'bytes', format: formatSize},
  ],
});

const tradeTable = new Table(getElement('trades'), {
  pageSize: 6,
  sortKey: 'age_seconds',
  isAscending: true,
  emptyText: 'No trades.',
  columns: [
    {title: 'Age', key: 'age_seconds', format: formatDuration},
    {title: 'Kind', key: 'kind'},
    {title: 'From', key: 'from'},
    {title: 'To', key: 'to'},
    {title: 'Memory', key: 'bytes', format: formatSize},
    {title: 'Gain', key: 'gain', format: formatOptionalCount, help: 'The receiver’s utility per page'},
    {title: 'Loss', key: 'loss', format: formatOptionalCount, help: 'The donor’s utility per page'},
    {title: 'Reason', key: 'reason'},
  ],
});

const serverTable = new Table(getElement('servers'), {
  pageSize: 10,
  sortKey: 'lent',
  emptyText: 'No server matches.',
  columns: [
    {title: 'Server', key: 'node'},
    {title: 'Zone', key: 'zone'},
    {title: 'Trading', key: 'state'},
    {title: 'Version', key: 'version'},
    {title: 'Pool', key: 'pool', format: formatSize},
    {title: 'Idle', key: 'idle', format: formatOptionalSize},
    {title: 'Lent', key: 'lent', format: formatOptionalSize},
    {title: 'Borrowed', key: 'borrowed', format: formatOptionalSize},
    {title: 'Gets/s', key: 'gets_per_second', format: formatCount},
    {title: 'Misses/s', key: 'misses_per_second', format: formatCount},
  ],
});

// Flattens /v1/fleet into table rows, with memory in bytes.
function buildFleetRows({servers, unreachable}) {
  const tenants = servers.flatMap(({node, page_bytes, tenants}) => tenants.map((tenant) => {
    const row = {...tenant, node, page_bytes};
    for (const key of ['size', 'floor', 'local', 'remote', 'lent', 'borrowed']) row[key] = tenant[`${key}_pages`] * page_bytes;
    return {...row, held: row.local + row.remote};
  }));
  return {
    unreachable,
    tenants,
    maxTenantBytes: tenants.reduce((max, tenant) => Math.max(max, tenant.held + tenant.lent), 0),
    leases: servers.flatMap((server) => server.lent.map((lease) => ({
      lender: server.node,
      borrower: formatOwner(lease.node, lease.tenant),
      bytes: lease.page_count * server.page_bytes,
    }))),
    servers: servers.map((server) => ({
      ...server,
      state: server.draining ? 'draining' : server.mode,
      pool: server.total_pages * server.page_bytes,
      idle: server.idle_pages * server.page_bytes,
      lent: server.lent_pages * server.page_bytes,
      borrowed: sumField(server.borrowed, 'page_count') * server.page_bytes,
      gets_per_second: sumField(server.tenants, 'gets_per_second'),
      misses_per_second: sumField(server.tenants, 'misses_per_second'),
    })),
  };
}

async function fetchDocument(path, parameters = {}) {
  const query = Object.entries(parameters).map(([key, value]) => `${key}=${encodeURIComponent(value)}`).join('&');
  const response = await fetch(`${path}?${query}`);
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

function showProblem(text) {
  Object.assign(getElement('problems'), {textContent: text, hidden: !text});
}

function renderTotals() {
  const {servers, tenants, unreachable} = fleet;
  const gets = sumField(tenants, 'gets_per_second');
  const misses = sumField(tenants, 'misses_per_second');
  const totals = {
    'Gets/s': formatCount(gets),
    'Hit ratio': formatPercent(gets ? 1 - misses / gets : null),
    'Misses/s': formatCount(misses),
    'Misses avoided/s (est.)': formatCount(sumField(tenants, 'misses_avoided_per_second')),
    'Borrowed memory': formatSize(sumField(tenants, 'borrowed')),
    'Idle memory': formatSize(sumField(servers, 'idle')),
  };
  getElement('totals').replaceChildren(...Object.entries(totals).map(([title, value]) =>
    createElement('div', {}, createElement('dt', {}, title), createElement('dd', {}, value))));
  getElement('fleet-size').textContent =
    `Servers: ${servers.length} · Tenants: ${tenants.length} · Memory: ${formatSize(sumField(servers, 'pool'))}`;
  const names = unreachable.slice(0, MAX_NAMED_SERVERS).map((server) => server.node).join(', ');
  showProblem(names && `Unreachable servers (${unreachable.length}): ${names}${unreachable.length > MAX_NAMED_SERVERS ? ', …' : ''}`);
}

function renderTables() {
  const filter = getElement('filter').value.trim().toLowerCase();
  const matchesFilter = (...names) => names.some((name) => name.toLowerCase().includes(filter));
  tenantTable.setRows(fleet.tenants.filter((tenant) => matchesFilter(tenant.name, tenant.node)));
  leaseTable.setRows(fleet.leases.filter((lease) => matchesFilter(lease.lender, lease.borrower)));
  serverTable.setRows(fleet.servers.filter((server) => matchesFilter(server.node, ...server.tenants.map(({name}) => name))));
}

async function renderSelection() {
  renderTables();
  const tenant = fleet.tenants.find((candidate) => isSameTenant(candidate, selection)) ?? tenantTable.getFirstRow();
  if (!tenant) return;
  shownTenant = tenant;
  renderTables();
  try {
    const [details, {trades}] = await Promise.all([
      fetchDocument('v1/tenant', {node: tenant.node, name: tenant.name}),
      fetchDocument('v1/trades', {node: tenant.node}),
    ]);
    if (!isSameTenant(tenant, shownTenant)) return;
    getElement('details-title').textContent = formatOwner(tenant.node, tenant.name);
    getElement('trades-title').textContent = `Recent trades of ${tenant.node}`;
    drawTenantCharts(tenant, details);
    tradeTable.setRows(trades.map((trade) => ({
      ...trade,
      from: formatOwner(trade.from_node, trade.from_tenant),
      to: formatOwner(trade.to_node, trade.to_tenant),
      bytes: trade.page_count * tenant.page_bytes,
    })));
  } catch (error) {
    showProblem(`Cannot read ${formatOwner(tenant.node, tenant.name)}: ${error.message}`);
  }
}

async function refreshFleet() {
  // A hidden tab puts no load on the fleet, and a large fleet is polled less often.
  if (!document.hidden || !shownTenant) {
    try {
      fleet = buildFleetRows(await fetchDocument('v1/fleet'));
      renderTotals();
      await renderSelection();
    } catch (error) {
      showProblem(`Cannot refresh, so the figures are out of date: ${error.message}`);
    }
  }
  setTimeout(refreshFleet, Math.max(MIN_REFRESH_MILLISECONDS, 10 * fleet.servers.length));
}

getElement('filter').addEventListener('input', renderSelection);
refreshFleet();
