import { type LookupMode, lookupMode } from '../settings.js';
import { createButton, createElement } from './dom.js';

const DISCLOSURES = [
  'A lookup goes to one or more servers, most of them run by volunteers. They can see which shop you visit and when, which filters you use, your IP address and your browser’s version.',
  'Shops are recognised on this device. A page’s path and content, your cookies and your visits to other sites are not sent.',
  'Once you agree, the extension also asks these servers for the time, for signing keys and for the list of servers.',
];

const CHOICES: Record<LookupMode, { title: string; description: string }> = {
  automatic: {
    title: 'Look up shops automatically',
    description: 'The score appears as a shop’s page opens.',
  },
  'on-click': {
    title: 'Look up only when I click',
    description: 'A shop is looked up when you click the badge or the toolbar button.',
  },
  off: { title: 'Do not look up shops', description: 'Nothing is sent, and there is no badge.' },
};

/** Says what a lookup discloses, and stores the user's choice. No choice is preselected. */
export function createConsentView(): HTMLElement {
  const status = createElement(
    'p',
    { class: 'muted', role: 'status' },
    'Nothing is sent until you choose.',
  );
  const buttons = Object.entries(CHOICES).map(([mode, { title, description }]) =>
    createButton(
      { class: 'choice', value: mode, 'aria-pressed': 'false' },
      () => void lookupMode.writeValue(mode as LookupMode),
      createElement('strong', {}, title),
      createElement('span', { class: 'muted' }, description),
    ),
  );
  const showMode = async (mode: LookupMode) => {
    if (!(await lookupMode.isStored())) return;
    for (const button of buttons) button.ariaPressed = String(button.value === mode);
    status.textContent = 'Saved. You can change this under Privacy in the toolbar popup.';
  };
  lookupMode.addChangeListener((mode) => void showMode(mode));
  void lookupMode.readValue().then(showMode);
  return createElement(
    'main',
    { class: 'content consent' },
    createElement('h2', {}, 'May Finchpost look up the shops you visit?'),
    createElement('ul', {}, ...DISCLOSURES.map((text) => createElement('li', {}, text))),
    ...buttons,
    status,
  );
}
