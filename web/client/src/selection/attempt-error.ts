import { ClockError, GatewayError, TransportError } from '../errors.js';
import { createFailure, type Failure } from '../policy/failure.js';
import { VerificationError } from '../protocol/verification-error.js';

/** No honest node can cause these. */
const FORGERY_REASONS = [
  'malformed',
  'wrong_network',
  'bad_signature',
  'bad_proof',
  'bad_trust_chain',
];
/** Nodes of release 0.4.0 send 503. */
const BUSY_STATUSES = [429, 503];

/** An error that fails one attempt, and not its search. */
export type AttemptError = TransportError | VerificationError | ClockError | GatewayError;

export function isAttemptError(error: unknown): error is AttemptError {
  return [TransportError, VerificationError, ClockError, GatewayError].some(
    (type) => error instanceof type,
  );
}

export function classifyFailure(error: AttemptError): Failure {
  if (error instanceof ClockError) return createFailure('unjudged');
  // The relay will serve soon, through another gateway.
  if (error instanceof GatewayError)
    return createFailure(classifyFailure(error.fault).kind === 'busy' ? 'busy' : 'behind');
  if (error instanceof VerificationError) {
    return createFailure(FORGERY_REASONS.includes(error.reason) ? 'forged' : 'rejected');
  }
  if (BUSY_STATUSES.includes(error.status)) {
    return { ...createFailure('busy'), retryAfterMillis: Math.ceil(error.retryAfterMs) };
  }
  return createFailure(error.reason === 'behind' ? 'behind' : 'unreachable');
}
