import { type FetchFunction, NodeConnection } from '../network/node-connection.js';
import type { NodeDirectory, NodeEntry } from '../policy/node-directory.js';
import { MAX_NOTE_LENGTH } from '../protocol/signed-note.js';
import { MAX_ROOT_AGE_MS } from '../protocol/verifier.js';
import { awaitWithTimeout } from '../wait.js';
import { type ClockReading, type DeviceClock, getElapsedMs, haveClocksDiverged } from './clock.js';
import { awaitSuccess, shuffleNodes } from './origin-check.js';
import type { ServerDate } from './time-state.js';

/** The slew allowance of a header is 3.3 s at this age. */
const MAX_POLL_AGE_MS = 30_000;
const FIRST_MIRROR_COUNT = 4;
const MAX_MIRROR_COUNT = 12;
const MAX_QUORUM_SIZE = 3;
const HEDGE_DELAY_MS = 1000;
const POLL_TIMEOUT_MS = 5000;

export interface PollResources {
  readonly getDirectory: () => NodeDirectory;
  readonly fetch: FetchFunction;
  readonly closeSignal: AbortSignal;
}

interface Poll {
  readonly started: ClockReading;
  readonly datesByOperator: Map<string, ServerDate>;
}

interface PollProgress {
  /** Resolves when a quorum has responded, or with `drained`. Later responses still count. */
  readonly ended: Promise<void>;
  /** Resolves when no request is pending, or on timeout. */
  readonly drained: Promise<unknown>;
}

/**
 * Collects the roots and `Date` headers of other operators' mirrors, so that the fallback does not
 * depend on the answering node alone. Concurrent answers share a poll.
 */
export class MirrorPoller {
  #lastPoll: (Poll & PollProgress) | undefined;
  #lastEndedPoll: Poll | undefined;

  /** @param observeRoot receives each polled root, unverified */
  constructor(
    private readonly clock: DeviceClock,
    private readonly resources: PollResources,
    private readonly observeRoot: (body: Uint8Array) => Promise<void>,
  ) {}

  /**
   * Returns one recent header per operator, among them `date` for the operator of `source`.
   *
   * @param preferredUrls the nodes to ask first, because they may still be connected
   * @param isTied whether the quorum's headers decide nothing, so that the pending responses are awaited too
   */
  async collectDates(
    source: NodeEntry,
    date: ServerDate | undefined,
    preferredUrls: ReadonlySet<string>,
    isTied: (dates: readonly ServerDate[]) => boolean,
  ): Promise<ServerDate[]> {
    const directory = this.resources.getDirectory();
    if (!this.#lastPoll || !this.#isRecent(this.#lastPoll, MAX_POLL_AGE_MS)) {
      const poll: Poll = { started: this.clock(), datesByOperator: new Map() };
      const mirrors = selectMirrors(directory, source, preferredUrls);
      this.#lastPoll = { ...poll, ...this.#startPoll(poll, directory, mirrors) };
    }
    const { datesByOperator, ended, drained } = this.#lastPoll;
    if (date) datesByOperator.set(directory.getOperator(source), date);
    await ended;
    if (isTied([...datesByOperator.values()])) await drained;
    return [...datesByOperator.values()];
  }

  /** Returns the headers of the last poll, or undefined if it is too old for any answer that it covered. */
  findDates(): ServerDate[] | undefined {
    const poll = this.#lastEndedPoll;
    return poll && this.#isRecent(poll, MAX_ROOT_AGE_MS)
      ? [...poll.datesByOperator.values()]
      : undefined;
  }

  #isRecent({ started }: Poll, maxAgeMs: number): boolean {
    const now = this.clock();
    return !haveClocksDiverged(started, now) && getElapsedMs(started, now) <= maxAgeMs;
  }

  #startPoll(poll: Poll, directory: NodeDirectory, mirrors: NodeEntry[]): PollProgress {
    const quorumSize = Math.min(MAX_QUORUM_SIZE, Math.floor(mirrors.length / 2) + 1);
    const askMirror = async (mirror: NodeEntry) => {
      const date = await this.#fetchDate(mirror);
      if (date) poll.datesByOperator.set(directory.getOperator(mirror), date);
      return !!date;
    };
    const outcomes = mirrors.slice(0, FIRST_MIRROR_COUNT).map(askMirror);
    const awaitQuorum = async () => {
      if (!(await awaitWithTimeout(awaitSuccess(outcomes, quorumSize), HEDGE_DELAY_MS))) {
        outcomes.push(...mirrors.slice(FIRST_MIRROR_COUNT).map(askMirror));
        await awaitWithTimeout(
          awaitSuccess(outcomes, quorumSize),
          POLL_TIMEOUT_MS - HEDGE_DELAY_MS,
        );
      }
      this.#lastEndedPoll = poll;
    };
    const ended = awaitQuorum();
    const responses = ended.then(() => Promise.all(outcomes));
    return { ended, drained: awaitWithTimeout(responses, POLL_TIMEOUT_MS) };
  }

  async #fetchDate({ url }: NodeEntry): Promise<ServerDate | undefined> {
    const { fetch, closeSignal } = this.resources;
    const sent = this.clock();
    let date: ServerDate | undefined;
    const fetchAndRecordDate: FetchFunction = async (requestUrl, init) => {
      const response = await fetch(requestUrl, init);
      const dateMs = Date.parse(response.headers.get('Date') ?? '');
      if (!Number.isNaN(dateMs)) date = { dateMs, sent, received: this.clock() };
      return response;
    };
    // The header counts even if the root is missing, invalid or of another key epoch.
    await new NodeConnection(fetchAndRecordDate, url, POLL_TIMEOUT_MS, closeSignal)
      .fetchBody('/v1/root', {}, MAX_NOTE_LENGTH)
      .then(this.observeRoot)
      .catch(() => undefined);
    return date;
  }
}

function selectMirrors(
  directory: NodeDirectory,
  source: NodeEntry,
  preferredUrls: ReadonlySet<string>,
): NodeEntry[] {
  const operators = new Set([directory.getOperator(source)]);
  return shuffleNodes(directory.mirrors.filter((mirror) => !directory.isInactive(mirror)))
    .sort((left, right) => +preferredUrls.has(right.url) - +preferredUrls.has(left.url))
    .filter((mirror) => {
      const operator = directory.getOperator(mirror);
      return !operators.has(operator) && operators.add(operator);
    })
    .slice(0, MAX_MIRROR_COUNT);
}
