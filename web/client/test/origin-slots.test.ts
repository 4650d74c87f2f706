import assert from 'node:assert/strict';
import { it } from 'node:test';
import { NodeDirectory, type NodeEntry } from '../src/policy/node-directory.js';
import type { PolicyAction } from '../src/policy/policy-action.js';
import type { PolicyEvent } from '../src/policy/policy-event.js';
import { DEFAULT_PARAMETERS } from '../src/policy/policy-parameters.js';
import { Search } from '../src/policy/search.js';
import { SelectionPolicy } from '../src/policy/selection-policy.js';
import { createAddress } from './support/fake-fleet.js';

const ORIGIN: NodeEntry = { ...createAddress('origin'), role: 'origin', status: 'online' };
const MIRROR: NodeEntry = { ...createAddress('mirror'), role: 'mirror', status: 'online' };
const BUSY = { kind: 'busy', retryAfterMillis: 0 } as const;

/** Runs a policy in virtual time. The origin is silent, and the mirror refuses at once. */
class SilentOriginRun {
  readonly policy = new SelectionPolicy(
    DEFAULT_PARAMETERS,
    new NodeDirectory([ORIGIN, MIRROR]),
    undefined,
    undefined,
    undefined,
    1,
    0,
  );
  readonly timersById = new Map<number, number>();
  readonly failedIds = new Set<number>();
  readonly originAwaitingIds = new Set<number>();
  maxOriginAwaitingCount = 0;
  refusalCount = 0;
  currentSearchId = 0;
  nowMillis = 0;

  dispatchEvent(event: PolicyEvent & { searchId: number }): void {
    this.currentSearchId = event.searchId;
    const actions = this.policy.handleEvent(event, this.nowMillis);
    actions.forEach((action) => this.#recordAction(action));
    for (const action of actions) {
      if (action.type !== 'StartAttempt' || action.node !== MIRROR) continue;
      this.refusalCount++;
      this.dispatchEvent({
        type: 'Failed',
        searchId: action.searchId,
        node: MIRROR,
        failure: BUSY,
      });
    }
  }

  /** Starts 200 lookups, and then one more every 100 ms. */
  runLookups(durationMillis: number): void {
    let searchId = 0;
    while (searchId < 200) this.dispatchEvent({ type: 'LookupStarted', searchId: searchId++ });
    for (; this.nowMillis < durationMillis; this.nowMillis += 10) {
      // New lookups precede the timers of the older ones.
      if (this.nowMillis % 100 === 0)
        this.dispatchEvent({ type: 'LookupStarted', searchId: searchId++ });
      for (const [id, dueMillis] of [...this.timersById]) {
        if (dueMillis > this.nowMillis) continue;
        this.timersById.delete(id);
        this.dispatchEvent({ type: 'TimerFired', searchId: id });
      }
    }
  }

  #recordAction(action: PolicyAction): void {
    if (action.type === 'SetTimer') this.timersById.set(action.searchId, action.dueMillis);
    if (action.type === 'FailSearch') this.failedIds.add(action.searchId);
    if (action.type === 'StartProbe' || !('node' in action) || action.node !== ORIGIN) return;
    if (action.type === 'StartAttempt') this.originAwaitingIds.add(action.searchId);
    else this.originAwaitingIds.delete(action.searchId);
    this.maxOriginAwaitingCount = Math.max(
      this.maxOriginAwaitingCount,
      this.originAwaitingIds.size,
    );
  }
}

it('at most 32 lookups await a silent origin node, and new ones do not keep old ones from failing', () => {
  const run = new SilentOriginRun();
  run.runLookups(80_000);
  assert.equal(run.maxOriginAwaitingCount, 32);
  assert.equal([...run.failedIds].filter((searchId) => searchId < 200).length, 200);
});

it('an event of one search lists the attempts of no other, also after 400 refusals', (context) => {
  const run = new SilentOriginRun();
  const visits = { own: 0, other: 0 };
  context.mock.method(Search.prototype, 'listAttempts', function (this: Search) {
    visits[this.id === run.currentSearchId ? 'own' : 'other']++;
    return [...this.attemptsByUrl.values()];
  });
  run.runLookups(20_000);
  assert.ok(run.refusalCount >= 400, `${run.refusalCount} refusals`);
  assert.ok(visits.own > 0);
  assert.equal(visits.other, 0);
});
