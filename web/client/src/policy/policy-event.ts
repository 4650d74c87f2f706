import type { Failure } from './failure.js';
import type { NodeEntry } from './node-directory.js';

/** An event of one search. It is ignored if the search or the attempt has ended. */
export type SearchEvent = { readonly searchId: number } & (
  | { readonly type: 'TimerFired' | 'Cancelled' }
  /** The TCP connection of a lookup's attempt is established. A browser cannot report this. */
  | { readonly type: 'Connected'; readonly node: NodeEntry }
  /** The response headers of a lookup's attempt have arrived. */
  | { readonly type: 'ResponseStarted'; readonly node: NodeEntry }
  /** The response is authentic. Its acceptance, which may wait for a time proof or the disk, starts now. */
  | { readonly type: 'Verified'; readonly node: NodeEntry }
  | { readonly type: 'Accepted'; readonly node: NodeEntry; readonly rootAgeMillis: number }
  /** A concurrent lookup has raised the version floor above a verified answer. */
  | { readonly type: 'Overtaken'; readonly node: NodeEntry }
  | { readonly type: 'Failed'; readonly node: NodeEntry; readonly failure: Failure }
  /** A verified answer from `node` waits for this time search. */
  | { readonly type: 'ProofAwaited'; readonly node: NodeEntry }
);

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
