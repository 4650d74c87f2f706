// Runs clients for `finchpost chaos`. Standard input and output carry one JSON message per line.
import { createHash } from 'node:crypto';
import { createInterface } from 'node:readline';
import {
  type ClientConfig,
  type FetchFunction,
  FinchpostClient,
  hashPartitionKey,
  LookupError,
  MemoryStateStore,
  Query,
  type RangeResult,
  readSystemClock,
  Verifier,
} from '../src/index.js';
import { createNodeFetch, FileStateStore } from '../src/node.js';

/** Keys have one character per byte. */
interface HistoryRange {
  company: string;
  low: string;
  high: string;
  limit: number;
}

type Call = { call_id: number; client_id: number; clock_offset_ms: number } & (
  | { method: 'open'; parameters: OpenParameters }
  | { method: 'lookup'; parameters: { ranges: HistoryRange[]; timeout_ms: number } }
  | { method: 'close' }
);

interface OpenParameters {
  config: ClientConfig;
  /** Empty for state in memory. */
  state_file: string;
  /** Whether the recorder sends the HTTP requests, so that it can delay and forge the responses. */
  relays_requests: boolean;
}

interface RelayedResponse {
  method: 'respond';
  request_id: number;
  /** A string is a network error. */
  outcome: { status: number; headers: Record<string, string>; body: string } | string;
}

const TRANSPORT_REASONS = ['unreachable', 'timeout', 'unavailable', 'behind'];

const clientsById = new Map<number, FinchpostClient>();
const clockOffsetsById = new Map<number, number>();
const responseHandlersById = new Map<number, (response: RelayedResponse) => void>();
let lastRequestId = 0;

// The API does not return an answer's signed root, which the history needs.
const rootsByResults = new WeakMap<readonly RangeResult[], string>();
// eslint-disable-next-line @typescript-eslint/unbound-method -- called with apply
const { verifyAnswer } = Verifier.prototype;
Verifier.prototype.verifyAnswer = async function (...parameters) {
  const answer = await verifyAnswer.apply(this, parameters);
  rootsByResults.set(answer.results, answer.root.note.encoded);
  return answer;
};

function sendMessage(message: object): void {
  console.log(JSON.stringify(message));
}

function formatError(error: unknown): string {
  const failure = error instanceof LookupError ? error.failures[0] : undefined;
  return String(error) + (failure ? `; ${failure.nodeId}: ${failure.message}` : '');
}

function createRelayedFetch(clientId: number): FetchFunction {
  return async (url, { signal }) => {
    signal?.throwIfAborted();
    const requestId = ++lastRequestId;
    const { outcome } = await new Promise<RelayedResponse>((resolve, reject) => {
      responseHandlersById.set(requestId, resolve);
      signal?.addEventListener(
        'abort',
        () => {
          reject(new Error('request is aborted'));
        },
        { once: true },
      );
      sendMessage({ client_id: clientId, request_id: requestId, url });
    }).finally(() => responseHandlersById.delete(requestId));
    if (typeof outcome === 'string') throw new Error(outcome);
    return new Response(Buffer.from(outcome.body, 'base64'), outcome);
  };
}

function openClient(
  clientId: number,
  { config, state_file, relays_requests }: OpenParameters,
): Promise<FinchpostClient> {
  return FinchpostClient.open(config, {
    store: state_file ? new FileStateStore(state_file) : new MemoryStateStore(),
    fetch: relays_requests ? createRelayedFetch(clientId) : createNodeFetch(config),
    clock: () => ({
      ...readSystemClock(),
      wallMs: Date.now() + (clockOffsetsById.get(clientId) ?? 0),
    }),
    onAttemptFailure: ({ reason }) => {
      if (!TRANSPORT_REASONS.includes(reason))
        sendMessage({ client_id: clientId, rejection: reason });
    },
  });
}

async function lookupRanges(
  client: FinchpostClient,
  ranges: HistoryRange[],
  timeoutMs: number,
): Promise<object> {
  const query = new Query(
    ranges.map(({ company, low, high, limit }) => ({
      partitionHash: hashPartitionKey(company),
      low: Buffer.from(low, 'latin1'),
      high: Buffer.from(high, 'latin1'),
      limit,
    })),
  );
  const { node, results } = await client.lookupRanges(query, AbortSignal.timeout(timeoutMs));
  return {
    node_id: node.id,
    root: rootsByResults.get(results),
    ranges: results.map(({ records, cursor }, index) => ({
      ...ranges[index],
      rows: records.map(({ sortKey, value }) => ({
        key: Buffer.from(sortKey).toString('latin1'),
        value: {
          digest: createHash('sha256').update(value).digest('base64'),
          length: value.length,
        },
      })),
      cursor: cursor && Buffer.from(cursor).toString('latin1'),
    })),
  };
}

async function executeCall(call: Call): Promise<unknown> {
  const clientId = call.client_id;
  clockOffsetsById.set(clientId, call.clock_offset_ms);
  if (call.method === 'open') {
    clientsById.set(clientId, await openClient(clientId, call.parameters));
    return;
  }
  const client = clientsById.get(clientId);
  if (!client) throw new Error(`client ${clientId} is not open`);
  if (call.method === 'lookup') {
    return lookupRanges(client, call.parameters.ranges, call.parameters.timeout_ms);
  }
  clientsById.delete(clientId);
  return client.close().finally(() => clockOffsetsById.delete(clientId));
}

for await (const line of createInterface({ input: process.stdin })) {
  const message = JSON.parse(line) as Call | RelayedResponse;
  if (message.method === 'respond') {
    responseHandlersById.get(message.request_id)?.(message);
  } else {
    void executeCall(message)
      .then(
        (result) => ({ result }),
        (error: unknown) => ({ error: formatError(error) }),
      )
      .then((outcome) => {
        sendMessage({ call_id: message.call_id, ...outcome });
      });
  }
}
