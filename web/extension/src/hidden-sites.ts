/** The sites on which the user dismissed the badge. Their pages cause no lookup. */

function getStorageKey(host: string): string {
  return `hidden-site:${host}`;
}

export async function isSiteHidden(host: string): Promise<boolean> {
  return getStorageKey(host) in (await chrome.storage.local.get(getStorageKey(host)));
}

export function setSiteHidden(host: string, isHidden: boolean): Promise<void> {
  const key = getStorageKey(host);
  return isHidden ? chrome.storage.local.set({ [key]: true }) : chrome.storage.local.remove(key);
}

/** Calls `listener` with the current setting, and again whenever any tab changes it. */
export async function watchSiteHidden(
  host: string,
  listener: (isHidden: boolean) => void,
): Promise<void> {
  chrome.storage.local.onChanged.addListener((changes) => {
    const change = changes[getStorageKey(host)];
    if (change) listener(change.newValue === true);
  });
  listener(await isSiteHidden(host));
}
