import {
  type ClockReading,
  computeSlewedUpperBound,
  type DeviceClock,
  haveClocksDiverged,
  MAX_ROOT_AGE_MS,
  readSystemClock,
  type ReviewFilter,
} from '@finchpost/client';
import {
  addNotificationListener,
  type AnswerNotification,
  isExtensionConnected,
  type PageCursor,
  requestLookup,
  requestRevalidation,
  serializeRecords,
  type SiteAnswer,
  type SiteFailure,
} from '../messages.js';
import type { LookupMode } from '../settings.js';
import { appliesToPath } from '../site-resolution.js';
import { startInterval } from '../timers.js';

const TICK_MS = 1000;
/** Two ticks early, so that a late tick still withdraws the answer in time. */
const WITHDRAWAL_AGE_MS = MAX_ROOT_AGE_MS - 2 * TICK_MS;
const REFRESH_AGE_MS = 240_000;
/** A search may last a minute. After this long the view says that it is failing, and keeps waiting. */
const OVERDUE_MS = 10_000 - 2 * TICK_MS;
/** A longer interval between two updates means that the page was suspended. */
export const MAX_UPDATE_INTERVAL_MS = 10_000;
const INITIAL_RETRY_MS = 15_000;
const MAX_RETRY_MS = 300_000;

export type ViewState =
  | { readonly kind: 'idle' }
  | { readonly kind: 'loading' }
  | SiteFailure
  | {
      readonly kind: 'verified';
      readonly answer: SiteAnswer;
      readonly ageMs: number;
      readonly pageIndex: number;
      readonly isBusy: boolean;
    };

export interface AnswerView {
  readonly badgeMode?: LookupMode;
  renderState(state: ViewState): void;
  /** While true, only the user's actions cause lookups. */
  isPaused?(): boolean;
  /** While true, lookups ask for no reviews. They follow as soon as it is false. */
  showsOnlyScore?(): boolean;
  /** The page's current path and query, by which a marketplace's rules find a seller. */
  readPath?(): string;
}

export interface ControllerEnvironment {
  readonly requestLookup: typeof requestLookup;
  readonly requestRevalidation: typeof requestRevalidation;
  readonly addNotificationListener: typeof addNotificationListener;
  readonly isExtensionConnected: typeof isExtensionConnected;
  readonly startInterval: typeof startInterval;
  readonly clock: DeviceClock;
  readonly document: EventTarget & { readonly hidden: boolean };
}

type Trigger = 'user' | 'timer';

/** When a request left. That precedes acceptance, so an age counted from `sentAt` is an upper bound. */
interface RequestStart {
  readonly sentAt: ClockReading;
  readonly interruptionCount: number;
}

interface PendingRequest extends RequestStart {
  readonly trigger: Trigger;
  readonly isScoreOnly: boolean;
  /** Ends the worker's search. */
  readonly controller: AbortController;
}

export function isAbsence({ score, reviews, counts = [], isScoreOnly }: SiteAnswer): boolean {
  return !isScoreOnly && score === null && reviews.length === 0 && counts.length === 0;
}

/**
 * Decides what a view shows for one site. It holds one answer at a time and replaces it whole,
 * refreshes it while the tab is visible, and withdraws it before it expires. An answer that has been
 * off the screen returns only if the worker confirms that it is not below the floor.
 */
export class AnswerController {
  readonly #viewId = crypto.getRandomValues(new Uint32Array(4)).join('-');
  readonly #stopController = new AbortController();
  #current: (RequestStart & { readonly answer: SiteAnswer }) | undefined;
  #failure: SiteFailure | undefined;
  /** The cursors that lead to the current page; empty on the first page without a filter. */
  #pages: readonly PageCursor[] = [];
  /** The one request whose response counts. */
  #pendingRequest: PendingRequest | undefined;
  /** Counts the events after which the worker must confirm an answer that was requested earlier. */
  #interruptionCount = 0;
  /** `#interruptionCount` after the last such event that requires a comparison with the floor. */
  #floorInterruptionCount = 0;
  #lastUpdateMs = Infinity;
  #isRevalidating = false;
  /** Set from another view's newer answer until the next request. */
  #supersededRecords: string | undefined;
  #nextRequestMs = -Infinity;
  #retryDelayMs = INITIAL_RETRY_MS;

  constructor(
    private readonly host: string,
    private readonly view: AnswerView,
    private readonly environment: ControllerEnvironment = {
      requestLookup,
      requestRevalidation,
      addNotificationListener,
      isExtensionConnected,
      startInterval,
      clock: readSystemClock,
      document,
    },
  ) {}

