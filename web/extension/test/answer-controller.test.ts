import assert from 'node:assert/strict';
import { afterEach, beforeEach, it, mock } from 'node:test';
import { setImmediate } from 'node:timers/promises';
import type {
  AnswerNotification,
  PageCursor,
  SiteAnswer,
  SiteFailure,
  WorkerNotification,
} from '../src/messages.js';
import { AnswerController, type ViewState } from '../src/ui/answer-controller.js';

const ANSWER: SiteAnswer = {
  kind: 'verified',
  company: 'shop.example',
  score: '5',
  reviews: [],
  nextPage: { company: 'shop.example', sortKey: [1] },
  keyEpoch: '1',
  version: '1',
  signedAt: -3000,
  ageMs: 3000,
};

class TestView {
  readonly document = Object.assign(new EventTarget(), { hidden: false });
  readonly requests: {
    page?: PageCursor;
    signal: AbortSignal;
    resolve: (response: SiteAnswer | SiteFailure) => void;
  }[] = [];
  readonly controller = new AnswerController(
    'shop.example',
    {
      renderState: (state) => (this.#state = state),
      isPaused: () => this.isPaused,
      showsOnlyScore: () => this.showsOnlyScore,
    },
    {
      requestLookup: (_host, page, _source, signal) =>
        new Promise((resolve) => this.requests.push({ page, signal, resolve })),
      requestRevalidation: ({ keyEpoch, version, host }) =>
        Promise.resolve(
          keyEpoch === this.workerKeyEpoch &&
            Number(version) >= (host ? this.domainVersion : this.floorVersion),
        ),
      addNotificationListener: (listener) => (this.#notificationListener = listener),
      isExtensionConnected: () => this.isConnected,
      startInterval: (callback, intervalMs) => setInterval(callback, intervalMs),
      clock: () => ({ wallMs: Date.now(), monotonicMs: Date.now() }),
      document: this.document,
    },
  );
  isPaused = false;
  showsOnlyScore = false;
  isConnected = true;
  floorVersion = 1;
  domainVersion = 1;
  workerKeyEpoch = '1';
  #notificationListener: ((notification: WorkerNotification) => void) | undefined;
  #state: ViewState | undefined;

  /** The version on screen, or else the kind of state. */
  readDisplay(): string | undefined {
    return this.#state?.kind === 'verified' ? this.#state.answer.version : this.#state?.kind;
  }

  setHidden(hidden: boolean): void {
    this.document.hidden = hidden;
    this.document.dispatchEvent(new Event('visibilitychange'));
  }

  notifyAnswer(changes: Partial<AnswerNotification>): void {
    this.#notificationListener?.({
      ...ANSWER,
      type: 'answer',
      viewId: 'other',
      candidateHosts: ['shop.example'],
      ...changes,
    });
  }

  adoptKeyEpoch(keyEpoch: string): void {
    this.workerKeyEpoch = keyEpoch;
    this.#notificationListener?.({ type: 'trust-change' });
  }

  async sendResponse(index: number, response: SiteAnswer | SiteFailure): Promise<void> {
    (this.requests[index] ?? assert.fail(`request ${index} was not sent`)).resolve(response);
    await setImmediate();
  }
}

async function showAnswer(): Promise<TestView> {
  const view = new TestView();
  view.controller.start();
  await view.sendResponse(0, ANSWER);
  return view;
}

/** A single long tick would show each timer the final time, as after a suspension. */
function advanceTime(durationMs: number): void {
  for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 1000) mock.timers.tick(1000);
}

beforeEach(() => mock.timers.enable({ apis: ['setInterval', 'Date'] }));
afterEach(() => mock.timers.reset());

it(
  'an answer whose refresh fails stays until just before it expires',
  { todo: 'a view cannot distinguish a correct clock from a slewed one' },
  async () => {
    const view = await showAnswer();
    advanceTime(290_000);
    await view.sendResponse(1, { kind: 'unavailable', cause: 'network' });
    assert.equal(view.readDisplay(), '1');
    advanceTime(6000);
    assert.equal(view.readDisplay(), 'unavailable');
  },
);

it('an answer whose refresh fails stays until just before it expires on a clock that is slewed by 10%', async () => {
  const view = await showAnswer();
  advanceTime(0.9 * 290_000);
  await view.sendResponse(1, { kind: 'unavailable', cause: 'network' });
  assert.equal(view.readDisplay(), '1');
  advanceTime(6000);
  assert.equal(view.readDisplay(), 'unavailable');
});

