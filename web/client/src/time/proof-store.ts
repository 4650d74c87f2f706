import type { HintStore } from '../state/hint-store.js';
import { awaitWithTimeout } from '../wait.js';
import type { ReadingCodec, StoredReading } from './stored-reading.js';
import { computeUpperBound, type TimeSample } from './time-bound.js';

const PROOF_KEY = 'time';
/** A key of its own, because release 0.5.0 overwrites `PROOF_KEY` without a `bootTime`. */
const BOOT_PROOF_KEY = 'boot-time';
const CLOCKS_KEY = 'external-clocks';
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

/** Carries the last time proof across restarts: by an external clock, the boot clock or else the wall clock. */
export class ProofStore {
  #session: SessionProof | undefined;

  constructor(
    private readonly readings: ReadingCodec,
    private readonly hints: HintStore,
    private readonly sessionHints: HintStore,
    private readonly readExternalClocks?: ExternalClockReader,
  ) {}

  /**
   * Returns the stored proof, and stores it with a reading of the current boot if it has none.
   * A boot proof of a key epoch before `recoveryEpoch` is ignored.
   */
  async loadProof(
    recoveryEpoch: bigint,
  ): Promise<{ proof: TimeSample; isCovered: boolean } | undefined> {
    const [lastProof, bootProof, session] = await Promise.all([
      this.hints.loadHint<StoredProof>(PROOF_KEY),
      this.hints.loadHint<StoredProof>(BOOT_PROOF_KEY),
      this.sessionHints.loadHint<SessionProof>(CLOCKS_KEY),
    ]);
    const now = this.readings.clock();
    if (session) {
      for (const { clockId, monotonicMs } of await this.#readClocks()) {
        const start = session.clocks.find((clock) => clock.clockId === clockId);
        if (!start || monotonicMs < start.monotonicMs) continue;
        this.#session = session;
        const startMs = now.monotonicMs - (monotonicMs - start.monotonicMs);
        return { proof: decodeProof(session, startMs), isCovered: true };
      }
    }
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
    return { proof: { ...proof, keyEpoch }, isCovered: false };
  }

  saveProof(proof: TimeSample): void {
    this.#saveBootProof(proof);
    this.hints.saveHint(PROOF_KEY, encodeProof(proof));
    this.#saveSession(undefined);
  }

  /** Ties the proof of `getCoveredProof` to the external clocks that exist now. */
  async linkExternalClocks(getCoveredProof: () => TimeSample | undefined): Promise<void> {
    const readings = await this.#readClocks();
    const proof = getCoveredProof();
    const linked = this.#session?.clocks ?? [];
    const findLinked = (id: string) => linked.find(({ clockId }) => clockId === id);
    if (!proof || readings.every(({ clockId }) => findLinked(clockId))) return;
    const elapsedMs = this.readings.clock().monotonicMs - proof.reading.monotonicMs;
    const clocks = readings.map(
      ({ clockId, monotonicMs }) =>
        findLinked(clockId) ?? { clockId, monotonicMs: monotonicMs - elapsedMs },
    );
    this.#saveSession({ ...encodeProof(proof), clocks });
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

  #saveSession(session: SessionProof | undefined): void {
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

function encodeProof({ keyEpoch, timestamp, reading }: TimeSample): StoredProof {
  return { keyEpoch: String(keyEpoch), timestamp, wallMs: reading.wallMs };
}

function decodeProof(
  { keyEpoch, timestamp, wallMs }: StoredProof,
  monotonicMs: number,
): TimeSample {
  return { keyEpoch: BigInt(keyEpoch), timestamp, reading: { wallMs, monotonicMs } };
}