  start(): void {
    const { signal } = this.#stopController;
    this.environment.startInterval(this.updateView, TICK_MS, signal);
    this.environment.addNotificationListener((notification) => {
      // Unlike a comparison of key epochs, this also covers an answer that is still on its way.
      if (notification.type === 'trust-change') this.recordInterruption();
      else this.#handleAnswer(notification);
    }, signal);
    this.addVisibilityListener();
    this.updateView();
  }

  /** Idempotent. `document.open()` removes the listener. */
  addVisibilityListener(): void {
    const { signal } = this.#stopController;
    // Timers are throttled in a hidden tab.
    this.environment.document.addEventListener('visibilitychange', this.updateView, { signal });
  }

  /** Reports a hidden period that no update may have observed. The answer is then revalidated. */
  recordInterruption(): void {
    this.#floorInterruptionCount = ++this.#interruptionCount;
    this.updateView();
  }

  /**
   * Reports a period in which the view could not observe its visibility. The answer is then compared
   * with the newest one for its domain only, so that a page causes no lookup by rendering again.
   */
  recordUnobservedPeriod(): void {
    this.#interruptionCount++;
    this.updateView();
  }

  stop(): void {
    this.#stopController.abort();
    this.#cancelRequest();
  }

  showNextPage(): void {
    const nextPage = this.#current?.answer.nextPage;
    if (nextPage) this.#showPage([...this.#pages, nextPage]);
  }

  showPreviousPage(): void {
    this.#showPage(this.#pages.slice(0, -1));
  }

  applyFilter(filter: ReviewFilter): void {
    const { company, resolution } = this.#current?.answer ?? {};
    const isEmpty = filter.rating === undefined && filter.language === undefined;
    if (company !== undefined)
      this.#showPage(isEmpty ? [] : [{ company, filter, ...(resolution && { resolution }) }]);
  }

  retryLookup(): void {
    this.#showPage(this.#pages);
  }

