// The dashboard's entry point. It polls the fleet and the selected shard, and renders them for the route.

import {Component, h, render} from 'preact';
import {TenantDetails, buildTradeRows, loadShard} from './details.jsx';
import {buildFleet, filterFleet, locateShard, sumField} from './fleet.js';
import {formatSize} from './format.js';
import {DataAge, Notices, Totals} from './overview.jsx';
import {fetchDocument, startPolling} from './polling.js';
import {navigate, readRoute} from './route.js';
import {sortRows} from './table.jsx';
import {DEFAULT_TENANT_ORDER, LeaseTable, ServerTable, TenantTable, TradeTable} from './tables.jsx';

const MIN_REFRESH_MILLISECONDS = 2000;
const REFRESH_MILLISECONDS_PER_SERVER = 10;
// A refresh waits for the servers that do not answer.
const MAX_LOAD_SECONDS = 3;
const EMPTY_FLEET = buildFleet({servers: [], tenants: [], unreachable: [], stopped: [], problems: []});

class Dashboard extends Component {
  state = {route: readRoute(), fleet: {data: EMPTY_FLEET}, shard: {}};
  #polledShard = {key: null, stopPolling: null};

  componentDidMount() {
    addEventListener('hashchange', () => this.setState({route: readRoute()}));
    startPolling({
      load: async () => buildFleet(await fetchDocument('v1/fleet')),
      onResult: (result) => this.setState({fleet: {...this.state.fleet, ...result}}),
      getIntervalMilliseconds: () => this.#getRefreshMilliseconds(),
    });
  }

  componentDidUpdate() {
    const {name, node, server} = this.#getSelection();
    // The first selection, and a shard's new server, go into the route, so that no refresh changes them.
    const defaults = name ? {tenant: name, node} : this.#selectFirstTenant(this.state.route.filter ?? '');
    const route = readRoute();
    const isRouteRendered = route.tenant === name && route.node === this.state.route.node;
    if (defaults.node && defaults.node !== route.node && isRouteRendered) navigate(defaults, {replacesEntry: true});
    this.#pollShard(server ? node : null, name);
  }

  #getRefreshMilliseconds() {
    return Math.max(MIN_REFRESH_MILLISECONDS, REFRESH_MILLISECONDS_PER_SERVER * this.state.fleet.data.servers.length);
  }

  #getSelection() {
    const {route, fleet: {data: fleet}} = this.state;
    const nodes = fleet.tenants.find((tenant) => tenant.name === route.tenant)?.nodes ?? [];
    const node = locateShard(fleet, route.tenant, route.node);
    return {name: route.tenant, nodes, node, server: nodes.includes(node) ? fleet.servers.find((server) => server.node === node) : null};
  }

  // Returns the route's changes. Keeps the selected tenant if it matches `filter`.
  #selectFirstTenant(filter) {
    const {route, fleet} = this.state;
    const {tenants} = filterFleet(fleet.data, filter);
    if (tenants.length === 0 || tenants.some((tenant) => tenant.name === route.tenant)) return {};
    const [first] = sortRows(tenants, route['tenants.order'] ?? DEFAULT_TENANT_ORDER);
    return {tenant: first.name, node: first.nodes[0]};
  }

  #pollShard(node, name) {
    const key = node && JSON.stringify([node, name]);
    if (key === this.#polledShard.key) return;
    this.#polledShard.stopPolling?.();
    this.#polledShard = {key, stopPolling: key && startPolling({
      load: () => loadShard(node, name),
      onResult: (result) => this.setState({shard: {...this.state.shard, ...result}}),
      getIntervalMilliseconds: () => MIN_REFRESH_MILLISECONDS,
    })};
    this.setState({shard: {}});
  }

  // Typing adds one entry to the browser's history, not one for each letter.
  #applyFilter(filter) {
    const changes = {filter, 'tenants.page': null, 'leases.page': null, 'servers.page': null, ...this.#selectFirstTenant(filter)};
    navigate(changes, {replacesEntry: Boolean(readRoute().filter && filter)});
  }

  render(_, {route, fleet: {data: fleet, loadTime, error}, shard}) {
    const rows = filterFleet(fleet, route.filter ?? '');
    const selection = this.#getSelection();
    const hasTrades = !selection.node || (selection.server && shard.data && !shard.error);
    return (
      <div>
        <header>
          <h1>memtide</h1>
          <p id="fleet-size">Servers: {fleet.servers.length} · Tenants: {fleet.tenants.length} · Memory: {formatSize(sumField(fleet.servers, 'pool_bytes'))}</p>
          <DataAge loadTime={loadTime} error={error} maxAgeSeconds={this.#getRefreshMilliseconds() / 1000 + MAX_LOAD_SECONDS} />
          <input id="filter" type="search" placeholder="Filter by tenant or server" aria-label="Filter by tenant or server"
            value={readRoute().filter ?? ''} onInput={(event) => this.#applyFilter(event.target.value)} />
        </header>
        <Notices fleet={fleet} loadTime={loadTime} />
        <Totals fleet={fleet} />
        <main>
          <TenantDetails {...selection} shard={shard} />
          <TenantTable route={route} rows={rows.tenants} />
          <LeaseTable route={route} rows={rows.leases} />
          <TradeTable route={route} title={selection.node ? `Recent trades of ${selection.node}` : 'Recent trades'}
            rows={selection.server ? buildTradeRows(shard, selection.server) : []}
            emptyText={hasTrades ? 'No trades.' : 'Unknown until the server answers.'} />
          <ServerTable route={route} rows={rows.servers} />
        </main>
      </div>
    );
  }
}

render(<Dashboard />, document.body);
