import { getErrorMessage, TransportError } from '../errors.js';
import { MIN_PROGRESS_BYTES } from '../policy/policy-event.js';
import { MAX_NOTE_LENGTH } from '../protocol/signed-note.js';
import { parseSignedRoot, type SignedRoot } from '../protocol/signed-root.js';
import {
  decodeTrustChain,
  MAX_CHAIN_ENTRY_COUNT,
  MAX_CHAIN_LENGTH,
  type TrustRoot,
} from '../protocol/trust-root.js';
import { UnknownEpochError, VerificationError } from '../protocol/verification-error.js';
import type { Verifier } from '../protocol/verifier.js';

const QUEUE_TIME_HEADER = 'finchpost-queue-ms';
const MAX_GET_PARAMETER_LENGTH = 6000;
/** Asks the node to close the connection after its response, which a browser cannot do itself. */
export const CLOSE_PARAMETER = { close: '1' };

export interface FetchFunction {
  /** `onConnected` may be called when a new TCP connection for the request is established. */
  (url: string, init: RequestInit & { onConnected?: () => void }): Promise<Response>;
  /** Closes each connection once it has no pending request. Later requests open new ones. */
  closeConnections?: () => void;
}

/** Status 409: the node is behind `min_version`. */
export class BehindError extends TransportError {
  /** @param rootBytes the node's signed root, unverified */
  constructor(readonly rootBytes: Uint8Array) {
    super('behind', 'node is behind min_version');
  }
}

/** A response of status 200. */
export interface NodeResponse {
  readonly body: Uint8Array;
  /** The `Date` header, or NaN. */
  readonly dateMs: number;
  /** The `Time-Proof` header, unverified. */
  readonly timeProof: string | null;
  /** The reported queue time, or 0. */
  readonly queueMs: number;
}

/** A verifier, and the trust roots that lead to it but are not adopted yet. */
export interface CandidateTrust {
  readonly verifier: Verifier;
  readonly chain: readonly TrustRoot[];
}

/** HTTP requests to one untrusted node, each with a size cap and an optional whole-response deadline. */
export class NodeConnection {
  constructor(
    private readonly fetch: FetchFunction,
    readonly baseUrl: string,
    private readonly timeoutMs: number | undefined,
    private readonly signal: AbortSignal,
    private readonly reportProgress?: (type: 'Connected' | 'Progressed') => void,
  ) {}

  get isCancelled(): boolean {
    return this.signal.aborted;
  }

  /** Returns a connection to the same node, cancelled with this one, whose requests have `timeoutMs`. */
  withTimeout(timeoutMs: number): NodeConnection {
    return new NodeConnection(this.fetch, this.baseUrl, timeoutMs, this.signal);
  }

  async fetchBody(
    path: string,
    parameters: Record<string, string>,
    sizeCap: number,
  ): Promise<Uint8Array> {
    return (await this.fetchResponse(path, parameters, sizeCap)).body;
  }

  /** @param content the query parameters, or the body of a POST */
  async fetchResponse(
    path: string,
    content: Record<string, string> | Uint8Array<ArrayBuffer>,
    sizeCap: number,
  ): Promise<NodeResponse> {
    const encoded = ArrayBuffer.isView(content) ? content : new URLSearchParams(content).toString();
    const isPost = typeof encoded !== 'string' || encoded.length > MAX_GET_PARAMETER_LENGTH;
    const deadline = new AbortController();
    const timer =
      this.timeoutMs === undefined
        ? undefined
        : setTimeout(
            () => deadline.abort(new DOMException('timeout', 'TimeoutError')),
            this.timeoutMs,
          );
    try {
      const response = await this.fetch(
        this.baseUrl + path + (isPost || !encoded ? '' : `?${encoded}`),
        {
          ...(isPost && { method: 'POST', body: encoded }),
          signal: AbortSignal.any([this.signal, deadline.signal]),
          // Without no-store, a browser echoes a node's ETag, which would identify the client.
          cache: 'no-store',
          credentials: 'omit',
          headers: { 'Accept-Language': '*' },
          redirect: 'error',
          referrerPolicy: 'no-referrer',
          onConnected: () => this.reportProgress?.('Connected'),
        },
      );
      this.reportProgress?.('Progressed');
      if (response.status === 200) {
        const dateMs = Date.parse(response.headers.get('Date') ?? '');
        const timeProof = response.headers.get('Time-Proof');
        const queueMs = Math.max(
          0,
          Math.floor(Number(response.headers.get(QUEUE_TIME_HEADER))) || 0,
        );
        const body = await readBody(response, sizeCap, () => this.reportProgress?.('Progressed'));
        return { body, dateMs, timeProof, queueMs };
      }
      if (response.status === 409) throw new BehindError(await readBody(response, MAX_NOTE_LENGTH));
      throw convertStatus(response);
    } catch (error) {
      const hasTimedOut = deadline.signal.aborted;
      deadline.abort(); // Stops the download of an unread body.
      if (error instanceof TransportError || error instanceof VerificationError) throw error;
      throw hasTimedOut
        ? new TransportError('timeout', `no complete response within ${this.timeoutMs} ms`)
        : new TransportError('unreachable', getErrorMessage((error as Error).cause ?? error));
    } finally {
      clearTimeout(timer);
    }
  }

