import type { CompactMirrors } from '../compact-config.js';
import { type ClientConfig, isNodeAddress } from '../config.js';
import { isPrivateUrl } from '../network/address-policy.js';
import {
  createEntries,
  mergeByUrl,
  NodeDirectory,
  type NodeEntry,
  type NodeRole,
} from '../policy/node-directory.js';
import { decodeUtf8, utf8ToBytes } from '../protocol/bytes.js';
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
const PAGE_REFRESH_MS = 12 * HOUR_MS;
const RETRY_INTERVAL_MS = 60_000;

export interface DirectoryState {
  /** The stored state omits the entries that are as configured. */
  nodes: readonly NodeEntry[];
  regionRefreshedAt: number;
  /** When the page before `cursor` was read. */
  fullRefreshedAt: number;
  cursor?: string;
  /** The newest recovery that `nodes` reflects. */
  recoveryEpoch?: string;
}

/** Reads one page of the directory tree: from `source`, or else from any node. */
export type RangeReader = (range: Range, source?: NodeEntry) => Promise<RangeResult>;

/**
 * The known nodes: the configured ones, updated from the signed directory tree. A refresh reads the
 * home region or one page of the rest, so its size does not depend on how long the client was idle.
 */
export class DirectoryCache {
  /** Until they are decoded, `#configuredNodes` and `#state` omit these mirrors. */
  #compactMirrors: CompactMirrors | undefined;
  #configuredNodes: readonly NodeEntry[];
  #state: DirectoryState;
  #nextRefreshMs = -Infinity;

