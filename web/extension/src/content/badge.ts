import { setSiteHidden } from '../hidden-sites.js';
import { AnswerController, isAbsence, type ViewState } from '../ui/answer-controller.js';
import {
  adoptStyles,
  type Child,
  createButton,
  createElement,
  createHeader,
  createIcon,
  createStars,
  setChildren,
} from '../ui/dom.js';
import { parseScore } from '../ui/record-format.js';
import { ReviewPanel } from '../ui/review-panel.js';

/**
 * The badge and its dialog. A closed shadow root keeps the page's scripts and styles out. A popover
 * is in the top layer, so it takes no space in the layout and ignores transforms and z-index.
 */
export class Badge {
  readonly #shadowHost = createElement('div', { 'data-finchpost': '' });
  readonly #controller: AnswerController;
  readonly #panel: ReviewPanel;
  readonly #button: HTMLButtonElement;
  readonly #dialog: HTMLElement;

  constructor(host: string) {
    this.#controller = new AnswerController(host, (state) => this.#renderState(state));
    this.#panel = new ReviewPanel(
      this.#controller,
      createButton(
        { class: 'hide-site muted' },
        () => void setSiteHidden(host, true),
        'Hide on this site',
      ),
    );
    this.#button = createButton(
      { class: 'badge', 'aria-haspopup': 'dialog', 'aria-expanded': 'false' },
      () => this.#setOpen(this.#button.ariaExpanded === 'false'),
    );
    this.#dialog = createElement(
      'div',
      { class: 'dialog', role: 'dialog', 'aria-label': 'Finchpost reviews', hidden: '' },
      createHeader(
        createButton(
          { class: 'close', 'aria-label': 'Close' },
          () => this.#setOpen(false),
          createIcon('close'),
        ),
      ),
      this.#panel.element,
    );
    const overlay = createElement(
      'div',
      { class: 'theme overlay', popover: 'manual', lang: 'en' },
      this.#button,
      this.#dialog,
    );
    overlay.addEventListener('keydown', (event) => {
      event.stopPropagation(); // The page's keyboard shortcuts do not apply here.
      if (event.key === 'Escape') this.#setOpen(false);
    });

    const root = this.#shadowHost.attachShadow({ mode: 'closed' });
    adoptStyles(root);
    root.append(overlay);
    this.#controller.start();
    document.documentElement.append(this.#shadowHost);
    overlay.showPopover();
  }

  remove(): void {
    this.#controller.stop();
    this.#shadowHost.remove();
  }

  #setOpen(isOpen: boolean): void {
    this.#dialog.hidden = !isOpen;
    this.#button.ariaExpanded = String(isOpen);
    if (isOpen) this.#panel.focusContent();
    else this.#button.focus();
  }

  #renderState(state: ViewState): void {
    if (!this.#panel.renderState(state)) return;
    setChildren(
      this.#button,
      createIcon('finch'),
      createHiddenLabel('Finchpost: '),
      ...createBadgeContent(state),
    );
  }
}

function createBadgeContent(state: ViewState): Child[] {
  if (state.kind === 'loading') return ['Checking', createIcon('spinner')];
  if (state.kind === 'unavailable') return ['Cannot verify right now', createIcon('warning')];
  const verifiedMark = [createHiddenLabel(', verified'), createIcon('shield')];
  if (isAbsence(state.answer)) return ['No reviews', ...verifiedMark];
  const { rating, reviewCount } = parseScore(state.answer.score);
  if (rating === undefined) return ['Reviews', ...verifiedMark];
  return [
    createElement('span', { class: 'rating', 'aria-hidden': 'true' }, rating.toFixed(1)),
    createStars(rating),
    reviewCount !== undefined &&
      createElement(
        'span',
        { class: 'muted' },
        reviewCount.toLocaleString('en', { notation: 'compact' }),
        createHiddenLabel(' reviews'),
      ),
    ...verifiedMark,
  ];
}

function createHiddenLabel(text: string): HTMLElement {
  return createElement('span', { class: 'visually-hidden' }, text);
}
