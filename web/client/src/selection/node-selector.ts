import type { AttemptFailure } from '../errors.js';
import type { HintStore } from '../state/hint-store.js';
import { type DeviceClock, HOUR_MS, isWithinInterval } from '../time/clock.js';
import { ConnectionBackoff } from './connection-backoff.js';
import type { NodeEntry } from './directory.js';

const STATE_KEY = 'selection';
const PREFERRED_COUNT = 3;
const INITIAL_LATENCY_MS = 45;
const LATENCY_SAMPLE_WEIGHT = 1 / 4;
/** TCP, TLS and the request itself. */
const NEW_CONNECTION_ROUND_TRIPS = 3;
const LEARNED_REGION_MS = 24 * HOUR_MS;
/** Includes the mirror's forwarding, because `fetch` shows only whole responses. */
const MAX_NEARBY_LATENCY_MS = 125;
/** After this many slow races in succession, the client is taken to be far from every region. */
const MAX_SLOW_RACE_COUNT = 4;
const DEMOTION_MS = 24 * HOUR_MS;
const INITIAL_BACKOFF_MS = 10_000;
const MAX_BACKOFF_MS = HOUR_MS;
const INITIAL_ORIGIN_BACKOFF_MS = 1000;
const MAX_ORIGIN_BACKOFF_MS = 4000;
const MAX_BUSY_DELAY_MS = 5000;
const EARLY_ORIGIN_MS = 30_000;
const RECENT_FLOOR_MS = 10_000;
const ORIGIN_CONNECTION_INTERVAL_MS = 10_000;

/** Whether no honest node can fail in this way. */
export function isForgery(reason: AttemptFailure['reason']): boolean {
  return ['malformed', 'wrong_network', 'bad_signature', 'bad_proof', 'bad_trust_chain'].includes(
    reason,
  );
}

/** Whether a node is alive and expects to serve again in a moment, as when it sheds load. */
export function isBusy(retryAfterMs: number): boolean {
  return retryAfterMs > 0 && retryAfterMs <= MAX_BUSY_DELAY_MS;
}

interface Penalty {
  readonly startedAt: number;
  readonly durationMs: number;
}

export interface WinnerTiming {
  readonly responseMs: number;
  readonly wasConnected: boolean;
  /** The longest wait on an open connection. Winners alone would understate an overload. */
  readonly overdueMs: number;
  readonly hasRacedRegions: boolean;
  readonly hasAskedMirror: boolean;
}

interface SelectionState {
  /** Newest winner first. */
  preferred: { url: string; wonAt: number }[];
  penalties: [url: string, Penalty][];
  latencyMs: number;
  /** The region of the last winner. A winner in another one restarts the average. */
  latencyRegion?: string;
  slowRaceCount?: number;
  learnedRegion?: { name: string; learnedAt: number };
}

/** What the client has learned about nodes from earlier searches (docs/client.md). */
export class NodeSelector {
  readonly connectionBackoff: ConnectionBackoff;
  winnerCount = 0;
  #state: Omit<SelectionState, 'penalties'> = { preferred: [], latencyMs: INITIAL_LATENCY_MS };
  #penalties = new Map<string, Penalty>();
  #originWonAt = -Infinity;
  #originConnectedAt = -Infinity;
  readonly #randomKeys = new Map<NodeEntry, number>();

  constructor(
    private readonly configuredRegion: string | undefined,
    private readonly clock: DeviceClock,
    private readonly hints: HintStore,
  ) {
    this.connectionBackoff = new ConnectionBackoff(clock);
  }

  async loadState(): Promise<void> {
    const stored = await this.hints.loadHint<SelectionState>(STATE_KEY);
    this.#state = stored ?? this.#state;
    this.#penalties = new Map(stored?.penalties);
  }