it('an answer is withdrawn before it expires on a clock that is ahead and slewed by 10%', async () => {
  mock.timers.setTime(3_600_000);
  const view = await showAnswer();
  advanceTime(0.9 * 290_000);
  await view.sendResponse(1, { kind: 'unavailable', cause: 'network' });
  assert.equal(view.readDisplay(), '1');
  advanceTime(6000);
  assert.equal(view.readDisplay(), 'unavailable');
});

it('a hidden tab withdraws its answer, and sends no request until it is visible', async () => {
  const view = await showAnswer();
  view.document.hidden = true;
  advanceTime(600_000);
  assert.deepEqual([view.readDisplay(), view.requests.length], ['loading', 1]);
  view.document.hidden = false;
  view.document.dispatchEvent(new Event('visibilitychange'));
  assert.equal(view.requests.length, 2);
});

it('an answer that expired on its way from the worker is not shown', async () => {
  const view = new TestView();
  view.controller.start();
  advanceTime(300_000);
  await view.sendResponse(0, ANSWER);
  assert.equal(view.readDisplay(), 'loading');
});

it('a failure is shown within 10 s after an answer has expired soon after its lookup', async () => {
  const view = new TestView();
  view.controller.start();
  await view.sendResponse(0, { ...ANSWER, signedAt: -297_500, ageMs: 297_500 });
  assert.equal(view.readDisplay(), '1');
  advanceTime(1000);
  assert.equal(view.readDisplay(), 'loading');
  advanceTime(10_000);
  assert.deepEqual([view.readDisplay(), view.requests.length], ['unavailable', 2]);
});

it('a long search is shown as failing, and its answer still counts', async () => {
  const view = new TestView();
  view.controller.start();
  advanceTime(10_000);
  assert.equal(view.readDisplay(), 'unavailable');
  await view.sendResponse(0, ANSWER);
  assert.deepEqual([view.readDisplay(), view.requests.length], ['1', 1]);
});

it('a paused view withdraws its answer without asking again', async () => {
  const view = await showAnswer();
  view.isPaused = true;
  advanceTime(600_000);
  assert.deepEqual([view.readDisplay(), view.requests.length], ['idle', 1]);
});

it('a late response does not replace a newer one', async () => {
  const view = await showAnswer();
  view.controller.showNextPage();
  view.controller.showNextPage();
  await view.sendResponse(2, { ...ANSWER, version: '3' });
  await view.sendResponse(1, { ...ANSWER, version: '2' });
  assert.equal(view.readDisplay(), '3');
});

it('an empty later page leads to the first page, not to "No reviews"', async () => {
  const view = await showAnswer();
  view.controller.showNextPage();
  await view.sendResponse(1, { ...ANSWER, score: null, version: '2', followsCursor: true });
  assert.equal(view.readDisplay(), '1');
  assert.deepEqual(
    view.requests.map(({ page }) => page),
    [undefined, ANSWER.nextPage, undefined],
  );
});

it('a request for another page is shown as failing within 10 s', async () => {
  const view = await showAnswer();
  view.controller.showNextPage();
  advanceTime(10_000);
  assert.equal(view.readDisplay(), 'unavailable');
});

for (const [floorVersion, expected] of [
  [1, ['1', 1]],
  [2, ['loading', 2]],
] as const) {
  it(`a tab that returns compares version 1 with floor ${floorVersion} before it shows it`, async () => {
    const view = await showAnswer();
    view.setHidden(true);
    view.floorVersion = floorVersion;
    view.setHidden(false);
    assert.equal(view.readDisplay(), 'loading');
    await setImmediate();
    assert.deepEqual([view.readDisplay(), view.requests.length], expected);
  });

  it(`an unobserved period compares version 1 with its domain's version ${floorVersion}`, async () => {
    const view = await showAnswer();
    view.floorVersion = 3;
    view.domainVersion = floorVersion;
    view.controller.recordUnobservedPeriod();
    assert.equal(view.readDisplay(), 'loading');
    await setImmediate();
    assert.deepEqual([view.readDisplay(), view.requests.length], expected);
  });

  it(`an unobserved period in a hidden tab compares version 1 with floor ${floorVersion}`, async () => {
    const view = await showAnswer();
    view.setHidden(true);
    view.floorVersion = floorVersion;
    view.document.hidden = false;
    view.controller.recordUnobservedPeriod();
    await setImmediate();
    assert.deepEqual([view.readDisplay(), view.requests.length], expected);
  });

  it(`a recorded interruption compares version 1 with floor ${floorVersion}`, async () => {
    const view = await showAnswer();
    view.floorVersion = floorVersion;
    view.controller.recordInterruption();
    assert.equal(view.readDisplay(), 'loading');
    await setImmediate();
    assert.deepEqual([view.readDisplay(), view.requests.length], expected);
  });
}

