import { StorageError } from '../errors.js';
import { utf8ToBytes } from '../protocol/bytes.js';
import { parseSignedRoot } from '../protocol/signed-root.js';
import { parseTrustRoot, type TrustRoot } from '../protocol/trust-root.js';
import { VerificationError } from '../protocol/verification-error.js';
import { type AuthenticAnswer, type UpperBoundClock, Verifier } from '../protocol/verifier.js';
import type { StateStore } from './state-store.js';

const STATE_KEY = 'trust';
const STATE_FORMAT = 1;

/** Holds the current verifier, and makes each change of its trust root or floor durable. */
export class TrustStore {
  #verifier: Verifier;

  private constructor(
    private readonly store: StateStore,
    private readonly configuredRoot: TrustRoot,
  ) {
    this.#verifier = new Verifier(configuredRoot);
  }

  static async open(store: StateStore, configuredRoot: TrustRoot): Promise<TrustStore> {
    const trustStore = new TrustStore(store, configuredRoot);
    try {
      const text = await store.readValue(STATE_KEY);
      if (text !== undefined) trustStore.#verifier = trustStore.#parseState(text);
    } catch (error) {
      throw new StorageError('read the version floor', error);
    }
    return trustStore;
  }

  get verifier(): Verifier {
    return this.#verifier;
  }

  /** Applies the acceptance rules of `signer`, which verified `answer`, without raising the floor. */
  checkAnswer(answer: AuthenticAnswer, signer: Verifier, clock: UpperBoundClock): void {
    this.#checkConfiguredEpoch(answer.root.keyEpoch);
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
    this.#checkConfiguredEpoch(answer.root.keyEpoch);
    let accepted;
    do {
      const { keyEpoch } = this.#verifier.trustRoot;
      const candidate = await this.#verifier.followTrustChain(
        chain.filter((root) => root.keyEpoch > keyEpoch),
        answer.root.keyEpoch,
      );
      accepted = candidate.acceptAnswer(answer, clock);
    } while (!(await this.#compareAndSet(accepted)));
  }

  /**
   * A newer configured trust root cannot simply replace the stored one, because only the chain
   * between them tells whether a recovery voided the floor. It does retire the older keys.
   */
  #checkConfiguredEpoch(keyEpoch: bigint): void {
    if (keyEpoch < this.configuredRoot.keyEpoch) {
      throw new VerificationError(
        'old_epoch',
        `key epoch is ${keyEpoch}, expected at least ${this.configuredRoot.keyEpoch}`,
      );
    }
  }

  /** Returns false, having loaded the stored state, if another client's change may forbid `verifier`. */
  async #compareAndSet(verifier: Verifier): Promise<boolean> {
    const text = JSON.stringify({
      format: STATE_FORMAT,
      trustRoot: verifier.trustRoot.note.encoded,
      floor: verifier.floor?.note.encoded,
    });
    const outcome = { hasConflict: false };
    try {
      await this.store.updateValue(STATE_KEY, (current) => {
        if (current === text) return undefined;
        const stored = current === undefined ? undefined : this.#parseState(current);
        // If the store was cleared or restored, the floor in memory holds and is written back.
        if (!stored || !isAhead(stored, this.#verifier)) return text;
        // Decided here, because other clients could overtake the answer before a second update.
        const isSameEpoch = [stored, verifier].every(
          ({ trustRoot }) => trustRoot.note.encoded === this.#verifier.trustRoot.note.encoded,
        );
        if (isSameEpoch && isAhead(verifier, stored)) return text;
        outcome.hasConflict = true;
        this.#verifier = stored;
        return undefined;
      });
    } catch (error) {
      throw new StorageError('store the version floor', error);
    }
    if (outcome.hasConflict) return false;
    this.#verifier = verifier;
    return true;
  }

  #parseState(text: string): Verifier {
    const state = JSON.parse(text) as { format: number; trustRoot: string; floor: string };
    if (state.format !== STATE_FORMAT) {
      throw new Error(`state has format ${state.format}, expected ${STATE_FORMAT}`);
    }
    const trustRoot = parseTrustRoot(utf8ToBytes(state.trustRoot));
    const { networkId } = this.configuredRoot;
    if (trustRoot.networkId !== networkId) {
      throw new Error(`state belongs to network ${trustRoot.networkId}, expected ${networkId}`);
    }
    return new Verifier(trustRoot, parseSignedRoot(utf8ToBytes(state.floor)));
  }
}

/** Trust states are ordered by key epoch and then by floor, since a recovery may lower the floor. */
function isAhead(left: Verifier, right: Verifier): boolean {
  const epochDifference = left.trustRoot.keyEpoch - right.trustRoot.keyEpoch;
  return (epochDifference || (left.floor?.version ?? 0n) - (right.floor?.version ?? 0n)) > 0;
}
