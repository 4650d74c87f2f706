import type { ClientConfig, NodeAddress } from '../config.js';
import { type FetchFunction, fetchSignedRoot, NodeConnection } from '../network/node-connection.js';
import type { HintStore } from '../state/hint-store.js';
import type { TrustStore } from '../state/trust-store.js';
import { awaitWithTimeout } from '../wait.js';
import { type CheckTimer, computeOverdueMs } from './check-timer.js';
import { HOUR_MS } from './clock.js';
import { awaitSuccess, CHECK_TIMEOUT_MS, MIN_INTERVAL_MS, OriginCheck } from './origin-check.js';
import type { ReadingCodec, StoredReading } from './stored-reading.js';
import type { TimeSynchronizer } from './time-synchronizer.js';

const STATE_KEY = 'shield-check';
const ORIGIN_PROOF_INTERVAL_MS = 24 * HOUR_MS;
const REQUEST_TIMEOUT_MS = 5000;
const SHORT_CLOSE_TIMEOUT_MS = 1000;

interface StoredCheck extends CheckTimer<StoredReading> {
  /** False from the start of the check until its end, which a closing client may not have awaited. */
  readonly isComplete: boolean;
  readonly nextShieldIndex: number;
  /** The proven time at the last check that got the origin's time proof. */
  readonly originProofMs: number;
}

/**
 * Bounds how long a client can miss a key change. Every 5 minutes it asks the next shield of the
 * configuration directly, because whoever has stolen the online key also signs the directory and the
 * time. Once a day that connection also carries a request for the origin's time proof. If no shield
 * answers, or there is none, `OriginCheck` applies.
 */
export class KeyEpochMonitor {
  readonly #shields: readonly NodeAddress[];
  readonly #originCheck: OriginCheck;
  #timer: CheckTimer | undefined;
  #nextShieldIndex = Math.floor(Math.random() * 2 ** 31);
  #originProofMs = 0;
  /** Set if a short wait could keep short-lived processes from ever completing a check. */
  #awaitsWholeCheck: boolean;
  #runningCheck: Promise<void> | undefined;

