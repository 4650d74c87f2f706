/**
 * A lookup is a chain of queries, of which each answer determines the next. Its result comes from
 * the last answer alone, and only that answer raises the floor.
 */
import type { AcceptedAnswer, AnswerMetadata } from './network/query-attempt.js';
import type { RangeResult } from './protocol/proof-verifier.js';
import { Query, type Range } from './protocol/query.js';

/** A mirror that serves one version after the other has about 300 fresh ones. */
const MAX_QUERY_COUNT = 400;

export interface LookupStep<Value> {
  readonly ranges: readonly Range[];
  /** Takes one result per range. It has no side effects, because an answer can still be rejected. */
  evaluateResults(results: readonly RangeResult[], version: bigint): StepOutcome<Value>;
}

export type StepOutcome<Value> = { readonly value: Value } | LookupStep<Value>;

/** Whether the lookup returns the answer that has `results`. */
export type FinalityTest = (results: readonly RangeResult[], version: bigint) => boolean;

export type QueryExecutor = (query: Query, isFinal: FinalityTest) => Promise<AcceptedAnswer>;

/**
 * Adds `ranges` to the query of `step` and to those of its successors.
 *
 * @param evaluateRanges takes the results of `ranges`. It returns the step that replaces `step`, or
 * the conversion of a value that `step` takes from the same answer
 */
export function extendStep<Inner, Value>(
  step: LookupStep<Inner>,
  ranges: readonly Range[],
  evaluateRanges: (
    results: readonly RangeResult[],
  ) => LookupStep<Value> | ((value: Inner) => StepOutcome<Value>),
): LookupStep<Value> {
  return {
    ranges: [...step.ranges, ...ranges],
    evaluateResults: (results, version) => {
      const continuation = evaluateRanges(results.slice(step.ranges.length));
      if ('ranges' in continuation) return continuation;
      const outcome = step.evaluateResults(results.slice(0, step.ranges.length), version);
      return 'ranges' in outcome
        ? extendStep(outcome, ranges, evaluateRanges)
        : continuation(outcome.value);
    },
  };
}

export async function runSteps<Value>(
  firstStep: LookupStep<Value>,
  executeQuery: QueryExecutor,
): Promise<{ readonly value: Value; readonly metadata: AnswerMetadata }> {
  let step = firstStep;
  for (let queryCount = 0; queryCount < MAX_QUERY_COUNT; queryCount++) {
    const currentStep = step;
    const outcomesByResults = new WeakMap<readonly RangeResult[], StepOutcome<Value>>();
    const { results, ...metadata } = await executeQuery(
      new Query(step.ranges),
      (candidate, version) => {
        try {
          const outcome = currentStep.evaluateResults(candidate, version);
          outcomesByResults.set(candidate, outcome);
          return 'value' in outcome;
        } catch {
          return false; // The evaluation below throws the error, if this answer is accepted.
        }
      },
    );
    const outcome =
      outcomesByResults.get(results) ?? step.evaluateResults(results, metadata.version);
    if ('value' in outcome) return { value: outcome.value, metadata };
    step = outcome;
  }
  throw new Error(`the requested records changed between each two of ${MAX_QUERY_COUNT} queries`);
}
