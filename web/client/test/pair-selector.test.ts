import assert from 'node:assert/strict';
import { describe, it } from 'node:test';
import { DeferralError } from '../src/errors.js';
import type { Gateway, RelayEntry } from '../src/oblivious/gateway-cache.js';
import { PairSelector } from '../src/oblivious/pair-selector.js';

const MIRRORS = [0, 1, 2].map((index): Gateway => ({
  id: `mirror-${index}`,
  url: `https://mirror-${index}.example`,
  region: 'europe',
  weight: 1,
  role: 'mirror',
  status: 'online',
  operator: `operator-${index}`,
  key: '',
}));

/** Records a refusal of the relay at `relayIndex` with its first permitted gateway, and returns that gateway's id. */
function failAttempt(
  pairs: PairSelector,
  relayIndex: number,
  nowMs: number,
  retryAfterMs = 0,
): string {
  const { url, operator } = MIRRORS[relayIndex] as Gateway;
  const gateways = MIRRORS.filter((mirror) => mirror.url !== url);
  const entry: RelayEntry = { relayUrl: url, operator, day: 0, keyEpoch: '0', gateways };
  const gateway = pairs.acquirePair(entry, ([first]) => first as Gateway, nowMs);
  pairs.recordFailure(entry, gateway, true, retryAfterMs);
  pairs.releasePair(entry, gateway, nowMs);
  return gateway.id;
}

describe('a pair selector', () => {
  it('keeps its roles during a backoff while a permitted pair is untried', () => {
    const pairs = new PairSelector();
    failAttempt(pairs, 0, 0);
    assert.throws(() => failAttempt(pairs, 1, 0), DeferralError);

    assert.throws(() => failAttempt(pairs, 1, 20_000), DeferralError);

    assert.equal(failAttempt(pairs, 0, 20_000), 'mirror-2');
    assert.equal(failAttempt(pairs, 1, 25_000), 'mirror-0');
  });

  for (const hasLongRetryAfter of [true, false]) {
    it(`keeps no role for the untried pair of an unavailable relay, hasLongRetryAfter=${hasLongRetryAfter}`, () => {
      const pairs = new PairSelector();
      failAttempt(pairs, 0, 0, hasLongRetryAfter ? 300_000 : 0);
      if (!hasLongRetryAfter) pairs.startDirectoryRead('https://mirror-0.example');
      assert.throws(() => failAttempt(pairs, 1, 0), DeferralError);

      assert.equal(failAttempt(pairs, 1, 5000), 'mirror-0');
    });
  }

  it('shares the repetitions among the relays of one failing gateway', () => {
    const pairs = new PairSelector();
    for (const relayIndex of [1, 2, 1]) assert.equal(failAttempt(pairs, relayIndex, 0), 'mirror-0');

    for (const relayIndex of [1, 2])
      assert.throws(() => failAttempt(pairs, relayIndex, 0), DeferralError);
  });
});
