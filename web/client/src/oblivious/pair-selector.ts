import { DeferralError } from '../errors.js';
import type { Gateway, RelayEntry } from './gateway-cache.js';

/** A role expires this long after both its last attempt and the search's last new pair. Longer than a relay's timeout. */
const ROLE_TIMEOUT_MS = 5_000;
/** Up to this many failures of a search, repeating a pair comes before any change of roles. */
const MAX_FAILURE_COUNT = 3;
/** After this many consecutive attempts without a response, a relay's untried gateways no longer count. */
const MAX_SILENT_COUNT = 2;

type Role = 'relay' | 'gateway';

interface Lease {
  readonly role: Role;
  pendingCount: number;
  expiryMs: number;
}

class RelayState {
  /** Undefined until the relay's gateways are known. */
  entry: RelayEntry | undefined;
  signedEntry: RelayEntry | undefined;
  readonly failedGatewayUrls: string[] = [];
  silentCount = 0;
  wasDeferred = false;
  /** Whether it has responded to its last request, without a `Retry-After` above `ROLE_TIMEOUT_MS`. */
  isAvailable = false;

  countFailures(gateway: Gateway): number {
    return this.failedGatewayUrls.filter((url) => url === gateway.url).length;
  }

  hasUntriedGateway(): boolean {
    if (this.silentCount >= MAX_SILENT_COUNT) return false;
    return this.entry?.gateways.some((gateway) => this.countFailures(gateway) === 0) ?? true;
  }
}

/**
 * The pairs of relay and gateway that one search uses.
 *
 * An operator has one role, so none sees both the address and the query. The last working pair may
 * consist of two operators of the same role. So when the permitted pairs have failed, the search
 * stops repeating them, and their roles expire. See journal/private-pairs.md.
 */
export class PairSelector {
  readonly #leasesByOperator = new Map<string, Lease>();
  readonly #relaysByUrl = new Map<string, RelayState>();
  readonly #gatewayOperatorsByUrl = new Map<string, string>();
  /** The relays with an untried pair that the present roles forbid. */
  readonly #blockedUrls = new Set<string>();
  /** Until when the search counts as progressing, because it has started a new pair. */
  #progressEndMs = -Infinity;
  #failureCount = 0;

