/** The toolbar popup: reviews of the current tab's site or any other, privacy and diagnostics. */
import { lookupMode } from '../settings.js';
import { createConsentView } from '../ui/consent-view.js';
import { adoptStyles, createButton, createHeader } from '../ui/dom.js';
import { getMessage } from '../ui/localization.js';
import { DiagnosticsView } from './diagnostics-view.js';
import { SiteView } from './site-view.js';

interface View {
  readonly element: HTMLElement;
  readonly button: HTMLButtonElement;
}

const siteView = new SiteView();
const diagnosticsView = new DiagnosticsView();
const views = {
  site: createView(getMessage('reviews'), siteView.element),
  consent: createView(getMessage('privacy'), createConsentView()),
  diagnostics: createView(getMessage('diagnostics'), diagnosticsView.element),
};

function createView(label: string, element: HTMLElement): View {
  const view = {
    element,
    button: createButton({ class: 'view-button' }, () => selectView(view), label),
  };
  element.hidden = true;
  return view;
}

function selectView(selected: View): void {
  for (const view of Object.values(views)) {
    view.element.hidden = view !== selected;
    view.button.ariaPressed = String(view === selected);
  }
  if (selected === views.diagnostics) void diagnosticsView.loadDiagnostics();
}

async function showCurrentSite(): Promise<void> {
  const [tab] = await chrome.tabs.query({ active: true, currentWindow: true });
  if (tab?.url && /^https?:/.test(tab.url)) siteView.showSite(tab.url);
}

adoptStyles(document);
document.documentElement.lang = getMessage('locale');
document.body.append(
  createHeader(...Object.values(views).map(({ button }) => button)),
  ...Object.values(views).map(({ element }) => element),
);
views.site.button.addEventListener('click', () => void showCurrentSite(), { once: true });
lookupMode.addChangeListener((mode) => (views.site.button.hidden = mode === 'off'));
void lookupMode.readValue().then((mode) => {
  views.site.button.hidden = mode === 'off';
  views[mode === 'off' ? 'consent' : 'site'].button.click();
});
