/** The counts that decide how long a shopper waits, from `bench browser` on the emulated network. */
import assert from 'node:assert/strict';
import { it } from 'node:test';
import {
  FINCHPOST_COMMAND,
  runCommand,
  TestCluster,
} from '../../../client/test/support/test-cluster.js';
import { ExtensionSession } from '../support/extension-session.js';
import { SAMPLE_RECORDS } from '../support/sample-shops.js';

const EXPECTED_COUNTS = {
  idle_round_trips: 1,
  new_connection_round_trips: 3,
  other_page_requests: 0,
  wrong_answers: 0,
  page_failed_lookups: 0,
};
const SLOW_LINK_ROUND_TRIP_MS = 30 + 80;

/** Disables every timer that has a delay. One without a delay only yields to other tasks. */
const FROZEN_TIMERS = `{
  const startTimer = setTimeout;
  globalThis.setTimeout = (callback, delayMs) => (delayMs > 0 ? 0 : startTimer(callback));
  globalThis.setInterval = () => 0;
  AbortSignal.timeout = () => new AbortController().signal;
}`;

it('the extension stays within its counts of round trips and requests', async () => {
  const options = '--json --page-mirrors=2 --samples=3 --scenarios=round-trips,reuse,other-pages';
  const output = await runCommand(FINCHPOST_COMMAND, ['bench', 'browser', ...options.split(' ')]);
  const figures = JSON.parse(output) as Record<string, number | null>;
  assert.equal(figures.lookups_for_20_pages, 1, 'the benchmark must observe the one lookup');
  for (const [key, expectedCount] of Object.entries(EXPECTED_COUNTS)) {
    assert.equal(figures[key], expectedCount, `${key} is not ${expectedCount}: ${output}`);
  }
});

// The counts of round trips do not include local delays.
it('a first and a later lookup wait for no timer', async (context) => {
  const cluster = await TestCluster.start(SAMPLE_RECORDS, '--origins=1', '--mirrors=1');
  context.after(() => cluster.stop());
  const session = await ExtensionSession.start('chromium', cluster.config, {
    workerPrelude: FROZEN_TIMERS,
    contentPrelude: FROZEN_TIMERS,
  });
  context.after(() => session.close());
  await session.openVerifiedShop('alpine-outfitters');
  await session.openVerifiedShop('bargain-gadgets');
});

it('pooled browsers get checked answers over their own links', async () => {
  const options =
    '--json --scenarios=slow-link --browsers=2 --lookups=30 --warmup=0 --origins=1 --mirrors=2 --regions=1 --records=1000 --rate=2';
  const output = await runCommand(FINCHPOST_COMMAND, ['bench', 'browser', ...options.split(' ')]);
  const figures = JSON.parse(output) as Record<string, number | null>;
  assert.equal(figures.wrong_answers, 0);
  // Lower bounds, which a busy machine cannot break. The median is null if half of the lookups fail.
  assert.ok((figures.slow_link_p50_ms ?? 0) >= SLOW_LINK_ROUND_TRIP_MS, output);
  assert.ok((figures.slow_link_new_p50_ms ?? Infinity) >= 3 * SLOW_LINK_ROUND_TRIP_MS, output);
});