  #showPage(pages: readonly PageCursor[]): void {
    this.#failure = undefined;
    void this.#requestPage(pages, 'user');
    this.updateView();
  }

  /** Repeats every check on the current answer, and renders the result. */
  readonly updateView = (): void => {
    if (this.#stopController.signal.aborted) return;
    const now = this.environment.clock();
    const { hidden } = this.environment.document;
    if (hidden || now.monotonicMs - this.#lastUpdateMs > MAX_UPDATE_INTERVAL_MS)
      this.#floorInterruptionCount = ++this.#interruptionCount;
    this.#lastUpdateMs = now.monotonicMs;

    const isPaused = this.view.isPaused?.() ?? false;
    const showsOnlyScore = this.view.showsOnlyScore?.() ?? false;
    // A search that the view may not start may not continue either.
    if (hidden || isPaused || (showsOnlyScore && !this.#pendingRequest?.isScoreOnly))
      this.#cancelRequest();
    if (!this.environment.isExtensionConnected()) {
      // The view would not learn of a newer answer or key.
      this.#current = undefined;
      this.#failure = { kind: 'unavailable', cause: 'extension' };
    }
    if (this.#current && !appliesToPath(this.#current.answer, this.view.readPath?.())) {
      // The page has moved to another seller without loading a new document.
      this.#pages = [];
      this.#cancelRequest();
      this.#discardAnswer();
    }
    const current = this.#current;
    const ageMs = current ? computeAgeMs(current.answer, current.sentAt, now) : Infinity;
    if (current && haveClocksDiverged(current.sentAt, now)) {
      // After sleep or a clock step, the answer's age is unknown.
      this.#discardAnswer();
    } else if (
      ageMs > WITHDRAWAL_AGE_MS ||
      (this.#pendingRequest?.trigger === 'user' && this.#isOverdue(now))
    ) {
      this.#current = undefined;
      // Not at once: the worker may return the same answer until it has expired.
      if (current && !this.#failure)
        this.#nextRequestMs = Math.min(this.#nextRequestMs, now.monotonicMs + TICK_MS / 2);
    }
    const isConfirmed = current?.interruptionCount === this.#interruptionCount;
    if (!isConfirmed && !hidden) void this.#revalidateAnswer();

    const isDue =
      (!this.#current || ageMs > REFRESH_AGE_MS) && now.monotonicMs >= this.#nextRequestMs;
    const lacksReviews = this.#current?.answer.isScoreOnly && !showsOnlyScore;
    if ((lacksReviews || (isDue && !isPaused)) && !this.#pendingRequest && !hidden) {
      void this.#requestPage(this.#pages, lacksReviews ? 'user' : 'timer');
    }
    this.view.renderState(
      this.#current && isConfirmed
        ? {
            kind: 'verified',
            answer: this.#current.answer,
            ageMs,
            pageIndex: this.#pages.filter(({ sortKey }) => sortKey).length,
            isBusy: !!this.#pendingRequest,
          }
        : (this.#failure ?? this.#getWaitingState(now, isPaused)),
    );
  };

  #getWaitingState(now: ClockReading, isPaused: boolean): ViewState {
    if (!this.#pendingRequest) return { kind: isPaused ? 'idle' : 'loading' };
    return this.#isOverdue(now) ? { kind: 'unavailable', cause: 'network' } : { kind: 'loading' };
  }

  #isOverdue(now: ClockReading): boolean {
    return now.monotonicMs - (this.#pendingRequest?.sentAt.monotonicMs ?? Infinity) > OVERDUE_MS;
  }

  #cancelRequest(): void {
    this.#pendingRequest?.controller.abort();
    this.#pendingRequest = undefined;
  }

  /** Makes a new request due at once. */
  #discardAnswer(): void {
    this.#current = undefined;
    this.#nextRequestMs = -Infinity;
  }

  async #revalidateAnswer(): Promise<void> {
    const current = this.#current;
    if (!current || this.#isRevalidating) return;
    const interruptionCount = this.#interruptionCount;
    this.#isRevalidating = true;
    const { keyEpoch, version } = current.answer;
    // Views on other domains can show the company of an alias too.
    const needsFloor =
      current.interruptionCount < this.#floorInterruptionCount ||
      current.answer.resolution?.redirects.some(([, value]) => value.startsWith('alias '));
    const host = needsFloor ? undefined : this.host;
    const isValid = await this.environment.requestRevalidation({ keyEpoch, version, host });
    this.#isRevalidating = false;
    if (current === this.#current) {
      if (isValid) this.#current = { ...current, interruptionCount };
      else this.#discardAnswer();
    }
    this.updateView();
  }

  #handleAnswer({ viewId, candidateHosts, keyEpoch, version }: AnswerNotification): void {
    const answer = this.#current?.answer;
    // A hidden tab revalidates its answer when it returns.
    if (!answer || viewId === this.#viewId || this.environment.document.hidden) return;
    const coversHost = candidateHosts.some(
      (host) => host === answer.company || `.${this.host}`.endsWith(`.${host}`),
    );
    const isNewerVersion = coversHost && BigInt(version) > BigInt(answer.version);
    if (!isNewerVersion && BigInt(keyEpoch) <= BigInt(answer.keyEpoch)) return;
    this.#supersededRecords = serializeRecords(answer);
    this.#discardAnswer();
    this.updateView();
  }

  async #requestPage(pages: readonly PageCursor[], trigger: Trigger): Promise<void> {
    const start = { sentAt: this.environment.clock(), interruptionCount: this.#interruptionCount };
    const isScoreOnly = this.view.showsOnlyScore?.() ?? false;
    const controller = new AbortController();
    this.#cancelRequest();
    const request = (this.#pendingRequest = { ...start, trigger, isScoreOnly, controller });
    const supersededRecords = trigger === 'timer' ? this.#supersededRecords : undefined;
    this.#supersededRecords = undefined;
    const response = await this.environment.requestLookup(
      this.host,
      isScoreOnly ? undefined : pages.at(-1),
      {
        viewId: this.#viewId,
        path: this.view.readPath?.(),
        badgeMode: this.view.badgeMode,
        isScoreOnly,
        supersededRecords,
      },
      controller.signal,
    );
    if (request !== this.#pendingRequest) return;

    if (response.kind === 'unavailable') {
      this.#failure = response;
      // A failed refresh leaves the previous answer on screen until it expires.
      if (trigger === 'user') this.#current = undefined;
    } else if (response.followsCursor && isAbsence(response)) {
      // An empty later page does not prove that the company has no reviews.
      return this.#requestPage([], trigger);
    } else {
      this.#current = { ...start, answer: response };
      // The worker drops a filter that it cannot apply, and the cursor of another company.
      this.#pages = isScoreOnly || response.followsCursor ? pages : [];
      this.#failure = undefined;
      this.#retryDelayMs = INITIAL_RETRY_MS;
    }
    this.#pendingRequest = undefined;
    this.#nextRequestMs =
      this.environment.clock().monotonicMs + this.#retryDelayMs * (1 + Math.random() / 2);
    if (this.#failure) this.#retryDelayMs = Math.min(2 * this.#retryDelayMs, MAX_RETRY_MS);
    this.updateView();
  }
}

/** An upper bound on the age at `now` of an answer that was requested at `sentAt`. */
function computeAgeMs(
  { signedAt, ageMs }: SiteAnswer,
  sentAt: ClockReading,
  now: ClockReading,
): number {
  return computeSlewedUpperBound({ timestamp: signedAt + ageMs, reading: sentAt }, now) - signedAt;
}
