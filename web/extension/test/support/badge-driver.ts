import type { CDPSession, Page } from 'puppeteer-core';
import { waitUntil } from '../../../client/test/support/wait.js';

export const SHADOW_HOST_SELECTOR = '[data-finchpost]';
const HOST_EXPRESSION = `document.querySelector('${SHADOW_HOST_SELECTOR}')`;

/** Calls a function declaration with the shadow root as its argument, and returns its string result. */
type ShadowRootCaller = (functionDeclaration: string) => Promise<string>;

/** Reads and operates the badge, in its closed shadow root or, in Firefox, its frame's document. */
export class BadgeDriver {
  private constructor(
    readonly page: Page,
    private readonly callFunction: ShadowRootCaller,
  ) {}

  static async attach(page: Page): Promise<BadgeDriver> {
    await page.waitForSelector(SHADOW_HOST_SELECTOR);
    const isFirefox = /firefox/i.test(await page.browser().version());
    return new BadgeDriver(
      page,
      await (isFirefox ? connectFrame(page) : connectCdp(await page.createCDPSession())),
    );
  }

  /** `callback` runs in the browser, and its argument and result travel as JSON. */
  async evaluate<Result>(
    callback: (root: ShadowRoot, argument: string) => Result,
    argument = '',
  ): Promise<Result> {
    const json = await this.callFunction(
      `(root) => JSON.stringify((${callback.toString()})(root, ${JSON.stringify(argument)}) ?? null)`,
    );
    return JSON.parse(json) as Result;
  }

  readTexts(selector: string): Promise<string[]> {
    return this.evaluate(
      (root, query) => [...root.querySelectorAll(query)].map((element) => element.textContent),
      selector,
    );
  }

  async waitForText(selector: string, pattern: RegExp): Promise<void> {
    await waitUntil(async () => pattern.test((await this.readTexts(selector)).join('\n'))).catch(
      async (cause: unknown) => {
        throw new Error(
          `${selector} is "${String(await this.readTexts(selector))}", expected ${String(pattern)}`,
          { cause },
        );
      },
    );
  }

  waitUntilVerified(): Promise<void> {
    return this.waitForText('.badge', /(, verified|No reviews)$/);
  }

  async clickElement(selector: string): Promise<void> {
    const bounds = await this.evaluate((root, query) => {
      root.querySelector(query)?.scrollIntoView({ block: 'nearest' });
      return root.querySelector(query)?.getBoundingClientRect();
    }, selector);
    if (!bounds?.width) throw new Error(`${selector} is not visible`);
    await this.page.mouse.click(bounds.x + bounds.width / 2, bounds.y + bounds.height / 2);
  }

  /** The panel does not exist until it has been opened. */
  async openPanel(): Promise<void> {
    await this.evaluate((root) =>
      root.querySelector<HTMLElement>('.badge[aria-expanded="false"]')?.click(),
    );
  }

  /** Returns a function that lists every distinct content of the panel from now on. */
  async recordContents(): Promise<() => Promise<string[]>> {
    type RecordingRoot = ShadowRoot & { contents: Set<string> };
    await this.openPanel();
    await this.evaluate((root) => {
      const content = root.querySelector('.content') as Element;
      const contents = ((root as RecordingRoot).contents = new Set([content.textContent]));
      new MutationObserver(() => contents.add(content.textContent)).observe(content, {
        childList: true,
        subtree: true,
        characterData: true,
      });
    });
    return () => this.evaluate((root) => [...(root as RecordingRoot).contents]);
  }
}

async function connectCdp(session: CDPSession): Promise<ShadowRootCaller> {
  const host = await session.send('Runtime.evaluate', { expression: HOST_EXPRESSION });
  const { node } = await session.send('DOM.describeNode', {
    objectId: host.result.objectId,
    pierce: true,
  });
  const { objectId } = (
    await session.send('DOM.resolveNode', { backendNodeId: node.shadowRoots?.[0]?.backendNodeId })
  ).object;
  return async (functionDeclaration) => {
    const { result } = await session.send('Runtime.callFunctionOn', {
      functionDeclaration,
      objectId,
      arguments: [{ objectId }],
    });
    return result.value as string;
  };
}

async function connectFrame(page: Page): Promise<ShadowRootCaller> {
  const frame = await waitUntil(async () => {
    for (const candidate of page.mainFrame().childFrames()) {
      const hasBadge = candidate.evaluate(() => document.querySelector('.badge') !== null);
      if (await hasBadge.catch(() => false)) return candidate;
    }
    return undefined;
  });
  return async (functionDeclaration) =>
    (await frame.evaluate(`(${functionDeclaration})(document)`)) as string;
}
