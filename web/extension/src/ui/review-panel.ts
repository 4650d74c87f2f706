import { serializeRecords, type SiteAnswer, type SiteFailure } from '../messages.js';
import { expandTemplate } from '../review-links.js';
import { waitForTimeout } from '../timers.js';
import { type AnswerController, isAbsence, type ViewState } from './answer-controller.js';
import { explainResolution, formatCompany } from './company-format.js';
import {
  createButton,
  createElement,
  createIcon,
  createLink,
  createStars,
  type IconName,
  setChildren,
} from './dom.js';
import { createFilterControls } from './filter-controls.js';
import {
  formatDate,
  formatDecimal,
  formatPlural,
  getMessage,
  type MessageName,
} from './localization.js';
import { parseReview, parseScore } from './record-format.js';

const FAILURE_MESSAGE_NAMES: Record<SiteFailure['cause'], MessageName> = {
  network: 'failureNetwork',
  clock: 'failureClock',
  storage: 'failureStorage',
  consent: 'failureConsent',
  disclosure: 'failureDisclosure',
  permission: 'failurePermission',
  extension: 'failureExtension',
};

/** The score, reviews and verification status, shared by the badge and the popup. */
export class ReviewPanel {
  readonly element: HTMLElement;
  readonly #content = createElement('div', {
    class: 'content',
    tabindex: '0',
    role: 'group',
    'aria-label': getMessage('panelLabel'),
  });
  readonly #age = createElement('span', {});
  readonly #verification = createElement(
    'span',
    { class: 'verification muted' },
    createIcon('signature'),
    this.#age,
  );
  readonly #announcement = createElement('span', { class: 'visually-hidden', role: 'status' });
  readonly #conflictWarning = createWarning('logConflict', getMessage('logConflictDetails'));
  #contentKey = '';
  #pageIndex = 0;
  /** The elements of the last answer, with their state. A hidden tab takes them off the screen. */
  #lastAnswer: { readonly key: string; readonly nodes: Node[]; scrollTop: number } | undefined;

  constructor(
    private readonly controller: AnswerController,
    footerControl: Node,
  ) {
    const footer = createElement('div', { class: 'footer' }, this.#verification, footerControl);
    this.element = createElement(
      'div',
      { class: 'review-panel' },
      this.#content,
      footer,
      this.#announcement,
    );
  }

  focusContent(): void {
    this.#content.focus();
  }

  /** Focus and scroll position are kept unless the content has changed. */
  renderState(state: ViewState): void {
    const verified = state.kind === 'verified' ? state : undefined;
    this.#verification.hidden = !verified;
    if (!verified?.answer.hasLogConflict) this.#conflictWarning.remove();
    else if (!this.#conflictWarning.parentNode) this.#content.before(this.#conflictWarning);
    this.#verification.title = verified
      ? getMessage('verificationDetails', { version: verified.answer.version })
      : '';
    this.#age.textContent = verified ? formatSignatureAge(verified.ageMs) : '';
    this.#content.ariaBusy = String(verified?.isBusy ?? false);

    const contentKey = JSON.stringify(
      verified
        ? [verified.pageIndex, verified.answer.filter, serializeRecords(verified.answer)]
        : state,
    );
    if (contentKey === this.#contentKey) return;
    if (this.#lastAnswer?.key === this.#contentKey)
      this.#lastAnswer.scrollTop = this.#content.scrollTop;
    this.#contentKey = contentKey;
    const control = this.#content.querySelector<HTMLElement>(':focus')?.dataset.control;
    if (this.#content.matches(':focus-within')) this.focusContent();
    this.#renderContent(state);
    if (control) {
      const replacement = this.#content.querySelector<HTMLElement>(`[data-control="${control}"]`);
      replacement?.focus({ preventScroll: true });
    }
  }

  #renderContent(state: ViewState): void {
    if (state.kind === 'loading' || state.kind === 'idle') {
      this.#renderNotice('spinner', getMessage('checkingReviews'), getMessage('checkingDetails'));
    } else if (state.kind === 'unavailable') {
      const retry = createButton(
        { class: 'button retry' },
        () => this.controller.retryLookup(),
        getMessage('retry'),
      );
      this.#renderNotice(
        'warning',
        getMessage('cannotVerify'),
        getMessage(FAILURE_MESSAGE_NAMES[state.cause]),
        retry,
      );
    } else if (isAbsence(state.answer)) {
      this.#renderNotice(
        'comment',
        getMessage('noReviews'),
        getMessage('absenceDetails', { host: formatCompany(state.answer.company) }),
        createResolutionNote(state.answer),
        createWriteLink(state.answer.company),
      );
    } else {
      this.#renderAnswer(state.answer, state.pageIndex);
    }
  }

  #renderNotice(
    icon: IconName,
    title: string,
    text: string,
    ...details: (Node | undefined)[]
  ): void {
    setChildren(
      this.#content,
      createElement(
        'div',
        { class: 'notice' },
        createIcon(icon),
        createElement('h2', {}, title),
        createElement('p', {}, text),
        ...details,
      ),
    );
    this.#announcement.textContent = title;
  }

  #renderAnswer(answer: SiteAnswer, pageIndex: number): void {
    const scrollTop = pageIndex === this.#pageIndex ? (this.#lastAnswer?.scrollTop ?? 0) : 0;
    if (this.#lastAnswer?.key === this.#contentKey) {
      setChildren(this.#content, ...this.#lastAnswer.nodes);
    } else {
      this.#renderPage(answer, pageIndex);
      this.#lastAnswer = { key: this.#contentKey, nodes: [...this.#content.children], scrollTop };
    }
    this.#content.scrollTop = scrollTop;
    this.#pageIndex = pageIndex;
    this.#announcement.textContent = getMessage('pageAnnouncement', {
      page: pageIndex + 1,
      reviews: formatPlural('reviewCount', answer.reviews.length),
    });
  }

  #renderPage(answer: SiteAnswer, pageIndex: number): void {
    const { controller } = this;
    const { company, counts, filter } = answer;
    const noReviewsText = filter ? getMessage('noMatchingReviews') : getMessage('noWrittenReviews');
    const emptyText = pageIndex > 0 ? getMessage('noOlderReviews') : noReviewsText;
    const { warning } = parseScore(answer.score);
    setChildren(
      this.#content,
      createSummary(answer),
      createResolutionNote(answer),
      warning && createWarning('moderatorWarning', warning),
      counts &&
        createFilterControls(counts, filter ?? {}, (changed) => controller.applyFilter(changed)),
      answer.reviews.length > 0
        ? createElement(
            'ol',
            { class: 'reviews' },
            ...answer.reviews.map(({ key, value }) => createReview(company, key, value)),
          )
        : createElement('p', { class: 'empty muted' }, emptyText),
      createElement(
        'div',
        { class: 'pager' },
        pageIndex > 0 &&
          createButton(
            { class: 'button previous-page' },
            () => controller.showPreviousPage(),
            getMessage('newerReviews'),
          ),
        answer.nextPage &&
          createButton(
            { class: 'button next-page' },
            () => controller.showNextPage(),
            getMessage('moreReviews'),
          ),
      ),
    );
  }
}

