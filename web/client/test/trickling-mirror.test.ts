/** The `trickle` case of the extension's faults.test.ts in virtual time, which bounds its duration on any machine. */
import assert from 'node:assert/strict';
import { it } from 'node:test';
import { setImmediate } from 'node:timers/promises';
import { BROWSER_PARAMETERS } from '../src/policy/policy-parameters.js';
import { FakeFleet } from './support/fake-fleet.js';
import { freezeTime } from './support/frozen-time.js';

const SHOP = ['shop.example'];
const STEP_MS = 10;
const BYTE_INTERVAL_MS = 100;
/** The badge then reads "Cannot verify". */
const OVERDUE_MS = 8000;

function createTricklingResponse(): Response {
  return new Response(
    new ReadableStream<Uint8Array>({
      async pull(controller) {
        await new Promise((resolve) => setTimeout(resolve, BYTE_INTERVAL_MS));
        controller.enqueue(new Uint8Array(1));
      },
    }),
  );
}

it('a browser times out a trickling mirror and asks one that has refused it within 8 s', async (context) => {
  const start = freezeTime(context)();
  let elapsedMs = 0;
  const fleet = new FakeFleet(2);
  fleet.config = { ...fleet.config, region: 'europe', origins: [] };
  const client = await fleet.openClient({
    parameters: BROWSER_PARAMETERS,
    clock: () => ({ wallMs: start.wallMs + elapsedMs, monotonicMs: start.monotonicMs + elapsedMs }),
  });
  context.after(() => client.close());
  const tricklingId = (await client.lookupCompanies(SHOP)).node.id;
  const requests = { trickledCount: 0, servedCount: 0 };
  fleet.intercept = ({ nodeId, path }) => {
    if (path !== '/v1/lookup') return undefined;
    if (nodeId === tricklingId) {
      requests.trickledCount++;
      return createTricklingResponse();
    }
    if (!fleet.failures.some(({ reason }) => reason === 'timeout'))
      return new Response(null, { status: 503 });
    requests.servedCount++;
    return undefined;
  };

  const answer = client.lookupCompanies(SHOP);
  while (requests.trickledCount === 0) await setImmediate();
  // Time stops before the verification, which is the only step that needs another thread.
  while (requests.servedCount === 0) {
    assert.ok(elapsedMs < OVERDUE_MS, `no honest answer within ${OVERDUE_MS} ms`);
    elapsedMs += STEP_MS;
    context.mock.timers.tick(STEP_MS);
    await setImmediate();
  }

  assert.notEqual((await answer).node.id, tricklingId);
  context.diagnostic(`answered after ${elapsedMs} ms`);
});
