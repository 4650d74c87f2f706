/** Messages to the background worker. They travel as JSON, so they hold no bigint or Uint8Array. */
import type {
  AttemptFailure,
  CompanyRecords,
  Redirects,
  ReviewFilter,
  RootLogStatus,
  TimeSource,
} from '@finchpost/client';
import type { LookupMode } from './settings.js';
import { waitForTimeout } from './timers.js';

/** Ends a search through a large directory. The next one resumes it. */
export const LOOKUP_TIMEOUT_MS = 60_000;

/** How a page's address led to its company, if the host that applies has a redirect record. */
export interface SiteResolution {
  /** The page's host, or the parent domain whose records apply. */
  readonly host: string;
  readonly redirects: Redirects;
  /** Present if `host`, or the company of which it is an alias, is a marketplace. */
  readonly marketplace?: {
    readonly company: string;
    readonly rules: readonly string[];
    /** What `rules` find in the page's path. */
    readonly sellerId: string | undefined;
  };
}

/** The start of a page of one company's reviews, other than the first without a filter. */
export interface PageCursor {
  readonly company: string;
  /** Absent for the first page of `filter`. */
  readonly sortKey?: readonly number[];
  readonly filter?: ReviewFilter | undefined;
  readonly resolution?: SiteResolution;
}

export interface AnswerVersion {
  readonly keyEpoch: string;
  readonly version: string;
}

/** A score and a page of reviews from one verified answer, and so from one version. */
export interface SiteAnswer extends Omit<CompanyRecords, 'cursor' | 'redirect'>, AnswerVersion {
  readonly kind: 'verified';
  /** The reviews and counts were not requested, so the answer proves nothing about them. */
  readonly isScoreOnly?: boolean;
  /** What `reviews` match. `counts` covers all reviews. */
  readonly filter?: ReviewFilter | undefined;
  /** Whether this is the page of the request's `PageCursor`. Otherwise it is the unfiltered first one. */
  readonly followsCursor?: boolean;
  readonly nextPage?: PageCursor;
  /** Whether any accepted root has conflicted with the public log, so that the key may sign forgeries. */
  readonly hasLogConflict?: boolean;
  readonly resolution?: SiteResolution;
  readonly signedAt: number;
  readonly ageMs: number;
}

export interface SiteFailure {
  readonly kind: 'unavailable';
  readonly cause:
    'network' | 'clock' | 'storage' | 'consent' | 'disclosure' | 'permission' | 'extension';
}

export interface Diagnostics {
  readonly status?: {
    readonly networkId: string;
    readonly keyEpoch: string;
    readonly floorVersion?: string;
    readonly region?: string;
    readonly mirrorCount: number;
    readonly log: RootLogStatus;
  };
  readonly lastAnswer?: {
    readonly nodeId: string;
    readonly url: string;
    readonly version: string;
    readonly timeSource: TimeSource;
    readonly verificationMs: number;
  };
  /** Why the last lookup failed, if it did. */
  readonly lastError?: string;
  /** Newest first, one per node and reason. */
  readonly failures: readonly (AttemptFailure & { readonly count: number })[];
}

/** Identifies the badge or popup panel that requests a lookup. */
export interface LookupSource {
  readonly viewId: string;
  /** The page's path and query. They stay on the device, except for a seller's id. */
  readonly path?: string | undefined;
  /** Asks for an answer without reviews. It has no effect with a `PageCursor`. */
  readonly isScoreOnly?: boolean | undefined;
  /** The mode in which the badge was created. The popup has none. */
  readonly badgeMode?: LookupMode;
  /**
   * The view's last records, if an `AnswerNotification` caused the lookup. An answer with the same
   * records causes no further one: two views would otherwise chase each other's versions.
   */
  readonly supersededRecords?: string | undefined;
}

export function serializeRecords({
  company,
  score,
  reviews,
  counts,
  resolution,
}: SiteAnswer): string {
  return JSON.stringify([company, score, reviews, counts, resolution]);
}

export interface LookupRequest extends LookupSource {
  readonly type: 'lookup';
  readonly host: string;
  readonly page?: PageCursor;
}

export interface Revalidation extends AnswerVersion {
  /** If set, `version` is compared with the newest one accepted for this host's domain, not with the floor. */
  readonly host?: string | undefined;
}

