import { once } from 'node:events';
import { readFile, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import type { ClientConfig } from '@finchpost/client';
import { type Browser, type Page, TargetType } from 'puppeteer-core';
import {
  createTemporaryDirectory,
  type TestServer,
} from '../../../client/test/support/fixtures.js';
import { runCommand } from '../../../client/test/support/test-cluster.js';
import { waitUntil } from '../../../client/test/support/wait.js';
import { buildExtension } from '../../scripts/build-extension.js';
import type { TargetBrowser } from '../../scripts/manifest.js';
import type { Diagnostics } from '../../src/messages.js';
import type { ReviewLinks } from '../../src/review-links.js';
import type { LookupMode } from '../../src/settings.js';
import { BadgeDriver } from './badge-driver.js';
import { launchChromium, launchFirefox, type LaunchOptions } from './browser.js';
import type { MirrorProxy } from './mirror-proxy.js';
import { startShopServer } from './sample-shops.js';

/** Follows from the key in the manifest, wherever the extension is installed. */
export const CHROMIUM_ORIGIN = 'chrome-extension://lhjahihdccpfeebmoefdeggfkgbfhljd';

export interface SessionOptions extends LaunchOptions {
  /** Applies before the installation, because Firefox keeps any access that it has granted once. */
  readonly editManifest?: (text: string) => string;
  /** What `chrome.i18n.getUILanguage` returns. A browser without its language pack is always English. */
  readonly uiLanguage?: string;
  /** If given, the only nodes that the extension knows, as `proxy-0` and so on. */
  readonly proxies?: readonly MirrorProxy[];
  /** The choice on the consent page: `automatic` by default, and none if null. */
  readonly lookupMode?: LookupMode | null;
  readonly profileDirectory?: string;
  /** A script that runs first at each start of the worker. */
  readonly workerPrelude?: string;
  /** The same for the content script. */
  readonly contentPrelude?: string;
  readonly reviewLinks?: ReviewLinks;
}

/** A browser with a fresh profile and a freshly built extension, and the sample shops. */
export class ExtensionSession {
  #diagnosticsPage: Page | undefined;

  private constructor(
    public browser: Browser,
    readonly extensionDirectory: string,
    private readonly launchBrowser: () => Promise<Browser>,
    private readonly shopServer: TestServer,
    private readonly proxyServers: readonly TestServer[],
  ) {}

  static async start(
    target: TargetBrowser,
    config: ClientConfig,
    options: SessionOptions = {},
  ): Promise<ExtensionSession> {
    const { proxies = [], lookupMode = 'automatic' } = options;
    const servers = await Promise.all(proxies.map((proxy) => proxy.startServer()));
    const mirrors = servers.map(({ url }, index) => ({
      id: `proxy-${index}`,
      url,
      region: 'test',
      weight: 1,
    }));
    const directory = await buildExtension(target, {
      configJson: proxies.length > 0 ? { ...config, region: 'test', origins: [], mirrors } : config,
      outputDirectory: createTemporaryDirectory(),
      reviewLinks: options.reviewLinks,
    });
    if (options.editManifest) {
      const manifestPath = join(directory, 'manifest.json');
      await writeFile(manifestPath, options.editManifest(await readFile(manifestPath, 'utf8')));
    }
    for (const name of options.uiLanguage ? ['content', 'popup', 'consent'] : []) {
      const stub = `chrome.i18n.getUILanguage = () => '${options.uiLanguage}';`;
      await prependScript(directory, name, stub);
    }
    await prependScript(directory, 'background', options.workerPrelude);
    await prependScript(directory, 'content', options.contentPrelude);
    const profile = options.profileDirectory ?? createTemporaryDirectory();
    const launchBrowser = () =>
      (target === 'firefox' ? launchFirefox : launchChromium)(directory, profile, options);
    const session = new ExtensionSession(
      await launchBrowser(),
      directory,
      launchBrowser,
      await startShopServer(),
      servers,
    );
    // Firefox's protocol lists that page only if it replaces the initial blank tab.
    await session.waitForConsentPage();
    if (lookupMode) await session.chooseLookupMode(lookupMode);
    return session;
  }

  /** Returns the page that the extension opens at installation. */
  waitForConsentPage(): Promise<Page> {
    return waitUntil(async () => {
      for (const page of await this.browser.pages()) {
        const path = await page.evaluate(() => location.pathname).catch(() => undefined);
        if (path === '/consent.html') return page;
      }
      return undefined;
    });
  }

  async chooseLookupMode(mode: LookupMode): Promise<void> {
    const page = await this.waitForConsentPage();
    const selector = `.choice[value="${mode}"]`;
    await page.waitForSelector(selector);
    await page.$eval(selector, (button) => (button as HTMLElement).click());
    await waitUntil(() => page.$(`${selector}[aria-pressed="true"]`));
  }

  getShopUrl(name: string, path = '/'): string {
    return `http://${name}.localhost:${this.shopServer.port}${path}`;
  }

  async openPage(url: string): Promise<Page> {
    const page = await this.browser.newPage();
    await page.goto(url);
    return page;
  }

  async openShop(name: string, path?: string): Promise<BadgeDriver> {
    return BadgeDriver.attach(await this.openPage(this.getShopUrl(name, path)));
  }

  async openReviews(name: string): Promise<BadgeDriver> {
    const badge = await this.openShop(name);
    await badge.openPanel();
    return badge;
  }

  async openVerifiedShop(name: string, path?: string): Promise<BadgeDriver> {
    const badge = await this.openShop(name, path);
    await badge.waitUntilVerified();
    return badge;
  }

  /** Sends SIGKILL to the browser's process group, and starts it again on the same profile. */
  async killAndRestart(): Promise<void> {
    const child = this.browser.process();
    if (!child?.pid) throw new Error('browser has no process id');
    process.kill(-child.pid, 'SIGKILL');
    await once(child, 'exit');
    this.#diagnosticsPage = undefined;
    this.browser = await this.launchBrowser();
  }

  async restart(): Promise<void> {
    await this.browser.close();
    this.#diagnosticsPage = undefined;
    this.browser = await this.launchBrowser();
  }

  async close(): Promise<void> {
    await this.browser.close();
    for (const server of [this.shopServer, ...this.proxyServers]) server.close();
  }

  // The methods below need Chromium.

  async readDiagnostics(): Promise<Diagnostics> {
    if (!this.#diagnosticsPage) {
      // A separate window leaves the shop's tab visible.
      this.#diagnosticsPage = await this.browser.newPage({ type: 'window', background: true });
      await this.#diagnosticsPage.goto(`${CHROMIUM_ORIGIN}/popup.html`);
    }
    return this.#diagnosticsPage.evaluate(() =>
      chrome.runtime.sendMessage<object, Diagnostics>({ type: 'diagnostics' }),
    );
  }

  /** Sends SIGKILL to the extension's processes, which are in the browser's process group. */
  async killExtensionProcesses(): Promise<void> {
    const groupId = String(this.browser.process()?.pid);
    const output = await runCommand('pgrep', ['-g', groupId, '-f', '--', '--extension-process']);
    for (const processId of output.trim().split('\n')) process.kill(Number(processId), 'SIGKILL');
  }

  async evaluateInWorker(expression: string): Promise<void> {
    const target = await this.browser.waitForTarget(
      (candidate) => candidate.type() === TargetType.SERVICE_WORKER,
    );
    await (await target.worker())?.evaluate(expression);
  }
}

