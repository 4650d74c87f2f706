import { extractPath, normalizeCompanyHost } from '@finchpost/client';
import { getSiteHiddenSetting } from '../settings.js';
import { AnswerController } from '../ui/answer-controller.js';
import { createElement, createIcon } from '../ui/dom.js';
import { getMessage } from '../ui/localization.js';
import { ReviewPanel } from '../ui/review-panel.js';

/** An address field above the review panel of the site that it names. */
export class SiteView {
  readonly element: HTMLElement;
  readonly #input = createElement('input', {
    'aria-label': getMessage('website'),
    placeholder: 'shop.example',
    spellcheck: 'false',
    autocomplete: 'off',
  });
  readonly #result = createElement(
    'div',
    { class: 'view' },
    createElement(
      'div',
      { class: 'notice' },
      createIcon('comment'),
      createElement('p', {}, getMessage('websitePrompt')),
    ),
  );
  #controller: AnswerController | undefined;

  constructor() {
    const input = this.#input;
    const form = createElement(
      'form',
      { class: 'search', role: 'search' },
      input,
      createElement('button', { class: 'button' }, getMessage('lookUp')),
    );
    input.addEventListener('input', () => input.setCustomValidity(''));
    form.addEventListener('submit', (event) => {
      event.preventDefault();
      if (this.showSite(input.value)) return;
      input.setCustomValidity(getMessage('invalidHost'));
      input.reportValidity();
    });
    this.element = createElement('main', { class: 'view' }, form, this.#result);
  }

  /** Returns false if `address` names no company host. */
  showSite(address: string): boolean {
    const host = normalizeCompanyHost(address);
    if (host === undefined) return false;
    this.#input.value = host;
    const path = extractPath(address);
    let isPathShown = false;
    this.#controller?.stop();
    this.#controller = new AnswerController(host, {
      renderState: (state) => {
        panel.renderState(state);
        if (isPathShown || state.kind !== 'verified') return;
        // Submitting the form again must lead to the same seller, and not to its marketplace.
        isPathShown = state.answer.resolution?.marketplace?.sellerId !== undefined;
        if (isPathShown && this.#input.value === host) this.#input.value = host + path;
      },
      readPath: () => path,
    });
    const panel = new ReviewPanel(this.#controller, createBadgeSetting(host));
    this.#result.replaceChildren(panel.element);
    this.#controller.start();
    return true;
  }
}

function createBadgeSetting(host: string): HTMLElement {
  const checkbox = createElement('input', { type: 'checkbox' });
  const setting = getSiteHiddenSetting(host);
  void setting.readValue().then((isHidden) => (checkbox.checked = !isHidden));
  checkbox.addEventListener(
    'change',
    () => void (checkbox.checked ? setting.deleteValue() : setting.writeValue(true)),
  );
  return createElement(
    'label',
    { class: 'badge-setting muted' },
    checkbox,
    getMessage('badgeOnSite'),
  );
}
