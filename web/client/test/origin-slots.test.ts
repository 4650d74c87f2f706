import assert from 'node:assert/strict';
import { it } from 'node:test';
import { NodeDirectory, type NodeEntry } from '../src/policy/node-directory.js';
import type { PolicyEvent } from '../src/policy/policy-event.js';
import { DEFAULT_PARAMETERS } from '../src/policy/policy-parameters.js';
import { SelectionPolicy } from '../src/policy/selection-policy.js';
import { createAddress } from './support/fake-fleet.js';

it('8 of the 64 slots of an origin node are reserved for repeated attempts', () => {
  const node: NodeEntry = { ...createAddress('origin'), role: 'origin', status: 'online' };
  const directory = new NodeDirectory([node]);
  const policy = new SelectionPolicy(DEFAULT_PARAMETERS, directory, undefined, undefined, 1, 0);
  const countAttempts = (events: PolicyEvent[], nowMillis: number) =>
    events
      .flatMap((event) => policy.handleEvent(event, nowMillis))
      .filter(({ type }) => type === 'StartAttempt').length;
  const searchIds = Array.from({ length: 120 }, (_, index) => index);
  const [failedIds, newIds] = [searchIds.slice(0, 20), searchIds.slice(20)];
  const failure = { kind: 'unreachable', retryAfterMillis: 0 } as const;
  assert.equal(
    countAttempts(
      failedIds.map((searchId) => ({ type: 'LookupStarted', searchId })),
      0,
    ),
    20,
  );
  assert.equal(
    countAttempts(
      failedIds.map((searchId) => ({ type: 'Failed', searchId, node, failure })),
      0,
    ),
    0,
  );

  // The node's backoff has ended, and new lookups precede the timers of the failed ones.
  const firstAttemptCount = countAttempts(
    newIds.map((searchId) => ({ type: 'LookupStarted', searchId })),
    4000,
  );
  const repeatedAttemptCount = countAttempts(
    failedIds.map((searchId) => ({ type: 'TimerFired', searchId })),
    4000,
  );

  assert.equal(repeatedAttemptCount, 8);
  assert.equal(firstAttemptCount, 56);
});
