import type { StateStore } from '@finchpost/client';

/** Survives a worker restart, but not a browser restart. The worker is its only writer. */
export const sessionStore: StateStore = {
  async readValue(key) {
    return (await chrome.storage.session.get<Record<string, string>>(key))[key];
  },

  async updateValue(key, update) {
    const value = update(await this.readValue(key));
    if (value !== undefined) await chrome.storage.session.set({ [key]: value });
  },
};
