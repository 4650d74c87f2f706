/** The counts that decide how long a shopper waits, from `bench browser` on the emulated network. */
import assert from 'node:assert/strict';
import { it } from 'node:test';
import { FINCHPOST_COMMAND, runCommand } from '../../../client/test/support/test-cluster.js';

const EXPECTED_COUNTS = {
  idle_round_trips: 1,
  new_connection_round_trips: 3,
  other_page_requests: 0,
  wrong_answers: 0,
  page_failed_lookups: 0,
};
const SLOW_LINK_ROUND_TRIP_MS = 30 + 80;

it('the extension stays within its counts of round trips and requests', async () => {
  const options = '--json --page-mirrors=2 --samples=3 --scenarios=round-trips,reuse,other-pages';
  const output = await runCommand(FINCHPOST_COMMAND, ['bench', 'browser', ...options.split(' ')]);
  const figures = JSON.parse(output) as Record<string, number | null>;
  assert.equal(figures.lookups_for_20_pages, 1, 'the benchmark must observe the one lookup');
  for (const [key, expectedCount] of Object.entries(EXPECTED_COUNTS)) {
    assert.equal(figures[key], expectedCount, `${key} is not ${expectedCount}: ${output}`);
  }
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
