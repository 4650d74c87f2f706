/** The toolbar popup: reviews of the current tab's site or any other, and diagnostics. */
import { adoptStyles, createButton, createHeader } from '../ui/dom.js';
import { DiagnosticsView } from './diagnostics-view.js';
import { SiteView } from './site-view.js';

const siteView = new SiteView();
const diagnosticsView = new DiagnosticsView();
const siteButton = createButton({ class: 'view-button' }, () => selectView('site'), 'Reviews');
const diagnosticsButton = createButton(
  { class: 'view-button' },
  () => selectView('diagnostics'),
  'Diagnostics',
);

function selectView(view: 'site' | 'diagnostics'): void {
  const isSite = view === 'site';
  siteView.element.hidden = !isSite;
  siteButton.ariaPressed = String(isSite);
  diagnosticsView.element.hidden = isSite;
  diagnosticsButton.ariaPressed = String(!isSite);
  if (!isSite) void diagnosticsView.loadDiagnostics();
}

adoptStyles(document);
document.body.append(
  createHeader(siteButton, diagnosticsButton),
  siteView.element,
  diagnosticsView.element,
);
selectView('site');
void chrome.tabs.query({ active: true, currentWindow: true }).then(([tab]) => {
  if (tab?.url && /^https?:/.test(tab.url)) siteView.showSite(tab.url);
});
