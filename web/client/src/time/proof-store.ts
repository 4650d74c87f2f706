import type { HintStore } from '../state/hint-store.js';
import { awaitWithTimeout } from '../wait.js';
import type { ReadingCodec, StoredReading } from './stored-reading.js';
import { computeUpperBound, type TimeSample } from './time-sample.js';
import { hasCoveredProof, type TimeState } from './time-state.js';

const PROOF_KEY = 'time';
/** A key of its own, because a process without a boot clock overwrites `PROOF_KEY`. */
const BOOT_PROOF_KEY = 'boot-time';
const CLOCKS_KEY = 'session-proofs';
/** A late reading only overstates the elapsed time, whereas a missing one hides a clock step. */
const EXTERNAL_CLOCK_TIMEOUT_MS = 5000;

/** A monotonic clock that outlives the client, such as `performance.now()` of an open document. */
export interface ExternalClockReading {
  /** Unique to that clock: another document, or the same one after a reload, has another id. */
  readonly clockId: string;
  readonly monotonicMs: number;
}

/** Each reading must be taken after the call. */
export type ExternalClockReader = () => Promise<readonly ExternalClockReading[]>;

interface StoredProof extends StoredReading {
  readonly keyEpoch: string;
  readonly timestamp: number;
}

interface SessionProof extends StoredProof {
  /** What each external clock showed, at most, when the wall clock showed `wallMs`. */
  readonly clocks: readonly ExternalClockReading[];
}

const PROOF_NAMES = ['originProof', 'delegatedProof'] as const;

export type Proofs = Pick<TimeState, (typeof PROOF_NAMES)[number] | 'isCovered'>;

interface Session extends Partial<Record<(typeof PROOF_NAMES)[number], SessionProof>> {
  readonly isCovered?: boolean;
}

/**
 * Carries the origin's time proof across restarts: by an external clock, the boot clock or else the
 * wall clock. A shield's proof is kept only in the session, and carried only by an external clock.
 */
export class ProofStore {
  #session: Session = {};

  constructor(
    private readonly readings: ReadingCodec,
    private readonly hints: HintStore,
    private readonly sessionHints: HintStore,
    private readonly readExternalClocks?: ExternalClockReader,
  ) {}

  async loadProofs(recoveryEpoch: bigint): Promise<Proofs> {
    const [lastProof, bootProof, session] = await Promise.all([
      this.hints.loadHint<StoredProof>(PROOF_KEY),
      this.hints.loadHint<StoredProof>(BOOT_PROOF_KEY),
      this.sessionHints.loadHint<Session>(CLOCKS_KEY),
    ]);
    const now = this.readings.clock();
    const readings =
      session?.originProof || session?.delegatedProof ? await this.#readClocks() : [];
    const [originProof, delegatedProof] = PROOF_NAMES.map((name) => {
      const stored = session?.[name];
      const elapsedMs = stored && measureExternalClock(stored, readings);
      if (!stored || elapsedMs === undefined) return undefined;
      this.#session = { ...this.#session, isCovered: session.isCovered, [name]: stored };
      return decodeProof(stored, now.monotonicMs - elapsedMs);
    });
    if (originProof) return { originProof, delegatedProof, isCovered: !!session?.isCovered };
    const stored = this.#selectStoredProof(lastProof, bootProof, recoveryEpoch);
    return { originProof: stored, delegatedProof, isCovered: false };
  }

  /** Stores the proofs that differ from `previous`. They are tied to no external clock until the next link. */
  saveProofs(previous: Proofs, next: Proofs): void {
    if (next.originProof && next.originProof !== previous.originProof) {
      this.#saveBootProof(next.originProof);
      this.hints.saveHint(PROOF_KEY, encodeProof(next.originProof));
    }
    for (const name of PROOF_NAMES) {
      if (next[name] !== previous[name]) this.#saveSession({ ...this.#session, [name]: undefined });
    }
    if (previous.isCovered && !next.isCovered)
      this.#saveSession({ ...this.#session, isCovered: undefined });
  }

