// The columns of the dashboard's four tables.

import {h} from 'preact';
import {NO_VALUE, formatClockTime, formatCount, formatDuration, formatLatency, formatPercent, formatSize} from './format.js';
import {Table} from './table.jsx';

// A tenant that only scans has many misses, and none of them for lack of memory.
export const DEFAULT_TENANT_ORDER = '-capacity_misses_per_second';

const formatOptionalSize = (bytes) => (bytes ? formatSize(bytes) : NO_VALUE);
const formatOptionalCount = (count) => (count ? formatCount(count) : NO_VALUE);

function MemoryBar({tenant, maxBytes}) {
  return (
    <div class="bar">
      {['local', 'remote', 'lent'].map((part) => {
        const bytes = tenant[`${part}_bytes`];
        return <span class={part} title={`${part}: ${formatSize(bytes)}`} style={{width: `${100 * bytes / maxBytes}%`}} />;
      })}
    </div>
  );
}

export function TenantTable(props) {
  const maxBytes = props.rows.reduce((max, tenant) => Math.max(max, tenant.held_bytes + tenant.lent_bytes), 0);
  const columns = [
    {title: 'Tenant', key: 'name'},
    {title: 'Servers', key: 'servers', isOptional: true},
    {title: 'Hit ratio', key: 'hit_ratio', format: formatPercent},
    {title: 'Misses/s', key: 'misses_per_second', format: formatCount},
    {title: 'Capacity misses/s', key: 'capacity_misses_per_second', format: formatCount,
      help: 'Estimated misses at the configured size that twice the memory held would remove'},
    {title: 'Avoided/s', key: 'misses_avoided_per_second', format: formatCount,
      help: 'Estimated misses avoided by trading; negative where lending costs hits'},
    {title: 'Gets/s', key: 'gets_per_second', format: formatCount},
    {title: 'p99', key: 'p99_seconds', format: formatLatency, help: 'Of requests in the slowest shard, from their arrival in the socket'},
    {title: 'Largest wait', key: 'wait_seconds_per_second', format: formatCount,
      help: 'What requests waited for longest, and its share of their time; sorts by the time waited',
      render: ({largest_wait: wait}) => (wait ? `${wait.state} ${Math.round(100 * wait.share)}%` : NO_VALUE)},
    {title: 'Local, remote, lent', key: 'held_bytes', isOptional: true, render: (tenant) => <MemoryBar tenant={tenant} maxBytes={maxBytes} />},
    {title: 'Size', key: 'size_bytes', format: formatSize},
    {title: 'Floor', key: 'floor_bytes', format: formatSize},
    {title: 'Local', key: 'local_bytes', format: formatSize},
    {title: 'Lent', key: 'lent_bytes', format: formatOptionalSize},
    {title: 'Borrowed', key: 'borrowed_bytes', format: formatOptionalSize},
    {title: 'Survives', key: 'rack_survival_share', format: formatPercent, isOptional: true,
      help: 'Remote hits of the worst shard that would survive the loss of any one lender / of any one rack',
      render: (tenant) => (tenant.remote_bytes ? [tenant.lender_survival_share, tenant.rack_survival_share].map((share) => `${Math.floor(100 * share)}%`).join(' / ') : NO_VALUE)},
    {title: 'Compression', key: 'compression_ratio', format: (ratio) => `${ratio.toFixed(1)}×`,
      help: 'Size of the items without compression, over their stored size'},
    {title: 'Reserved', key: 'reserved_bytes', format: formatSize,
      render: (tenant) => (tenant.reserved_bytes ? `${formatSize(tenant.reserved_bytes)} for ${formatDuration(tenant.reserved_seconds)}` : NO_VALUE)},
    {title: 'Utility', key: 'marginal_utility', format: formatCount, help: 'Weighted hits per second from one more page'},
  ];
  return <Table id="tenants" title="Tenants" columns={columns} defaultOrder={DEFAULT_TENANT_ORDER} pageSize={10} emptyText="No tenant matches."
    getRouteChanges={(tenant) => ({tenant: tenant.name, node: null, 'trades.page': null})} selectedKey={props.route.tenant} {...props} />;
}

export function LeaseTable(props) {
  const columns = [
    {title: 'Lender', key: 'lender'},
    {title: 'Borrower', key: 'borrower'},
    {title: 'Memory', key: 'bytes', format: formatSize},
  ];
  return <Table id="leases" title="Who lends to whom" columns={columns} defaultOrder="-bytes" pageSize={6}
    emptyText="No memory is leased between these servers." {...props} />;
}

export function TradeTable(props) {
  const columns = [
    {title: 'Time', key: 'time', format: formatClockTime},
    {title: 'Kind', key: 'kind'},
    {title: 'From', key: 'from'},
    {title: 'To', key: 'to'},
    {title: 'Memory', key: 'bytes', format: formatSize},
    {title: 'Reason', key: 'reason'},
    {title: 'Gain', key: 'gain', format: formatOptionalCount, help: 'The receiver’s utility per page'},
    {title: 'Loss', key: 'loss', format: formatOptionalCount, help: 'The donor’s utility per page'},
  ];
  return <Table id="trades" columns={columns} defaultOrder="-time" pageSize={6} {...props} />;
}

export function ServerTable(props) {
  const columns = [
    {title: 'Server', key: 'node'},
    {title: 'Zone', key: 'zone', isOptional: true},
    {title: 'Trading', key: 'state'},
    {title: 'Version', key: 'version', isOptional: true},
    {title: 'Pool', key: 'pool_bytes', format: formatSize},
    {title: 'Idle', key: 'idle_bytes', format: formatOptionalSize},
    {title: 'Lent', key: 'lent_bytes', format: formatOptionalSize},
    {title: 'Borrowed', key: 'borrowed_bytes', format: formatOptionalSize},
    {title: 'Gets/s', key: 'gets_per_second', format: formatCount},
    {title: 'Misses/s', key: 'misses_per_second', format: formatCount},
  ];
  return <Table id="servers" title="Servers" columns={columns} defaultOrder="-lent_bytes" pageSize={10} emptyText="No server matches." {...props} />;
}
