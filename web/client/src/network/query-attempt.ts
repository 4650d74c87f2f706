import { base64urlnopad } from '@scure/base';
import { TransportError } from '../errors.js';
import type { FinalityTest } from '../lookup-step.js';
import type { NodeEntry } from '../policy/node-directory.js';
import { readAnswerRoot } from '../protocol/answer-decoder.js';
import { ByteReader, utf8ToBytes } from '../protocol/bytes.js';
import type { RangeResult } from '../protocol/proof-verifier.js';
import type { Query, TreeName } from '../protocol/query.js';
import { parseSignedRoot, type SignedRoot } from '../protocol/signed-root.js';
import { VerificationError } from '../protocol/verification-error.js';
import { type AuthenticAnswer, checkFreshness, MAX_ROOT_AGE_MS } from '../protocol/verifier.js';
import type { Attempt } from '../selection/searcher.js';
import type { AcceptanceLock } from '../state/acceptance-lock.js';
import type { TrustStore } from '../state/trust-store.js';
import type { ClockReading, DeviceClock } from '../time/clock.js';
import type { ServerDate, TimeSource } from '../time/time-state.js';
import type { AnswerClock, TimeSynchronizer } from '../time/time-synchronizer.js';
import {
  BehindError,
  type CandidateTrust,
  type NodeResponse,
  requireSignedNote,
} from './node-connection.js';

const PATHS = { data: '/v1/lookup', directory: '/v1/directory' } as const;
/** A node that is overtaken this often is slower than the longest retention of the lock. */
const MAX_OVERTAKEN_COUNT = 4;
/** After this time, every healthy mirror has a root that one mirror has shown. */
const ROOT_PROPAGATION_MS = 10_000;

/** Where an accepted answer came from, and how old it is. */
export interface AnswerMetadata {
  readonly version: bigint;
  readonly keyEpoch: bigint;
  /** The signed root's timestamp, in milliseconds since 1970. */
  readonly signedAt: number;
  /** An upper bound at acceptance. Discard the answer when its age passes `MAX_ROOT_AGE_MS`. */
  readonly ageMs: number;
  readonly timeSource: TimeSource;
  readonly node: NodeEntry;
  /** Time spent on decompression, the signature and the proof. */
  readonly verificationMs: number;
}

export interface AcceptedAnswer extends AnswerMetadata {
  /** One result per range, in query order. */
  readonly results: readonly RangeResult[];
}

/** The state of a lookup that can take several queries. */
export interface LookupProgress {
  readonly isFinal: FinalityTest;
  /** The answer to the lookup's previous query. */
  previous: AnswerMetadata | undefined;
}

export interface QueryContext {
  readonly query: Query;
  readonly tree: TreeName;
  readonly trustStore: TrustStore;
  readonly clock: DeviceClock;
  readonly time: TimeSynchronizer;
  readonly minTimeSource: TimeSource;
  readonly progress?: LookupProgress | undefined;
  readonly lock: AcceptanceLock;
  /** The node of the client's last answer, whose root other nodes may still lack. */
  readonly lastSource: NodeEntry | undefined;
  /** How often concurrent lookups have overtaken each node's answers in this search. */
  readonly overtakenCountsByUrl: Map<string, number>;
  readonly onAccepted?: ((answer: AuthenticAnswer, node: NodeEntry) => void) | undefined;
}

/** An authentic answer whose time and version are still to be checked. */
export interface VerifiedResponse {
  readonly answer: AuthenticAnswer;
  readonly signer: CandidateTrust;
  readonly date: ServerDate | undefined;
  readonly verificationMs: number;
}

/**
 * Asks one node for an answer, repeating the request where the node is not at fault.
 *
 * @returns undefined if a concurrent lookup has overtaken the answer
 */
export async function runQueryAttempt(
  context: QueryContext,
  attempt: Attempt,
): Promise<AcceptedAnswer | undefined> {
  const { query, tree, trustStore, time, lastSource, overtakenCountsByUrl } = context;
  const { node, connection } = attempt;
  let trust: CandidateTrust = { verifier: trustStore.verifier, chain: [] };
  const wasOvertaken = overtakenCountsByUrl.size > 0;
  const floorAgeMs = time.estimateNow() - (trust.verifier.floor?.timestamp ?? 0);
  // Every fresh root is above an expired floor, which would only reveal the last lookup's time.
  const sendsFloor = wasOvertaken || floorAgeMs <= MAX_ROOT_AGE_MS;
  const hasOtherSource = !!lastSource && lastSource.url !== node.url;
  let sendsRoot = wasOvertaken || (hasOtherSource && floorAgeMs < ROOT_PROPAGATION_MS);

  for (;;) {
    const floor = sendsFloor ? trust.verifier.floor : undefined;
    const nonce = tree === 'data' ? time.getLookupNonce() : undefined;
    // A stored floor of another key epoch is unverified, and may still have a mirror's signature lines.
    const root = sendsRoot && floor?.keyEpoch === trust.verifier.trustRoot.keyEpoch && floor;
    const parameters = {
      q: base64urlnopad.encode(query.toBytes()),
      ...(floor && { min_version: String(floor.version) }),
      ...(root && { root: base64urlnopad.encode(utf8ToBytes(root.note.encoded)) }),
      ...(nonce && time.formatNonce(nonce)),
    };
    const sent = context.clock();
    let response;
    try {
      response = await connection.fetchResponse(PATHS[tree], parameters, query.sizeCap);
    } catch (error) {
      if (!(error instanceof BehindError) || !floor) throw error;
      const { keyEpoch } = await requireSignedNote(() => parseSignedRoot(error.rootBytes));
      if (keyEpoch > trust.verifier.trustRoot.keyEpoch) {
        // A recovery in the chain voids the floor that the node is behind.
        const extended = await connection.fetchTrustChain(trust, keyEpoch);
        if (extended.chain.length === trust.chain.length) throw error;
        trust = extended;
      } else if (sendsRoot) {
        throw error;
      }
      sendsRoot = true;
      continue;
    }

    const verified = await verifyResponse(context, attempt, response, sent, trust);
    attempt.reportVerified(response.queueMs);
    const { timeProof } = response;
    if (nonce && timeProof) await time.recordAttachedProof(timeProof, nonce, verified.signer);
    return acceptResponse(context, attempt, verified, floor?.version ?? 0n);
  }
}

