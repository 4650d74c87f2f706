import { base64urlnopad } from '@scure/base';
import { ClockError, TransportError } from '../errors.js';
import {
  type CandidateTrust,
  CLOSE_PARAMETER,
  type NodeConnection,
  requireSignedNote,
} from '../network/node-connection.js';
import type { NodeEntry } from '../policy/node-directory.js';
import { parseSignedRoot } from '../protocol/signed-root.js';
import {
  type AcceptedProofs,
  decodeTimeProof,
  MAX_TIME_PROOF_LENGTH,
  NONCE_LENGTH,
} from '../protocol/time-proof.js';
import type { ProvenTime, UpperBoundClock } from '../protocol/verifier.js';
import { type Searcher, TIME_TIMEOUT_MS, type TimeSearch } from '../selection/searcher.js';
import type { TrustStore } from '../state/trust-store.js';
import { type ClockReading, type DeviceClock, getElapsedMs, haveClocksDiverged } from './clock.js';
import { MirrorPoller, type PollResources } from './mirror-poller.js';
import type { ProofStore } from './proof-store.js';
import * as rules from './time-state.js';
import type {
  Bounded,
  RootTime,
  ServerDate,
  TimeSource,
  TimeState,
  Verdict,
} from './time-state.js';

/** Between background renewals of a proof that is still valid. */
const RENEWAL_RETRY_MS = 60_000;
/** Requests share a nonce for this long, which raises the upper bound on the present by at most as much. */
const MAX_NONCE_AGE_MS = 1000;
/** The first may have been running since before the answer's key epoch, and a shield's proof may not suffice. */
const MAX_SEARCHES_PER_ANSWER = 3;
/** Limits the repetitions for late proofs. The last proof is kept even if it is late, as it is still an upper bound. */
const MAX_REQUESTS_PER_PROOF = 3;

/** The clock by which to judge the freshness of one answer. */
export interface AnswerClock {
  readonly source: TimeSource;
  readonly readUpperBound: UpperBoundClock;
}

/** `created` precedes every request, so a node that delays the proof can only make answers look older. */
interface Nonce {
  readonly value: Uint8Array;
  readonly created: ClockReading;
}

/** An authentic answer whose freshness is still to be judged. */
export interface PendingAnswer {
  readonly root: RootTime;
  readonly date: ServerDate | undefined;
  /** The verifier of the root's key epoch. */
  readonly signer: CandidateTrust;
  readonly node: NodeEntry;
  readonly connection: NodeConnection;
}

/** Decides when a client needs a time proof, and obtains it, with one search at a time for each `AcceptedProofs`. */
export class TimeSynchronizer {
  readonly #searches = new Map<AcceptedProofs, TimeSearch>();
  readonly #poller: MirrorPoller;
  /** The nodes that the last time search has asked. */
  readonly #askedUrls = new Set<string>();
  #state = rules.INITIAL_STATE;
  #sharedNonce: Nonce | undefined;
  #nextRenewalMs = -Infinity;

  constructor(
    private readonly clock: DeviceClock,
    private readonly trustStore: TrustStore,
    private readonly proofStore: ProofStore,
    private readonly searcher: Searcher,
    readonly accepted: AcceptedProofs,
    pollResources: PollResources,
  ) {
    this.#poller = new MirrorPoller(clock, pollResources, (body) => this.#observePolledRoot(body));
  }

  async loadState(): Promise<void> {
    const { recoveryEpoch, floor } = this.trustStore.verifier;
    const { originProof, isCovered, delegatedProof } =
      await this.proofStore.loadProofs(recoveryEpoch);
    const now = this.clock();
    let state: TimeState = {
      ...rules.INITIAL_STATE,
      // A client with other options may have written the session.
      delegatedProof: this.accepted === 'origin' ? undefined : delegatedProof,
    };
    if (originProof) state = rules.restoreProof(state, originProof, isCovered, now);
    this.#state = floor ? rules.observeRoot(state, floor, now) : state;
  }

