import type { Failure } from './failure.js';
import type { NodeEntry } from './node-directory.js';

export const NEVER = Infinity;

/** A request in flight. */
export interface Attempt {
  readonly node: NodeEntry;
  readonly wasConnected: boolean;
  readonly hasPreflight: boolean;
  readonly timeoutMillis: number;
  readonly startMillis: number;
  /** When it times out, unless it makes progress. */
  deadlineMillis: number;
  /** Whether the node has completed a handshake or sent bytes for this attempt. */
  isResponding?: boolean;
  /** Whether it opens a connection without a preflight, so that it can measure the TCP handshake. */
  readonly opensConnection: boolean;
  connectMillis?: number;
  /** Set when its authentic response arrives. */
  verified?: { readonly atMillis: number; readonly queueMillis: number };
}

/** A node's last failure in this search, the number of its failures, and when it last failed. */
export interface FailedNode {
  readonly node: NodeEntry;
  readonly failure: Failure;
  readonly failureCount: number;
  readonly failedMillis: number;
}

/** The state of one lookup or one search for a time proof. Its times move forward when the client has been paused. */
export class Search {
  readonly attemptsByUrl = new Map<string, Attempt>();
  /** A refusal may depend on the query, so each search also keeps its own failures. The oldest is first. */
  readonly failuresByUrl = new Map<string, FailedNode>();
  timerMillis = NEVER;
  roundDueMillis = NEVER;
  originDueMillis = 0;
  roundCount = 0;
  attemptCount = 0;
  /** When the first authentic answer arrived, while its acceptance lasts. More requests would not shorten that. */
  acceptingMillis = NEVER;
  hasVerifiedAnswer = false;
  /** Whether a concurrent lookup has overtaken an answer, which shows that the node or the link is slow. */
  hasBeenOvertaken = false;
  /** The `roundCount` at which a node was last busy or closed the connection, or 0. */
  refusedRound = 0;
  /** The only download that continues on a link that several have congested. */
  exclusiveAttempt: Attempt | undefined;
  hasReportedStall = false;
  /** The node that an exhausted lookup has asked once more. */
  finalNode: NodeEntry | undefined;
  /** The attempts that the first authentic answer cancelled before they were late. */
  readonly losers: Attempt[] = [];
  /** The region of the first node that responded in any way. It is near and reachable. */
  responderRegion: string | undefined;
  /** Of a time search: whether an answer waits for it. */
  isAwaited = false;
  hasReportedNoSigner = false;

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

  /** Excludes `durationMillis` from the search's age and from its attempts' timeouts. */
  excludeTime(durationMillis: number): void {
    this.startMillis += durationMillis;
    for (const attempt of this.attemptsByUrl.values()) attempt.deadlineMillis += durationMillis;
  }

  endAcceptance(nowMillis: number): void {
    if (this.acceptingMillis === NEVER) return;
    this.startMillis = Math.min(this.startMillis + nowMillis - this.acceptingMillis, nowMillis);
    this.acceptingMillis = NEVER;
  }

  hasExclusiveAttempt(): boolean {
    return !!this.exclusiveAttempt && this.listAttempts().includes(this.exclusiveAttempt);
  }

  isPending(node: NodeEntry): boolean {
    return this.attemptsByUrl.has(node.url);
  }

  isUntried(node: NodeEntry): boolean {
    return !this.isPending(node) && !this.failuresByUrl.has(node.url);
  }

  countFailures(node: NodeEntry): number {
    return this.failuresByUrl.get(node.url)?.failureCount ?? 0;
  }
}
