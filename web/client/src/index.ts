export {
  type AddressAnswer,
  type AddressOptions,
  type AddressRecords,
  createAddressStep,
} from './address-lookup.js';
export {
  type CompanyRecords,
  createCompanyRanges,
  createCompanyRequest,
  DEFAULT_REVIEW_LIMIT,
} from './company.js';
export { decodeCompactConfig, encodeCompactConfig } from './compact-config.js';
export {
  type ClientConfig,
  type Coordinates,
  type NodeAddress,
  parseClientConfig,
} from './config.js';
export {
  type AttemptFailure,
  getErrorMessage,
  LookupError,
  NotIndexedError,
  StorageError,
} from './errors.js';
export type { FilteredAnswer } from './filtered-lookup.js';
export {
  type ClientOptions,
  type ClientStatus,
  type CompanyAnswer,
  FinchpostClient,
  type LookupOptions,
} from './finchpost-client.js';
export { extendStep, type LookupStep, type StepOutcome } from './lookup-step.js';
export type { FetchFunction } from './network/node-connection.js';
export type { AcceptedAnswer, AnswerMetadata } from './network/query-attempt.js';
export type { NodeEntry } from './policy/node-directory.js';
export type { PolicyParameters } from './policy/policy-parameters.js';
export { extractPath, normalizeCompanyHost } from './protocol/company-host.js';
export type { ProvenRecord, RangeResult } from './protocol/proof-verifier.js';
export {
  createPrefixRange,
  hashPartitionKey,
  MAX_RECORD_COUNT,
  Query,
  type Range,
} from './protocol/query.js';
export { type RejectionReason, VerificationError } from './protocol/verification-error.js';
export { MAX_ROOT_AGE_MS, Verifier } from './protocol/verifier.js';
export { type Redirects, type Resolution, resolveAddress } from './redirect.js';
export { findRegionPrior, readSystemTimeZone } from './region/region-prior.js';
export { countReviews, type ReviewCounts, type ReviewFilter } from './review-index.js';
export type { ForkProof } from './root-log/log-proof.js';
export type { RootLogStatus } from './root-log/root-auditor.js';
export { findSellerId } from './seller-rules.js';
export { IndexedDbStateStore } from './state/indexed-db-state-store.js';
export {
  MemoryStateStore,
  type ReleaseLock,
  type StateStore,
  type ValueUpdate,
} from './state/state-store.js';
export { WorkerStateStore } from './state/worker-state-store.js';
export {
  type ClockReading,
  type DeviceClock,
  getElapsedMs,
  haveClocksDiverged,
  readSystemClock,
} from './time/clock.js';
export type { ExternalClockReader, ExternalClockReading } from './time/proof-store.js';
export type { BootClock, BootTime } from './time/stored-reading.js';
export { computeSlewedUpperBound } from './time/time-sample.js';
export type { TimeSource } from './time/time-state.js';
export { MAX_RATING, toNumber, toRating, unwrapValue } from './value-forms.js';