it('a recorded interruption causes no lookup in a paused view', async () => {
  const view = await showAnswer();
  view.isPaused = true;
  view.floorVersion = 2;
  view.controller.recordInterruption();
  await setImmediate();
  assert.deepEqual([view.readDisplay(), view.requests.length], ['idle', 1]);
});

it("another view's answer withdraws an older one of its company, or of an older key epoch", async () => {
  const cases: [Partial<AnswerNotification>, string][] = [
    [{}, '1'],
    [{ candidateHosts: ['other.example'], version: '2' }, '1'],
    [{ candidateHosts: ['hop.example'], version: '2' }, '1'],
    [{ candidateHosts: ['de.shop.example', 'shop.example'], version: '2' }, 'loading'],
    [{ version: '2' }, 'loading'],
    [{ candidateHosts: ['other.example'], keyEpoch: '2' }, 'loading'],
  ];
  for (const [changes, expected] of cases) {
    const view = await showAnswer();
    view.notifyAnswer(changes);
    assert.equal(view.readDisplay(), expected);
  }
});

it('a tab that returns withdraws its answer if the worker has adopted a key recovery', async () => {
  const view = await showAnswer();
  view.setHidden(true);
  view.workerKeyEpoch = '2';
  view.setHidden(false);
  await setImmediate();
  assert.equal(view.readDisplay(), 'loading');
});

it('a visible tab withdraws its answer as soon as the worker has adopted a key recovery', async () => {
  const view = await showAnswer();
  view.adoptKeyEpoch('2');
  assert.equal(view.readDisplay(), 'loading');
  await setImmediate();
  assert.deepEqual([view.readDisplay(), view.requests.length], ['loading', 2]);
});

it('an answer that the notification of a key recovery overtakes is not shown', async () => {
  const view = new TestView();
  view.controller.start();
  view.adoptKeyEpoch('2');
  await view.sendResponse(0, ANSWER);
  assert.deepEqual([view.readDisplay(), view.requests.length], ['loading', 2]);
});

for (const [change, applyChange] of [
  ['its tab is hidden', (view: TestView) => view.setHidden(true)],
  ['it is paused', (view: TestView) => (view.isPaused = true)],
  ['it returns to only the score', (view: TestView) => (view.showsOnlyScore = true)],
] as const) {
  it(`a view ends its search for a page when ${change}`, async () => {
    const view = await showAnswer();
    view.controller.showNextPage();
    applyChange(view);
    advanceTime(20_000);
    assert.deepEqual(
      view.requests.slice(1).map(({ signal }) => signal.aborted),
      [true],
    );
  });
}

it('a tab whose search was ended searches again when it returns', async () => {
  const view = new TestView();
  view.controller.start();
  view.setHidden(true);
  view.setHidden(false);
  await view.sendResponse(0, { kind: 'unavailable', cause: 'consent' });
  await view.sendResponse(1, ANSWER);
  assert.equal(view.readDisplay(), '1');
});

it('a view that shows only the score refreshes without its filter, until it shows reviews', async () => {
  const view = await showAnswer();
  view.controller.applyFilter({ rating: 1 });
  await view.sendResponse(1, { ...ANSWER, followsCursor: true });
  view.showsOnlyScore = true;
  advanceTime(250_000);
  await view.sendResponse(2, { ...ANSWER, isScoreOnly: true });
  view.showsOnlyScore = false;
  view.controller.updateView();
  assert.deepEqual(
    view.requests.map(({ page }) => page?.filter?.rating),
    [undefined, 1, undefined, 1],
  );
});

it('a view whose cursor the worker has dropped refreshes the first page', async () => {
  const view = await showAnswer();
  view.controller.showNextPage();
  await view.sendResponse(1, { ...ANSWER, company: 'other.example' });
  advanceTime(250_000);
  assert.deepEqual(
    view.requests.map(({ page }) => page),
    [undefined, ANSWER.nextPage, undefined],
  );
});

it('a view that an update has disconnected withdraws its answer', async () => {
  const view = await showAnswer();
  view.isConnected = false;
  advanceTime(1000);
  assert.equal(view.readDisplay(), 'unavailable');
});
