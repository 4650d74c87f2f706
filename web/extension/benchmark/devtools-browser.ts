import { type ChildProcess, spawn } from 'node:child_process';
import { EventEmitter, once, setMaxListeners } from 'node:events';
import { readFile } from 'node:fs/promises';
import type { Readable, Writable } from 'node:stream';
import type { CDPSession } from 'puppeteer-core';
import { waitUntil } from '../../client/test/support/wait.js';
import { CHROMIUM_ARGUMENTS, findChromium } from '../test/support/browser.js';

interface Message {
  readonly id?: number;
  readonly method?: string;
  readonly sessionId?: string;
  readonly params?: unknown;
  readonly result?: unknown;
  readonly error?: { readonly message: string };
}

/**
 * A headless Chromium behind a minimal DevTools client. Puppeteer attaches to every service worker,
 * which delays its start and can keep it from stopping; this client attaches to its own tabs only.
 */
export class DevToolsBrowser {
  readonly #process: ChildProcess;
  /** Emits responses by id, and events by session id and method. */
  readonly #messages = new EventEmitter();
  readonly #exitController = new AbortController();
  #nextId = 1;

  /** @param commandPrefix a command that executes Chromium in its own process */
  constructor(extraArguments: readonly string[], commandPrefix: readonly string[] = []) {
    const [command, ...commandArguments] = [...commandPrefix, findChromium()];
    this.#process = spawn(
      command,
      [
        ...commandArguments,
        '--headless',
        '--remote-debugging-pipe',
        ...CHROMIUM_ARGUMENTS,
        ...extraArguments,
        'about:blank',
      ],
      { stdio: ['ignore', 'ignore', 'ignore', 'pipe', 'pipe'] },
    );
    this.#process.on('exit', (exitCode) =>
      this.#exitController.abort(new Error(`${command} exited with status ${String(exitCode)}`)),
    );
    setMaxListeners(0, this.#exitController.signal, this.#messages);
    let buffer = '';
    (this.#process.stdio[4] as Readable).setEncoding('utf8').on('data', (chunk: string) => {
      const texts = (buffer + chunk).split('\0');
      buffer = texts.pop() ?? '';
      for (const message of texts.map((text) => JSON.parse(text) as Message)) {
        const name = message.id ?? `${message.sessionId ?? ''} ${message.method ?? ''}`;
        this.#messages.emit(String(name), message);
      }
    });
  }

  readonly send = this.#createSender(undefined);

  /** @param isBackground opens another window, which leaves the other tabs visible */
  async openTab(url: string, isBackground = false): Promise<Tab> {
    const { targetId } = await this.send('Target.createTarget', {
      url: 'about:blank',
      newWindow: isBackground,
    });
    const { sessionId } = await this.send('Target.attachToTarget', { targetId, flatten: true });
    const tab = new Tab(this.#createSender(sessionId), (method) =>
      once(this.#messages, `${sessionId} ${method}`, { signal: AbortSignal.timeout(60_000) }),
    );
    await tab.send('Page.enable');
    await tab.navigate(url);
    return tab;
  }

  async isWorkerRunning(): Promise<boolean> {
    const { targetInfos } = await this.send('Target.getTargets');
    return targetInfos.some(({ url }) => url.endsWith('/background.js'));
  }

  async stopWorker(tab: Tab): Promise<void> {
    await tab.send('ServiceWorker.enable');
    await tab.send('ServiceWorker.stopAllWorkers');
    await waitUntil(async () => !(await this.isWorkerRunning()));
    await tab.send('ServiceWorker.disable');
  }

  /** The CPU time of the processes that run extensions. */
  async readExtensionCpuMs(): Promise<number> {
    const { processInfo } = await this.send('SystemInfo.getProcessInfo');
    let cpuMs = 0;
    for (const { id, cpuTime } of processInfo) {
      const commandLine = await readFile(`/proc/${id}/cmdline`, 'utf8').catch(() => '');
      if (commandLine.includes('--extension-process')) cpuMs += 1000 * cpuTime;
    }
    return cpuMs;
  }

  async close(): Promise<void> {
    if (this.#exitController.signal.aborted) return;
    const exit = once(this.#process, 'exit');
    this.send('Browser.close').catch(() => undefined); // The exit may precede the response.
    await exit;
  }

  #createSender(sessionId: string | undefined): CDPSession['send'] {
    return async (method, params) => {
      const id = this.#nextId++;
      (this.#process.stdio[3] as Writable).write(
        `${JSON.stringify({ id, method, params, sessionId })}\0`,
      );
      const [{ result, error }] = (await once(this.#messages, String(id), {
        signal: this.#exitController.signal,
      })) as [Message];
      if (error) throw new Error(`${method} failed: ${error.message}`);
      return result as never;
    };
  }
}

export class Tab {
  constructor(
    readonly send: CDPSession['send'],
    private readonly waitForEvent: (method: string) => Promise<unknown>,
  ) {}

  async navigate(url: string): Promise<void> {
    await Promise.all([
      this.waitForEvent('Page.loadEventFired'),
      this.send('Page.navigate', { url }),
    ]);
  }

  /** Returns the value of `expression`, or of the promise that it evaluates to. */
  async evaluate<Result>(expression: string): Promise<Result> {
    const { result, exceptionDetails } = await this.send('Runtime.evaluate', {
      expression,
      awaitPromise: true,
      returnByValue: true,
    });
    if (exceptionDetails) throw new Error(exceptionDetails.exception?.description);
    return result.value as Result;
  }
}
