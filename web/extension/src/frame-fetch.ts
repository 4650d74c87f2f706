/**
 * Chromium's `fetch`, run in a credentialless frame of the offscreen document. No API keeps the
 * network stack from obeying `NEL` or `Alt-Svc`, but it keys what they store by that frame's nonce,
 * so no identifier outlasts the browser session. See journal/extension-design.md.
 */
import type { FetchFunction } from '@finchpost/client';

/** The service worker's global, which the DOM library does not declare. */
declare const clients: { matchAll(options: object): Promise<DocumentClient[]> };

interface DocumentClient {
  readonly url: string;
  postMessage(message: null, transfer: Transferable[]): void;
}

/** Sent with a port, which carries the `FrameReply` and `FrameCommand` messages of this request. */
interface FrameRequest {
  readonly url: string;
  readonly init: RequestInit;
}

/** The head, then the chunks, then `end`. A transferred stream would need more task switches. */
type FrameReply =
  | { readonly type: 'head'; readonly init: ResponseInit; readonly hasBody: boolean }
  | { readonly type: 'chunk'; readonly bytes: Uint8Array; readonly awaitsResume: boolean }
  | { readonly type: 'end' }
  | { readonly type: 'error'; readonly message: string };

type FrameCommand = 'resume' | 'abort';

/** The frame pauses after this many bytes until the worker has read them. Most answers are smaller. */
const WINDOW_BYTES = 64 << 10;

/** The worker's channel to the frame. Requests on it pass neither the browser process nor a document. */
export class FrameChannel {
  #port: Promise<MessagePort> | undefined;

  /** @param openDocument resolves once the offscreen document exists */
  constructor(private readonly openDocument: () => Promise<void>) {}

  /** Lets the first request start at once. It sends nothing to the network. */
  connectFrame(): Promise<MessagePort> {
    this.#port ??= this.#openPort().catch((error: unknown) => {
      this.#port = undefined;
      throw error;
    });
    return this.#port;
  }

  readonly fetch: FetchFunction = async (url, { signal, ...init }) => {
    const port = await this.connectFrame();
    signal?.throwIfAborted();
    const { port1, port2 } = new MessageChannel();
    // A function cannot be cloned, and a browser's `fetch` never calls `onConnected`.
    port.postMessage({ url, init: { ...init, onConnected: undefined } }, [port2]);
    return receiveResponse(port1, signal).catch((error: unknown) => {
      // A port does not report that its document has closed, so a timeout replaces it.
      if ((signal?.reason as Error | undefined)?.name === 'TimeoutError') this.#port = undefined;
      throw error;
    });
  };

  async #openPort(): Promise<MessagePort> {
    const client = (await findDocument()) ?? (await this.openDocument().then(findDocument));
    if (!client) throw new Error('the offscreen document is not open');
    const { port1, port2 } = new MessageChannel();
    client.postMessage(null, [port2]);
    return port1;
  }
}

async function findDocument(): Promise<DocumentClient | undefined> {
  const documents = await clients.matchAll({ includeUncontrolled: true });
  return documents.find(({ url }) => url.endsWith('/clock.html'));
}

/** `signal` ends the response even if the frame no longer exists. */
function receiveResponse(port: MessagePort, signal?: AbortSignal | null): Promise<Response> {
  return new Promise<[ReadableStream | null, ResponseInit]>((resolve, reject) => {
    let controller!: ReadableStreamDefaultController<Uint8Array>;
    let isPaused = false;
    const closePort = () => {
      signal?.removeEventListener('abort', handleAbort);
      port.close();
    };
    const abortRequest = () => {
      port.postMessage('abort' satisfies FrameCommand);
      closePort();
    };
    const failResponse = (message: string) => {
      abortRequest();
      const error = new TypeError(message);
      controller.error(error);
      reject(error);
    };
    const handleAbort = () => failResponse('the request was aborted');
    const body = new ReadableStream<Uint8Array>({
      start: (streamController) => void (controller = streamController),
      pull: () => {
        if (isPaused) port.postMessage('resume' satisfies FrameCommand);
        isPaused = false;
      },
      cancel: abortRequest,
    });
    signal?.addEventListener('abort', handleAbort);
    port.onmessage = ({ data: reply }: MessageEvent<FrameReply>) => {
      switch (reply.type) {
        case 'head':
          resolve([reply.hasBody ? body : null, reply.init]);
          break;
        case 'chunk':
          isPaused = reply.awaitsResume;
          controller.enqueue(reply.bytes);
          break;
        case 'end':
          closePort();
          controller.close();
          break;
        case 'error':
          failResponse(reply.message);
          break;
      }
    };
  }).then(([body, init]) => new Response(body, init));
}

/** For the offscreen document. The frame is in another partition, where the worker cannot reach it. */
export function relayFrameChannels(): void {
  const frame = Object.assign(document.createElement('iframe'), {
    credentialless: true,
    // Unlike a worker, a document sends these client hints by default.
    allow: "ch-ua 'none'; ch-ua-mobile 'none'; ch-ua-platform 'none'",
    src: 'network.html',
  });
  const loaded = new Promise((resolve) => (frame.onload = resolve));
  document.documentElement.append(frame);
  navigator.serviceWorker.onmessage = async ({ ports }) => {
    await loaded;
    frame.contentWindow?.postMessage(null, location.origin, [...ports]);
  };
}

/** For the frame. A document would obey `Link: rel=preconnect` in a response, but a worker does not. */
export function startFrameWorker(): void {
  const worker = new Worker('network-worker.js');
  window.onmessage = ({ ports }) => worker.postMessage(null, [...ports]);
}

/** For the frame's dedicated worker. */
export function serveFrameChannels(): void {
  self.onmessage = ({ ports: [channel] }) => {
    if (!channel) return;
    channel.onmessage = ({ data, ports: [port] }: MessageEvent<FrameRequest>) => {
      if (port) void serveRequest(data, port);
    };
  };
}

async function serveRequest({ url, init }: FrameRequest, port: MessagePort): Promise<void> {
  const controller = new AbortController();
  const sendReply = (reply: FrameReply) => port.postMessage(reply);
  let resumeReading: ((value?: unknown) => void) | undefined;
  port.onmessage = ({ data: command }: MessageEvent<FrameCommand>) => {
    if (command === 'abort') controller.abort();
    resumeReading?.();
  };
  try {
    const { status, headers, body } = await fetch(url, { ...init, signal: controller.signal });
    sendReply({ type: 'head', init: { status, headers: [...headers] }, hasBody: !!body });
    const reader = body?.getReader();
    let sentBytes = 0;
    for (let chunk = await reader?.read(); chunk?.value; chunk = await reader?.read()) {
      controller.signal.throwIfAborted();
      sentBytes += chunk.value.length;
      const awaitsResume = sentBytes >= WINDOW_BYTES;
      sendReply({ type: 'chunk', bytes: chunk.value, awaitsResume });
      if (!awaitsResume) continue;
      await new Promise((resolve) => (resumeReading = resolve));
      sentBytes = 0;
    }
    sendReply({ type: 'end' });
  } catch (error) {
    sendReply({ type: 'error', message: String(error) });
  } finally {
    port.close();
  }
}
