import { type Failure, isTemporary } from './failure.js';
import type { NodeEntry } from './node-directory.js';

export const NEVER = Infinity;

/** A request in flight. */
export interface Attempt {
  readonly node: NodeEntry;
  readonly startMillis: number;
  readonly wasConnected: boolean;
  /** `NEVER` until it has an authentic response. */
  readonly verifiedMillis: number;
}

/** A node's last failure in this search, the number of its failures, and when it may be asked again. */
export interface FailedNode {
  readonly node: NodeEntry;
  readonly failure: Failure;
  readonly failureCount: number;
  readonly retryMillis: number;
  readonly failedMillis: number;
}

/** The state of one lookup or one search for a time proof. */
export class Search {
  readonly attemptsByUrl = new Map<string, Attempt>();
  readonly failuresByUrl = new Map<string, FailedNode>();
  /** The nodes whose last attempt has, or had, an established connection. */
  readonly connectedUrls = new Set<string>();
  /** The nodes whose last attempt began with a preflight. Its response adds the node to `connectedUrls`. */
  readonly preflightUrls = new Set<string>();
  /** The nodes whose connection another request was already opening when this search asked them. */
  readonly joinedUrls = new Set<string>();
  /** The mirrors that this search has taken from the scan's position. */
  readonly scannedUrls = new Set<string>();
  /** The nodes that have finally failed a concurrent lookup, for a reason that does not depend on its query. */
  readonly sharedFailureUrls = new Set<string>();
  /** When the first authentic answer arrived, while its acceptance lasts. More requests would not shorten that. */
  pausedMillis = NEVER;
  timerMillis = NEVER;
  hedgeDueMillis = NEVER;
  originDueMillis = NEVER;
  roundCount = 0;
  attemptCount = 0;
  repeatCount = 0;
  scanWidth = 1;
  /** The client's `failedMillis` when this search started. */
  earlierFailedMillis = 0;
  hasVerifiedAnswer = false;
  /** A node was busy or closed the connection, so more connections may be what the network lacks capacity for. */
  suspectsOverload = false;
  hasPostponedOrigin = false;
  hasAskedOrigin = false;
  hasLimitedDownloads = false;
  /** A timer was over `maxDelayMillis` late, as beside thousands of refused searches, so retries were skipped. */
  hasDelayedTimer = false;
  hasStartedFinalRound = false;
  hasStartedRecoveryRound = false;
  /** The region of the first node that failed a lookup. Of a time search: that answered a lookup or refused a proof. */
  responderRegion: string | undefined;
  /** Of a time search: when an answer began to wait for it. */
  awaitedMillis = NEVER;
  hasReportedNoSigner = false;

  /** @param startMillis moves by the length of a pause */
  constructor(
    readonly id: number,
    readonly isLookup: boolean,
    public startMillis: number,
  ) {}

  listAttempts(): Attempt[] {
    return [...this.attemptsByUrl.values()];
  }

  listFailures(): FailedNode[] {
    return [...this.failuresByUrl.values()];
  }

  isPaused(): boolean {
    return this.pausedMillis !== NEVER;
  }

  isAwaited(): boolean {
    return this.awaitedMillis !== NEVER;
  }

  resumeSearch(nowMillis: number): void {
    if (!this.isPaused()) return;
    this.startMillis += nowMillis - this.pausedMillis;
    this.originDueMillis += nowMillis - this.pausedMillis;
    this.pausedMillis = NEVER;
  }

  isPending({ url }: NodeEntry): boolean {
    return this.attemptsByUrl.has(url);
  }

  isUntried(node: NodeEntry): boolean {
    return !this.isPending(node) && !this.failuresByUrl.has(node.url);
  }

  countFailures({ url }: NodeEntry): number {
    return this.failuresByUrl.get(url)?.failureCount ?? 0;
  }

  /** A node that is busy or behind is not a candidate, because its repeats have a limit of their own. */
  isCandidate(node: NodeEntry, nowMillis: number): boolean {
    const failed = this.failuresByUrl.get(node.url);
    return (
      !this.isPending(node) &&
      (!failed || (!isTemporary(failed.failure) && failed.retryMillis <= nowMillis))
    );
  }
}
