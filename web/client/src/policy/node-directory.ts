import type { CompactMirrors } from '../compact-config.js';
import type { NodeAddress } from '../config.js';

export type NodeRole = 'mirror' | 'origin';

/** A node that the client may ask. Its `url` identifies it. */
export interface NodeEntry extends NodeAddress {
  readonly role: NodeRole;
  readonly status: 'online' | 'offline' | 'delisted';
  readonly operator?: string;
  /** A shield has the role `mirror`. */
  readonly isShield?: boolean;
}

/** Every node that a client knows. Immutable. */
export class NodeDirectory {
  readonly origins: readonly NodeEntry[];
  readonly shields: readonly NodeEntry[];
  readonly regions: readonly string[];
  readonly maxWeight: number;
  readonly #nodesByUrl = new Map<string, NodeEntry>();
  readonly #listedByRegion: ReadonlyMap<string, readonly NodeEntry[]>;
  /** The regions that have been decoded. */
  readonly #mirrorsByRegion = new Map<string, readonly NodeEntry[]>();
  #mirrors: readonly NodeEntry[] | undefined;

  /** @param compact further mirrors, decoded on demand. An entry of `nodes` replaces one with the same URL */
  constructor(
    private readonly nodes: readonly NodeEntry[],
    private readonly compact?: CompactMirrors,
  ) {
    nodes.forEach((node) => this.#nodesByUrl.set(node.url, node));
    const listed = nodes.filter((node) => this.isMirror(node));
    this.shields = nodes.filter((node) => this.isShield(node));
    this.origins = nodes.filter(({ role }) => role === 'origin');
    this.#listedByRegion = groupByRegion(listed);
    this.regions = [...new Set([...(compact?.regions ?? []), ...this.#listedByRegion.keys()])];
    this.maxWeight = listed.reduce(
      (max, { weight }) => Math.max(max, weight),
      compact?.maxWeight ?? 0,
    );
  }

  /** The volunteers' mirrors. Decodes every region, so only a search that leaves its region may read it. */
  get mirrors(): readonly NodeEntry[] {
    this.#mirrors ??= mergeByUrl(
      createEntries('mirror', this.compact?.decodeAll() ?? []),
      this.nodes,
    ).filter((node) => this.isMirror(node));
    return this.#mirrors;
  }

  getMirrorsIn(region: string): readonly NodeEntry[] {
    let mirrors = this.#mirrorsByRegion.get(region);
    if (!mirrors) {
      const unlisted = this.compact
        ?.decodeRegion(region)
        .filter(({ url }) => !this.#nodesByUrl.has(url));
      mirrors = createEntries('mirror', unlisted ?? []).concat(
        this.#listedByRegion.get(region) ?? [],
      );
      this.#mirrorsByRegion.set(region, mirrors);
    }
    return mirrors;
  }

  findNode(url: string): NodeEntry | undefined {
    const node = this.#nodesByUrl.get(url);
    if (node) return node;
    const address = this.compact?.findMirror(url);
    return address && createEntries('mirror', [address])[0];
  }

  isMirror(node: NodeEntry): boolean {
    return node.role === 'mirror' && !node.isShield;
  }

  isShield(node: NodeEntry): boolean {
    return node.role === 'mirror' && !!node.isShield;
  }

  isOrigin(node: NodeEntry): boolean {
    return node.role === 'origin';
  }

  isInactive(node: NodeEntry): boolean {
    return node.status !== 'online';
  }

  /** The configuration names no operators, so a mirror counts as its own until the directory is read. */
  getOperator(node: NodeEntry): string {
    return node.operator ?? node.url;
  }
}

/** Returns the entries of configured nodes. */
export function createEntries(role: NodeRole, addresses: readonly NodeAddress[]): NodeEntry[] {
  return addresses.map(({ id, url, region, weight }) => ({
    id,
    url,
    region,
    weight,
    role,
    status: 'online',
  }));
}

/** An entry in a later list replaces one with the same URL in an earlier list, and takes its index. */
export function mergeByUrl(...lists: (readonly NodeEntry[])[]): NodeEntry[] {
  const nodesByUrl = new Map<string, NodeEntry>();
  for (const nodes of lists) nodes.forEach((node) => nodesByUrl.set(node.url, node));
  return Array.from(nodesByUrl.values());
}

export function groupByRegion<T extends NodeAddress>(nodes: readonly T[]): Map<string, T[]> {
  const nodesByRegion = new Map<string, T[]>();
  for (const node of nodes) {
    const neighbors = nodesByRegion.get(node.region);
    if (neighbors) neighbors.push(node);
    else nodesByRegion.set(node.region, [node]);
  }
  return nodesByRegion;
}
