// A sortable, paginated table. It renders one page, so its cost does not depend on the row count.
//
// Each row has a unique `key`. A column has a `title` and the `key` of a row's field. `format` marks it as numeric,
// `render` turns a whole row into a cell's contents, and `isOptional` hides it on a narrow screen.

import {Component, h} from 'preact';
import {formatLink, navigate} from './route.js';

const collator = new Intl.Collator('en', {numeric: true});

// An order is a column's key, with a leading "-" if it is descending.
export function sortRows(rows, order) {
  const [key, direction] = order.startsWith('-') ? [order.slice(1), -1] : [order, 1];
  return [...rows].sort((left, right) =>
    direction * (typeof left[key] === 'string' ? collator.compare(left[key], right[key]) : left[key] - right[key]));
}

const getCellClass = ({format, isOptional}) => [format && 'number', isOptional && 'optional'].filter(Boolean).join(' ');

function HeaderCell({column, order, onSort}) {
  const direction = {[column.key]: 'ascending', [`-${column.key}`]: 'descending'}[order];
  const isNextDescending = direction ? direction === 'ascending' : Boolean(column.format);
  return (
    <th class={getCellClass(column)} title={column.help} aria-sort={direction}>
      <button onClick={() => onSort(isNextDescending ? `-${column.key}` : column.key)}>{column.title}</button>
    </th>
  );
}

function renderCell(row, column, link) {
  const value = row[column.key];
  const contents = column.render ? column.render(row) : column.format ? column.format(value) : value;
  return (
    <td class={getCellClass(column)} title={typeof value === 'string' ? value : null}>
      {link ? <a href={link}>{contents}</a> : contents}
    </td>
  );
}

// Marks each number that the edge of `scroller` or the sticky first column cuts, since its rest would read as another number.
function markClippedNumbers(scroller) {
  const nameBounds = scroller.querySelector('th').getBoundingClientRect();
  const rightEdge = scroller.getBoundingClientRect().right;
  const range = document.createRange();
  const cells = [...scroller.querySelectorAll('td.number:not(:first-child)')];
  const areClipped = cells.map((cell) => {
    range.selectNodeContents(cell);
    const {left, right} = range.getBoundingClientRect();
    return left < nameBounds.right || right > rightEdge;
  });
  cells.forEach((cell, index) => cell.toggleAttribute('data-clipped', areClipped[index]));
  scroller.style.scrollPaddingLeft = `${nameBounds.width}px`;
}

// `getRouteChanges` makes the rows links. The order and the page are the route's parameters ID.order and ID.page.
export class Table extends Component {
  #shown = {view: null, keys: []};
  #body = null;
  #focusedElement = null;
  #hasPointer = false;  // Unlike :hover, this ends when a finger leaves the screen.
  #scroller = null;
  #resizeObserver = new ResizeObserver(() => markClippedNumbers(this.#scroller));

  componentDidMount() {
    for (const element of [this.#scroller, this.#body]) this.#resizeObserver.observe(element);
  }

  componentWillUnmount() {
    this.#resizeObserver.disconnect();
  }

  componentWillUpdate() {
    this.#focusedElement = this.#body.contains(document.activeElement) ? document.activeElement : null;
  }

  // An element loses the focus when its row moves.
  componentDidUpdate() {
    if (this.#focusedElement?.isConnected && document.activeElement === document.body) this.#focusedElement.focus({preventScroll: true});
    markClippedNumbers(this.#scroller);
  }

  #isInUse() {
    const selection = getSelection();
    return this.#hasPointer || this.#body.matches(':has(:focus-visible)') || (!selection.isCollapsed && selection.containsNode(this.#body, true));
  }

  // Rows keep their positions while the user points at them, tabs through them or selects their text.
  #selectRows(pageRows, view) {
    if (view === this.#shown.view && this.#isInUse()) {
      const rowsByKey = new Map(this.props.rows.map((row) => [row.key, row]));
      return this.#shown.keys.map((key) => rowsByKey.get(key)).filter(Boolean);
    }
    this.#shown = {view, keys: pageRows.map((row) => row.key)};
    return pageRows;
  }

  #renderRow(row) {
    const {columns, getRouteChanges, selectedKey} = this.props;
    const changes = getRouteChanges?.(row);
    const selectRow = (event) => event.target.closest('a') || !getSelection().isCollapsed || navigate(changes);
    return (
      <tr key={row.key} class={changes && 'selectable'} aria-current={row.key === selectedKey && 'true'} onClick={changes && selectRow}>
        {columns.map((column, index) => renderCell(row, column, changes && index === 0 && formatLink(changes)))}
      </tr>
    );
  }

  render({id, title, route, columns, rows, defaultOrder, pageSize, emptyText}) {
    const order = route[`${id}.order`] ?? defaultOrder;
    const pageCount = Math.max(1, Math.ceil(rows.length / pageSize));
    const page = Math.min(Math.max(1, parseInt(route[`${id}.page`]) || 1), pageCount);
    const start = (page - 1) * pageSize;
    const pageRows = sortRows(rows, order).slice(start, start + pageSize);
    const shownRows = this.#selectRows(pageRows, JSON.stringify([title, order, page, route.filter, pageRows.length > 0]));
    const showPage = (number) => navigate({[`${id}.page`]: number > 1 && number});
    const sortBy = (nextOrder) => navigate({[`${id}.order`]: nextOrder, [`${id}.page`]: null});
    return (
      <section id={id}>
        <h2>{title}</h2>
        <div class="scroller" ref={(scroller) => this.#scroller = scroller ?? this.#scroller} onScroll={(event) => markClippedNumbers(event.currentTarget)}>
          <table>
            <thead><tr>{columns.map((column) => <HeaderCell column={column} order={order} onSort={sortBy} />)}</tr></thead>
            <tbody ref={(body) => this.#body = body ?? this.#body}
              onPointerEnter={() => this.#hasPointer = true} onPointerLeave={() => this.#hasPointer = false}>
              {shownRows.map((row) => this.#renderRow(row))}
            </tbody>
          </table>
        </div>
        <nav>
          <span>{rows.length ? `${start + 1}–${start + pageRows.length} of ${rows.length}` : emptyText}</span>
          <button hidden={pageCount === 1} disabled={page === 1} onClick={() => showPage(page - 1)}>Previous</button>
          <button hidden={pageCount === 1} disabled={page === pageCount} onClick={() => showPage(page + 1)}>Next</button>
        </nav>
      </section>
    );
  }
}
