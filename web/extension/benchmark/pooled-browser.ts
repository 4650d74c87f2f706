import { type ClientConfig, findRegionPrior } from '@finchpost/client';
import { createTemporaryDirectory } from '../../client/test/support/fixtures.js';
import { waitUntil } from '../../client/test/support/wait.js';
import type { SiteAnswer, SiteFailure } from '../src/messages.js';
import { CHROMIUM_ORIGIN } from '../test/support/extension-session.js';
import { DevToolsBrowser, type Tab } from './devtools-browser.js';

/** Below the 30 s after which Chromium stops an idle worker. */
const KEEP_ALIVE_INTERVAL_MS = 15_000;
/** Each call blocks the page for about 2 ms, which counts as the wait of a cold lookup. */
const DISCONNECT_SCRIPT = 'chrome.benchmarking.closeConnections();';
const CLEAR_NAMES_SCRIPT = 'chrome.benchmarking.clearHostResolverCache();';
/** Opens the worker's client, as a navigation does. It sends no request. */
const START_WORKER_SCRIPT = `chrome.runtime.sendMessage({ type: 'diagnostics' })`;

export interface Device {
  readonly command_prefix: readonly string[];
  readonly time_zone: string;
}

export interface TimedAnswer {
  readonly answer: SiteAnswer | SiteFailure;
  /** Whether it was the first lookup since a reset. */
  readonly isNew: boolean;
  /** When the page sent its message, since 1970. */
  readonly sentMs: number;
  readonly durationMs: number;
}

/** A Chromium whose user has agreed to automatic lookups. A page of the extension sends them. */
export class PooledBrowser {
  #keepAliveTimer: NodeJS.Timeout | undefined;

  private constructor(
    private readonly browser: DevToolsBrowser,
    private readonly tab: Tab,
    private readonly regionPrior: string | undefined,
    private readonly disconnectScript: string,
  ) {}

  /** The browser has state until the first call of `resetState`. */
  static async launch(
    device: Device,
    config: ClientConfig,
    chromiumArguments: readonly string[],
  ): Promise<PooledBrowser> {
    const browser = new DevToolsBrowser(
      [
        `--user-data-dir=${createTemporaryDirectory()}`,
        '--enable-net-benchmarking',
        ...chromiumArguments,
      ],
      [...device.command_prefix, 'env', `TZ=${device.time_zone}`],
    );
    const listTabs = async () =>
      (await browser.send('Target.getTargets')).targetInfos.filter(({ type }) => type === 'page');
    await waitUntil(async () =>
      (await listTabs()).some(({ url }) => url.endsWith('/consent.html')),
    );
    const initialTabs = await listTabs();
    const tab = await browser.openTab(`${CHROMIUM_ORIGIN}/manifest.json`);
    for (const { targetId } of initialTabs) await browser.send('Target.closeTarget', { targetId });
    await tab.evaluate(`chrome.storage.local.set({ 'lookup-mode': 'automatic' })`);
    await waitUntil(() => tab.evaluate('chrome.offscreen.hasDocument()'));
    const usesNames = chromiumArguments.some((text) => text.startsWith('--host-resolver-rules='));
    return new PooledBrowser(
      browser,
      tab,
      findRegionPrior(config, device.time_zone),
      DISCONNECT_SCRIPT + (usesNames ? CLEAR_NAMES_SCRIPT : ''),
    );
  }

  lookupHost(host: string, isCold: boolean): Promise<TimedAnswer> {
    const isNew = this.#keepAliveTimer !== undefined;
    clearInterval(this.#keepAliveTimer);
    this.#keepAliveTimer = undefined;
    return this.tab.evaluate(`(async () => {
      ${isCold ? this.disconnectScript : ''}
      const startMs = performance.now();
      const answer = await chrome.runtime.sendMessage(${JSON.stringify({ type: 'lookup', host })});
      return { answer, isNew: ${isNew}, sentMs: performance.timeOrigin + startMs, durationMs: performance.now() - startMs };
    })()`);
  }

  /**
   * Leaves a running worker that has only its configuration and time zone. The new offscreen document has another
   * network partition, and so no TLS session, cached preflight or alternative service.
   */
  async resetState(): Promise<void> {
    clearInterval(this.#keepAliveTimer);
    await this.browser.stopWorker(this.tab);
    await this.tab.evaluate(`(async () => {
      await chrome.offscreen.closeDocument();
      await chrome.storage.session.clear();
      for (const { name } of await indexedDB.databases())
        await new Promise((onsuccess, onerror) => Object.assign(indexedDB.deleteDatabase(name), { onsuccess, onerror }));
      ${this.disconnectScript}
      await chrome.offscreen.createDocument({ url: 'clock.html', reasons: ['WORKERS'], justification: 'As at consent' });
      const { status, lastError } = await ${START_WORKER_SCRIPT};
      if (!status || status.floorVersion || status.region !== ${JSON.stringify(this.regionPrior)})
        throw new Error('the worker has kept state: ' + JSON.stringify(status ?? lastError));
    })()`);
    this.#keepAliveTimer = setInterval(
      () => void this.tab.evaluate(START_WORKER_SCRIPT),
      KEEP_ALIVE_INTERVAL_MS,
    );
  }

  close(): Promise<void> {
    clearInterval(this.#keepAliveTimer);
    return this.browser.close();
  }
}