/**
 * Checks the signature and the proof, with the attempt's trust chain if necessary.
 *
 * @param convertError applies to the errors of the answer itself
 */
export async function verifyResponse(
  { query, tree, clock, trustStore }: QueryContext,
  attempt: Attempt,
  { body, dateMs }: NodeResponse,
  sent: ClockReading,
  trust: CandidateTrust = { verifier: trustStore.verifier, chain: [] },
  convertError = (error: unknown) => error,
): Promise<VerifiedResponse> {
  const date = Number.isNaN(dateMs) ? undefined : { dateMs, sent, received: clock() };
  await requireSignedNote(() => readAnswerRoot(new ByteReader(body)));
  let verificationMs = 0;
  const [answer, signer] = await attempt.connection.verifyWithTrustChain(
    trust,
    async (verifier) => {
      const startedMs = performance.now();
      try {
        return await verifier.verifyAnswer(body, query, tree, attempt.searchSignal);
      } catch (error) {
        throw convertError(error);
      } finally {
        verificationMs = performance.now() - startedMs;
      }
    },
  );
  return { answer, signer, date, verificationMs };
}

/**
 * Checks the time and the floor, and raises the floor if the lookup will return the answer.
 *
 * @returns undefined if a concurrent lookup has overtaken the answer
 */
export async function acceptResponse(
  context: QueryContext,
  attempt: Attempt,
  { answer, signer, date, verificationMs }: VerifiedResponse,
  minVersion: bigint,
): Promise<AcceptedAnswer | undefined> {
  const { time, overtakenCountsByUrl } = context;
  const { node, connection } = attempt;
  const clock = await time.awaitClock(
    { root: answer.root, date, signer, node, connection },
    context.minTimeSource,
  );
  const freshness = await tryAcceptAnswer(context, answer, signer, clock, minVersion, attempt);
  if (freshness) {
    context.onAccepted?.(answer, node);
    const { root, results } = answer;
    const { version, keyEpoch, timestamp: signedAt } = root;
    return { ...freshness, version, keyEpoch, signedAt, node, verificationMs, results };
  }
  const overtakenCount = (overtakenCountsByUrl.get(node.url) ?? 0) + 1;
  overtakenCountsByUrl.set(node.url, overtakenCount);
  if (overtakenCount % MAX_OVERTAKEN_COUNT !== 0) return undefined;
  throw new TransportError('timeout', `concurrent lookups overtook ${overtakenCount} answers`);
}

/** Returns undefined if `answer` has the requested `minVersion`, but is below the floor by now. */
async function tryAcceptAnswer(
  { trustStore, tree, lock, progress }: QueryContext,
  answer: AuthenticAnswer,
  signer: CandidateTrust,
  { readUpperBound: clock, source }: AnswerClock,
  minVersion: bigint,
  { node, searchSignal }: Attempt,
): Promise<Pick<AnswerMetadata, 'ageMs' | 'timeSource'> | undefined> {
  const passesUnlessOvertaken = async (check: () => Promise<void> | void) => {
    try {
      await check();
      return true;
    } catch (error) {
      const isRollback = error instanceof VerificationError && error.reason === 'rollback';
      if (isRollback && answer.root.version >= minVersion) return false;
      throw error;
    }
  };
  const tryCommit = () =>
    passesUnlessOvertaken(() => trustStore.commitAnswer(answer, signer.chain, clock));
  const isIntermediate =
    tree === 'data' && !!progress && !progress.isFinal(answer.results, answer.root.version);
  // A floor that no lookup has returned could exclude the only reachable honest node.
  const raisesFloor = tree === 'data' && !isIntermediate;
  // A recovery does not wait for the lock, behind answers of the key that it retires.
  if (!raisesFloor || signer.chain.some((root) => root.isRecovery)) {
    const checkAnswer = () => trustStore.checkAnswer(answer, signer.verifier, clock);
    // An intermediate answer only determines the next query, so it may have been overtaken.
    if (isIntermediate) await passesUnlessOvertaken(checkAnswer);
    else checkAnswer();
    await trustStore.adoptRecovery(signer.chain);
    trustStore.checkEpochNotVoided(answer.root.keyEpoch);
  }
  if (isIntermediate) checkProgress(progress, node, answer.root);
  if (raisesFloor && !(await lock.runLocked(searchSignal, tryCommit))) return undefined;
  // The process may have been paused while it stored the floor.
  checkFreshness(answer.root, clock());
  return { ageMs: Math.max(0, clock() - answer.root.timestamp), timeSource: source };
}

/**
 * A node could prolong a lookup by alternating between two versions, since its intermediate answers
 * raise no floor. It fails once for each step back, so the search moves on but excludes no node.
 */
function checkProgress(progress: LookupProgress, node: NodeEntry, { version }: SignedRoot): void {
  const { previous } = progress;
  if (previous?.node.url !== node.url || version >= previous.version) return;
  progress.previous = undefined;
  throw new TransportError(
    'unreachable',
    `version ${version} is below version ${previous.version} of its previous answer`,
  );
}
