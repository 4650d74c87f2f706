import { setMaxListeners } from 'node:events';
import type { Socket } from 'node:net';
import { TLSSocket } from 'node:tls';
import {
  type buildConnector,
  Client,
  type Dispatcher,
  fetch,
  Headers,
  Pool,
  type RequestInit,
  type Response,
} from 'undici';
import { DEFAULT_PARAMETERS } from '../policy/policy-parameters.js';
import { startRetainedSession } from './http2-retention.js';

const MAX_CONCURRENT_STREAMS = 100;
const IDLE_TIMEOUT_MS = DEFAULT_PARAMETERS.keepAliveMillis;
/** HTTP/2 reads a socket in native code, so its traffic can only be polled. */
const POLL_INTERVAL_MS = 50;
/** Below the timeout of an attempt, so that its retry uses a new connection. */
const MAX_SILENCE_MS = 4000;
/** Bytes outside response bodies. Node keeps some of them, such as ORIGIN frames, on the heap. */
const MAX_OVERHEAD_BYTES = 1 << 18;

/** Calls `onConnected` when the TCP connection is established, and resolves after any TLS handshake. */
export type HostConnector = (
  target: buildConnector.Options,
  onConnected: () => void,
) => Promise<Socket>;

/**
 * The connections to one untrusted host. A session that is silent, idle or over its byte limit is
 * retired: it takes no further request, and closes when its pending ones have ended.
 */
export class HostSession {
  /** By `performance.now`, or 0 before the first response. */
  lastResponseMs = 0;

  readonly #closeController = new AbortController();
  readonly #sockets = new Set<Socket>();
  readonly #connectListeners = new Set<() => void>();
  readonly #http2Client: Client;
  readonly #http1Pool: Pool;
  readonly #pollTimer = setInterval(() => this.#checkTraffic(), POLL_INTERVAL_MS).unref();
  /** Requests wait for the first handshake, because only ALPN tells whether they can share it. */
  #handshake: Promise<void> | undefined;
  #endHandshake: (() => void) | undefined;
  #usesHttp1: boolean;
  #isRetired = false;
  #pendingCount = 0;
  #closedSocketBytes = 0;
  #receivedBytes = 0;
  #bodyBytes = 0;
  /** The time for which requests have been pending since the last received byte. */
  #silenceMs = 0;
  #lastCheckMs = performance.now();
  #lastUseMs = performance.now();