async function prependScript(directory: string, name: string, prelude = ''): Promise<void> {
  const path = join(directory, `${name}.js`);
  await writeFile(path, prelude + (await readFile(path, 'utf8')));
}

export async function evaluateInContentScript(page: Page, expression: string): Promise<void> {
  const session = await page.createCDPSession();
  let contextId: number | undefined;
  session.on('Runtime.executionContextCreated', ({ context }) => {
    if (context.origin === CHROMIUM_ORIGIN) contextId = context.id;
  });
  await session.send('Runtime.enable');
  await session.send('Runtime.evaluate', {
    expression,
    contextId: await waitUntil(() => contextId),
  });
}

export async function stopWorker(page: Page): Promise<void> {
  const session = await page.createCDPSession();
  let isStopped = false;
  session.on('ServiceWorker.workerVersionUpdated', ({ versions }) => {
    isStopped ||= versions.some((version) => version.runningStatus === 'stopped');
  });
  await session.send('ServiceWorker.enable');
  await session.send('ServiceWorker.stopAllWorkers');
  await waitUntil(() => isStopped);
  await session.detach();
}

/** A script that moves the clocks of the context in which it runs. */
export function createClockShift(wallMs: number, monotonicMs: number): string {
  return `{
    const readWall = Date.now, readMonotonic = performance.now.bind(performance);
    Date.now = () => readWall() + ${wallMs};
    performance.now = () => readMonotonic() + ${monotonicMs};
  }`;
}
