// A sortable, paginated table. It renders one page, so its cost does not depend on the row count, and it
// inserts every string as a text node.

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export class Table {
  #options;
  #rows = [];
  #pageIndex = 0;
  #sortKey;
  #isDescending;
  #headerCells;
  #body = createElement('tbody');
  #range = createElement('span');
  #previous = createElement('button', {onclick: () => this.#showPage(this.#pageIndex - 1)}, 'Previous');
  #next = createElement('button', {onclick: () => this.#showPage(this.#pageIndex + 1)}, 'Next');

  // A column has a `title` and the `key` of a row's field. `format` marks it as numeric, and `render`
  // turns a whole row into a cell's contents.
  constructor(container, options) {
    this.#options = options;
    this.#sortKey = options.sortKey;
    this.#isDescending = !options.isAscending;
    this.#headerCells = options.columns.map((column) => createElement(
      'th', {className: column.format ? 'number' : '', title: column.help ?? ''},
      createElement('button', {onclick: () => this.#sortBy(column)}, column.title)));
    container.append(
      createElement('table', {}, createElement('thead', {}, createElement('tr', {}, ...this.#headerCells)), this.#body),
      createElement('nav', {}, this.#range, this.#previous, this.#next));
  }

  setRows(rows) {
    const direction = this.#isDescending ? -1 : 1;
    const key = this.#sortKey;
    const collator = new Intl.Collator('en', {numeric: true});
    this.#rows = [...rows].sort((left, right) =>
      direction * (typeof left[key] === 'string' ? collator.compare(left[key], right[key]) : left[key] - right[key]));
    this.#showPage(this.#pageIndex);
  }

  getFirstRow() {
    return this.#rows[0];
  }

  #sortBy(column) {
    this.#isDescending = column.key === this.#sortKey ? !this.#isDescending : Boolean(column.format);
    this.#sortKey = column.key;
    this.#pageIndex = 0;
    this.setRows(this.#rows);
  }

  #showPage(pageIndex) {
    const {columns, pageSize, emptyText} = this.#options;
    const lastPageIndex = Math.max(0, Math.ceil(this.#rows.length / pageSize) - 1);
    this.#pageIndex = Math.min(pageIndex, lastPageIndex);
    const start = this.#pageIndex * pageSize;
    const rows = this.#rows.slice(start, start + pageSize);
    this.#body.replaceChildren(...rows.map((row) => this.#renderRow(row)));
    this.#range.textContent = rows.length ? `${start + 1}–${start + rows.length} of ${this.#rows.length}` : emptyText;
    this.#previous.disabled = this.#pageIndex === 0;
    this.#next.disabled = this.#pageIndex === lastPageIndex;
    this.#previous.hidden = this.#next.hidden = lastPageIndex === 0;
    const order = this.#isDescending ? 'descending' : 'ascending';
    columns.forEach((column, index) => {
      this.#headerCells[index].ariaSort = column.key === this.#sortKey ? order : null;
    });
  }

  #renderRow(row) {
    const {columns, onSelect, isSelected} = this.#options;
    const cells = columns.map(({key, format, render}) => {
      if (format) return createElement('td', {className: 'number'}, format(row[key]));
      return render ? createElement('td', {}, render(row)) : createElement('td', {title: row[key]}, row[key]);
    });
    const properties = onSelect && {
      tabIndex: 0,
      className: isSelected(row) ? 'selected' : '',
      onclick: () => onSelect(row),
      onkeydown: (event) => event.key === 'Enter' && onSelect(row),
    };
    return createElement('tr', properties, ...cells);
  }
}