  /**
   * Starts an attempt.
   *
   * @throws DeferralError if the relay's `operator`, undefined if unknown, is a gateway
   */
  checkRelay(relayUrl: string, operator: string | undefined, nowMs: number): void {
    if (
      this.#getRelay(relayUrl).wasDeferred &&
      nowMs >= this.#progressEndMs &&
      !this.#hasUntriedPair()
    ) {
      for (const [holder, { pendingCount, expiryMs }] of this.#leasesByOperator)
        if (pendingCount === 0 && nowMs >= expiryMs) this.#leasesByOperator.delete(holder);
    }
    operator ??= this.#gatewayOperatorsByUrl.get(relayUrl);
    if (operator !== undefined && this.#hasRole(operator, 'gateway'))
      throw this.#deferRelay(relayUrl);
  }

  /** Precedes a request for the relay's gateways. Unless `putSignedEntry` follows, no other relay waits for this one. */
  startDirectoryRead(relayUrl: string): void {
    this.#blockedUrls.delete(relayUrl);
    this.#getRelay(relayUrl).isAvailable = false;
  }

  /**
   * Returns a permitted gateway of `entry`. `releasePair` must follow.
   *
   * @param selector chooses among those that have failed this relay least often
   * @throws DeferralError
   */
  acquirePair(
    entry: RelayEntry,
    selector: (candidates: readonly Gateway[]) => Gateway,
    nowMs: number,
  ): Gateway {
    const relay = this.#getRelay(entry.relayUrl);
    relay.entry = entry;
    this.#blockedUrls.delete(entry.relayUrl);
    this.checkRelay(entry.relayUrl, entry.operator, nowMs);
    const permitted = entry.gateways.filter(({ operator }) => !this.#hasRole(operator, 'relay'));
    const minFailureCount = Math.min(...permitted.map((gateway) => relay.countFailures(gateway)));
    const isExhausted =
      relay.silentCount >= MAX_SILENT_COUNT ||
      (minFailureCount > 0 && this.#failureCount >= MAX_FAILURE_COUNT);
    const yieldsRoles = isExhausted && (relay.hasUntriedGateway() || this.#blockedUrls.size > 0);
    if (permitted.length === 0 || yieldsRoles) throw this.#deferRelay(entry.relayUrl);
    const gateway = selector(
      permitted.filter((candidate) => relay.countFailures(candidate) === minFailureCount),
    );
    if (minFailureCount === 0) this.#progressEndMs = nowMs + ROLE_TIMEOUT_MS;
    relay.isAvailable = false;
    this.#getLease(entry.operator, 'relay').pendingCount++;
    this.#getLease(gateway.operator, 'gateway').pendingCount++;
    this.#gatewayOperatorsByUrl.set(gateway.url, gateway.operator);
    return gateway;
  }

  releasePair(entry: RelayEntry, gateway: Gateway, nowMs: number): void {
    for (const lease of [
      this.#getLease(entry.operator, 'relay'),
      this.#getLease(gateway.operator, 'gateway'),
    ]) {
      lease.pendingCount--;
      lease.expiryMs = nowMs + ROLE_TIMEOUT_MS;
    }
  }

  /** @returns whether the relay has a gateway that has not failed with it */
  recordFailure(
    entry: RelayEntry,
    gateway: Gateway,
    hasResponded: boolean,
    retryAfterMs: number,
  ): boolean {
    const relay = this.#getRelay(entry.relayUrl);
    relay.failedGatewayUrls.push(gateway.url);
    relay.silentCount = hasResponded ? 0 : relay.silentCount + 1;
    relay.isAvailable = hasResponded && retryAfterMs <= ROLE_TIMEOUT_MS;
    this.#failureCount++;
    return relay.hasUntriedGateway();
  }

  /** Returns the entry that this search has read from the signed directory, which a failure does not outdate. */
  findSignedEntry(relayUrl: string): RelayEntry | undefined {
    return this.#getRelay(relayUrl).signedEntry;
  }

  putSignedEntry(entry: RelayEntry): void {
    const relay = this.#getRelay(entry.relayUrl);
    relay.signedEntry = entry;
    relay.isAvailable = true;
  }

  /** Counts the relays that have failed with a gateway, or have been asked for their gateways without a result. */
  countFailedRelays(): number {
    return [...this.#relaysByUrl].filter(([url, { entry, failedGatewayUrls }]) =>
      entry ? failedGatewayUrls.length > 0 : !this.#blockedUrls.has(url),
    ).length;
  }

  /** Whether an available relay has an untried, permitted gateway. A pause is then only the policy's backoff. */
  #hasUntriedPair(): boolean {
    return [...this.#relaysByUrl.values()].some(
      (relay) =>
        relay.isAvailable &&
        relay.hasUntriedGateway() &&
        relay.entry &&
        !this.#hasRole(relay.entry.operator, 'gateway') &&
        relay.entry.gateways.some(
          (gateway) =>
            relay.countFailures(gateway) === 0 && !this.#hasRole(gateway.operator, 'relay'),
        ),
    );
  }

  #deferRelay(relayUrl: string): DeferralError {
    const relay = this.#getRelay(relayUrl);
    relay.wasDeferred = true;
    if (relay.hasUntriedGateway()) this.#blockedUrls.add(relayUrl);
    return new DeferralError();
  }

  #hasRole(operator: string, role: Role): boolean {
    return this.#leasesByOperator.get(operator)?.role === role;
  }

  #getLease(operator: string, role: Role): Lease {
    const lease = this.#leasesByOperator.get(operator) ?? {
      role,
      pendingCount: 0,
      expiryMs: -Infinity,
    };
    this.#leasesByOperator.set(operator, lease);
    return lease;
  }

  #getRelay(relayUrl: string): RelayState {
    const relay = this.#relaysByUrl.get(relayUrl) ?? new RelayState();
    this.#relaysByUrl.set(relayUrl, relay);
    return relay;
  }
}