  constructor(
    config: ClientConfig,
    private readonly readings: ReadingCodec,
    private readonly time: TimeSynchronizer,
    private readonly hints: HintStore,
    private readonly trustStore: TrustStore,
    private readonly context: { fetch: FetchFunction; closeSignal: AbortSignal },
  ) {
    this.#shields = config.shields ?? [];
    this.#awaitsWholeCheck = this.#shields.length === 0;
    this.#originCheck = new OriginCheck(
      config,
      readings,
      () => time.estimateNow(),
      hints,
      (node) => this.#adoptKeyEpoch(node, '/v1/root', false),
      context.closeSignal,
    );
  }

  async loadState(): Promise<void> {
    const [stored] = await Promise.all([
      this.hints.loadHint<StoredCheck>(STATE_KEY),
      this.#originCheck.loadState(),
    ]);
    if (!stored) return;
    this.#nextShieldIndex = stored.nextShieldIndex;
    this.#originProofMs = stored.originProofMs;
    if (stored.isComplete) {
      this.#timer = { ...stored, checkedAt: this.readings.restoreReading(stored.checkedAt) };
    } else {
      this.#awaitsWholeCheck = true;
    }
  }

  /** Starts a check if one is due, and resolves when none is running. `source` has just answered a lookup. */
  async checkIfDue(source: NodeAddress): Promise<void> {
    if (!this.#runningCheck && this.#isDue()) {
      this.#runningCheck = this.#runCheck(source).finally(() => (this.#runningCheck = undefined));
    }
    await this.#runningCheck;
  }

  /** Lets a short-lived process complete its check. */
  async awaitCheck(): Promise<void> {
    await awaitWithTimeout(this.#runningCheck, SHORT_CLOSE_TIMEOUT_MS);
    if (!this.#awaitsWholeCheck) return;
    // The first shield and then the others can time out before the origin is asked.
    const shieldTimeoutMs = this.#shields.length === 0 ? 0 : 2 * REQUEST_TIMEOUT_MS;
    await awaitWithTimeout(
      this.#runningCheck,
      shieldTimeoutMs + CHECK_TIMEOUT_MS - SHORT_CLOSE_TIMEOUT_MS,
    );
  }

  #isDue(): boolean {
    if (this.#shields.length === 0) return this.#originCheck.isDue();
    const now = this.readings.clock();
    return (
      !this.#timer ||
      computeOverdueMs(this.#timer, MIN_INTERVAL_MS, now, this.time.estimateNow()) >= 0
    );
  }

  async #runCheck(source: NodeAddress): Promise<void> {
    const order = [...this.#shields];
    order.push(...order.splice(0, this.#nextShieldIndex % order.length));
    const [first, ...others] = order;
    if (!first) return this.#originCheck.runCheck(source);
    this.#nextShieldIndex = (this.#nextShieldIndex + 1) % order.length;
    const timer = { checkedAt: this.readings.clock(), timestamp: this.time.estimateNow() };
    this.#timer = timer;
    this.#saveCheck(timer, false);
    if (!(await this.#askShields(first, others, timer)) && this.#originCheck.isDue()) {
      this.#awaitsWholeCheck = true;
      await this.#originCheck.runCheck(source);
    }
    this.#saveCheck(timer, true);
  }

  /** Asks `first`, and all `others` if it fails. Resolves with whether one has answered. */
  async #askShields(
    first: NodeAddress,
    others: readonly NodeAddress[],
    timer: CheckTimer,
  ): Promise<boolean> {
    const hasRecentProof =
      this.time.hasOriginProof() &&
      Math.abs(timer.timestamp - this.#originProofMs) < ORIGIN_PROOF_INTERVAL_MS;
    if (!(await this.#tryShield(first, hasRecentProof))) {
      return awaitSuccess(others.map((shield) => this.#tryShield(shield, true)));
    }
    if (!hasRecentProof) {
      // The key epoch is known by now, so no later process has to repeat the check for a slow origin.
      this.#saveCheck(timer, true);
      if (await this.time.tryRefreshOriginProof(this.#openConnection(first)))
        this.#originProofMs = timer.timestamp;
    }
    return true;
  }

  /** A thief can feed a shield too, so that path is refused unless the origin has lately confirmed the shield's epoch. */
  #tryShield(shield: NodeAddress, closesConnection: boolean): Promise<boolean> {
    return this.#adoptKeyEpoch(shield, '/v1/confirmed-root', closesConnection).then(
      () => true,
      () => false,
    );
  }

  /** Stores the key epoch of the root that `node` serves at `path`, or throws if it is not authentic. */
  async #adoptKeyEpoch(node: NodeAddress, path: string, closesConnection: boolean): Promise<void> {
    const trust = { verifier: this.trustStore.verifier, chain: [] };
    const { signer } = await fetchSignedRoot(
      this.#openConnection(node),
      path,
      trust,
      closesConnection,
    );
    await this.trustStore.adoptChain(signer.chain);
  }

  #openConnection({ url }: NodeAddress): NodeConnection {
    return new NodeConnection(
      this.context.fetch,
      url,
      REQUEST_TIMEOUT_MS,
      this.context.closeSignal,
    );
  }

  #saveCheck({ checkedAt, timestamp }: CheckTimer, isComplete: boolean): void {
    // After `closeSignal`, cancellation causes the outcome.
    if (this.context.closeSignal.aborted) return;
    if (isComplete) this.#awaitsWholeCheck = false;
    this.hints.saveHint(STATE_KEY, {
      checkedAt: this.readings.encodeReading(checkedAt),
      timestamp,
      isComplete,
      nextShieldIndex: this.#nextShieldIndex,
      originProofMs: this.#originProofMs,
    } satisfies StoredCheck);
  }
}
