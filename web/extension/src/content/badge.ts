import { MAX_ROOT_AGE_MS } from '@finchpost/client';
import { requestTabLoading } from '../messages.js';
import {
  type BadgeCorner,
  badgeCorner,
  getSiteHiddenSetting,
  type LookupMode,
} from '../settings.js';
import { startInterval, waitForTimeout } from '../timers.js';
import {
  AnswerController,
  isAbsence,
  MAX_UPDATE_INTERVAL_MS,
  type ViewState,
} from '../ui/answer-controller.js';
import {
  type Child,
  createButton,
  createElement,
  createHeader,
  createIcon,
  createStars,
  setChildren,
} from '../ui/dom.js';
import { formatBadgeName } from '../ui/company-format.js';
import { formatHost } from '../ui/host-format.js';
import { formatCompactCount, formatDecimal, getMessage, loadMessages } from '../ui/localization.js';
import { parseScore } from '../ui/record-format.js';
import { ReviewPanel } from '../ui/review-panel.js';
import { attachHost, createHostRoot, layOutBeforeBody } from './badge-host.js';
import {
  cancelInheritedZoom,
  enableDragging,
  getNextCorner,
  placeOverlay,
} from './badge-placement.js';
import { waitForParsedBody } from './shop-detection.js';

/** A banner may appear or disappear at any time. */
const PLACEMENT_INTERVAL_MS = 500;
/** A navigation that becomes a download, or opens another program, ends without an event. */
const NAVIGATION_TIMEOUT_MS = 10_000;

/** The lookups for one page, and the overlay that shows their state once the page can hold it. */
export class Badge {
  /** Removes the current overlay and its host. */
  #removalController = new AbortController();
  readonly #controller: AnswerController;
  /**
   * After `document.open()` a page can stop `visibilitychange` and `pagehide`, but not these
   * performance entries. Only Chromium has them.
   */
  readonly #visibilityObserver = new PerformanceObserver((entries) => {
    if (entries.getEntriesByName('hidden').length > 0) this.#controller.recordInterruption();
  });
  #overlay: BadgeOverlay | undefined;

  /** @param mode if `on-click`, lookups run only while the user has the dialog open */
  constructor(
    private readonly host: string,
    mode: LookupMode,
    private corner: BadgeCorner,
  ) {
    this.#controller = new AnswerController(host, {
      badgeMode: mode,
      renderState: (state) => this.#overlay?.renderState(state),
      isPaused: () => mode === 'on-click' && !this.#overlay?.isOpen,
      showsOnlyScore: () => mode === 'private' && !this.#overlay?.isOpen,
      readPath: () => location.pathname + location.search,
    });
    this.#controller.start();
    loadMessages();
    if (TARGET_BROWSER === 'chromium')
      this.#visibilityObserver.observe({ type: 'visibility-state' });
    this.#replaceOverlay();
  }

  moveToCorner(corner: BadgeCorner): void {
    this.corner = corner;
    this.#overlay?.moveToCorner(corner);
  }

  remove(): void {
    this.#controller.stop();
    this.#visibilityObserver.disconnect();
    this.#removalController.abort();
  }

  /** Keeps the controller, so a page causes no lookup by removing the host. */
  #replaceOverlay(): void {
    this.#removalController.abort();
    this.#overlay = undefined;
    const { signal } = (this.#removalController = new AbortController());
    this.#attachOverlay(signal).catch(() => {
      if (!signal.aborted) this.remove();
    });
  }

  async #attachOverlay(signal: AbortSignal): Promise<void> {
    const root = createHostRoot();
    const createOverlay = () => new BadgeOverlay(this.host, this.#controller, this.corner, root);
    // It follows the lookup while the page is parsed. Firefox's needs the document of its frame.
    if (TARGET_BROWSER === 'chromium' && document.readyState === 'loading') {
      this.#overlay = createOverlay();
      this.#controller.updateView();
    }
    // The lookup runs meanwhile. The parser would add the page's remaining elements after the host.
    await waitForParsedBody();
    const parent = await attachHost(root, signal, () => this.#replaceOverlay());
    signal.throwIfAborted();
    this.#controller.addVisibilityListener();
    // Without the Navigation API, the controller's next tick notices another seller's page.
    (window as { navigation?: EventTarget }).navigation?.addEventListener(
      'currententrychange',
      this.#controller.updateView,
      { signal },
    );
    if (TARGET_BROWSER === 'firefox') {
      // The page cannot stop the events of the frame's document, but there were none without a frame.
      parent.ownerDocument?.addEventListener('visibilitychange', this.#controller.updateView, {
        signal,
      });
      this.#controller.recordUnobservedPeriod();
    }
    this.#overlay ??= createOverlay();
    this.#overlay.showInParent(parent, signal);
    this.#controller.updateView();
  }
}

