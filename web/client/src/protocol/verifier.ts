import { checkSize, readAnswerRoot } from './answer-decoder.js';
import { ByteReader, compareBytes } from './bytes.js';
import { verifyEncodedProof } from './proof-scheduler.js';
import type { RangeResult } from './proof-verifier.js';
import type { Query, TreeName } from './query.js';
import type { EpochDocument } from './signed-note.js';
import type { SignedRoot } from './signed-root.js';
import {
  type AcceptedProofs,
  decodeTimeProof,
  type Delegation,
  type TimeProof,
} from './time-proof.js';
import { type TrustRoot, verifySuccessor } from './trust-root.js';
import { UnknownEpochError, VerificationError } from './verification-error.js';
import { loadZstdDecoder } from './zstd.js';

export const MAX_ROOT_AGE_MS = 300_000;
export const MAX_FUTURE_SKEW_MS = 10_000;

/** Returns an upper bound on the present, in milliseconds since 1970. */
export type UpperBoundClock = () => number;

/** An answer whose signature and proof hold. It is usable only after `acceptAnswer`. */
export interface AuthenticAnswer {
  readonly root: SignedRoot;
  readonly results: readonly RangeResult[];
  /** The trust root under which the signature was checked. */
  readonly trustRoot: TrustRoot;
}

export interface ProvenTime {
  readonly timestamp: number;
  /** Whether a shield signed it, and not the origin. */
  readonly isDelegated: boolean;
}

/**
 * Every acceptance rule of docs/formats/protocol.md, with no I/O.
 *
 * Instances are immutable: adopting a trust chain or accepting an answer returns the next
 * verifier. A rejection therefore cannot change trust state, and the caller can make the next
 * state durable before it uses the answer.
 */
export class Verifier {
  /** The highest signed root accepted so far. */
  readonly floor: SignedRoot | undefined;
  /** The newest recovery that is known. It voids what the keys of earlier epochs signed. */
  readonly recoveryEpoch: bigint;

  /**
   * @param requiredRoot a later trust root that every chain must contain. Until one has, `trustRoot`
   * verifies only chains
   */
  constructor(
    readonly trustRoot: TrustRoot,
    floor?: SignedRoot,
    recoveryEpoch = 0n,
    readonly requiredRoot?: TrustRoot,
  ) {
    for (const root of [trustRoot, requiredRoot]) {
      if (root?.isRecovery && root.keyEpoch > recoveryEpoch) recoveryEpoch = root.keyEpoch;
    }
    this.recoveryEpoch = recoveryEpoch;
    this.floor = floor && floor.keyEpoch >= recoveryEpoch ? floor : undefined;
  }

  /** Applies the rules whose outcome does not depend on the time or the floor. `signal` cancels a large proof. */
  async verifyAnswer(
    bytes: Uint8Array,
    query: Query,
    tree: TreeName,
    signal?: AbortSignal,
  ): Promise<AuthenticAnswer> {
    checkSize('answer', bytes.length, query.sizeCap);
    const reader = new ByteReader(bytes);
    const root = readAnswerRoot(reader);
    await this.verifySignature(root);
    await loadZstdDecoder();
    const results = await verifyEncodedProof(
      reader.readRemainingBytes(),
      query,
      tree === 'data' ? root.bucketBits : 0,
      tree === 'data' ? root.dataRoot : root.directoryRoot,
      signal,
    );
    const { trustRoot } = this;
    return { root: trustRoot.onlineKey.stripForeignSignatures(root), results, trustRoot };
  }

  /** Applies the rules that must hold at the moment of acceptance, and raises the floor. */
  acceptAnswer({ root, trustRoot }: AuthenticAnswer, clock: UpperBoundClock): Verifier {
    if (trustRoot.note.text !== this.trustRoot.note.text) {
      throw new VerificationError(
        'old_epoch',
        `trust root of key epoch ${trustRoot.keyEpoch} was replaced during the lookup`,
      );
    }
    this.checkNotRetired(root.keyEpoch);
    checkFreshness(root, clock());
    // Equality is valid: many lookups share one signed root.
    if (this.floor && root.version < this.floor.version) {
      throw new VerificationError(
        'rollback',
        `version ${root.version} is below the floor ${this.floor.version}`,
      );
    }
    return new Verifier(this.trustRoot, root, this.recoveryEpoch);
  }