function formatSignatureAge(ageMs: number): string {
  const seconds = Math.ceil(ageMs / 1000);
  return seconds < 60
    ? getMessage('signedSecondsAgo', { count: seconds })
    : getMessage('signedMinutesAgo', { count: Math.floor(seconds / 60) });
}

function createSummary({ company, score }: SiteAnswer): HTMLElement {
  const { name, rating, reviewCount, text } = parseScore(score);
  const hostName = formatCompany(company);
  return createElement(
    'div',
    { class: 'summary' },
    createElement(
      'div',
      { class: 'company' },
      createElement('h2', { dir: 'auto' }, name ?? hostName),
      name && createElement('p', { class: 'muted' }, hostName),
      // Only this form tells two names apart that look alike.
      hostName !== company &&
        /xn--|%/.test(company) &&
        createElement('p', { class: 'muted' }, company),
      text && createElement('p', { dir: 'auto' }, text),
      createWriteLink(company),
    ),
    rating !== undefined &&
      createElement(
        'div',
        { class: 'score' },
        createElement('span', { class: 'rating', 'aria-hidden': 'true' }, formatDecimal(rating)),
        createStars(rating),
        reviewCount !== undefined &&
          createElement('span', { class: 'muted' }, formatPlural('reviewCount', reviewCount)),
      ),
  );
}

function createResolutionNote(answer: SiteAnswer): HTMLElement | undefined {
  const text = explainResolution(answer);
  return text ? createElement('p', { class: 'resolution-note muted' }, text) : undefined;
}

function createWriteLink(company: string): HTMLElement | undefined {
  const { write } = REVIEW_LINKS;
  return write
    ? createLink('link write-review', expandTemplate(write, company), getMessage('writeReview'))
    : undefined;
}

function createWarning(title: MessageName, warning: string): HTMLElement {
  return createElement(
    'div',
    { class: 'moderator-warning', role: 'note' },
    createIcon('warning'),
    createElement('h3', {}, getMessage(title)),
    createElement('p', { class: 'text', dir: 'auto', tabindex: '0' }, warning),
  );
}

function createReview(company: string, key: string, value: string): HTMLElement {
  const { author, rating, date, title, text = '', reply } = parseReview(value);
  const replyParagraph = reply
    ? createElement('p', { class: 'text', dir: 'auto' }, reply)
    : undefined;
  const { report } = REVIEW_LINKS;
  const heading = title ? createElement('h3', { dir: 'auto' }, title) : undefined;
  const paragraph = createElement('p', { class: 'text', dir: 'auto' }, text);
  const toggle = createButton(
    { class: 'link', 'aria-expanded': 'false', hidden: '' },
    () => {
      const isCollapsed = item.classList.toggle('collapsed');
      toggle.textContent = isCollapsed ? getMessage('readMore') : getMessage('showLess');
      toggle.ariaExpanded = String(!isCollapsed);
    },
    getMessage('readMore'),
  );
  const item = createElement(
    'li',
    { class: 'review collapsed' },
    createElement(
      'div',
      { class: 'byline' },
      rating !== undefined && createStars(rating),
      createElement('bdi', { class: 'author' }, author),
      createElement('bdi', { class: 'date muted' }, date && formatDate(date)),
    ),
    heading,
    paragraph,
    replyParagraph &&
      createElement(
        'div',
        { class: 'reply' },
        createElement('p', { class: 'muted' }, getMessage('companyReply')),
        replyParagraph,
      ),
    createElement(
      'div',
      { class: 'review-actions' },
      toggle,
      report &&
        createLink(
          'report-review muted',
          expandTemplate(report, company, key),
          getMessage('reportReview'),
        ),
    ),
  );
  // Only layout tells whether lines were cut off: the character count does not.
  const observer = new ResizeObserver(() => {
    if (item.clientHeight === 0) return;
    observer.disconnect();
    const isCutOff = [heading, paragraph, replyParagraph].some(
      (part) => part && part.scrollHeight > part.clientHeight + 1,
    );
    void waitForTimeout(0).then(() => (toggle.hidden = !isCutOff));
  });
  observer.observe(item);
  return item;
}
