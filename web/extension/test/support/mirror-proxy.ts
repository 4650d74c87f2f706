import {
  type IncomingMessage,
  request as sendRequest,
  type RequestListener,
  type ServerResponse,
} from 'node:http';
import { pipeline } from 'node:stream';
import { DEFAULT_REVIEW_LIMIT, Query } from '@finchpost/client';
import { createCompanyRequest } from '../../../client/src/company.js';
import { startServer, type TestServer } from '../../../client/test/support/fixtures.js';

/**
 * Sits between the browser and a real mirror, so that a test can see and gate requests. It also
 * tries to tag the browser with a cookie and an ETag.
 */
export class MirrorProxy {
  readonly requests: IncomingMessage[] = [];
  /** How lookups are treated. A byte array is sent as the answer, whatever the request. */
  lookupMode: 'forward' | 'refuse' | 'busy' | 'hold' | Uint8Array = 'forward';
  refusesTime = false;
  redirectsAll = false;
  readonly #heldLookups: (() => void)[] = [];

  /** Added to every forwarded response and redirect. */
  extraHeaders: Record<string, string> = {};

  constructor(
    public targetUrl: string,
    private readonly listen: (listener: RequestListener) => Promise<TestServer> = startServer,
  ) {}

  startServer(): Promise<TestServer> {
    return this.listen((request, response) => {
      this.requests.push(request);
      response.setHeader('Access-Control-Allow-Origin', '*');
      const isRefused = this.refusesTime && isTimeRequest(request);
      const mode = isLookup(request) ? this.lookupMode : isRefused ? 'refuse' : 'forward';
      if (this.redirectsAll) response.writeHead(302, { ...this.extraHeaders, location: '/' }).end();
      else if (mode === 'forward') this.#forwardRequest(request, response);
      else if (mode === 'hold')
        this.#heldLookups.push(() => this.#forwardRequest(request, response));
      else if (mode === 'refuse') response.writeHead(503).end();
      else if (mode === 'busy') response.writeHead(429, { 'Retry-After': '1' }).end();
      else response.end(mode);
    });
  }

  get lookups(): IncomingMessage[] {
    return this.requests.filter(isLookup);
  }

  get timeRequests(): IncomingMessage[] {
    return this.requests.filter(isTimeRequest);
  }

  /** Counts the lookups of the first page of `company`, which must have no parent domain. */
  countLookups(company: string): number {
    const { ranges } = createCompanyRequest(company, DEFAULT_REVIEW_LIMIT, undefined, true, true);
    const query = new Query(ranges).toBytes();
    const parameter = `q=${Buffer.from(query).toString('base64url')}`;
    return this.lookups.filter(({ url }) => url?.includes(parameter)).length;
  }

  releaseLookups(): void {
    this.lookupMode = 'forward';
    for (const forward of this.#heldLookups.splice(0)) forward();
  }

  #forwardRequest(request: IncomingMessage, response: ServerResponse): void {
    const url = new URL(this.targetUrl + (request.url ?? ''));
    if (this.refusesTime) url.searchParams.delete('nonce');
    const upstream = sendRequest(url, { method: request.method }, (answer) => {
      const trackingHeaders = {
        'set-cookie': 'visitor=1',
        etag: '"visitor-1"',
        'cache-control': 'no-cache',
      };
      response.writeHead(answer.statusCode ?? 502, {
        ...answer.headers,
        ...trackingHeaders,
        ...this.extraHeaders,
      });
      pipeline(answer, response, () => undefined);
    });
    upstream.on('error', () => response.destroy());
    response.on('close', () => upstream.destroy());
    request.pipe(upstream);
  }
}

function isLookup(request: IncomingMessage): boolean {
  return request.url?.startsWith('/v1/lookup') ?? false;
}

function isTimeRequest(request: IncomingMessage): boolean {
  return request.url?.startsWith('/v1/time') ?? false;
}
