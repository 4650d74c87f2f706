/** The user's choices. They are kept in `storage.local`, and every context sees each change. */

/**
 * `off` is also the mode of a user who has not chosen yet. In it, nothing is sent.
 * `private` is automatic too, but through a relay and a gateway.
 */
export type LookupMode = 'automatic' | 'private' | 'on-click' | 'off';

/** Increase it when the consent page names something new that a lookup discloses. */
const DISCLOSURE_VERSION = 1;

export const BADGE_CORNERS = ['bottom right', 'bottom left', 'top left', 'top right'] as const;
export type BadgeCorner = (typeof BADGE_CORNERS)[number];

/** One stored value. */
export class Setting<Value> {
  constructor(
    readonly key: string,
    private readonly defaultValue: Value,
  ) {}

  async isStored(): Promise<boolean> {
    return this.key in (await chrome.storage.local.get(this.key));
  }

  async readValue(): Promise<Value> {
    const values = await chrome.storage.local.get<Record<string, Value>>(this.key);
    return values[this.key] ?? this.defaultValue;
  }

  writeValue(value: Value): Promise<void> {
    return chrome.storage.local.set({ [this.key]: value });
  }

  deleteValue(): Promise<void> {
    return chrome.storage.local.remove(this.key);
  }

  addChangeListener(listener: (value: Value) => void): void {
    chrome.storage.local.onChanged.addListener((changes) => {
      const change = changes[this.key];
      if (change) listener((change.newValue as Value | undefined) ?? this.defaultValue);
    });
  }
}

export const lookupMode = new Setting<LookupMode>('lookup-mode', 'off');
/** The version of the disclosure that `lookupMode` answered. Release 0.6.0 stored none. */
export const consentVersion = new Setting<number>('consent-version', 0);
export const badgeCorner = new Setting<BadgeCorner>('badge-corner', 'bottom right');
/** The device's time zone at installation, because reading it delays a worker by over 20 ms. */
export const installedTimeZone = new Setting<string>('time-zone', 'UTC');

/** Whether the user dismissed the badge on `host`. Its pages then cause no lookup. */
export function getSiteHiddenSetting(host: string): Setting<boolean> {
  return new Setting(`hidden-site:${host}`, false);
}

/** Stores the answer to the current disclosure. */
export function storeChoice(mode: LookupMode): Promise<void> {
  return chrome.storage.local.set({
    [consentVersion.key]: DISCLOSURE_VERSION,
    [lookupMode.key]: mode,
  });
}

export async function hasCurrentConsent(): Promise<boolean> {
  return (await consentVersion.readValue()) >= DISCLOSURE_VERSION;
}

/** Whether the user has answered the current disclosure, or has refused an earlier one. */
export async function hasValidChoice(): Promise<boolean> {
  if (!(await lookupMode.isStored())) return false;
  return (await lookupMode.readValue()) === 'off' || hasCurrentConsent();
}