  /** @param stored the result of `loadState` */
  constructor(
    private readonly config: ClientConfig,
    stored: DirectoryState | undefined,
    recoveryEpoch: bigint,
    private readonly clock: DeviceClock,
    private readonly hints: HintStore,
    private readonly readRange: RangeReader,
  ) {
    this.#compactMirrors = config.compactMirrors;
    this.#configuredNodes = createEntries(
      'mirror',
      config.compactMirrors ? [] : config.mirrors,
    ).concat(
      createEntries('mirror', config.shields ?? []).map((node) => ({ ...node, isShield: true })),
      createEntries('origin', config.origins),
    );
    // Random phases spread the refreshes of clients that were installed together.
    const { wallMs } = clock();
    this.#state = {
      regionRefreshedAt: wallMs - Math.random() * REGION_REFRESH_MS,
      fullRefreshedAt: wallMs - Math.random() * PAGE_REFRESH_MS,
      ...(stored ?? { recoveryEpoch: String(recoveryEpoch) }),
      nodes: mergeByUrl(this.#configuredNodes, this.#omitDemotedOrigins(stored?.nodes ?? [])),
    };
    if (!stored) this.#saveState();
    this.applyRecovery(recoveryEpoch);
  }

  static loadState(hints: HintStore): Promise<DirectoryState | undefined> {
    return hints.loadHint<DirectoryState>(STATE_KEY);
  }

  /**
   * Returns to the configured nodes after a recovery, because the stolen key may have signed the
   * other entries. Those remain as delisted mirrors, in case no configured node is left.
   *
   * @returns whether `keyEpoch` is a new recovery
   */
  applyRecovery(keyEpoch: bigint): boolean {
    if (keyEpoch <= BigInt(this.#state.recoveryEpoch ?? 0)) return false;
    this.#decodeMirrors();
    const learned = this.#state.nodes.map((node): NodeEntry => ({
      ...node,
      role: 'mirror',
      status: 'delisted',
      isShield: undefined,
    }));
    this.#state = {
      nodes: mergeByUrl(learned, this.#configuredNodes),
      regionRefreshedAt: 0,
      fullRefreshedAt: 0,
      recoveryEpoch: String(keyEpoch),
    };
    return true;
  }

  listNodes(role: NodeRole): NodeEntry[] {
    this.#decodeMirrors();
    return this.#state.nodes.filter((node) => node.role === role);
  }

  getDirectory(): NodeDirectory {
    return new NodeDirectory(this.#state.nodes, this.#compactMirrors);
  }

  /**
   * Reads only from `source`, which has just answered a lookup, and at most once a minute.
   *
   * @param isForced makes the refresh of the next page due
   * @returns whether a refresh was due
   */
  async refreshIfDue(
    homeRegion: string | undefined,
    source: NodeEntry,
    isForced = false,
  ): Promise<boolean> {
    const { clock } = this;
    const { cursor = '', fullRefreshedAt, nodes, regionRefreshedAt } = this.#state;
    const isEmpty =
      !this.#compactMirrors?.regions.length &&
      !nodes.some(({ role, isShield }) => role === 'mirror' && !isShield);
    const isRegionDue =
      homeRegion && !isWithinInterval(clock, regionRefreshedAt, REGION_REFRESH_MS);
    const isPageDue = isForced || !isWithinInterval(clock, fullRefreshedAt, PAGE_REFRESH_MS);
    if (!(isEmpty || isRegionDue || isPageDue) || clock().monotonicMs < this.#nextRefreshMs) {
      return false;
    }
    this.#nextRefreshMs = clock().monotonicMs + RETRY_INTERVAL_MS;
    await this.#refreshEntries('origin', source);
    if (isEmpty || isRegionDue) {
      await this.#refreshEntries('mirror', source, isEmpty ? '' : `${homeRegion}/`);
      this.#state.regionRefreshedAt = clock().wallMs;
    } else {
      this.#state.cursor = await this.#refreshEntries('mirror', source, '', cursor);
      this.#state.fullRefreshedAt = clock().wallMs;
    }
    this.#saveState();
    return true;
  }

  async refreshAll(): Promise<void> {
    await this.#refreshEntries('mirror');
    await this.#refreshEntries('origin');
    this.#state.regionRefreshedAt = this.#state.fullRefreshedAt = this.clock().wallMs;
    this.#saveState();
  }

  /**
   * Replaces the entries of one role whose keys start with `prefix`, once every page has verified.
   *
   * @param pageKey limits the refresh to the page that starts there
   * @returns the key of the next page, if there is one
   */
  async #refreshEntries(
    role: NodeRole,
    source?: NodeEntry,
    prefix = '',
    pageKey?: string,
  ): Promise<string | undefined> {
    const { recoveryEpoch } = this.#state;
    const listed: NodeEntry[] = [];
    let cursor: Uint8Array | undefined = utf8ToBytes(pageKey ?? prefix);
    do {
      const range = createPrefixRange(hashPartitionKey(role), prefix, MAX_RECORD_COUNT, cursor);
      const page = await this.readRange(range, source);
      listed.push(...page.records.flatMap(({ value }) => this.#parseEntry(value, role) ?? []));
      cursor = page.cursor;
    } while (cursor && pageKey === undefined);
    if (recoveryEpoch !== this.#state.recoveryEpoch) {
      return this.#refreshEntries(role, source, prefix, pageKey);
    }

    this.#decodeMirrors();
    const endKey = cursor && decodeUtf8(cursor);
    const isRefreshed = (node: NodeEntry) => {
      const key = `${node.region}/${node.id}`;
      const isOnPage = key >= (pageKey ?? '') && (endKey === undefined || key < endKey);
      return node.role === role && key.startsWith(prefix) && isOnPage;
    };
    this.#state.nodes = mergeByUrl(
      this.#configuredNodes.map((node) => ({ ...node, status: 'delisted' })),
      this.#state.nodes.filter((node) => !isRefreshed(node)),
      this.#omitDemotedOrigins(listed),
    );
    return endKey;
  }

  #decodeMirrors(): void {
    if (!this.#compactMirrors) return;
    this.#compactMirrors = undefined;
    const mirrors = createEntries('mirror', this.config.mirrors);
    this.#configuredNodes = mirrors.concat(this.#configuredNodes);
    this.#state.nodes = mergeByUrl(mirrors, this.#state.nodes);
  }

  #saveState(): void {
    const { nodes } = this.#state;
    // A merge keeps the order of the configured nodes.
    const changedNodes = nodes.filter((node, index) => node !== this.#configuredNodes[index]);
    this.hints.saveHint(STATE_KEY, { ...this.#state, nodes: changedNodes });
  }

  /** A stolen online key can sign a mirror entry with the URL of a configured origin node. */
  #omitDemotedOrigins(nodes: readonly NodeEntry[]): NodeEntry[] {
    const originUrls = new Set(this.config.origins.map(({ url }) => url));
    return nodes.filter(({ role, url }) => role === 'origin' || !originUrls.has(url));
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
    const { id, url, region, weight, status, operator, shield } = json;
    if (isPrivateUrl(url) && !this.config.allow_private_addresses) return undefined;
    return {
      id,
      url,
      region,
      weight,
      role,
      status: status === 'online' || status === 'delisted' ? status : 'offline',
      ...(typeof operator === 'string' && operator !== '' && { operator }),
      ...(shield === true && { isShield: true }),
    };
  }
}
