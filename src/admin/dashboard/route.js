// The view's state, which lives in the URL's fragment so that links, Back and reloads keep it.

export function readRoute() {
  return Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
}

// The link to the present view with `changes`. An empty value removes its parameter.
export function formatLink(changes) {
  return `#${new URLSearchParams(Object.entries({...readRoute(), ...changes}).filter(([, value]) => value))}`;
}

export function navigate(changes, {replacesEntry = false} = {}) {
  history[replacesEntry ? 'replaceState' : 'pushState'](null, '', formatLink(changes));
  dispatchEvent(new Event('hashchange'));
}
