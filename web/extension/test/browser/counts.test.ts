/** The counts that decide how long a shopper waits, from `bench browser` on the emulated network. */
import assert from 'node:assert/strict';
import { it } from 'node:test';
import { FINCHPOST_COMMAND, runCommand } from '../../../client/test/support/test-cluster.js';

const MAX_COUNTS = {
  idle_round_trips: 1,
  new_connection_round_trips: 3,
  other_page_requests: 0,
  wrong_answers: 0,
  failed_lookups: 0,
};

it('the extension stays within its counts of round trips and requests', async () => {
  const options = '--json --mirrors=2 --samples=3 --scenarios=round-trips,reuse,other-pages';
  const output = await runCommand(FINCHPOST_COMMAND, ['bench', 'browser', ...options.split(' ')]);
  const figures = JSON.parse(output) as Record<string, number | null>;
  assert.equal(figures.lookups_for_20_pages, 1, 'the benchmark must observe the one lookup');
  for (const [key, maxCount] of Object.entries(MAX_COUNTS)) {
    assert.ok((figures[key] ?? Infinity) <= maxCount, `${key} exceeds ${maxCount}: ${output}`);
  }
});
