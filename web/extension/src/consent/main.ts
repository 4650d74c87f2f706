/** The page that opens at installation. It is also the options page. */
import { createConsentView } from '../ui/consent-view.js';
import { adoptStyles, createElement, createHeader } from '../ui/dom.js';
import { getMessage } from '../ui/localization.js';

adoptStyles(document);
document.documentElement.lang = getMessage('locale');
document.title = getMessage('consentPageTitle');
document.body.append(createElement('div', { class: 'card' }, createHeader(), createConsentView()));