  /** The best available guess of the present. Never use it to accept an answer. */
  estimateNow(): number {
    return rules.estimateNow(...this.#advanceState());
  }

  /** The age by `estimateNow` of a root with the timestamp `signedAt`. */
  estimateAgeMs(signedAt: number): number {
    return Math.max(0, this.estimateNow() - signedAt);
  }

  /** Whether the last time search found no signer. `awaitClock` then starts no other. */
  isSignerMissing(requested = this.accepted): boolean {
    return rules.isSignerMissing(this.#readState(), requested);
  }

  hasOriginProof(): boolean {
    this.#observeRecovery(this.trustStore.verifier.recoveryEpoch);
    return this.#readState().originProof !== undefined;
  }

  /** Starts a time search beside a lookup that will need one, or if a renewal is due. */
  renewIfDue(): void {
    const [state, now] = this.#advanceState();
    if (!rules.isRenewalDue(state, this.accepted, now)) return;
    if (rules.hasCoveredProof(state) && now.monotonicMs < this.#nextRenewalMs) return;
    this.#nextRenewalMs = now.monotonicMs + RENEWAL_RETRY_MS;
    this.#joinSearch({ verifier: this.trustStore.verifier, chain: [] }, this.accepted);
  }

  /** Renews the device's evidence through `connection`, which the node then closes. */
  tryRefreshOriginProof(connection: NodeConnection): Promise<boolean> {
    const trust = { verifier: this.trustStore.verifier, chain: [] };
    return this.#requestProof(connection, trust, 'origin', CLOSE_PARAMETER).then(
      () => true,
      () => false,
    );
  }

  /** Returns the nonce for a lookup that will need a proof. The node relays it before the time request arrives. */
  getLookupNonce(): Nonce | undefined {
    const needsProof = !rules.hasCoveredProof(this.#readState()) && !this.isSignerMissing();
    return needsProof ? this.#getOrCreateNonce() : undefined;
  }

  /** Returns the query parameters that request a proof of `nonce`. */
  formatNonce({ value }: Nonce, requested = this.accepted): Record<string, string> {
    return {
      nonce: base64urlnopad.encode(value),
      ...(requested !== 'origin' && { delegated: '1' }),
    };
  }

  /** Ignores an invalid proof, which may be of an adjacent key epoch. The time search then asks the same node. */
  async recordAttachedProof(header: string, nonce: Nonce, signer: CandidateTrust): Promise<void> {
    let time;
    try {
      time = await signer.verifier.verifyTimeProof(
        base64urlnopad.decode(header),
        nonce.value,
        this.accepted,
      );
    } catch {
      return;
    }
    if (await this.#tryRecordProof(time, nonce, signer, false))
      this.#searches.get(this.accepted)?.cancelSearch();
  }

  linkExternalClocks(): Promise<void> {
    return this.proofStore.linkExternalClocks(() => this.#readState());
  }

  /**
   * Returns the clock by which to judge `answer`, waiting for a time proof if necessary.
   *
   * @throws ClockError if there is no proof and no fallback of at least `minSource` applies
   */
  async awaitClock(answer: PendingAnswer, minSource: TimeSource): Promise<AnswerClock> {
    const { root, signer } = answer;
    this.#observeRecovery(signer.verifier.recoveryEpoch);
    const [state, now] = this.#advanceState();
    this.#setState(rules.observeRoot(state, root, now));
    const verdict = await this.#searchUntilBounded(answer, minSource);
    if (verdict.kind === 'bounded') return this.#createClock(verdict);
    let renewed = await this.#renewAtAnsweringNode(answer, this.accepted);
    if (renewed.kind === 'needs_proof' && renewed.accepted === 'origin')
      renewed = await this.#renewAtAnsweringNode(answer, renewed.accepted);
    if (renewed.kind === 'bounded') return this.#createClock(renewed);
    throw new ClockError(
      verdict.kind === 'refused'
        ? verdict.reason
        : 'the device clock or the newest root changed during each search for one',
    );
  }

  /** Like `awaitClock`, but returns undefined where that would send a request. */
  findClock(root: RootTime, minSource: TimeSource): AnswerClock | undefined {
    this.#observeRecovery(this.trustStore.verifier.recoveryEpoch);
    const [state, now] = this.#advanceState();
    const [next, judged] = rules.judgeRoot(state, root, '', false, now);
    // An earlier answer that has expired says nothing about its node.
    this.#setState({ ...next, staleNodeUrl: state.staleNodeUrl });
    const dates = this.#poller.findDates();
    const verdict =
      judged.kind === 'needs_proof' && this.isSignerMissing(this.#narrowAccepted(judged.accepted))
        ? rules.findFallback(next, root, undefined, dates ?? [], minSource, now)
        : judged;
    if (!dates && rules.needsOperatorDates(verdict, root, now)) return undefined;
    return verdict.kind === 'bounded' ? this.#createClock(verdict) : undefined;
  }

  /** Awaits the proofs that the answer needs. Returns the fallback's verdict if one of them has no signer. */
  async #searchUntilBounded(answer: PendingAnswer, minSource: TimeSource): Promise<Verdict> {
    const { root, signer, node } = answer;
    for (let count = 0; ; count++) {
      const verdict = this.#judgeRoot(root, node.url, count > 0);
      if (verdict.kind !== 'needs_proof') return verdict;
      const requested = this.#narrowAccepted(verdict.accepted);
      if (this.isSignerMissing(requested)) return this.#awaitFallback(answer, minSource);
      if (count === MAX_SEARCHES_PER_ANSWER) return verdict;
      const search = this.#joinSearch(signer, requested);
      search.markAwaited(node);
      const foundNoSigner = await search.ended;
      if (foundNoSigner && this.#judgeRoot(root, node.url, true).kind !== 'bounded') {
        this.#setState(rules.recordOutage(this.#state, root, requested, this.clock()));
      }
    }
  }

  async #awaitFallback(
    { root, date, node }: PendingAnswer,
    minSource: TimeSource,
  ): Promise<Verdict> {
    const findFallback = (dates: readonly ServerDate[]) => {
      const [state, now] = this.#advanceState();
      return rules.findFallback(state, root, date, dates, minSource, now);
    };
    const isTied = (dates: readonly ServerDate[]) => rules.areDatesTied(dates, root, this.clock());
    const verdict = findFallback([]);
    return rules.needsOperatorDates(verdict, root, this.clock())
      ? findFallback(await this.#poller.collectDates(node, date, this.#askedUrls, isTied))
      : verdict;
  }

  async #observePolledRoot(body: Uint8Array): Promise<void> {
    const root = parseSignedRoot(body);
    await this.trustStore.verifier.verifySignature(root);
    const [state, now] = this.#advanceState();
    this.#setState(rules.observeRoot(state, root, now));
  }

  /** That node may reach a signer that no search has, or another shield than one that is wrong. */
  async #renewAtAnsweringNode(
    { root, signer, node, connection }: PendingAnswer,
    requested: AcceptedProofs,
  ): Promise<Verdict> {
    // The policy times out no attempt whose answer is verified.
    const timedConnection = connection.withTimeout(TIME_TIMEOUT_MS);
    await this.#requestProof(timedConnection, signer, requested).catch((error: unknown) => {
      if (!(error instanceof TransportError)) throw error;
    });
    return this.#judgeRoot(root, node.url, true);
  }

  #narrowAccepted(sufficient: AcceptedProofs): AcceptedProofs {
    return sufficient === 'origin' ? sufficient : this.accepted;
  }