export type WorkerRequest =
  | LookupRequest
  | { readonly type: 'cancel'; readonly viewId: string }
  | ({ readonly type: 'revalidate' } & Revalidation)
  | { readonly type: 'tab-loading' }
  | { readonly type: 'diagnostics' };

/** Tells the visible views that the view `viewId` has received an answer. */
export interface AnswerNotification extends AnswerVersion {
  readonly type: 'answer';
  readonly viewId: string;
  /** Every company that the lookup covered. Which of them an answer names can change with the version. */
  readonly candidateHosts: readonly string[];
}

/** `trust-change` tells all views that the worker has adopted another trust root, or found a conflict with the public log. */
export type WorkerNotification = AnswerNotification | { readonly type: 'trust-change' };

const MAX_SEND_COUNT = 3;
/** For the worker's start and its reply, apart from any search. */
const REPLY_TIMEOUT_MS = 5000;

/**
 * Returns undefined if no reply arrives. The call throws in a content script that an update has
 * orphaned, and never settles if the browser has dropped the reply.
 */
async function sendRequest<Reply>(
  request: WorkerRequest,
  timeoutMs = REPLY_TIMEOUT_MS,
): Promise<Reply | undefined> {
  try {
    const reply = chrome.runtime.sendMessage<WorkerRequest, Reply>(request);
    return await Promise.race([reply, waitForTimeout(timeoutMs)]);
  } catch {
    return undefined;
  }
}

/**
 * The browser may stop the worker mid-lookup. Sending again starts a new one.
 *
 * @param signal ends the worker's search
 */
export async function requestLookup(
  host: string,
  page: PageCursor | undefined,
  source: LookupSource,
  signal: AbortSignal,
): Promise<SiteAnswer | SiteFailure> {
  const cancelSearch = () => void sendRequest({ type: 'cancel', viewId: source.viewId });
  for (let sendCount = 1; sendCount <= MAX_SEND_COUNT && !signal.aborted; sendCount++) {
    signal.addEventListener('abort', cancelSearch);
    const response = await sendRequest<SiteAnswer | SiteFailure>(
      { type: 'lookup', host, page, ...source },
      LOOKUP_TIMEOUT_MS + REPLY_TIMEOUT_MS,
    );
    signal.removeEventListener('abort', cancelSearch);
    if (response) return response;
    await waitForTimeout(100 * sendCount);
  }
  return { kind: 'unavailable', cause: 'extension' };
}

/** In Chromium, a content script outlives an update, but no longer receives notifications or settings. */
export function isExtensionConnected(): boolean {
  return (chrome.runtime as { id?: string } | undefined)?.id !== undefined;
}

/** Whether the caller's tab is loading, which includes the wait for the next document's response. */
export async function requestTabLoading(): Promise<boolean> {
  return (await sendRequest<boolean>({ type: 'tab-loading' })) ?? false;
}

/** Whether the worker confirms that it has accepted no later version or key epoch. Uses no network. */
export async function requestRevalidation(revalidation: Revalidation): Promise<boolean> {
  return (await sendRequest<boolean>({ type: 'revalidate', ...revalidation })) ?? false;
}

/** For the worker. Only a tab itself knows whether it is visible: in a split view, an inactive one is. */
export async function broadcastNotification(notification: WorkerNotification): Promise<void> {
  const tabs = (await chrome.tabs.query({ discarded: false })).filter(({ frozen }) => !frozen);
  // A call rejects if its destination has no view.
  await Promise.allSettled([
    chrome.runtime.sendMessage(notification),
    ...tabs.flatMap(({ id }) => id ?? []).map((id) => chrome.tabs.sendMessage(id, notification)),
  ]);
}

export function addNotificationListener(
  listener: (notification: WorkerNotification) => void,
  signal: AbortSignal,
): void {
  const { onMessage } = chrome.runtime;
  const handleMessage = (message: WorkerNotification | WorkerRequest) => {
    if (message.type === 'answer' || message.type === 'trust-change') listener(message);
  };
  onMessage.addListener(handleMessage);
  signal.addEventListener('abort', () => onMessage.removeListener(handleMessage));
}

export function requestDiagnostics(): Promise<Diagnostics> {
  return chrome.runtime.sendMessage<WorkerRequest, Diagnostics>({ type: 'diagnostics' });
}