  /**
   * @param createConnector its sockets must close when `closeSignal` is aborted
   * @param onIdle called when the last pending request has ended, and when the session closes
   */
  constructor(
    origin: string,
    createConnector: (closeSignal: AbortSignal) => HostConnector,
    private readonly onIdle: () => void,
  ) {
    setMaxListeners(Infinity, this.#closeController.signal);
    const connect = createConnector(this.#closeController.signal);
    const options: Client.Options = {
      allowH2: true,
      keepAliveTimeout: IDLE_TIMEOUT_MS,
      pingInterval: 0,
      // Each request has its own deadline. These timers would retain a failed stream and its socket.
      headersTimeout: 0,
      bodyTimeout: 0,
      connect: (target, callback) => {
        connect(target, () => [...this.#connectListeners].forEach((listener) => listener())).then(
          (socket) => {
            this.#addSocket(socket);
            this.#endHandshake?.();
            startRetainedSession(socket, () => callback(null, socket));
          },
          (error: unknown) => {
            this.#endHandshake?.();
            // Without its `code`: after ERR_TLS_CERT_ALTNAME_INVALID, undici's next failure throws an uncaught assertion.
            callback(new Error((error as Error).message, { cause: error }), null);
          },
        );
      },
    };
    this.#http2Client = new Client(origin, { ...options, pipelining: MAX_CONCURRENT_STREAMS });
    this.#http1Pool = new Pool(origin, options);
    this.#usesHttp1 = !origin.startsWith('https:');
  }

  get isRetired(): boolean {
    return this.#isRetired;
  }

  get isIdle(): boolean {
    return this.#pendingCount === 0;
  }

  async sendRequest(
    url: string,
    { onConnected, ...init }: RequestInit & { onConnected?: () => void },
  ): Promise<Response> {
    init.signal?.throwIfAborted();
    const headers = new Headers(init.headers);
    headers.set('Accept-Encoding', 'identity');
    let endRequest!: () => void;
    const ended = new Promise<void>((resolve) => (endRequest = () => resolve()));
    init.signal?.addEventListener('abort', endRequest);
    this.#pendingCount++;
    if (onConnected) this.#connectListeners.add(onConnected);
    void ended.then(() => {
      init.signal?.removeEventListener('abort', endRequest);
      if (onConnected) this.#connectListeners.delete(onConnected);
      // Resetting the stream would leave the bytes in the node's socket buffer to fill a slow link.
      if ((init.signal?.reason as Error | undefined)?.name === 'TimeoutError') this.retireSession();
      this.#releaseRequest();
    });
    try {
      if (this.#handshake) await Promise.race([this.#handshake, ended]);
      const base = this.#usesHttp1 ? this.#http1Pool : this.#http2Client;
      this.#handshake ??= Promise.race([
        ended,
        new Promise<void>((resolve) => (this.#endHandshake = resolve)),
      ]);
      // undici would queue a POST or a streamed body behind other requests, and can throw while it resumes that queue.
      const overrides = {
        idempotent: true,
        ...((typeof init.body === 'string' || init.body instanceof Uint8Array) && {
          body: init.body,
        }),
      };
      const dispatcher = base.compose(
        (dispatch) => (options, handler) =>
          dispatch({ ...options, ...overrides }, this.#observeResponse(handler, endRequest)),
      );
      return await fetch(url, { ...init, headers, dispatcher });
    } catch (error) {
      endRequest();
      throw error;
    }
  }

  retireSession(): void {
    this.#isRetired = true;
    if (this.isIdle) this.#closeConnections(new Error('the connection was closed while idle'));
  }

  #observeResponse(
    handler: Dispatcher.DispatchHandler,
    endRequest: () => void,
  ): Dispatcher.DispatchHandler {
    return {
      onRequestStart: (controller, context) => handler.onRequestStart?.(controller, context),
      onResponseStart: (controller, status, headers, statusText) => {
        this.lastResponseMs = performance.now();
        // `fetch` would decode the body, and no abort stops a decoder that yields no output.
        if ((headers['content-encoding'] ?? 'identity') === 'identity') {
          handler.onResponseStart?.(controller, status, headers, statusText);
        } else {
          controller.abort(new Error('the response has a Content-Encoding that was not requested'));
        }
      },
      onResponseData: (controller, chunk) => {
        this.#bodyBytes += chunk.length;
        handler.onResponseData?.(controller, chunk);
      },
      onResponseEnd: (controller, trailers) => {
        endRequest();
        handler.onResponseEnd?.(controller, trailers);
      },
      onResponseError: (controller, error) => {
        endRequest();
        handler.onResponseError?.(controller, error);
      },
    };
  }

  #addSocket(socket: Socket): void {
    this.#usesHttp1 ||= !(socket instanceof TLSSocket && socket.alpnProtocol === 'h2');
    this.#silenceMs = 0;
    this.#sockets.add(socket);
    socket.once('close', () => {
      this.#sockets.delete(socket);
      this.#closedSocketBytes += socket.bytesRead;
    });
  }

  #releaseRequest(): void {
    this.#checkTraffic();
    this.#lastUseMs = performance.now();
    if (--this.#pendingCount > 0) return;
    if (this.#isRetired) this.retireSession();
    else this.onIdle();
  }

  #checkTraffic(): void {
    const nowMs = performance.now();
    const receivedBytes = [...this.#sockets].reduce(
      (sum, socket) => sum + socket.bytesRead,
      this.#closedSocketBytes,
    );
    if (receivedBytes !== this.#receivedBytes) this.#silenceMs = 0;
    else if (!this.isIdle && this.#sockets.size > 0) this.#silenceMs += nowMs - this.#lastCheckMs;
    this.#receivedBytes = receivedBytes;
    this.#lastCheckMs = nowMs;
    const overheadBytes = receivedBytes - this.#bodyBytes;
    // A pending response can have one flow-control window that is received but not yet delivered.
    if (overheadBytes > MAX_OVERHEAD_BYTES * (2 + this.#pendingCount)) {
      this.#closeConnections(new Error(`the node sent ${overheadBytes} bytes outside responses`));
    } else if (
      overheadBytes > MAX_OVERHEAD_BYTES ||
      this.#silenceMs >= MAX_SILENCE_MS ||
      (this.isIdle && nowMs - this.#lastUseMs >= IDLE_TIMEOUT_MS)
    ) {
      this.retireSession();
    }
  }

  #closeConnections(reason: Error): void {
    if (this.#closeController.signal.aborted) return;
    this.#isRetired = true;
    clearInterval(this.#pollTimer);
    void this.#http2Client.destroy(reason);
    void this.#http1Pool.destroy(reason);
    this.#closeController.abort(reason);
    this.onIdle();
  }
}
