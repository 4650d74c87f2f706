import { LookupError, StorageError } from '../errors.js';
import { type TrustRoot, verifyThreshold } from '../protocol/trust-root.js';
import { VerificationError } from '../protocol/verification-error.js';
import { type AuthenticAnswer, type UpperBoundClock, Verifier } from '../protocol/verifier.js';
import type { StateStore } from './state-store.js';
import {
  encodeStoredTrust,
  parseStoredTrust,
  type StoredTrust,
  verifyStoredTrust,
} from './stored-trust.js';

const STATE_KEY = 'trust';
const KEY_REJECTIONS = ['old_epoch', 'bad_trust_chain'];

/** Holds the current verifier, and makes each change of its trust root or floor durable. */
export class TrustStore {
  #verifier: Verifier;
  /** The stored text that `#verifier` last took over or wrote. */
  #mergedText: string | undefined;
  /** The newest recovery whose chain has verified. `#verifier` has it only once it is durable. */
  #verifiedRecoveryEpoch = 0n;
  /** Called whenever `isEpochCurrent` may have become false for some key epoch. */
  onTrustChange: (() => void) | undefined;

  private constructor(
    private readonly store: StateStore,
    private readonly configuredRoot: TrustRoot,
  ) {
    this.#verifier = new Verifier(configuredRoot);
  }

  static async open(store: StateStore, configuredRoot: TrustRoot): Promise<TrustStore> {
    const trustStore = new TrustStore(store, configuredRoot);
    // Also if the configured root is newer: only the chain shows whether the floor is void.
    await trustStore.#readState((stored) => stored);
    return trustStore;
  }

  /** Takes over what other clients of the store have accepted. */
  loadState(): Promise<void> {
    return this.#readState((stored) => this.#selectNewer(this.#verifier, stored));
  }

  get verifier(): Verifier {
    return this.#verifier;
  }

  /** Returns `error`, or a `StorageError` if the stored trust root may be its cause. */
  explainFailure(error: unknown): unknown {
    const hasKeyRejection =
      error instanceof LookupError &&
      error.failures.some(({ reason }) => KEY_REJECTIONS.includes(reason));
    if (!hasKeyRejection || !this.#verifier.requiredRoot) return error;
    const { keyEpoch } = this.#toStoredTrust(this.#verifier).trustRoot;
    const message =
      `state may belong to another network, because no node linked its trust root of key epoch ` +
      `${keyEpoch} to the configured one of key epoch ${this.configuredRoot.keyEpoch}`;
    return this.#createError('use', new Error(`${message} (${error.message})`, { cause: error }));
  }

  /** Whether a recovery has voided `keyEpoch`, also if that recovery is not stored yet. */
  isEpochVoided(keyEpoch: bigint): boolean {
    return keyEpoch < this.#verifiedRecoveryEpoch || keyEpoch < this.#verifier.recoveryEpoch;
  }

  /** Whether `keyEpoch` is that of the trust root, and no known successor or recovery has retired it. */
  isEpochCurrent(keyEpoch: bigint): boolean {
    const { trustRoot, requiredRoot } = this.#verifier;
    if (this.isEpochVoided(keyEpoch)) return false;
    return keyEpoch === trustRoot.keyEpoch && keyEpoch >= (requiredRoot?.keyEpoch ?? 0n);
  }

  checkEpochNotVoided(keyEpoch: bigint): void {
    if (this.isEpochVoided(keyEpoch)) {
      throw new VerificationError('old_epoch', `a recovery has retired key epoch ${keyEpoch}`);
    }
  }

  /** Applies the acceptance rules of `signer`, which verified `answer`, without raising the floor. */
  checkAnswer(answer: AuthenticAnswer, signer: Verifier, clock: UpperBoundClock): void {
    this.#verifier.checkNotRetired(answer.root.keyEpoch);
    signer.acceptAnswer(answer, clock);
  }

  /**
   * Accepts `answer` together with the `chain` that leads to its key epoch, and resolves once the
   * raised floor is durable. The caller holds an `AcceptanceLock`, so commits run one at a time.
   */
  async commitAnswer(
    answer: AuthenticAnswer,
    chain: readonly TrustRoot[],
    clock: UpperBoundClock,
  ): Promise<void> {
    this.checkEpochNotVoided(answer.root.keyEpoch);
    await this.#updateState(async (verifier) =>
      (await followChain(verifier, chain)).acceptAnswer(answer, clock),
    );
    // A recovery may have verified during the write. Throwing here releases the `AcceptanceLock`.
    this.checkEpochNotVoided(answer.root.keyEpoch);
  }

