import type { NodeEntry } from './node-directory.js';

/** An action of one search. */
export type SearchAction = { readonly searchId: number } &
  /** With `needsPreflight`, a small request comes first, and its response is reported as `Connected`. */
  (
    | {
        readonly type: 'StartAttempt';
        readonly node: NodeEntry;
        readonly needsPreflight: boolean;
      }
    | { readonly type: 'CancelAttempt'; readonly node: NodeEntry }
    /** Cancels an attempt that has made no progress for `timeoutMillis`. The policy has recorded the failure. */
    | { readonly type: 'TimeOutAttempt'; readonly node: NodeEntry; readonly timeoutMillis: number }
    /** Nodes have refused the lookup and none is expected to answer, so it stops counting toward the concurrency limit. */
    | { readonly type: 'ReportStalled' }
    /** Replaces the search's timer. */
    | { readonly type: 'SetTimer'; readonly dueMillis: number }
    /** The nodes that a time search may ask gave no proof in time. Its pending attempts continue. */
    | { readonly type: 'ReportNoSigner' }
    /** The search has ended without an accepted response. */
    | { readonly type: 'FailSearch' }
  );

/** An output of the selection policy. */
export type PolicyAction =
  | SearchAction
  /** Sends a small verifiable query twice, because only the second response is free of a handshake. */
  | { readonly type: 'StartProbe'; readonly node: NodeEntry };
