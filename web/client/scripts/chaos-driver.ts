// Runs clients for `finchpost chaos`. Standard input and output carry one JSON message per line.
import { createHash } from 'node:crypto';
import { createInterface } from 'node:readline';
import {
  type BootClock,
  type ClientConfig,
  type DeviceClock,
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

interface ClockOffsets {
  clock_offset_ms: number;
  monotonic_offset_ms: number;
  has_boot_clock: boolean;
  boot_offset_ms: number;
}

type Call = { call_id: number; client_id: number } & ClockOffsets &
  (
    | { method: 'open'; parameters: OpenParameters }
    | { method: 'lookup'; parameters: { ranges: HistoryRange[]; timeout_ms: number } }
    | { method: 'close' }
  );

interface OpenParameters {
  config: ClientConfig;
  /** Empty for state in memory. */
  state_file: string;
  /** Clients of one state file and positive session share a session store, as an extension's workers do. */
  session: number;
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
const clockOffsetsById = new Map<number, ClockOffsets>();
const sessionsByStateFile = new Map<string, { session: number; store: MemoryStateStore }>();
const responseHandlersById = new Map<number, (response: RelayedResponse) => void>();
let lastRequestId = 0;
/** The call of one update's function that pauses, counted from 1. */
let pausingCallNumber: number | undefined;

/** Stops the process on request, between the read and the write of an update. */
class PausingStateStore extends FileStateStore {
  override updateValue(...[key, update]: Parameters<FileStateStore['updateValue']>): Promise<void> {
    let callCount = 0;
    return super.updateValue(key, (current) => {
      const value = update(current);
      if (value !== undefined && ++callCount === pausingCallNumber) {
        pausingCallNumber = undefined;
        process.kill(process.pid, 'SIGSTOP');
      }
      return value;
    });
  }
}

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

function getSessionStore(stateFile: string, session: number): MemoryStateStore {
  const previous = sessionsByStateFile.get(stateFile);
  const store = previous?.session === session ? previous.store : new MemoryStateStore();
  if (session > 0) sessionsByStateFile.set(stateFile, { session, store });
  return store;
}

/** The monotonic clock starts at 0, as in a new process or worker. */
function createClock(clientId: number, initialOffsets: ClockOffsets): DeviceClock {
  const startMs = performance.now() + initialOffsets.monotonic_offset_ms;
  return () => {
    const offsets = clockOffsetsById.get(clientId) ?? initialOffsets;
    return {
      ...readSystemClock(),
      wallMs: Date.now() + offsets.clock_offset_ms,
      monotonicMs: performance.now() + offsets.monotonic_offset_ms - startMs,
    };
  };
}

function createBootClock(clientId: number, initialOffsets: ClockOffsets): BootClock {
  return () => {
    const offsets = clockOffsetsById.get(clientId) ?? initialOffsets;
    if (!offsets.has_boot_clock) return undefined;
    return { bootId: 'simulated', uptimeMs: performance.now() + offsets.boot_offset_ms };
  };
}

function openClient(
  clientId: number,
  { config, state_file, session, relays_requests }: OpenParameters,
  offsets: ClockOffsets,
): Promise<FinchpostClient> {
  return FinchpostClient.open(config, {
    store: state_file ? new PausingStateStore(state_file) : new MemoryStateStore(),
    sessionStore: getSessionStore(state_file, session),
    fetch: relays_requests ? createRelayedFetch(clientId) : createNodeFetch(config),
    clock: createClock(clientId, offsets),
    bootClock: createBootClock(clientId, offsets),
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
  clockOffsetsById.set(clientId, call);
  if (call.method === 'open') {
    clientsById.set(clientId, await openClient(clientId, call.parameters, call));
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
  const message = JSON.parse(line) as Call | RelayedResponse | { method: 'pause'; count: number };
  if (message.method === 'respond') {
    responseHandlersById.get(message.request_id)?.(message);
  } else if (message.method === 'pause') {
    pausingCallNumber = message.count;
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