  /**
   * Verifies and follows `chain` as far as `keyEpoch`. The result is a candidate, to be
   * kept only together with a root that this epoch signed.
   */
  async followTrustChain(chain: readonly TrustRoot[], keyEpoch: bigint): Promise<Verifier> {
    const followed = chain.slice(0, Math.max(0, Number(keyEpoch - this.trustRoot.keyEpoch)));
    for (const [index, successor] of followed.entries()) {
      await verifySuccessor(followed[index - 1] ?? this.trustRoot, successor);
    }
    const { requiredRoot } = this;
    const link = followed.find((root) => root.keyEpoch === requiredRoot?.keyEpoch);
    if (link && link.note.text !== requiredRoot?.note.text) {
      throw new VerificationError(
        'bad_trust_chain',
        `trust root ${link.keyEpoch} is not the configured or stored one`,
      );
    }
    const recoveryEpoch = followed.findLast((root) => root.isRecovery)?.keyEpoch ?? 0n;
    return new Verifier(
      followed.at(-1) ?? this.trustRoot,
      this.floor,
      recoveryEpoch > this.recoveryEpoch ? recoveryEpoch : this.recoveryEpoch,
      link ? undefined : requiredRoot,
    );
  }

  /** Rejects a key epoch that the trust root or `requiredRoot` has retired. */
  checkNotRetired(keyEpoch: bigint): void {
    const minEpoch = (this.requiredRoot ?? this.trustRoot).keyEpoch;
    if (keyEpoch < minEpoch) {
      throw new VerificationError(
        'old_epoch',
        `key epoch is ${keyEpoch}, expected at least ${minEpoch}`,
      );
    }
  }

  /** Returns a time at which `nonce` had already been sent. */
  async verifyTimeProof(
    bytes: Uint8Array,
    nonce: Uint8Array,
    accepted: AcceptedProofs = 'origin',
  ): Promise<ProvenTime> {
    const proof = decodeTimeProof(bytes, nonce);
    const { delegation } = proof;
    if (delegation && accepted === 'origin') {
      throw new VerificationError(
        'malformed',
        "time proof is delegated, but the origin's was requested",
      );
    }
    await (delegation ? this.#verifyDelegatedTime(proof, delegation) : this.verifySignature(proof));
    if (compareBytes(proof.computedBatchRoot, proof.signedBatchRoot) !== 0) {
      throw new VerificationError('bad_proof', 'time proof does not cover the nonce');
    }
    return { timestamp: Number(proof.timestamp), isDelegated: delegation !== undefined };
  }

  async #verifyDelegatedTime(proof: TimeProof, delegation: Delegation): Promise<void> {
    this.#checkScope(proof);
    this.#checkScope(delegation);
    // WebCrypto verifies off this thread, so the second signature adds no wait.
    const [, isSigned] = await Promise.all([
      this.verifySignature(delegation),
      delegation.key.hasSigned(proof.note),
    ]);
    if (!isSigned) {
      throw new VerificationError('bad_signature', 'time has no signature by the delegated key');
    }
    const { notBefore, notAfter } = delegation;
    if (proof.timestamp < notBefore || proof.timestamp > notAfter) {
      throw new VerificationError(
        'bad_proof',
        `timestamp is ${proof.timestamp}, but the delegation is for ${notBefore} to ${notAfter}`,
      );
    }
  }

  async verifySignature(document: EpochDocument): Promise<void> {
    this.#checkScope(document);
    if (!(await this.trustRoot.onlineKey.hasSigned(document.note))) {
      throw new VerificationError('bad_signature', 'note has no signature by the online key');
    }
  }

  #checkScope({ networkId, keyEpoch }: EpochDocument): void {
    const expected = this.trustRoot;
    if (networkId !== expected.networkId) {
      throw new VerificationError(
        'wrong_network',
        `network id is ${networkId}, expected ${expected.networkId}`,
      );
    }
    this.checkNotRetired(keyEpoch);
    if (keyEpoch > expected.keyEpoch) {
      const message = `key epoch is ${keyEpoch}, expected ${expected.keyEpoch}`;
      throw new UnknownEpochError(keyEpoch, message);
    }
  }
}

/** Rejects a root that is too old or future-dated at `nowMs`. */
export function checkFreshness(root: SignedRoot, nowMs: number): void {
  const ageMs = nowMs - root.timestamp;
  // Negated, so that a clock that returns NaN rejects.
  if (!(ageMs <= MAX_ROOT_AGE_MS)) {
    throw new VerificationError(
      'stale',
      `root is ${ageMs} ms old, expected at most ${MAX_ROOT_AGE_MS}`,
    );
  }
  if (-ageMs > MAX_FUTURE_SKEW_MS) {
    throw new VerificationError(
      'future',
      `root is dated ${-ageMs} ms ahead, expected at most ${MAX_FUTURE_SKEW_MS}`,
    );
  }
}
