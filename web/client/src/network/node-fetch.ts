import type { LookupAddress } from 'node:dns';
import { isIP } from 'node:net';
import { createSecureContext, rootCertificates } from 'node:tls';
import { buildConnector, type RequestInit } from 'undici';
import type { ClientConfig } from '../config.js';
import { connectToAddresses } from './address-connector.js';
import { isPrivateAddress } from './address-policy.js';
import { resolveHost } from './host-resolver.js';
import { type HostConnector, HostSession } from './host-session.js';
import type { FetchFunction } from './node-connection.js';

/** A wide search must leave no sockets, handshakes or name queries behind. */
const MAX_IDLE_SESSIONS = 3;

/**
 * A `fetch` for Node that trusts `ca_certificate` besides the public authorities, and refuses a directory entry whose host name
 * resolves to a private address. Only the origin is exempt, because volunteers control mirrors' names.
 */
export function createNodeFetch(config: ClientConfig): FetchFunction {
  const originHosts = new Set(config.origins.map(({ url }) => new URL(url).hostname));
  const resolveAllowedHost = async (
    hostname: string,
    signal: AbortSignal,
  ): Promise<LookupAddress[]> => {
    if (isIP(hostname)) return [{ address: hostname, family: isIP(hostname) }];
    const addresses = await resolveHost(hostname, signal);
    if (config.allow_private_addresses || originHosts.has(hostname)) return addresses;
    const publicAddresses = addresses.filter(({ address }) => !isPrivateAddress(address));
    if (publicAddresses.length === 0)
      throw new Error(`host ${hostname} resolves to a private address`);
    return publicAddresses;
  };

  const { ca_certificate: certificate } = config;
  const secureContext = createSecureContext(
    certificate ? { ca: [...rootCertificates, certificate] } : {},
  );
  const createConnector = (signal: AbortSignal): HostConnector => {
    const connect = buildConnector({ allowH2: true, secureContext });
    return async (target, onConnected) => {
      const addresses = await resolveAllowedHost(target.hostname, signal);
      return connectToAddresses(connect, target, addresses, signal, onConnected);
    };
  };

  const sessionsByOrigin = new Map<string, HostSession>();
  const evictSessions = () => {
    for (const [origin, { isRetired }] of sessionsByOrigin) {
      if (isRetired) sessionsByOrigin.delete(origin);
    }
    const idle = [...sessionsByOrigin.values()].filter(({ isIdle }) => isIdle);
    idle.sort((left, right) => left.lastResponseMs - right.lastResponseMs);
    if (idle.length > MAX_IDLE_SESSIONS) idle[0]?.retireSession();
  };

  const fetchNode: FetchFunction = async (url, init) => {
    const { origin } = new URL(url);
    let session = sessionsByOrigin.get(origin);
    if (!session || session.isRetired) {
      session = new HostSession(origin, createConnector, evictSessions);
      sessionsByOrigin.set(origin, session);
    }
    return (await session.sendRequest(url, init as RequestInit)) as unknown as Response;
  };
  fetchNode.closeConnections = () => sessionsByOrigin.forEach((session) => session.retireSession());
  return fetchNode;
}
