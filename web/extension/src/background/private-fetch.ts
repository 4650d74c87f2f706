/** The extension's only access to the network. It enforces docs/privacy.md on every request. */
import type { FetchFunction, StateStore } from '@finchpost/client';
import { getTrackingLifetimeSeconds } from './tracking-headers.js';

const STATE_KEY = 'tracking-hosts';

/** The wall time, by host name, until which the browser holds an identifier from that host. */
type ExpiryTimes = Record<string, number>;

export type HeaderListener = (url: string, headers: Iterable<[string, string]>) => void;

export interface PrivateFetchOptions {
  readonly fetch: FetchFunction;
  readonly store: StateStore;
  readonly hasConsent: () => Promise<boolean>;
  /** While true, a direct lookup is refused, also one of a client that is still closing. */
  readonly isPrivateMode?: () => Promise<boolean>;
  /** The URLs of the origin nodes, which are not run by volunteers and are never excluded. */
  readonly originUrls: readonly string[];
  /** Reports the headers of responses that `fetch` does not return, such as redirects. */
  readonly addHeaderListener?: (listener: HeaderListener) => void;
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

  const excludeIfTracking = async (url: string, headers: Iterable<[string, string]>) => {
    const lifetimeSeconds = getIdentifierLifetimeSeconds(headers);
    if (lifetimeSeconds === 0 || originUrls.some((origin) => url.startsWith(`${origin}/`))) return;
    const expiryTimes = await storedExpiryTimes;
    const { hostname } = new URL(url);
    const expiryMs = Math.min(Date.now() + 1000 * lifetimeSeconds, Number.MAX_VALUE);
    expiryTimes[hostname] = Math.max(expiryMs, expiryTimes[hostname] ?? 0);
    await store.updateValue(STATE_KEY, () => JSON.stringify(expiryTimes));
  };
  options.addHeaderListener?.((url, headers) => void excludeIfTracking(url, headers));

  return async (url, init) => {
    const [isAllowed, isPrivate, expiryTimes] = await Promise.all([
      hasConsent(),
      options.isPrivateMode?.(),
      storedExpiryTimes,
    ]);
    if (!isAllowed) throw new Error('the user has not agreed to lookups');
    const { hostname, pathname } = new URL(url);
    if (isPrivate && pathname.endsWith('/v1/lookup'))
      throw new Error('the user has agreed only to private lookups');
    if (Date.now() < (expiryTimes[hostname] ?? 0)) {
      throw new Error(`${hostname} is excluded, because it sent a tracking header`);
    }
    const response = await fetch(url, init);
    await excludeIfTracking(url, response.headers);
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