/**
 * The badge's button and dialog. A popover is in the top layer, so it takes no space in the layout
 * and ignores transforms and z-index.
 */
class BadgeOverlay {
  readonly #button: HTMLButtonElement;
  readonly #overlay: HTMLElement;
  /** Built when the user first opens it. */
  #dialog: { readonly element: HTMLElement; readonly panel: ReviewPanel } | undefined;
  #buttonKey = '';
  #expiryAnimations: Animation[] = [];
  #state: ViewState = { kind: 'idle' };

  constructor(
    private readonly host: string,
    private readonly controller: AnswerController,
    private corner: BadgeCorner,
    private readonly root: ShadowRoot,
  ) {
    this.#button = createButton(
      { class: 'badge', 'aria-haspopup': 'dialog', 'aria-expanded': 'false' },
      () => this.#setOpen(!this.isOpen),
    );
    const overlay = (this.#overlay = createElement(
      'div',
      {
        class: 'theme overlay',
        popover: 'manual',
        lang: getMessage('locale'),
        'data-corner': corner,
      },
      this.#button,
    ));
    overlay.addEventListener('keydown', (event) => {
      event.stopPropagation(); // The page's keyboard shortcuts do not apply here.
      if (event.key === 'Escape') this.#setOpen(false);
    });
    enableDragging(overlay, this.#button, (newCorner) => {
      this.moveToCorner(newCorner);
      void badgeCorner.writeValue(newCorner);
    });
  }

  get isOpen(): boolean {
    return this.#button.ariaExpanded === 'true';
  }

  moveToCorner(corner: BadgeCorner): void {
    this.corner = corner;
    this.#overlay.dataset.corner = corner;
    if (this.#overlay.isConnected) placeOverlay(this.#overlay, corner);
  }

  showInParent(parent: ParentNode, signal: AbortSignal): void {
    parent.append(this.#overlay);
    this.#overlay.showPopover();
    startInterval(() => this.#updatePlacement(), PLACEMENT_INTERVAL_MS, signal);
    requestAnimationFrame(() => this.#updatePlacement());
    if (TARGET_BROWSER === 'chromium') this.#hideDuringNavigations(signal);
  }

  /**
   * After Back, Chromium shows a cached page's last frame until the page draws again. It draws none
   * after `pagehide`, so the answer has to leave the screen when the navigation begins.
   */
  #hideDuringNavigations(signal: AbortSignal): void {
    const { style } = this.#overlay;
    let navigationCount = 0;
    const hideOverlay = async () => {
      const navigationId = ++navigationCount;
      const isLatest = () => navigationId === navigationCount && !signal.aborted;
      style.visibility = 'hidden';
      do await waitForTimeout(NAVIGATION_TIMEOUT_MS);
      while (isLatest() && (await isNavigationPending()));
      if (isLatest()) style.visibility = '';
    };
    window.addEventListener('beforeunload', () => void hideOverlay(), { capture: true, signal });

    // A content script does not receive `navigateerror`. A call of `history.replaceState` aborts
    // the event's signal too, although the navigation continues, and then fires its own event.
    let visibilityBeforeAbort: string | undefined;
    const handleAbort = () => {
      visibilityBeforeAbort = style.visibility;
      style.visibility = '';
      queueMicrotask(() => (visibilityBeforeAbort = undefined));
    };
    const watchCancellation = (event: Event) => {
      style.visibility = visibilityBeforeAbort ?? style.visibility;
      (event as Event & { signal: AbortSignal }).signal.addEventListener('abort', handleAbort);
    };
    const { navigation } = window as { navigation?: EventTarget };
    navigation?.addEventListener('navigate', watchCancellation, { signal });
  }

  /**
   * Hides the badge unless it is rendered again in time. The animation also runs after the browser
   * has ended this script, as Firefox does when the extension is disabled or removed.
   */
  #scheduleExpiry(): void {
    const ageMs = this.#state.kind === 'verified' ? this.#state.ageMs : 0;
    const delayMs = Math.min(MAX_UPDATE_INTERVAL_MS, MAX_ROOT_AGE_MS - ageMs);
    for (const animation of this.#expiryAnimations) animation.cancel();
    this.#expiryAnimations = [
      this.#overlay.animate({ visibility: 'hidden' }, { delay: delayMs, fill: 'forwards' }),
      // The compositor animates opacity, also while the page blocks its main thread.
      this.#overlay.animate(
        { opacity: [1, 0], easing: 'step-end' },
        { duration: delayMs, fill: 'forwards' },
      ),
    ];
  }

  /** The badge does not move away from under the user's pointer. */
  #updatePlacement(): void {
    if (document.hidden) return;
    // In Firefox, the frame cancels the zoom.
    if (TARGET_BROWSER === 'chromium') cancelInheritedZoom(this.#overlay);
    if (!this.#overlay.matches(':hover')) placeOverlay(this.#overlay, this.corner);
  }

  #createDialog() {
    const panel = new ReviewPanel(
      this.controller,
      createButton(
        { class: 'hide-site muted' },
        () => void getSiteHiddenSetting(this.host).writeValue(true),
        getMessage('hideOnSite'),
      ),
    );
    const element = createElement(
      'div',
      { class: 'dialog', role: 'dialog', 'aria-label': getMessage('reviewsTitle') },
      createHeader(
        createButton(
          {
            class: 'icon-button move',
            'aria-label': getMessage('moveBadge'),
            title: getMessage('moveBadge'),
          },
          () => void badgeCorner.writeValue(getNextCorner(this.corner)),
          createIcon('move'),
        ),
        createButton(
          { class: 'icon-button close', 'aria-label': getMessage('close') },
          () => this.#setOpen(false),
          createIcon('close'),
        ),
      ),
      panel.element,
    );
    this.#overlay.append(element);
    return { element, panel };
  }

  #setOpen(isOpen: boolean): void {
    const { element, panel } = (this.#dialog ??= this.#createDialog());
    element.hidden = !isOpen;
    this.#button.ariaExpanded = String(isOpen);
    if (!isOpen) {
      this.#button.focus();
      this.controller.updateView();
      return;
    }
    if (this.#state.kind === 'idle') this.controller.retryLookup();
    else this.controller.updateView();
    panel.focusContent();
  }

  renderState(state: ViewState): void {
    this.#state = state;
    this.#scheduleExpiry();
    const answer = state.kind === 'verified' ? state.answer : undefined;
    // Also while it is closed, so that it never holds a withdrawn answer.
    this.#dialog?.panel.renderState(answer?.isScoreOnly ? { kind: 'loading' } : state);
    const company = answer ? formatBadgeName(answer) : { name: formatHost(this.host) };
    const buttonKey = JSON.stringify([
      state.kind,
      company,
      answer?.score,
      answer && isAbsence(answer),
      answer?.isScoreOnly,
      answer?.hasLogConflict,
    ]);
    if (buttonKey === this.#buttonKey) return;
    this.#buttonKey = buttonKey;
    setChildren(
      this.#button,
      createIcon('finch'),
      createHiddenLabel('Finchpost: '),
      createElement(
        'span',
        { class: 'badge-text' },
        createElement(
          'span',
          { class: 'badge-name muted' },
          company.role,
          createElement(
            'span',
            { class: 'badge-company' },
            createElement('bdi', { dir: 'ltr' }, company.name),
          ),
        ),
        createHiddenLabel(', '),
        createElement('span', { class: 'badge-status' }, ...createStatus(state)),
      ),
    );
    if (!this.#overlay.isConnected) layOutBeforeBody(this.root, this.#overlay);
  }
}

/** While the document itself loads, the tab's status does not reveal a navigation. */
async function isNavigationPending(): Promise<boolean> {
  return document.readyState === 'complete' && requestTabLoading();
}

function createStatus(state: ViewState): Child[] {
  if (state.kind === 'idle') return [getMessage('showReviews'), createIcon('comment')];
  if (state.kind === 'loading') return [getMessage('checking'), createIcon('spinner')];
  if (state.kind === 'unavailable') return [getMessage('cannotVerify'), createIcon('warning')];
  if (state.answer.hasLogConflict) return [getMessage('logConflict'), createIcon('warning')];
  if (isAbsence(state.answer)) return [getMessage('noReviews'), createIcon('comment')];
  if (state.answer.isScoreOnly && state.answer.score === null)
    return [getMessage('noScore'), createIcon('comment')];
  const { rating, reviewCount, warning } = parseScore(state.answer.score);
  // A visible mark of verification beside the score would read as an endorsement of the company.
  const mark = [
    warning && createHiddenLabel(getMessage('badgeWarningSuffix')),
    createHiddenLabel(getMessage('badgeVerifiedSuffix')),
    createIcon(warning ? 'warning' : 'comment'),
  ];
  if (rating === undefined) return [getMessage('reviews'), ...mark];
  return [
    createElement('span', { class: 'rating', 'aria-hidden': 'true' }, formatDecimal(rating)),
    createStars(rating),
    reviewCount !== undefined &&
      createElement(
        'span',
        { class: 'muted' },
        formatCompactCount(reviewCount),
        createHiddenLabel(getMessage('badgeReviewsSuffix')),
      ),
    ...mark,
  ];
}

function createHiddenLabel(text: string): HTMLElement {
  return createElement('span', { class: 'visually-hidden' }, text);
}