  /** Moves to the last key epoch of `chain`, which has signed something, and resolves once that is durable. */
  async adoptChain(chain: readonly TrustRoot[]): Promise<void> {
    if (chain.length === 0) return;
    const { recoveryEpoch } = await followChain(this.#verifier, chain);
    if (recoveryEpoch > this.#verifiedRecoveryEpoch) {
      this.#verifiedRecoveryEpoch = recoveryEpoch;
      this.onTrustChange?.(); // Before the write, which may fail.
    }
    // Verifies the stored floor, whose signature the new trust root cannot check.
    await this.loadState();
    await this.#updateState((verifier) => followChain(verifier, chain), { inheritsFloor: true });
  }

  /** Adopts `chain` up to its last recovery. A rotation can wait until an answer needs it. */
  async adoptRecovery(chain: readonly TrustRoot[]): Promise<void> {
    const recovery = chain.findLast((root) => root.isRecovery);
    if (!recovery) return;
    const requiredEpoch = this.#verifier.requiredRoot?.keyEpoch ?? 0n;
    await this.adoptChain(
      chain.filter(({ keyEpoch }) => keyEpoch <= recovery.keyEpoch || keyEpoch <= requiredEpoch),
    );
  }

  async #updateState(
    advance: (verifier: Verifier) => Promise<Verifier>,
    { inheritsFloor = false } = {},
  ): Promise<void> {
    let base;
    do base = this.#verifier;
    while (!(await this.#compareAndSet(base, await advance(base), inheritsFloor)));
  }

  /**
   * Returns false, having loaded the newest state, if a change since `base` may forbid `next`.
   *
   * @param inheritsFloor whether `next` takes over a floor that has risen since `base`. Only another
   * trust root is then a conflict, so the number of key epochs bounds the retries
   */
  async #compareAndSet(base: Verifier, next: Verifier, inheritsFloor: boolean): Promise<boolean> {
    const baseState = this.#toStoredTrust(base);
    const nextState = this.#toStoredTrust(next);
    const text = encodeStoredTrust(nextState);
    const outcome = { hasConflict: false, verifier: next, text };
    try {
      await this.store.updateValue(STATE_KEY, (current) => {
        const own = this.#toStoredTrust(this.#verifier);
        const isKnown = current === undefined || current === text || current === this.#mergedText;
        const stored = isKnown ? own : this.#parseState(current);
        // If the store was cleared or restored, the floor in memory holds and is written back.
        const newest = isAhead(stored, own) ? stored : own;
        // Decided here, because other clients could overtake the answer before a second update.
        const hasBaseRoot = ({ trustRoot }: StoredTrust) =>
          trustRoot.note.text === baseState.trustRoot.note.text;
        const hasChanged = isAhead(newest, baseState);
        const allowsNext = inheritsFloor || (hasBaseRoot(nextState) && isAhead(nextState, newest));
        outcome.hasConflict = hasChanged && !(hasBaseRoot(newest) && allowsNext);
        if (outcome.hasConflict) return undefined;
        outcome.verifier = hasChanged && inheritsFloor ? inheritFloor(next, newest) : next;
        outcome.text = encodeStoredTrust(this.#toStoredTrust(outcome.verifier));
        return current === outcome.text ? undefined : outcome.text;
      });
    } catch (error) {
      throw this.#createError('store', error);
    }
    if (outcome.hasConflict) {
      await this.loadState();
      return false;
    }
    this.#mergedText = outcome.text;
    this.#setVerifier(this.#selectNewer(outcome.verifier, this.#verifier));
    return true;
  }

  #setVerifier(verifier: Verifier): void {
    const { trustRoot, requiredRoot } = this.#verifier;
    this.#verifier = verifier;
    if (
      verifier.trustRoot.keyEpoch !== trustRoot.keyEpoch ||
      verifier.requiredRoot?.keyEpoch !== requiredRoot?.keyEpoch
    )
      this.onTrustChange?.();
  }

  async #readState(merge: (stored: Verifier) => Verifier): Promise<void> {
    try {
      const text = await this.store.readValue(STATE_KEY);
      if (text === undefined || text === this.#mergedText) return;
      this.#setVerifier(merge(await this.#createVerifier(this.#parseState(text))));
      this.#mergedText = text;
    } catch (error) {
      throw this.#createError('read', error);
    }
  }

  /** Trusts the stored root only as far as the configured root, or a known successor, vouches for it. */
  async #createVerifier(unverified: StoredTrust): Promise<Verifier> {
    const { configuredRoot } = this;
    const ownRoot = this.#verifier.trustRoot;
    const trusted = ownRoot.keyEpoch > configuredRoot.keyEpoch ? ownRoot : configuredRoot;
    const { trustRoot, floor, recoveryEpoch } = await verifyStoredTrust(unverified, trusted);
    if (trustRoot.keyEpoch < configuredRoot.keyEpoch) {
      return new Verifier(trustRoot, floor, recoveryEpoch, configuredRoot);
    }
    const isEndorsed =
      trustRoot.keyEpoch <= trusted.keyEpoch ||
      (await verifyThreshold(trustRoot, trusted).then(
        () => true,
        () => false,
      ));
    return isEndorsed
      ? new Verifier(trustRoot, floor, recoveryEpoch)
      : new Verifier(trusted, floor, recoveryEpoch, trustRoot);
  }

