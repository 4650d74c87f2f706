/** The rejection reasons of docs/formats/protocol.md, shared with the test vectors. */
export type RejectionReason =
  | 'malformed'
  | 'wrong_network'
  | 'unknown_epoch'
  | 'old_epoch'
  | 'bad_signature'
  | 'bad_proof'
  | 'bad_trust_chain'
  | 'stale'
  | 'future'
  | 'rollback';

/** Untrusted input broke a protocol rule. */
export class VerificationError extends Error {
  override readonly name = 'VerificationError';

  constructor(
    readonly reason: RejectionReason,
    message: string,
  ) {
    super(message);
  }
}

/** A document claims a key epoch that only a trust chain can authenticate. */
export class UnknownEpochError extends VerificationError {
  constructor(
    readonly keyEpoch: bigint,
    message: string,
  ) {
    super('unknown_epoch', message);
  }
}
