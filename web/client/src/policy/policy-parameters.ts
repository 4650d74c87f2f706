/** Every parameter of the selection policy. The table in docs/design/selection.md explains each. */
export const DEFAULT_PARAMETERS = {
  keepAliveMillis: 170_000,
  hedgeMarginMillis: 15,
  minHedgeMillis: 50,
  roundMillis: 500,
  maxDelayMillis: 4000,
  raceWidth: 2,
  coldWidth: 2,
  failoverWidth: 2,
  distantWidth: 8,
  preflightThreshold: 0,
  budgetTokens: 64,
  maxConnectionStarts: 256,
  endedConnectionMillis: 1000,
  maxSilentConnections: 256,
  silentConnectionMillis: 0,
  attemptTimeoutMillis: 5000,
  maxDownloadCount: 3,
  loadedQueueMillis: 16,
  overloadMillis: 7000,
  originDelayMillis: 1500,
  blockedOriginMillis: 0,
  scanDelayMillis: 10_000,
  unreachableSearchMillis: 15_000,
  busySearchMillis: 60_000,
  nearbyMillis: 55,
  suspectAgeMillis: 10_000,
};

export type PolicyParameters = Readonly<typeof DEFAULT_PARAMETERS>;

/**
 * A browser shares its sockets with every page, and closes none when a request ends. It also
 * completes the handshake and the download of a cancelled attempt.
 */
export const BROWSER_PARAMETERS: PolicyParameters = {
  ...DEFAULT_PARAMETERS,
  keepAliveMillis: 590_000,
  hedgeMarginMillis: 10,
  raceWidth: 1,
  coldWidth: 3,
  failoverWidth: 4,
  distantWidth: 2,
  preflightThreshold: 3,
  maxConnectionStarts: 32,
  endedConnectionMillis: 5000,
  maxSilentConnections: 96,
  silentConnectionMillis: 135_000,
  maxDownloadCount: 2,
  overloadMillis: 30_000,
  blockedOriginMillis: 8000,
};
