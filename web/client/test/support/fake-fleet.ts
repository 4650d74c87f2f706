import { decodeQuery } from '../../scripts/verdict.js';
import {
  type AttemptFailure,
  type ClientConfig,
  type ClientOptions,
  type CompanyAnswer,
  type FetchFunction,
  FinchpostClient,
  MemoryStateStore,
  type NodeAddress,
  parseClientConfig,
} from '../../src/index.js';
import {
  createTimeProof,
  createTrustRoot,
  createVersion,
  encodeTrustChain,
  getOnlineKey,
  type TestVersion,
} from './test-network.js';

export interface FakeRequest {
  readonly nodeId: string;
  readonly path: string;
  readonly parameters: URLSearchParams;
  readonly init: RequestInit;
}

export function createAddress(id: string, region = 'europe'): NodeAddress {
  return { id, url: `https://${id}.example`, region, weight: 1 };
}

export function createResponse(body: Uint8Array, status = 200): Response {
  return new Response(Uint8Array.from(body), { status });
}

/** In-memory nodes behind a `fetch` function. They are honest unless `intercept` responds. */
export class FakeFleet {
  config: ClientConfig;
  current = createVersion();
  readonly trustRoots = [createTrustRoot()];
  readonly requests: FakeRequest[] = [];
  readonly failures: AttemptFailure[] = [];
  /** Added to the nodes' time, to simulate time passing. */
  timeOffsetMs = 0;
  intercept: (request: FakeRequest) => Promise<Response | undefined> | Response | undefined = () =>
    undefined;

  constructor(mirrorCount = 3) {
    this.config = {
      format: 1,
      trust_root: createTrustRoot().toString(),
      verifier_key: getOnlineKey(1).verifierKey,
      origins: [createAddress('origin')],
      mirrors: Array.from({ length: mirrorCount }, (_, index) => createAddress(`mirror-${index}`)),
    };
  }

  async openClient(options: Partial<ClientOptions> = {}): Promise<FinchpostClient> {
    return this.openValidatedClient((await parseClientConfig(this.config)).config, options);
  }

  openValidatedClient(
    config: ClientConfig,
    options: Partial<ClientOptions>,
  ): Promise<FinchpostClient> {
    return FinchpostClient.openValidated(config, {
      store: new MemoryStateStore(),
      fetch: this.#fetch,
      onAttemptFailure: (failure) => this.failures.push(failure),
      ...options,
    });
  }

  /** Looks up `shop.example` with a new client, as a short-lived process does. */
  async lookupOnce(options: Partial<ClientOptions>): Promise<CompanyAnswer> {
    const client = await this.openClient(options);
    return client.lookupCompanies(['shop.example']).finally(() => client.close());
  }

  /** Makes every mirror serve the keys, the version and the time of `other`. */
  delegateMirrors(other: FakeFleet): void {
    this.intercept = (request) =>
      request.nodeId === 'origin' ? undefined : other.serveHonestly(request);
  }

  listRequests(path: string): FakeRequest[] {
    return this.requests.filter((request) => request.path === path);
  }

  /** Makes every mirror answer lookups from `version`, whatever the request's `min_version`. */
  freezeMirrors(version: TestVersion): void {
    this.intercept = ({ nodeId, path, parameters }) =>
      nodeId !== 'origin' && path === '/v1/lookup'
        ? createResponse(version.createAnswer(decodeQuery(getBytes(parameters, 'q'))))
        : undefined;
  }

  serveHonestly({ path, parameters }: FakeRequest): Response {
    const { current, trustRoots } = this;
    if (path.endsWith('root')) return createResponse(current.note);
    if (path === '/v1/trust')
      return createResponse(
        encodeTrustChain(trustRoots.slice(Number(parameters.get('after'))).slice(0, 32)),
      );
    if (path === '/v1/time') {
      return createResponse(
        createTimeProof(
          getBytes(parameters, 'nonce'),
          Date.now() + this.timeOffsetMs,
          trustRoots.length,
        ),
      );
    }
    if (Number(parameters.get('min_version')) > current.version)
      return createResponse(current.note, 409);
    return createResponse(
      current.createAnswer(
        decodeQuery(getBytes(parameters, 'q')),
        path === '/v1/lookup' ? 'data' : 'directory',
      ),
    );
  }

  readonly #fetch: FetchFunction = async (url, init) => {
    const { hostname, pathname, search } = new URL(url);
    const parameters = new URLSearchParams(typeof init.body === 'string' ? init.body : search);
    const request = { nodeId: hostname.replace('.example', ''), path: pathname, parameters, init };
    this.requests.push(request);
    const response = (await this.intercept(request)) ?? this.serveHonestly(request);
    if (!response.headers.has('Date')) {
      response.headers.set('Date', new Date(Date.now() + this.timeOffsetMs).toUTCString());
    }
    return response;
  };
}

function getBytes(parameters: URLSearchParams, name: string): Buffer {
  return Buffer.from(parameters.get(name) ?? '', 'base64url');
}