  /** Resolves once the node has responded to a small request, with any status. */
  async sendPreflight(): Promise<void> {
    const response = requireSignedNote(() => this.fetchBody('/v1/root', {}, MAX_NOTE_LENGTH));
    await response.catch((error: unknown) => {
      if (!(error instanceof TransportError && error.status)) throw error;
    });
  }

  /** Extends `trust` as far as `keyEpoch`. Offline signatures bound the number of pages. */
  async fetchTrustChain(trust: CandidateTrust, keyEpoch: bigint): Promise<CandidateTrust> {
    const after = trust.verifier.trustRoot.keyEpoch;
    const page = decodeTrustChain(
      await this.fetchBody('/v1/trust', { after: String(after) }, MAX_CHAIN_LENGTH),
    );
    const extended = {
      verifier: await trust.verifier.followTrustChain(page, keyEpoch),
      chain: [...trust.chain, ...page.slice(0, Number(keyEpoch - after))],
    };
    const needsNextPage =
      page.length === MAX_CHAIN_ENTRY_COUNT && extended.verifier.trustRoot.keyEpoch < keyEpoch;
    return needsNextPage ? this.fetchTrustChain(extended, keyEpoch) : extended;
  }

  /** Runs `verify`, and once more with the node's trust chain if it meets an unknown key epoch. */
  async verifyWithTrustChain<T>(
    trust: CandidateTrust,
    verify: (verifier: Verifier) => Promise<T>,
  ): Promise<[T, CandidateTrust]> {
    try {
      return [await verify(trust.verifier), trust];
    } catch (error) {
      if (!(error instanceof UnknownEpochError)) throw error;
      const extended = await this.fetchTrustChain(trust, error.keyEpoch);
      return [await verify(extended.verifier), extended];
    }
  }
}

export function convertStatus({ status, headers }: Response): TransportError {
  const retryAfterMs = 1000 * (Number(headers.get('Retry-After')) || 0);
  return new TransportError('unavailable', `HTTP status ${status}`, retryAfterMs, status);
}

/** A body without a signed note may be a proxy's block page, so it is no evidence against the node. */
export async function requireSignedNote<T>(decode: () => T | Promise<T>): Promise<T> {
  try {
    return await decode();
  } catch (error) {
    if (!(error instanceof VerificationError)) throw error;
    const message = `the response has no signed note, and may be from a proxy: ${error.message}`;
    throw new TransportError('unreachable', message);
  }
}

/** Returns the authentic root that the node serves, whatever its age, and its signer. */
export async function fetchSignedRoot(
  connection: NodeConnection,
  path: string,
  trust: CandidateTrust,
  closesConnection: boolean,
): Promise<{ root: SignedRoot; signer: CandidateTrust }> {
  const parameters = closesConnection ? CLOSE_PARAMETER : {};
  const root = parseSignedRoot(await connection.fetchBody(path, parameters, MAX_NOTE_LENGTH));
  const [, signer] = await connection.verifyWithTrustChain(trust, (verifier) =>
    verifier.verifySignature(root),
  );
  return { root, signer };
}

async function readBody(
  response: Response,
  sizeCap: number,
  onProgress?: () => void,
): Promise<Uint8Array> {
  const reader = response.body?.getReader();
  const chunks: Uint8Array[] = [];
  let length = 0;
  let reportedLength = 0;
  for (let chunk = await reader?.read(); chunk?.value; chunk = await reader?.read()) {
    length += chunk.value.length;
    if (length > sizeCap) {
      throw new VerificationError('malformed', `body exceeds the size cap of ${sizeCap} bytes`);
    }
    chunks.push(chunk.value);
    if (length - reportedLength >= MIN_PROGRESS_BYTES) {
      reportedLength = length;
      onProgress?.();
    }
  }
  // Not concatBytes(...chunks): the node controls the chunk count, and could overflow the stack.
  const body = new Uint8Array(length);
  let offset = 0;
  for (const chunk of chunks) {
    body.set(chunk, offset);
    offset += chunk.length;
  }
  return body;
}
