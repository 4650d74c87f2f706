import assert from 'node:assert/strict';
import { it } from 'node:test';
import { RetryPermits } from '../src/selection/retry-permits.js';

it('retry permits alternate between the newest and the longest waiting search', () => {
  const grantedIds: number[] = [];
  const permits = new RetryPermits((searchId) => grantedIds.push(searchId));
  for (let id = 0; id < 37; id++) assert.equal(permits.requestPermit(id), id < 32);
  permits.releasePermit(36);
  for (let id = 0; id < 5; id++) permits.releasePermit(id);
  assert.deepEqual(grantedIds, [35, 32, 34, 33]);
  assert.ok(permits.requestPermit(37));
});
