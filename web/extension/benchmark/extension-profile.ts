import { existsSync } from 'node:fs';
import { join } from 'node:path';
import { setTimeout } from 'node:timers/promises';
import { isDeepStrictEqual } from 'node:util';
import { createTemporaryDirectory } from '../../client/test/support/fixtures.js';
import type { Diagnostics, SiteAnswer, SiteFailure } from '../src/messages.js';
import { parseScore } from '../src/ui/record-format.js';
import { CHROMIUM_ORIGIN } from '../test/support/extension-session.js';
import { DevToolsBrowser, type Tab } from './devtools-browser.js';
import { listTrustArguments } from './release-build.js';
import { getPageUrl, type PageKind, SHOP_RESOLVER_ARGUMENT } from './shop-server.js';
import type { Company, Testbed } from './testbed.js';

const LOOKUP_TIMEOUT_MS = 30_000;

/** The only additions to the release build in a page scenario. They change no behaviour. */
export const OBSERVERS: Record<string, string> = {
  // Notes when the score has been laid out, without polling.
  'content.js': `{
    const { attachShadow } = Element.prototype;
    Element.prototype.attachShadow = function (options) {
      const root = attachShadow.call(this, options);
      const check = () => {
        const rating = root.querySelector('.badge .rating');
        if (!document.body || !rating?.getBoundingClientRect().width) return;
        document.documentElement.dataset.badge ??= JSON.stringify([performance.now(), rating.textContent]);
      };
      new MutationObserver(check).observe(root, { childList: true, subtree: true });
      new MutationObserver(check).observe(document.documentElement, { childList: true });
      return root;
    };
  }`,
  // Reports each request, whether the worker sends it or passes it to the network frame.
  'background.js': `{
    let channel;
    for (const [owner, name] of [[globalThis, 'fetch'], [Client.prototype, 'postMessage'], [MessagePort.prototype, 'postMessage']]) {
      const send = owner[name];
      owner[name] = function (request, options) {
        const result = send.call(this, request, options);
        const url = request?.url ?? request;
        if (String(url).startsWith('http')) (channel ??= new BroadcastChannel('requests')).postMessage(url);
        return result;
      };
    }
  }`,
};

export interface BadgeTimes {
  readonly sinceNavigationMs: number;
  /** Zero if the badge appeared first. */
  readonly sinceParsedMs: number;
}

/** A Chromium profile with the extension installed. It checks every answer that it times. */
export class ExtensionProfile {
  readonly #profileDirectory = createTemporaryDirectory();
  #controlTab: Tab | undefined;
  browser!: DevToolsBrowser;
  tab!: Tab;

  private constructor(
    private readonly testbed: Testbed,
    private readonly extensionDirectory: string,
  ) {}

  /** Runs `action` on a new profile whose user has agreed to automatic lookups. */
  static async runWith<Result>(
    testbed: Testbed,
    extensionDirectory: string,
    action: (profile: ExtensionProfile) => Promise<Result>,
  ): Promise<Result> {
    const profile = new ExtensionProfile(testbed, extensionDirectory);
    await profile.#launchBrowser();
    try {
      if (existsSync(join(extensionDirectory, 'consent.html'))) await profile.#giveConsent();
      return await action(profile);
    } finally {
      await profile.browser.close();
    }
  }

  async restartBrowser(): Promise<void> {
    await this.browser.close();
    await this.#launchBrowser();
  }

  stopWorker(): Promise<void> {
    return this.browser.stopWorker(this.tab);
  }

  async closeConnections(): Promise<void> {
    await this.tab.evaluate('chrome.benchmarking.closeConnections()');
  }