  #parseState(text: string): StoredTrust {
    const stored = parseStoredTrust(text);
    checkNoConflict(stored.trustRoot, this.configuredRoot);
    checkNoConflict(stored.trustRoot, this.#toStoredTrust(this.#verifier).trustRoot);
    // A floor that a known recovery has voided must not look newer than the state in memory.
    const { recoveryEpoch } = this.#verifier;
    return { ...stored, floor: new Verifier(stored.trustRoot, stored.floor, recoveryEpoch).floor };
  }

  /** Returns what the store has or gets for `verifier`. */
  #toStoredTrust({ trustRoot, floor, recoveryEpoch, requiredRoot }: Verifier): StoredTrust {
    const isStored = requiredRoot && requiredRoot.keyEpoch > this.configuredRoot.keyEpoch;
    return { trustRoot: isStored ? requiredRoot : trustRoot, floor, recoveryEpoch };
  }

  #selectNewer(first: Verifier, second: Verifier): Verifier {
    return isAhead(this.#toStoredTrust(second), this.#toStoredTrust(first)) ? second : first;
  }

  #createError(verb: string, cause: unknown): StorageError {
    const { name } = this.store;
    return new StorageError(`${verb} the version floor${name ? ` in ${name}` : ''}`, cause);
  }
}

function checkNoConflict(stored: TrustRoot, trusted: TrustRoot): void {
  if (stored.networkId !== trusted.networkId) {
    throw new Error(`state belongs to network ${stored.networkId}, expected ${trusted.networkId}`);
  }
  if (stored.keyEpoch === trusted.keyEpoch && stored.note.text !== trusted.note.text) {
    throw new Error(
      `state belongs to another network: it has other keys for key epoch ${stored.keyEpoch}`,
    );
  }
}

function followChain(verifier: Verifier, chain: readonly TrustRoot[]): Promise<Verifier> {
  const { keyEpoch } = verifier.trustRoot;
  const successors = chain.filter((root) => root.keyEpoch > keyEpoch);
  return verifier.followTrustChain(successors, successors.at(-1)?.keyEpoch ?? keyEpoch);
}

/** Returns `verifier` with the floor of `source`, unless a recovery that either knows voids it. */
function inheritFloor(verifier: Verifier, source: StoredTrust): Verifier {
  const { recoveryEpoch } = source.recoveryEpoch > verifier.recoveryEpoch ? source : verifier;
  return new Verifier(verifier.trustRoot, source.floor, recoveryEpoch, verifier.requiredRoot);
}

/** Trust states are ordered by key epoch and then by floor, since a recovery may lower the floor. */
function isAhead(left: StoredTrust, right: StoredTrust): boolean {
  const epochDifference = left.trustRoot.keyEpoch - right.trustRoot.keyEpoch;
  return (epochDifference || (left.floor?.version ?? 0n) - (right.floor?.version ?? 0n)) > 0;
}