  #createClock({ source, upperBound }: Bounded): AnswerClock {
    return { source, readUpperBound: () => upperBound(this.clock()) };
  }

  #judgeRoot(root: RootTime, nodeUrl: string, isRenewed: boolean): Verdict {
    const [state, now] = this.#advanceState();
    const [next, verdict] = rules.judgeRoot(state, root, nodeUrl, isRenewed, now);
    this.#setState(next);
    return verdict;
  }

  #observeRecovery(recoveryEpoch: bigint): void {
    this.#setState(rules.observeRecovery(this.#state, recoveryEpoch));
  }

  #readState(): TimeState {
    return this.#advanceState()[0];
  }

  #advanceState(): [TimeState, ClockReading] {
    const now = this.clock();
    this.#setState(rules.advanceTo(this.#state, now));
    return [this.#state, now];
  }

  #setState(next: TimeState): void {
    this.proofStore.saveProofs(this.#state, next);
    this.#state = next;
  }

  #joinSearch(trust: CandidateTrust, requested: AcceptedProofs): TimeSearch {
    let search = this.#searches.get(requested);
    if (!search) {
      this.#askedUrls.clear();
      search = this.searcher.startTimeSearch((connection) => {
        this.#askedUrls.add(connection.baseUrl);
        return this.#requestProof(connection, trust, requested);
      });
      this.#searches.set(requested, search);
      void search.ended.then(() => this.#searches.delete(requested));
    }
    return search;
  }

  async #requestProof(
    connection: NodeConnection,
    trust: CandidateTrust,
    requested: AcceptedProofs,
    otherParameters = {},
  ): Promise<void> {
    for (let requestCount = 1; ; requestCount++) {
      const nonce = this.#getOrCreateNonce();
      const body = await requireSignedNote(async () => {
        const parameters = { ...this.formatNonce(nonce, requested), ...otherParameters };
        const bytes = await connection.fetchBody('/v1/time', parameters, MAX_TIME_PROOF_LENGTH);
        decodeTimeProof(bytes, nonce.value);
        return bytes;
      });
      const [time, signer] = await connection.verifyWithTrustChain(trust, (candidate) =>
        candidate.verifyTimeProof(body, nonce.value, requested),
      );
      const keepsLateProof = requestCount === MAX_REQUESTS_PER_PROOF;
      if (await this.#tryRecordProof(time, nonce, signer, keepsLateProof)) return;
    }
  }

  #getOrCreateNonce(): Nonce {
    const nonce = this.#sharedNonce;
    const now = this.clock();
    if (
      nonce &&
      !haveClocksDiverged(nonce.created, now) &&
      getElapsedMs(nonce.created, now) <= MAX_NONCE_AGE_MS
    ) {
      return nonce;
    }
    const value = crypto.getRandomValues(new Uint8Array(NONCE_LENGTH));
    return (this.#sharedNonce = { value, created: now });
  }

  /**
   * Returns false for a late proof, whose nonce is older than a request's timeout. If the client paused before it
   * was signed, its upper bound would count the pause twice. The origin's timestamp still raises the lower bound.
   */
  async #tryRecordProof(
    { timestamp, isDelegated }: ProvenTime,
    { created }: Nonce,
    signer: CandidateTrust,
    keepsLateProof: boolean,
  ): Promise<boolean> {
    // A proof by a recovery's key retires the stolen key, whose roots it would otherwise show to be fresh.
    await this.trustStore.adoptRecovery(signer.chain);
    const { trustRoot } = signer.verifier;
    const proof = { keyEpoch: trustRoot.keyEpoch, timestamp, reading: created };
    const [state, now] = this.#advanceState();
    if (!keepsLateProof && getElapsedMs(created, now) > TIME_TIMEOUT_MS) {
      if (!isDelegated) this.#setState(rules.observeRoot(state, proof, now));
      return false;
    }
    this.#sharedNonce = undefined;
    this.#setState(
      isDelegated
        ? rules.recordDelegatedProof(state, proof)
        : rules.recordOriginProof(state, proof, now),
    );
    void this.linkExternalClocks();
    return true;
  }
}
