/** Connects the client's checks against the public log to the browser, which stops an idle worker and its timers. */

import type { ClientOptions, FinchpostClient } from '@finchpost/client';

import { broadcastNotification } from '../messages.js';

const ALARM_NAME = 'log-check';

export const LOG_CHECK_OPTIONS: Pick<ClientOptions, 'scheduleLogCheck' | 'onFork'> = {
  scheduleLogCheck: (delayMs) =>
    void chrome.alarms.create(ALARM_NAME, { when: Date.now() + delayMs }),
  onFork: () => {
    // The user may have left every shop by now.
    void chrome.action.setBadgeText({ text: '!' });
    void broadcastNotification({ type: 'trust-change' });
  },
};

/** Call this at the worker's start, so that the alarm that has started it is delivered. */
export function addLogCheckListener(getClient: () => Promise<FinchpostClient>): void {
  chrome.alarms.onAlarm.addListener(({ name }) => {
    // The next lookup repeats a check that fails to start.
    if (name === ALARM_NAME)
      getClient()
        .then((client) => client.checkLogIfDue())
        .catch(() => undefined);
  });
}

export async function hasLogConflict(client: FinchpostClient): Promise<boolean> {
  return (await client.getLogStatus()).fork !== undefined;
}

/** A key recovery ends the conflict. */
export async function updateToolbarMark(client: FinchpostClient): Promise<void> {
  if (!(await hasLogConflict(client))) await chrome.action.setBadgeText({ text: '' });
}
