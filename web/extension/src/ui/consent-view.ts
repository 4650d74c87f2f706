import { type LookupMode, lookupMode } from '../settings.js';
import { createButton, createElement } from './dom.js';
import { getMessage, type MessageName } from './localization.js';

const DISCLOSURES: MessageName[] = [
  'disclosureServers',
  'disclosureDevice',
  'disclosureBackground',
];

const CHOICES: Record<LookupMode, { title: MessageName; description: MessageName }> = {
  automatic: {
    title: 'automaticTitle',
    description: 'automaticDescription',
  },
  private: { title: 'privateTitle', description: 'privateDescription' },
  'on-click': {
    title: 'onClickTitle',
    description: 'onClickDescription',
  },
  off: { title: 'offTitle', description: 'offDescription' },
};

/** Says what a lookup discloses, and stores the user's choice. No choice is preselected. */
export function createConsentView(): HTMLElement {
  const status = createElement(
    'p',
    { class: 'muted', role: 'status' },
    getMessage('consentPending'),
  );
  const buttons = Object.entries(CHOICES).map(([mode, { title, description }]) =>
    createButton(
      { class: 'choice', value: mode, 'aria-pressed': 'false' },
      () => void lookupMode.writeValue(mode as LookupMode),
      createElement('strong', {}, getMessage(title)),
      createElement('span', { class: 'muted' }, getMessage(description)),
    ),
  );
  const showMode = async (mode: LookupMode) => {
    if (!(await lookupMode.isStored())) return;
    for (const button of buttons) button.ariaPressed = String(button.value === mode);
    status.textContent = getMessage('consentSaved');
  };
  const translationNote = getMessage('translationNote');
  lookupMode.addChangeListener((mode) => void showMode(mode));
  void lookupMode.readValue().then(showMode);
  return createElement(
    'main',
    { class: 'content consent' },
    createElement('h2', {}, getMessage('consentQuestion')),
    createElement(
      'ul',
      {},
      ...DISCLOSURES.map((name) => createElement('li', {}, getMessage(name))),
    ),
    ...buttons,
    status,
    translationNote !== '' && createElement('p', { class: 'muted' }, translationNote),
  );
}
