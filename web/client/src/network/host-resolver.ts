import type { LookupAddress } from 'node:dns';
import { lookup, Resolver } from 'node:dns/promises';
import { readFile } from 'node:fs/promises';
import { isIP } from 'node:net';
import { KeyedMutex } from '../state/keyed-mutex.js';
import { awaitWithTimeout } from '../wait.js';
import { isPrivateUrl } from './address-policy.js';

const RESOLVER_OPTIONS = { timeout: 2000, tries: 3 };
/** Some networks drop the queries of one address family. */
const SECOND_FAMILY_TIMEOUT_MS = 500;
/** After these, the system's resolver would block on the same name server. */
const SERVER_FAILURE_CODES = ['ETIMEOUT', 'ESERVFAIL', 'ECANCELLED'];

const systemMutex = new KeyedMutex<'getaddrinfo'>();

/**
 * Resolves `hostname` from the hosts file, then DNS, then the system's other sources. It does not
 * start with `dns.lookup`, of which a process runs only two at once and can cancel none.
 */
export async function resolveHost(hostname: string, signal: AbortSignal): Promise<LookupAddress[]> {
  let addresses = await searchHostsFile(hostname);
  if (addresses.length === 0 && !isPrivateUrl(`https://${hostname}`)) {
    addresses = await querySearchList(hostname, signal);
  }
  if (addresses.length === 0) addresses = await querySystemResolver(hostname, signal);
  return addresses.map((address) => ({ address, family: isIP(address) }));
}

/** Applies `search` and `ndots` of resolv.conf, which `Resolver` ignores. */
async function listQueryNames(hostname: string): Promise<string[]> {
  if (hostname.endsWith('.')) return [hostname];
  const text = await readFile('/etc/resolv.conf', 'utf8').catch(() => '');
  const domains = [...text.matchAll(/^(?:search|domain)[ \t]([^#;\n]*)/gm)].at(-1)?.[1];
  const names = (domains?.match(/[^\s.]\S*/g) ?? []).map((domain) => `${hostname}.${domain}`);
  const minDotCount = Number(/^options.*\bndots:(\d+)/m.exec(text)?.[1] ?? 1);
  return hostname.split('.').length > minDotCount ? [hostname, ...names] : [...names, hostname];
}

async function querySearchList(hostname: string, signal: AbortSignal): Promise<string[]> {
  const errors: NodeJS.ErrnoException[] = [];
  for (const name of await listQueryNames(hostname)) {
    signal.throwIfAborted();
    try {
      return await queryNameServers(name, signal);
    } catch (error) {
      if (!(error instanceof AggregateError)) throw error;
      errors.push(...(error.errors as NodeJS.ErrnoException[]));
    }
  }
  const failure = errors.find(({ code = '' }) => SERVER_FAILURE_CODES.includes(code));
  if (failure) throw failure;
  return [];
}

async function searchHostsFile(hostname: string): Promise<string[]> {
  const text = (await readFile('/etc/hosts', 'utf8').catch(() => '')).toLowerCase();
  if (!text.includes(hostname)) return [];
  return text.split('\n').flatMap((line) => {
    const [address = '', ...names] = line.replace(/#.*/, '').trim().split(/\s+/);
    return names.includes(hostname) && isIP(address) ? [address] : [];
  });
}

/** @throws AggregateError with the error of each address family */
async function queryNameServers(hostname: string, signal: AbortSignal): Promise<string[]> {
  const resolver = new Resolver(RESOLVER_OPTIONS);
  const cancelQueries = () => resolver.cancel();
  signal.addEventListener('abort', cancelQueries);
  try {
    const queries = [resolver.resolve4(hostname), resolver.resolve6(hostname)].map(
      async (query) => {
        const addresses = await query;
        if (addresses.length === 0) throw new Error(`the answer for ${hostname} has no address`);
        return addresses;
      },
    );
    await Promise.any(queries);
    const [ipv4 = [], ipv6 = []] = await Promise.all(
      queries.map((query) =>
        awaitWithTimeout(
          query.catch(() => undefined),
          SECOND_FAMILY_TIMEOUT_MS,
        ),
      ),
    );
    return [...ipv6, ...ipv4];
  } finally {
    signal.removeEventListener('abort', cancelQueries);
    cancelQueries();
  }
}

/** Runs one call at a time, so that the application's own calls find a free thread. */
async function querySystemResolver(hostname: string, signal: AbortSignal): Promise<string[]> {
  const releaseLock = await systemMutex.acquireLock('getaddrinfo');
  try {
    signal.throwIfAborted();
    return (await lookup(hostname, { all: true })).map(({ address }) => address);
  } finally {
    await releaseLock();
  }
}
