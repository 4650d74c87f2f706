/** Replays test-vectors/time-states.json, as the Java client does. */
import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { it } from 'node:test';
import type { AcceptedProofs } from '../src/protocol/time-proof.js';
import * as rules from '../src/time/time-state.js';

/** Each event has only some of the members. */
interface Step {
  readonly event: string;
  readonly wall: number;
  readonly monotonic: number;
  readonly key_epoch?: number;
  readonly timestamp: number;
  readonly node: string;
  readonly is_renewed: boolean;
  readonly missing: AcceptedProofs;
  readonly min_source: rules.TimeSource;
  readonly date?: number;
  readonly operator_dates?: number[];
  readonly expected?: string;
  readonly upper_bound?: number;
}

const vectors = JSON.parse(
  readFileSync(new URL('../../../test-vectors/time-states.json', import.meta.url), 'utf8'),
) as { name: string; steps: Step[] }[];

/** Returns the next state, and the outcome of a query. */
function applyStep(previous: rules.TimeState, step: Step): [rules.TimeState, string?, number?] {
  const now = { wallMs: step.wall, monotonicMs: step.monotonic };
  const state = rules.advanceTo(previous, now);
  const sample = { keyEpoch: BigInt(step.key_epoch ?? 0), timestamp: step.timestamp, reading: now };
  const describeVerdict = (verdict: rules.Verdict): [string, number?] => {
    if (verdict.kind === 'bounded') return [verdict.source, verdict.upperBound(now)];
    return [verdict.kind === 'refused' ? 'refused' : `needs_${verdict.accepted}`];
  };
  switch (step.event) {
    case 'origin_proof':
      return [rules.recordOriginProof(state, sample, now)];
    case 'delegated_proof':
      return [rules.recordDelegatedProof(state, sample)];
    case 'stored_proof':
      return [rules.restoreProof(state, sample, false, now)];
    case 'recovery':
      return [rules.observeRecovery(state, sample.keyEpoch)];
    case 'outage':
      return [rules.recordOutage(state, sample, step.missing, now)];
    case 'root': {
      const observed = rules.observeRoot(state, sample, now);
      const [next, verdict] = rules.judgeRoot(observed, sample, step.node, step.is_renewed, now);
      return [next, ...describeVerdict(verdict)];
    }
    case 'fallback': {
      const createDate = (dateMs: number) => ({ dateMs, sent: now, received: now });
      const date = step.date ? createDate(step.date) : undefined;
      const dates = (step.operator_dates ?? []).map(createDate);
      return [
        state,
        ...describeVerdict(rules.findFallback(state, sample, date, dates, step.min_source, now)),
      ];
    }
    case 'renewal':
      return [state, rules.isRenewalDue(state, 'origin_or_delegated', now) ? 'due' : 'not_due'];
    case 'missing_signers': {
      const kinds = ['origin_or_delegated', 'origin'] as const;
      return [state, kinds.find((kind) => rules.isSignerMissing(state, kind)) ?? 'none'];
    }
    default:
      assert.fail(`unknown event ${step.event}`);
  }
}

for (const { name, steps } of vectors) {
  it(name, () => {
    let state = rules.INITIAL_STATE;
    for (const step of steps) {
      const [next, outcome, upperBound] = applyStep(state, step);
      assert.deepEqual(
        [outcome, upperBound],
        [step.expected, step.upper_bound],
        JSON.stringify(step),
      );
      state = next;
    }
  });
}
