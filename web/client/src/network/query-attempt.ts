import { base64urlnopad } from '@scure/base';
import { utf8ToBytes } from '../protocol/bytes.js';
import type { RangeResult } from '../protocol/proof-verifier.js';
import type { Query, TreeName } from '../protocol/query.js';
import { parseSignedRoot } from '../protocol/signed-root.js';
import { VerificationError } from '../protocol/verification-error.js';
import { type AuthenticAnswer, MAX_ROOT_AGE_MS } from '../protocol/verifier.js';
import type { NodeEntry } from '../selection/directory.js';
import type { NodeSelector } from '../selection/node-selector.js';
import type { Attempt } from '../selection/search-context.js';
import type { TrustStore } from '../state/trust-store.js';
import type { TimeSource } from '../time/time-search.js';
import type { TrustedTime } from '../time/trusted-time.js';
import { BehindError, type CandidateTrust } from './node-connection.js';

const PATHS = { data: '/v1/lookup', directory: '/v1/directory' } as const;

/** Where an accepted answer came from, and how old it is. */
export interface AnswerMetadata {
  readonly version: bigint;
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

export interface QueryContext {
  readonly query: Query;
  readonly tree: TreeName;
  readonly trustStore: TrustStore;
  readonly time: TrustedTime;
  readonly selector: NodeSelector;
  /** False for a probe, whose newer version could exclude the only reachable honest node. */
  readonly raisesFloor: boolean;
}

/** Asks one node for an answer, repeating the request where the node is not at fault. */
export async function runQueryAttempt(
  context: QueryContext,
  attempt: Attempt,
): Promise<AcceptedAnswer> {
  const { query, tree, trustStore, time, selector } = context;
  const { node, connection } = attempt;
  time.followLookup(node);
  let trust: CandidateTrust = { verifier: trustStore.verifier, chain: [] };
  let sendsRoot = selector.mayLackFloor(node);
  // Every fresh root is above an expired floor, which would only reveal the last lookup's time.
  let sendsFloor = time.estimateNow() - (trust.verifier.floor?.timestamp ?? 0) <= MAX_ROOT_AGE_MS;

  for (;;) {
    const floor = sendsFloor ? trust.verifier.floor : undefined;
    const parameters = {
      q: base64urlnopad.encode(query.toBytes()),
      ...(floor && { min_version: String(floor.version) }),
      ...(floor && sendsRoot && { root: base64urlnopad.encode(utf8ToBytes(floor.note.encoded)) }),
    };
    let body: Uint8Array;
    try {
      body = await connection.fetchBody(PATHS[tree], parameters, query.sizeCap);
    } catch (error) {
      if (!(error instanceof BehindError) || !floor) throw error;
      const { keyEpoch } = parseSignedRoot(error.rootBytes);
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

    let verificationMs = 0;
    const [answer, signer] = await connection.verifyWithTrustChain(trust, (verifier) => {
      const startedMs = performance.now();
      return verifier
        .verifyAnswer(body, query, tree)
        .finally(() => (verificationMs = performance.now() - startedMs));
    });
    try {
      const freshness = await attempt.suspendHedging(() =>
        commitAnswer(context, answer, signer, attempt),
      );
      const { version, timestamp } = answer.root;
      return {
        ...freshness,
        version,
        signedAt: timestamp,
        node,
        verificationMs,
        results: answer.results,
      };
    } catch (error) {
      const isOvertaken =
        error instanceof VerificationError &&
        error.reason === 'rollback' &&
        answer.root.version >= (floor?.version ?? 0n);
      if (!isOvertaken) throw error;
      trust = { verifier: trustStore.verifier, chain: [] };
      sendsFloor = sendsRoot = true;
    }
  }
}

async function commitAnswer(
  { time, trustStore, raisesFloor }: QueryContext,
  answer: AuthenticAnswer,
  signer: CandidateTrust,
  { node, signal }: Attempt,
): Promise<Pick<AnswerMetadata, 'ageMs' | 'timeSource'>> {
  const { clock, source } = await time.getClock(signer.verifier, answer.root, node);
  signal.throwIfAborted();
  if (raisesFloor || answer.root.version <= (trustStore.verifier.floor?.version ?? 0n)) {
    await trustStore.commitAnswer(answer, signer.chain, clock);
  }
  return { ageMs: Math.max(0, clock() - answer.root.timestamp), timeSource: source };
}