  /** Ties the proofs of `readState` to the external clocks that exist now. */
  async linkExternalClocks(readState: () => TimeState): Promise<void> {
    const readings = await this.#readClocks();
    const state = readState();
    if (!hasCoveredProof(state)) return;
    // Beside a shield's proof, an uncovered one of the origin is tied too, so that a clock step cannot slow it.
    for (const name of PROOF_NAMES) {
      const proof = state[name];
      const linked = this.#session[name]?.clocks ?? [];
      const findLinked = (id: string) => linked.find(({ clockId }) => clockId === id);
      if (!proof || readings.every(({ clockId }) => findLinked(clockId))) continue;
      const elapsedMs = this.readings.clock().monotonicMs - proof.reading.monotonicMs;
      const clocks = readings.map(
        ({ clockId, monotonicMs }) =>
          findLinked(clockId) ?? { clockId, monotonicMs: monotonicMs - elapsedMs },
      );
      const { isCovered } = state;
      this.#saveSession({ ...this.#session, isCovered, [name]: { ...encodeProof(proof), clocks } });
    }
  }

  /**
   * Returns the stored proof, and stores it with a reading of the current boot if it has none.
   * A boot proof of a key epoch before `recoveryEpoch` is ignored.
   */
  #selectStoredProof(
    lastProof: StoredProof | undefined,
    bootProof: StoredProof | undefined,
    recoveryEpoch: bigint,
  ): TimeSample | undefined {
    const isBootProofValid =
      bootProof &&
      this.readings.isFromCurrentBoot(bootProof) &&
      BigInt(bootProof.keyEpoch) >= recoveryEpoch;
    const usesBootProof =
      isBootProofValid && !(lastProof && this.#overridesBootProof(lastProof, bootProof));
    const stored = usesBootProof ? bootProof : lastProof;
    if (!stored) return undefined;
    const proof = this.#restoreProof(stored);
    if (!usesBootProof) this.#saveBootProof(proof);
    // A bound that is at least that of `lastProof` stays valid until a recovery voids `lastProof` too.
    const lastEpoch = BigInt(lastProof?.keyEpoch ?? 0);
    const keyEpoch = lastEpoch > proof.keyEpoch ? lastEpoch : proof.keyEpoch;
    return { ...proof, keyEpoch };
  }

  #restoreProof(stored: StoredProof): TimeSample {
    return decodeProof(stored, this.readings.restoreReading(stored).monotonicMs);
  }

  /** If the two proofs differ, either can have missed a clock step, so the larger upper bound applies. */
  #overridesBootProof(lastProof: StoredProof, bootProof: StoredProof): boolean {
    const now = this.readings.clock();
    return (
      BigInt(lastProof.keyEpoch) >= BigInt(bootProof.keyEpoch) &&
      lastProof.timestamp !== bootProof.timestamp &&
      computeUpperBound(this.#restoreProof(lastProof), now) >
        computeUpperBound(this.#restoreProof(bootProof), now)
    );
  }

  #saveBootProof(proof: TimeSample): void {
    const stored = { ...encodeProof(proof), ...this.readings.encodeReading(proof.reading) };
    if (stored.bootTime) this.hints.saveHint(BOOT_PROOF_KEY, stored);
  }

  #saveSession(session: Session): void {
    this.#session = session;
    this.sessionHints.saveHint(CLOCKS_KEY, session);
  }

  async #readClocks(): Promise<readonly ExternalClockReading[]> {
    if (!this.readExternalClocks) return [];
    const pending = this.readExternalClocks().catch(() => []);
    const readings = (await awaitWithTimeout(pending, EXTERNAL_CLOCK_TIMEOUT_MS)) ?? [];
    return readings.filter(({ monotonicMs }) => Number.isFinite(monotonicMs));
  }
}

/** Returns the time since `proof` by one of its external clocks, or undefined if none has lasted. */
function measureExternalClock(
  { clocks }: SessionProof,
  readings: readonly ExternalClockReading[],
): number | undefined {
  for (const { clockId, monotonicMs } of readings) {
    const start = clocks.find((clock) => clock.clockId === clockId);
    if (start && monotonicMs >= start.monotonicMs) return monotonicMs - start.monotonicMs;
  }
  return undefined;
}

function encodeProof({ keyEpoch, timestamp, reading }: TimeSample): StoredProof {
  return { keyEpoch: String(keyEpoch), timestamp, wallMs: reading.wallMs };
}

function decodeProof(
  { keyEpoch, timestamp, wallMs }: StoredProof,
  monotonicMs: number,
): TimeSample {
  return { keyEpoch: BigInt(keyEpoch), timestamp, reading: { wallMs, monotonicMs } };
}
