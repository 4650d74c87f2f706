import type { Failure } from './failure.js';
import type { NodeEntry } from './node-directory.js';

/** With the size cap of an answer, this bounds how long a node can prolong an attempt. */
export const MIN_PROGRESS_BYTES = 4096;

/** An event of one attempt. */
export type AttemptEvent = { readonly searchId: number; readonly node: NodeEntry } &
  /** The TCP connection of a lookup's attempt is established, or its preflight has a response. */
  (
    | { readonly type: 'Connected' }
    /** A lookup's attempt has received its response headers, or `MIN_PROGRESS_BYTES` more of the body. */
    | { readonly type: 'Progressed' }
    /** The response is authentic. Its acceptance, which may wait for a time proof or the disk, starts now. */
    | { readonly type: 'Verified'; readonly queueMillis: number }
    | { readonly type: 'Accepted'; readonly rootAgeMillis: number }
    /** A concurrent lookup has raised the version floor above a verified answer. */
    | { readonly type: 'Overtaken' }
    | { readonly type: 'Failed'; readonly failure: Failure }
  );

/** An event of one search. It is ignored if the search or the attempt has ended. */
export type SearchEvent =
  | AttemptEvent
  | { readonly type: 'TimerFired'; readonly searchId: number }
  | { readonly type: 'Cancelled'; readonly searchId: number }
  /** A verified answer from `node` waits for this time search. */
  | { readonly type: 'ProofAwaited'; readonly searchId: number; readonly node: NodeEntry };

export type ProbeEvent =
  | {
      readonly type: 'ProbeAnswered';
      readonly node: NodeEntry;
      /** The response time of a small request on an open connection. */
      readonly roundTripMillis: number;
      readonly rootAgeMillis: number;
    }
  | { readonly type: 'ProbeFailed'; readonly node: NodeEntry; readonly failure: Failure };

/** An input of the selection policy. */
export type PolicyEvent =
  | { readonly type: 'LookupStarted'; readonly searchId: number }
  | { readonly type: 'TimeSearchStarted'; readonly searchId: number }
  | SearchEvent
  | ProbeEvent;
