import {
  consentVersion,
  hasValidChoice,
  type LookupMode,
  lookupMode,
  storeChoice,
} from '../settings.js';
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
      () => void storeChoice(mode as LookupMode),
      createElement('strong', {}, getMessage(title)),
      createElement('span', { class: 'muted' }, getMessage(description)),
    ),
  );
  const showChoice = async () => {
    const [mode, isValid] = await Promise.all([lookupMode.readValue(), hasValidChoice()]);
    if (!isValid && mode === 'off') return;
    for (const button of buttons) button.ariaPressed = String(isValid && button.value === mode);
    status.textContent = getMessage(isValid ? 'consentSaved' : 'consentOutdated');
  };
  const translationNote = getMessage('translationNote');
  for (const setting of [lookupMode, consentVersion])
    setting.addChangeListener(() => void showChoice());
  void showChoice();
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
