// The selected tenant: the charts of one of its shards, and the trades of that shard's server.

import {Component, h} from 'preact';
import {drawShardCharts} from './charts.js';
import {formatOwner} from './format.js';
import {fetchDocument} from './polling.js';
import {navigate} from './route.js';

export async function loadShard(node, name) {
  const [details, {trades}] = await Promise.all([fetchDocument('v1/tenant', {node, name}), fetchDocument('v1/trades', {node})]);
  return {...details, trades};
}

export function buildTradeRows({data, loadTime}, server) {
  return (data?.trades ?? []).map((trade) => ({
    ...trade,
    key: trade.sequence,
    time: loadTime / 1000 - trade.age_seconds,
    from: formatOwner(trade.from_node, trade.from_tenant),
    to: formatOwner(trade.to_node, trade.to_tenant),
    bytes: trade.page_count * server.page_bytes,
  }));
}

// `server` is missing while it does not answer. `shard` is the latest result of polling loadShard.
export class TenantDetails extends Component {
  componentDidUpdate() {
    const {name, server, shard: {data, loadTime}} = this.props;
    const status = server?.tenants.find((tenant) => tenant.name === name);
    if (status && data) drawShardCharts({...status, page_bytes: server.page_bytes}, data, loadTime / 1000);
  }

  render({name, nodes, node, server, shard}) {
    const error = name && !server ? 'It is on no server that answers.' : shard.error;
    const hasCharts = server && shard.data && !error;
    return (
      <section id="details">
        <h2 id="details-title">{!name ? 'No tenant selected' : node ? formatOwner(node, name) : name}</h2>
        <label hidden={nodes.length === 0 || (nodes.length === 1 && nodes[0] === node)}>
          {'Shard on '}
          <select onChange={(event) => navigate({node: event.target.value, 'trades.page': null})}>
            {[...new Set([...nodes, node])].map((option) => <option key={option} value={option} selected={option === node}>{option}</option>)}
          </select>
        </label>
        <p class="error">{error}</p>
        <div class={hasCharts ? 'charts' : 'charts empty'}>
          <figure><figcaption>Miss ratio curve</figcaption><div><canvas id="curve-chart" /></div></figure>
          <figure><figcaption>Memory</figcaption><div><canvas id="memory-chart" /></div></figure>
          <figure><figcaption>Misses per second, at their peak</figcaption><div><canvas id="misses-chart" /></div></figure>
        </div>
      </section>
    );
  }
}
