/** The content script. It starts with the page, and sends no message unless that is a shop. */
import { normalizeCompanyHost } from '@finchpost/client';
import { serveClockReadings } from '../external-clock.js';
import { badgeCorner, consentVersion, getSiteHiddenSetting, lookupMode } from '../settings.js';
import { removeOrphanedHosts } from './badge-host.js';
import { Badge } from './badge.js';
import { waitForNonShoppingPage, waitForShoppingPage } from './shop-detection.js';

async function showBadgeOnShop(host: string): Promise<void> {
  const siteHidden = getSiteHiddenSetting(host);
  let badge: Badge | undefined;
  let isShop = false;
  let isPageShown = true;
  let replacementCount = 0;
  const replaceBadge = async () => {
    const replacementId = ++replacementCount;
    badge?.remove();
    badge = undefined;
    if (!isShop || !isPageShown) return;
    const [mode, isHidden, corner] = await Promise.all([
      lookupMode.readValue(),
      siteHidden.readValue(),
      badgeCorner.readValue(),
    ]);
    if (replacementId === replacementCount && !isHidden && mode !== 'off')
      badge = new Badge(host, mode, corner);
  };

  // A page in the back/forward cache misses replies, newer answers and changes of the settings.
  // These listeners precede all of the page's, which therefore cannot stop the events, unless it
  // calls `document.open()`. That call removes all listeners, and replaces the root element.
  for (const type of ['pagehide', 'pageshow'] as const) {
    const handleTransition = ({ persisted }: PageTransitionEvent) => {
      isPageShown = type === 'pageshow';
      if (persisted || !isPageShown) void replaceBadge();
    };
    const addListener = () => window.addEventListener(type, handleTransition, { capture: true });
    addListener();
    new MutationObserver(addListener).observe(document, { childList: true });
  }

  await waitForShoppingPage();
  for (const setting of [lookupMode, consentVersion, siteHidden])
    setting.addChangeListener(() => void replaceBadge());
  badgeCorner.addChangeListener((corner) => badge?.moveToCorner(corner));
  for (;;) {
    isShop = !isShop;
    void replaceBadge();
    await (isShop ? waitForNonShoppingPage() : waitForShoppingPage());
  }
}

removeOrphanedHosts();
if (TARGET_BROWSER === 'firefox') serveClockReadings();
const pageHost = normalizeCompanyHost(location.hostname);
// A single label is an intranet name.
if (pageHost?.includes('.') && document.contentType === 'text/html') void showBadgeOnShop(pageHost);
