import type { RejectionReason, VerificationError } from './protocol/verification-error.js';

/** `unreachable` is a network error or a response without a signed note; `unavailable` is any HTTP status but 200 and 409 (`behind`). */
export type TransportReason = 'unreachable' | 'timeout' | 'unavailable' | 'behind';

/** One request to one node failed. */
export class TransportError extends Error {
  override readonly name = 'TransportError';

  constructor(
    readonly reason: TransportReason,
    message: string,
    readonly retryAfterMs = 0,
    readonly status = 0,
  ) {
    super(message);
  }
}

/** The relay of a private lookup has delivered the gateway's `fault`, and may serve through another. */
export class GatewayError extends Error {
  override readonly name = 'GatewayError';
  readonly reason: RejectionReason | TransportReason;

  constructor(
    readonly gatewayId: string,
    readonly fault: TransportError | VerificationError,
  ) {
    super(fault.message);
    this.reason = fault.reason;
  }
}

/** No request was sent, because a private search has no permitted pair for the relay at present. */
export class DeferralError extends Error {
  override readonly name = 'DeferralError';
}

/** An authentic answer cannot be judged: there is no time proof, and no fallback applies. */
export class ClockError extends Error {
  override readonly name = 'ClockError';
  readonly reason = 'clock';

  constructor(cause: string) {
    super(`no node gave a time proof, and ${cause}`);
  }
}

/** Why one node did not supply an acceptable answer. */
export interface AttemptFailure {
  readonly nodeId: string;
  readonly reason: RejectionReason | TransportReason | 'clock';
  readonly message: string;
}

/** No node supplied an acceptable answer. This is never an absence. */
export class LookupError extends Error {
  override readonly name = 'LookupError';

  /** @param failures each node's last failure */
  constructor(readonly failures: readonly AttemptFailure[]) {
    const reasons = [...new Set(failures.map((failure) => failure.reason))].sort();
    const clockFailure = failures.find(({ reason }) => reason === 'clock');
    const detail = clockFailure ? `: ${clockFailure.message}` : '';
    super(`no acceptable answer from ${failures.length} nodes (${reasons.join(', ')})${detail}`);
  }
}

/** The version floor cannot be read or made durable, so no answer may be used. */
export class StorageError extends Error {
  override readonly name = 'StorageError';

  constructor(action: string, cause: unknown) {
    super(`cannot ${action}: ${getErrorMessage(cause)}`, { cause });
  }
}

export function getErrorMessage(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

/** The signed data shows that the origin has not indexed a company yet, so its matches are unknown. */
export class NotIndexedError extends Error {
  override readonly name = 'NotIndexedError';

  constructor(company: string, version: bigint) {
    super(
      `the origin has not indexed the reviews of ${company} at version ${version}; look them up without a filter, or try later`,
    );
  }
}
