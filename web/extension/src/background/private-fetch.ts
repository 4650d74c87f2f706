/** The extension's only access to the network. It enforces docs/privacy.md on every request. */
import type { FetchFunction, StateStore } from '@finchpost/client';
import { getTrackingLifetimeSeconds } from './tracking-headers.js';

const STATE_KEY = 'tracking-hosts';

/** The wall time, by host name, until which the browser holds an identifier from that host. */
type ExpiryTimes = Record<string, number>;

export interface PrivateFetchOptions {
  readonly fetch: FetchFunction;
  readonly store: StateStore;
  readonly hasConsent: () => Promise<boolean>;
  /** The URLs of the origin nodes, which are not run by volunteers and are never excluded. */
  readonly originUrls: readonly string[];
}

/**
 * Sends nothing without consent, and nothing to a mirror that has stored an identifier in the
 * browser. No extension API keeps the network stack from obeying those headers, but the identifier
 * only returns to the mirror with a later request.
 */
export function createPrivateFetch(options: PrivateFetchOptions): FetchFunction {
  const { fetch, store, hasConsent, originUrls } = options;
  const storedExpiryTimes = store.readValue(STATE_KEY).then(parseExpiryTimes);
  storedExpiryTimes.catch(() => undefined); // Each request reports it.

  return async (url, init) => {
    const [isAllowed, expiryTimes] = await Promise.all([hasConsent(), storedExpiryTimes]);
    if (!isAllowed) throw new Error('the user has not agreed to lookups');
    const { hostname } = new URL(url);
    if (Date.now() < (expiryTimes[hostname] ?? 0)) {
      throw new Error(`${hostname} is excluded, because it sent a tracking header`);
    }
    const response = await fetch(url, init);
    const lifetimeSeconds = getIdentifierLifetimeSeconds(response.headers);
    if (lifetimeSeconds > 0 && !originUrls.some((origin) => url.startsWith(`${origin}/`))) {
      expiryTimes[hostname] = Math.min(Date.now() + 1000 * lifetimeSeconds, Number.MAX_VALUE);
      await store.updateValue(STATE_KEY, () => JSON.stringify(expiryTimes));
    }
    return response;
  };
}

function parseExpiryTimes(text = '{}'): ExpiryTimes {
  const entries = Object.entries(JSON.parse(text) as ExpiryTimes);
  return Object.fromEntries(entries.filter(([, expiryMs]) => expiryMs > Date.now()));
}

/** How long the browser remembers an address that these headers chose. */
export function getIdentifierLifetimeSeconds(headers: Iterable<[string, string]>): number {
  return [...headers].reduce(
    (maxSeconds, header) => Math.max(maxSeconds, getTrackingLifetimeSeconds(...header) ?? 0),
    0,
  );
}
