import { lookup } from 'node:dns';
import type { LookupFunction } from 'node:net';
import { createSecureContext } from 'node:tls';
import { Agent, Client, fetch, Pool, type RequestInit } from 'undici';
import type { ClientConfig } from '../config.js';
import { KEEP_ALIVE_MS } from '../selection/connection-tracker.js';
import { isPrivateAddress } from './address-policy.js';
import type { FetchFunction } from './node-connection.js';

const MAX_CONCURRENT_STREAMS = 100;

/**
 * A `fetch` for Node that honours `ca_certificate`, and refuses a directory entry whose host name
 * resolves to a private address. Only the origin is exempt, because volunteers control mirrors' names.
 */
export function createNodeFetch(config: ClientConfig): FetchFunction {
  const originHosts = new Set(config.origins.map(({ url }) => new URL(url).hostname));

  // With autoSelectFamily, the socket asks for all addresses and connects only to these.
  const resolveHost: LookupFunction = (hostname, options, callback) => {
    lookup(hostname, { ...options, all: true }, (error, addresses) => {
      const isExempt = config.allow_private_addresses || originHosts.has(hostname);
      if (!error && !isExempt && addresses.some(({ address }) => isPrivateAddress(address))) {
        error = new Error(`host ${hostname} resolves to a private address`);
      }
      callback(error, addresses);
    });
  };

  const dispatcher = new Agent({
    keepAliveTimeout: KEEP_ALIVE_MS,
    allowH2: true,
    // A pool would open a connection for each request that starts before ALPN has selected HTTP/2.
    factory: (origin, options: Client.Options) =>
      String(origin).startsWith('https:')
        ? new Client(origin, { ...options, pipelining: MAX_CONCURRENT_STREAMS })
        : new Pool(origin, options),
    autoSelectFamily: true,
    connect: {
      secureContext: createSecureContext({ ca: config.ca_certificate ?? undefined }),
      lookup: resolveHost,
    },
  });
  return async (url, init) =>
    (await fetch(url, { ...(init as RequestInit), dispatcher })) as unknown as Response;
}
