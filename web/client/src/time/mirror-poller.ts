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

/**
 * Collects the roots and `Date` headers of other operators' mirrors, so that the fallback does not
 * depend on the answering node alone. Concurrent answers share a poll.
 */
export class MirrorPoller {
  #lastPoll: (Poll & { readonly ended: Promise<void> }) | undefined;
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
   */
  async collectDates(
    source: NodeEntry,
    date: ServerDate | undefined,
    preferredUrls: ReadonlySet<string>,
  ): Promise<ServerDate[]> {
    const directory = this.resources.getDirectory();
    if (!this.#lastPoll || !this.#isRecent(this.#lastPoll, MAX_POLL_AGE_MS)) {
      const poll: Poll = { started: this.clock(), datesByOperator: new Map() };
      const mirrors = selectMirrors(directory, source, preferredUrls);
      this.#lastPoll = { ...poll, ended: this.#runPoll(poll, directory, mirrors) };
    }
    const { datesByOperator, ended } = this.#lastPoll;
    if (date) datesByOperator.set(directory.getOperator(source), date);
    await ended;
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

  /** Ends when a quorum has responded, every request has ended, or on timeout. Later responses still count. */
  async #runPoll(poll: Poll, directory: NodeDirectory, mirrors: NodeEntry[]): Promise<void> {
    const quorumSize = Math.min(MAX_QUORUM_SIZE, Math.floor(mirrors.length / 2) + 1);
    const askMirror = async (mirror: NodeEntry) => {
      const date = await this.#fetchDate(mirror).catch(() => undefined);
      if (date) poll.datesByOperator.set(directory.getOperator(mirror), date);
      return !!date;
    };
    const outcomes = mirrors.slice(0, FIRST_MIRROR_COUNT).map(askMirror);
    if (!(await awaitWithTimeout(awaitSuccess(outcomes, quorumSize), HEDGE_DELAY_MS))) {
      outcomes.push(...mirrors.slice(FIRST_MIRROR_COUNT).map(askMirror));
      await awaitWithTimeout(awaitSuccess(outcomes, quorumSize), POLL_TIMEOUT_MS - HEDGE_DELAY_MS);
    }
    this.#lastEndedPoll = poll;
  }

  async #fetchDate({ url }: NodeEntry): Promise<ServerDate | undefined> {
    const { fetch, closeSignal } = this.resources;
    const connection = new NodeConnection(fetch, url, POLL_TIMEOUT_MS, closeSignal);
    const sent = this.clock();
    const { body, dateMs } = await connection.fetchResponse('/v1/root', {}, MAX_NOTE_LENGTH);
    const received = this.clock();
    // The header counts even if the root is invalid or of another key epoch.
    await this.observeRoot(body).catch(() => undefined);
    return Number.isNaN(dateMs) ? undefined : { dateMs, sent, received };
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