  async measureBadge(kind: PageKind, company = this.testbed.takeCompany()): Promise<BadgeTimes> {
    await this.tab.navigate(getPageUrl(company.host, kind));
    const [parsedMs, badgeMs, rating] = await this.tab.evaluate<[number, number?, string?]>(`
      new Promise((resolve) => {
        const root = document.documentElement;
        const [{ domInteractive }] = performance.getEntriesByType('navigation');
        const check = () => root.dataset.badge && resolve([domInteractive, ...JSON.parse(root.dataset.badge)]);
        new MutationObserver(check).observe(root, { attributes: true });
        setTimeout(resolve, ${LOOKUP_TIMEOUT_MS}, [domInteractive]);
        check();
      })`);
    const isCorrect = rating === parseScore(company.score).rating?.toFixed(1);
    const outcome = rating === undefined ? 'failed' : isCorrect ? 'correct' : 'wrong';
    const sinceNavigationMs = this.testbed.recordOutcome(outcome, badgeMs ?? Infinity);
    return { sinceNavigationMs, sinceParsedMs: Math.max(0, sinceNavigationMs - parsedMs) };
  }

  /** Returns the time from a page's message to the worker until its verified answer. */
  async measureLookup(company: Company = this.testbed.takeCompany()): Promise<number> {
    const message = JSON.stringify({ type: 'lookup', host: company.host });
    const [answer, durationMs] = await this.#evaluateInExtension<
      [SiteAnswer | SiteFailure, number]
    >(
      `(async (startMs) => [await chrome.runtime.sendMessage(${message}), performance.now() - startMs])(performance.now())`,
    );
    if (answer.kind !== 'verified') return this.testbed.recordOutcome('failed', durationMs);
    const isCorrect =
      answer.score === company.score && isDeepStrictEqual(answer.reviews, company.firstPage);
    return this.testbed.recordOutcome(isCorrect ? 'correct' : 'wrong', durationMs);
  }

  readDiagnostics(): Promise<Diagnostics> {
    return this.#evaluateInExtension(`chrome.runtime.sendMessage({ type: 'diagnostics' })`);
  }

  /** Returns the URL of each request that the worker starts during `action`. */
  async listRequests(action: () => Promise<unknown>): Promise<URL[]> {
    await this.#evaluateInExtension('requestUrls.length = 0');
    await action();
    await setTimeout(200);
    return (await this.#evaluateInExtension<string[]>('requestUrls')).map((url) => new URL(url));
  }

  /** The tab keeps the extension's process running, so measurements of a stopped worker avoid it. */
  async #evaluateInExtension<Result>(expression: string): Promise<Result> {
    if (!this.#controlTab) {
      this.#controlTab = await this.browser.openTab(`${CHROMIUM_ORIGIN}/manifest.json`, true);
      await this.#controlTab.evaluate(`requestUrls = [];
        new BroadcastChannel('requests').onmessage = ({ data }) => requestUrls.push(data)`);
    }
    return this.#controlTab.evaluate(expression);
  }

  async #launchBrowser(): Promise<void> {
    this.#controlTab = undefined;
    this.browser = new DevToolsBrowser([
      `--user-data-dir=${this.#profileDirectory}`,
      `--load-extension=${this.extensionDirectory}`,
      `--disable-extensions-except=${this.extensionDirectory}`,
      SHOP_RESOLVER_ARGUMENT,
      '--enable-net-benchmarking',
      ...listTrustArguments(this.testbed.cluster.directory, this.testbed.cluster.config),
      ...this.testbed.options.chromiumOptions,
    ]);
    await setTimeout(2000); // The browser's own start-up would compete with the first sample.
    this.tab = await this.browser.openTab(getPageUrl('start.example', 'empty'));
  }

  async #giveConsent(): Promise<void> {
    const { targetInfos } = await this.browser.send('Target.getTargets');
    for (const { url, targetId } of targetInfos) {
      if (url.endsWith('/consent.html'))
        await this.browser.send('Target.closeTarget', { targetId });
    }
    await this.tab.navigate(`${CHROMIUM_ORIGIN}/consent.html`);
    await this.tab.evaluate(`document.querySelector('.choice[value="automatic"]').click()`);
    await setTimeout(2000); // The first time proof arrives.
    await this.tab.navigate(getPageUrl('start.example', 'empty'));
  }
}
