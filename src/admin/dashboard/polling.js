// Reads the admin interface of the server that served this page.

const REQUEST_TIMEOUT_MILLISECONDS = 30_000;
const HIDDEN_CHECK_MILLISECONDS = 250;

export async function fetchDocument(path, parameters = {}) {
  const query = Object.entries(parameters).map(([key, value]) => `${key}=${encodeURIComponent(value)}`).join('&');
  const response = await fetch(`${path}?${query}`, {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS)});
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

// Calls `load` repeatedly, and passes {data, loadTime, error: null} or {error} to `onResult`. Returns the function that
// stops it. A hidden tab puts no load on the fleet.
export function startPolling({load, onResult, getIntervalMilliseconds}) {
  let isStopped = false;
  (async () => {
    while (!isStopped) {
      const result = await load().then((data) => ({data, loadTime: Date.now(), error: null}), (error) => ({error: error.message}));
      if (!isStopped) onResult(result);
      await sleep(getIntervalMilliseconds());
      while (document.hidden && !isStopped) await sleep(HIDDEN_CHECK_MILLISECONDS);
    }
  })();
  return () => {
    isStopped = true;
  };
}
