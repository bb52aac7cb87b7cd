// Turns /v1/fleet into table rows, with memory in bytes, and filters them.

import {formatOwner} from './format.js';

export const sumField = (rows, key) => rows.reduce((sum, row) => sum + row[key], 0);

function buildServerRow(server) {
  return {
    ...server,
    key: server.incarnation,
    state: server.draining ? 'draining' : server.mode,
    pool_bytes: server.total_pages * server.page_bytes,
    idle_bytes: server.idle_pages * server.page_bytes,
    lent_bytes: server.lent_pages * server.page_bytes,
    borrowed_bytes: sumField(server.borrowed, 'page_count') * server.page_bytes,
    gets_per_second: sumField(server.tenants, 'gets_per_second'),
    misses_per_second: sumField(server.tenants, 'misses_per_second'),
  };
}

function buildLeaseRows(server) {
  const lendingTenants = server.tenants.filter((tenant) => tenant.lent_pages > 0).map((tenant) => tenant.name);
  return server.lent.map((lease) => ({
    key: JSON.stringify([server.node, lease.node, lease.tenant]),
    lender: server.node,
    lendingTenants,
    borrower: formatOwner(lease.node, lease.tenant),
    bytes: lease.page_count * server.page_bytes,
  }));
}

export function buildFleet({servers, tenants, unreachable, stopped, problems}) {
  const missingShardCounts = new Map();
  for (const name of [...unreachable, ...stopped].flatMap((server) => server.tenants)) {
    missingShardCounts.set(name, (missingShardCounts.get(name) ?? 0) + 1);
  }
  const describeServers = ({name, nodes}) => {
    if (missingShardCounts.has(name)) return `${nodes.length} of ${nodes.length + missingShardCounts.get(name)} shards`;
    return nodes.length === 1 ? nodes[0] : `${nodes.length} shards`;
  };
  return {
    unreachable,
    stopped,
    problems,
    servers: servers.map(buildServerRow),
    leases: servers.flatMap(buildLeaseRows),
    tenants: tenants.map((tenant) => ({
      ...tenant,
      key: tenant.name,
      servers: describeServers(tenant),
      held_bytes: tenant.local_bytes + tenant.remote_bytes,
      wait_seconds_per_second: tenant.request_seconds_per_second_by_state[tenant.largest_wait?.state] ?? 0,
    })),
  };
}

// Returns the server that now has the shard of tenant `name` that was on `node`, or any with that tenant. A shard stays
// at a server that does not answer.
export function locateShard({servers, tenants, unreachable, stopped}, name, node) {
  const nodes = tenants.find((tenant) => tenant.name === name)?.nodes ?? [];
  const mayHaveShard = (server) => server.node === node && (server.tenants.includes(name) || server.tenant_count > server.tenants.length);
  if (nodes.includes(node) || [...unreachable, ...stopped].some(mayHaveShard)) return node;
  const movedShards = servers.find((server) => server.node === node)?.moved_shards ?? [];
  const shardNames = [node, ...movedShards.filter((moved) => moved.tenant === name).map((moved) => moved.shard)];
  const home = servers.find((server) => nodes.includes(server.node) &&
    server.tenants.some((tenant) => tenant.name === name && shardNames.includes(tenant.shard)));
  return (node && home?.node) ?? nodes[0] ?? node;
}

export function filterFleet({tenants, leases, servers}, filter) {
  const text = filter.trim().toLowerCase();
  const matchesFilter = (...names) => names.some((name) => name.toLowerCase().includes(text));
  return {
    tenants: tenants.filter((tenant) => matchesFilter(tenant.name, ...tenant.nodes)),
    leases: leases.filter((lease) => matchesFilter(lease.lender, lease.borrower, ...lease.lendingTenants)),
    servers: servers.filter((server) => matchesFilter(server.node, ...server.tenants.map(({name}) => name))),
  };
}
