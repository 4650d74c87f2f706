/** Says whose records a view shows: a host's, a marketplace's own, or one of its sellers'. */
import type { SiteAnswer } from '../messages.js';
import { formatHost, mixesConfusableScripts } from './host-format.js';
import { getMessage } from './localization.js';

export function formatCompany(company: string): string {
  const [host = '', id] = company.split('~');
  return id === undefined
    ? formatHost(host)
    : getMessage('sellerName', { seller: formatSellerId(id), marketplace: formatHost(host) });
}

/** The role is separate, so that no long name can push it out of the badge. */
export function formatBadgeName({ company, resolution }: SiteAnswer): {
  role?: string;
  name: string;
} {
  const id = company.split('~')[1];
  if (id !== undefined) return { role: getMessage('badgeSeller'), name: formatSellerId(id) };
  const isMarketplace = company === resolution?.marketplace?.company;
  return {
    role: isMarketplace ? getMessage('badgeMarketplace') : undefined,
    name: formatHost(company),
  };
}

/** Explains why the page has this company's records, unless that is its host or a parent. */
export function explainResolution({ company, resolution }: SiteAnswer): string | undefined {
  if (!resolution) return undefined;
  const { host, marketplace } = resolution;
  if (!marketplace)
    return getMessage('aliasNote', { alias: formatHost(host), company: formatCompany(company) });
  return getMessage(marketplace.sellerId === undefined ? 'marketplaceNote' : 'sellerNote', {
    marketplace: formatHost(marketplace.company),
  });
}

/** A seller chooses its id, so that stays percent-encoded unless it is plain text in unconfusable scripts. */
function formatSellerId(id: string): string {
  try {
    const text = decodeURIComponent(id);
    return /^[\p{L}\p{N} &'._-]+$/u.test(text) && !mixesConfusableScripts(text) ? text : id;
  } catch {
    return id;
  }
}
