import { type ClientConfig, isNodeAddress, type NodeAddress } from '../config.js';
import { isPrivateUrl } from '../network/address-policy.js';
import { decodeUtf8 } from '../protocol/bytes.js';
import type { RangeResult } from '../protocol/proof-verifier.js';
import {
  createPrefixRange,
  hashPartitionKey,
  MAX_RECORD_COUNT,
  type Range,
} from '../protocol/query.js';
import type { HintStore } from '../state/hint-store.js';
import { type DeviceClock, HOUR_MS, isWithinInterval } from '../time/clock.js';

const STATE_KEY = 'directory';
const REGION_REFRESH_MS = 6 * HOUR_MS;
const FULL_REFRESH_MS = 7 * 24 * HOUR_MS;

export type NodeRole = 'mirror' | 'origin';

/** A node that the client may ask. Its `url` identifies it. */
export interface NodeEntry extends NodeAddress {
  readonly role: NodeRole;
  readonly status: 'online' | 'offline' | 'delisted';
}

interface DirectoryState {
  nodes: readonly NodeEntry[];
  regionRefreshedAt: number;
  fullRefreshedAt: number;
}

/** The known nodes: the configured ones, updated from the signed directory tree. */
export class Directory {
  readonly #configuredNodes: readonly NodeEntry[];
  #state: DirectoryState;

  constructor(
    private readonly config: ClientConfig,
    private readonly clock: DeviceClock,
    private readonly hints: HintStore,
    private readonly readRange: (range: Range, source?: NodeEntry) => Promise<RangeResult>,
  ) {
    this.#configuredNodes = (['mirror', 'origin'] as const).flatMap((role) =>
      config[`${role}s`].map((node): NodeEntry => ({ ...node, role, status: 'online' })),
    );
    // Random phases spread the refreshes of clients that were installed together.
    const { wallMs } = clock();
    this.#state = {
      nodes: this.#configuredNodes,
      regionRefreshedAt: wallMs - Math.random() * REGION_REFRESH_MS,
      fullRefreshedAt: wallMs - Math.random() * FULL_REFRESH_MS,
    };
  }

  async loadState(): Promise<void> {
    const stored = await this.hints.loadHint<DirectoryState>(STATE_KEY);
    if (!stored) this.hints.saveHint(STATE_KEY, { ...this.#state, nodes: [] });
    this.#state = {
      ...this.#state,
      ...stored,
      nodes: mergeByUrl(this.#configuredNodes, stored?.nodes ?? []),
    };
  }

  listNodes(role: NodeRole): NodeEntry[] {
    return this.#state.nodes.filter((node) => node.role === role);
  }

  /** Reads only from `source`, so that no other node can raise the version floor above it. */
  async refreshIfDue(ownRegion: string | undefined, source: NodeEntry): Promise<void> {
    const { fullRefreshedAt, regionRefreshedAt } = this.#state;
    if (!isWithinInterval(this.clock, fullRefreshedAt, FULL_REFRESH_MS)) {
      await this.refreshAll(source);
    } else if (ownRegion && !isWithinInterval(this.clock, regionRefreshedAt, REGION_REFRESH_MS)) {
      await this.#refreshEntries('mirror', source, ownRegion);
      this.#state.regionRefreshedAt = this.clock().wallMs;
      this.hints.saveHint(STATE_KEY, this.#state);
    }
  }

  async refreshAll(source?: NodeEntry): Promise<void> {
    await this.#refreshEntries('mirror', source);
    await this.#refreshEntries('origin', source);
    this.#state.regionRefreshedAt = this.#state.fullRefreshedAt = this.clock().wallMs;
    this.hints.saveHint(STATE_KEY, this.#state);
  }

  /** Replaces the entries of one role, and of one region if given, once every page has verified. */
  async #refreshEntries(role: NodeRole, source?: NodeEntry, region?: string): Promise<void> {
    const listed: NodeEntry[] = [];
    let cursor: Uint8Array | undefined;
    do {
      const page = await this.readRange(
        createPrefixRange(
          hashPartitionKey(role),
          region ? `${region}/` : '',
          MAX_RECORD_COUNT,
          cursor,
        ),
        source,
      );
      listed.push(...page.records.flatMap(({ value }) => this.#parseEntry(value, role) ?? []));
      cursor = page.cursor;
    } while (cursor);

    const isRefreshed = (node: NodeEntry) =>
      node.role === role && (!region || node.region === region);
    this.#state.nodes = mergeByUrl(
      this.#configuredNodes.map((node) => ({ ...node, status: 'delisted' })),
      this.#state.nodes.filter((node) => !isRefreshed(node)),
      listed,
    );
  }

  /** A volunteer chooses the URL in a signed entry, so an unusable one is ignored. */
  #parseEntry(value: Uint8Array, role: NodeRole): NodeEntry | undefined {
    let json: unknown;
    try {
      json = JSON.parse(decodeUtf8(value));
    } catch {
      return undefined;
    }
    if (!isNodeAddress(json)) return undefined;
    const { id, url, region, weight, status } = json;
    if (isPrivateUrl(url) && !this.config.allow_private_addresses) return undefined;
    return {
      id,
      url,
      region,
      weight,
      role,
      status: status === 'online' || status === 'delisted' ? status : 'offline',
    };
  }
}

/** An entry in a later list replaces one with the same URL in an earlier list. */
function mergeByUrl(...lists: (readonly NodeEntry[])[]): NodeEntry[] {
  return [...new Map(lists.flat().map((node) => [node.url, node])).values()];
}
