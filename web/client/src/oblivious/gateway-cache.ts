import type { NodeEntry } from '../policy/node-directory.js';
import type { HintStore } from '../state/hint-store.js';

const HINT_KEY = 'gateways';
const MAX_RELAY_COUNT = 8;

export interface Gateway extends NodeEntry {
  readonly operator: string;
  /** The directory's `gateway_key`. */
  readonly key: string;
}

/** One relay's gateways on `day`, in this client's order, as signed in `keyEpoch`. */
export interface RelayEntry {
  readonly relayUrl: string;
  readonly operator: string;
  readonly day: number;
  readonly keyEpoch: string;
  readonly gateways: readonly Gateway[];
}

/** The verified gateways of the relays that a client used last. They outlive the process. */
export class GatewayCache {
  /** @param entries the most recently used relay is last */
  private constructor(
    private readonly hints: HintStore,
    private entries: readonly RelayEntry[],
  ) {}

  static async load(hints: HintStore): Promise<GatewayCache> {
    const entries = (await hints.loadHint<RelayEntry[]>(HINT_KEY)) ?? [];
    // Release 0.6.0 stored gateways without their operators.
    return new GatewayCache(
      hints,
      entries.filter(({ gateways }) => gateways.every(({ operator }) => operator)),
    );
  }

  /** A later key epoch may follow the theft of the key that signed an entry. */
  findEntry(relayUrl: string, day: number, keyEpoch: bigint): RelayEntry | undefined {
    const entry = this.entries.find((other) => other.relayUrl === relayUrl);
    if (entry?.day !== day || BigInt(entry.keyEpoch) < keyEpoch) return undefined;
    this.entries = [...this.#omitRelay(relayUrl), entry];
    return entry;
  }

  putEntry(entry: RelayEntry): void {
    this.#saveEntries([...this.#omitRelay(entry.relayUrl), entry].slice(-MAX_RELAY_COUNT));
  }

  /** Makes `gateway` the last choice. */
  demoteGateway(entry: RelayEntry, gateway: Gateway): void {
    const others = entry.gateways.filter((other) => other !== gateway);
    this.putEntry({ ...entry, gateways: [...others, gateway] });
  }

  removeEntry(relayUrl: string): void {
    this.#saveEntries(this.#omitRelay(relayUrl));
  }

  #omitRelay(relayUrl: string): RelayEntry[] {
    return this.entries.filter((entry) => entry.relayUrl !== relayUrl);
  }

  #saveEntries(entries: readonly RelayEntry[]): void {
    this.entries = entries;
    this.hints.saveHint(HINT_KEY, entries);
  }
}
