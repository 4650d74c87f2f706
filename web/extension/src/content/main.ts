/** The content script. On a page that is not a shop, it neither wakes the worker nor sends anything. */
import { normalizeCompanyHost } from '@finchpost/client';
import { watchSiteHidden } from '../hidden-sites.js';
import { Badge } from './badge.js';
import { waitForShoppingPage } from './shop-detection.js';

async function showBadgeOnShop(host: string): Promise<void> {
  await waitForShoppingPage();
  let badge: Badge | undefined;
  await watchSiteHidden(host, (isHidden) => {
    badge?.remove();
    badge = isHidden ? undefined : new Badge(host);
  });
}

const pageHost = normalizeCompanyHost(location.hostname);
// A single label is an intranet name.
if (pageHost?.includes('.') && document.contentType === 'text/html') void showBadgeOnShop(pageHost);