  saveState(): void {
    const penalties = [...this.#penalties].filter(([, { startedAt }]) =>
      isWithinInterval(this.clock, startedAt, DEMOTION_MS),
    );
    this.hints.saveHint(STATE_KEY, { ...this.#state, penalties } satisfies SelectionState);
  }

  get ownRegion(): string | undefined {
    const learned = this.#state.learnedRegion;
    const isCurrent = learned && isWithinInterval(this.clock, learned.learnedAt, LEARNED_REGION_MS);
    return this.configuredRegion ?? (isCurrent ? learned.name : undefined);
  }

  get latencyMs(): number {
    return this.#state.latencyMs;
  }

  /** Whether a recent search had to wait for the origin. */
  get hasNeededOrigin(): boolean {
    return isWithinInterval(this.clock, this.#originWonAt, EARLY_ORIGIN_MS);
  }

  /** Draws a new random order. Concurrent searches share one, and so their connections. */
  resetRandomOrder(): void {
    this.#randomKeys.clear();
  }

  /** Weighted sampling without replacement: sorts by an exponential variate with rate `weight`. */
  orderByWeight(nodes: readonly NodeEntry[]): NodeEntry[] {
    const keys = this.#randomKeys;
    for (const node of nodes) {
      if (!keys.has(node)) keys.set(node, -Math.log(Math.random()) / node.weight);
    }
    return nodes.toSorted((left, right) => (keys.get(left) ?? 0) - (keys.get(right) ?? 0));
  }

  /** The last winners among `mirrors`: own region first, then newest first. */
  listPreferred(mirrors: readonly NodeEntry[]): NodeEntry[] {
    const isRemote = (node: NodeEntry) => Number(node.region !== this.ownRegion);
    return this.#state.preferred
      .flatMap(({ url }) => mirrors.find((node) => node.url === url) ?? [])
      .sort((left, right) => isRemote(left) - isRemote(right));
  }

  /** Whether a client that is connected to one origin node may connect to another now. */
  tryAddOriginConnection(): boolean {
    if (isWithinInterval(this.clock, this.#originConnectedAt, ORIGIN_CONNECTION_INTERVAL_MS))
      return false;
    this.#originConnectedAt = this.clock().wallMs;
    return true;
  }

  /** Whether the floor came from another node so recently that `node` may lack its root. */
  mayLackFloor(node: NodeEntry): boolean {
    const [newest] = this.#state.preferred;
    return (
      !!newest &&
      newest.url !== node.url &&
      isWithinInterval(this.clock, newest.wonAt, RECENT_FLOOR_MS)
    );
  }

  /** No lookup asks an origin node during its penalty. */
  getRemainingPenaltyMs(node: NodeEntry): number {
    const penalty = this.#penalties.get(node.url);
    if (!penalty || !isWithinInterval(this.clock, penalty.startedAt, penalty.durationMs)) return 0;
    return penalty.startedAt + penalty.durationMs - this.clock().wallMs;
  }

  recordWinner(node: NodeEntry, timing: WinnerTiming): void {
    this.winnerCount++;
    const { wallMs } = this.clock();
    if (
      this.getRemainingPenaltyMs(node) > 0 &&
      this.#penalties.get(node.url)?.durationMs === DEMOTION_MS
    )
      return;
    this.#penalties.delete(node.url);
    if (node.role === 'origin') {
      // The period never extends itself, so a full search of the mirrors follows each one.
      if (timing.hasAskedMirror && !this.hasNeededOrigin) this.#originWonAt = wallMs;
      return;
    }
    this.#originWonAt = -Infinity;
    if (!timing.wasConnected) this.connectionBackoff.recordSuccess();
    const state = this.#state;
    const sampleMs = timing.responseMs / (timing.wasConnected ? 1 : NEW_CONNECTION_ROUND_TRIPS);
    if ((state.latencyRegion ?? node.region) !== node.region) state.latencyMs = sampleMs;
    else
      state.latencyMs +=
        (Math.max(sampleMs, timing.overdueMs) - state.latencyMs) * LATENCY_SAMPLE_WEIGHT;
    state.latencyRegion = node.region;
    if (!this.ownRegion) {
      // A slow response may have won only because the nearby candidates were dead: race again.
      const isSlow = timing.hasRacedRegions && sampleMs > MAX_NEARBY_LATENCY_MS;
      state.slowRaceCount = isSlow ? (state.slowRaceCount ?? 0) + 1 : 0;
      const isProvisional = isSlow && state.slowRaceCount < MAX_SLOW_RACE_COUNT;
      state.learnedRegion = { name: node.region, learnedAt: isProvisional ? 0 : wallMs };
    }
    this.#removePreferred(node);
    state.preferred = [{ url: node.url, wonAt: wallMs }, ...state.preferred].slice(
      0,
      PREFERRED_COUNT,
    );
  }

  recordFailure(node: NodeEntry, reason: AttemptFailure['reason'], retryAfterMs = 0): void {
    const preference = this.#state.preferred.find(({ url }) => url === node.url);
    this.#removePreferred(node);
    if (preference && isBusy(retryAfterMs)) {
      // Leaving every busy mirror would add handshakes to an overload.
      this.#state.preferred.push(preference);
      return;
    }
    const requestedMs = Math.min(retryAfterMs, MAX_BACKOFF_MS);
    const remainingMs = this.getRemainingPenaltyMs(node);
    // Failures during a backoff do not double it, so that one offline search counts once.
    const doubledMs = remainingMs > 0 ? 0 : 2 * (this.#penalties.get(node.url)?.durationMs ?? 0);
    let durationMs = DEMOTION_MS;
    if (node.role === 'origin') {
      // An overloaded origin node closes connections before TLS, so every failure defers it.
      const backoffMs = Math.min(doubledMs, MAX_ORIGIN_BACKOFF_MS);
      durationMs =
        Math.max(INITIAL_ORIGIN_BACKOFF_MS, backoffMs, requestedMs) * (1 + Math.random() / 2);
    } else if (!isForgery(reason)) {
      durationMs = Math.max(INITIAL_BACKOFF_MS, Math.min(doubledMs, MAX_BACKOFF_MS), requestedMs);
    }
    if (durationMs > remainingMs) {
      this.#penalties.set(node.url, { startedAt: this.clock().wallMs, durationMs });
    }
  }

  #removePreferred(node: NodeEntry): void {
    this.#state.preferred = this.#state.preferred.filter(({ url }) => url !== node.url);
  }
}
