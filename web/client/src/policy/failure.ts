/** Why an attempt failed. */
export interface Failure {
  /**
   * - `unreachable`: a network error, a timeout, or a response that is not from a node.
   * - `busy`: status 429 or 503.
   * - `behind`: status 409; the node has not reached the version floor.
   * - `rejected`: an unacceptable answer that an honest node can send, such as an expired one.
   * - `forged`: an answer that no honest node can send.
   * - `unjudged`: an authentic answer whose age the client cannot judge.
   * - `deferred`: no request was sent, because a private search has no permitted pair for this relay.
   */
  readonly kind:
    'unreachable' | 'busy' | 'behind' | 'rejected' | 'forged' | 'unjudged' | 'deferred';
  /** The response's `Retry-After`, or 0. */
  readonly retryAfterMillis: number;
}

export function createFailure(kind: Failure['kind']): Failure {
  return { kind, retryAfterMillis: 0 };
}

/** Whether the node is expected to serve soon. */
export function isTemporary({ kind }: Failure): boolean {
  return kind === 'busy' || kind === 'behind' || kind === 'deferred';
}
