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
  postMessage(request: FrameRequest, transfer: Transferable[]): void;
}

/** Sent with a port, on which the frame replies once. Any message on that port aborts the request. */
interface FrameRequest {
  readonly url: string;
  readonly init: Parameters<FetchFunction>[1];
}

type FrameReply = { error: string } | { init: ResponseInit; body: ReadableStream | null };

/** For the worker. `openDocument` resolves once the offscreen document exists. */
export function createFrameFetch(openDocument: () => Promise<void>): FetchFunction {
  return async (url, { signal, ...init }) => {
    const client = (await findDocument()) ?? (await openDocument().then(findDocument));
    if (!client) throw new Error('the offscreen document is not open');
    signal?.throwIfAborted();
    const { port1, port2 } = new MessageChannel();
    const reply = await new Promise<FrameReply>((resolve) => {
      port1.onmessage = ({ data }: MessageEvent<FrameReply>) => resolve(data);
      signal?.addEventListener('abort', () => {
        port1.postMessage(null);
        resolve({ error: 'the request was aborted' });
      });
      // A function cannot be cloned, and a browser's `fetch` never calls `onConnected`.
      client.postMessage({ url, init: { ...init, onConnected: undefined } }, [port2]);
    });
    if ('error' in reply) {
      port1.close();
      throw new TypeError(reply.error);
    }
    // The signal must end the body even if the frame no longer exists.
    const { readable, writable } = new TransformStream();
    void Promise.resolve(reply.body?.pipeTo(writable, { signal: signal ?? undefined }))
      .catch(() => undefined) // The reader receives the error.
      .then(() => port1.close());
    return new Response(reply.body && readable, reply.init);
  };
}

async function findDocument(): Promise<DocumentClient | undefined> {
  const documents = await clients.matchAll({ includeUncontrolled: true });
  return documents.find(({ url }) => url.endsWith('/clock.html'));
}

/** For the offscreen document. The frame is in another partition, where the worker cannot reach it. */
export function relayFrameRequests(): void {
  const frame = Object.assign(document.createElement('iframe'), {
    credentialless: true,
    // Unlike a worker, a document sends these client hints by default.
    allow: "ch-ua 'none'; ch-ua-mobile 'none'; ch-ua-platform 'none'",
    src: 'network.html',
  });
  const loaded = new Promise((resolve) => (frame.onload = resolve));
  document.documentElement.append(frame);
  navigator.serviceWorker.onmessage = async ({ data, ports }) => {
    await loaded;
    frame.contentWindow?.postMessage(data, location.origin, [...ports]);
  };
}

/** For the frame. A document would obey `Link: rel=preconnect` in a response, but a worker does not. */
export function startFrameWorker(): void {
  const worker = new Worker('network-worker.js');
  window.onmessage = ({ data, ports }) => worker.postMessage(data, [...ports]);
}

/** For the frame's dedicated worker. */
export function serveFrameRequests(): void {
  self.onmessage = async ({ data, ports: [port] }: MessageEvent<FrameRequest>) => {
    if (!port) return;
    const controller = new AbortController();
    port.onmessage = () => controller.abort();
    try {
      const { status, headers, body } = await fetch(data.url, {
        ...data.init,
        signal: controller.signal,
      });
      const reply: FrameReply = { init: { status, headers: [...headers] }, body };
      port.postMessage(reply, body ? [body] : []);
    } catch (error) {
      port.postMessage({ error: String(error) } satisfies FrameReply);
    }
  };
}
