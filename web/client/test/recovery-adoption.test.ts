import assert from 'node:assert/strict';
import { EventEmitter, once } from 'node:events';
import { describe, it } from 'node:test';
import { MemoryStateStore } from '../src/index.js';
import { parseSignedRoot } from '../src/protocol/signed-root.js';
import { parseTrustRoot } from '../src/protocol/trust-root.js';
import type { ValueUpdate } from '../src/state/state-store.js';
import { encodeStoredTrust } from '../src/state/stored-trust.js';
import { TrustStore } from '../src/state/trust-store.js';
import { FakeFleet } from './support/fake-fleet.js';
import { createTrustRoot, createVersion } from './support/test-network.js';
import { waitUntil } from './support/wait.js';

const SHOP = ['shop.example'];
const FIRST_ROOT = parseTrustRoot(createTrustRoot());

function createGate() {
  const emitter = new EventEmitter();
  return { opened: once(emitter, 'open').then(() => undefined), open: () => emitter.emit('open') };
}

class InterceptedStore extends MemoryStateStore {
  beforeTrustUpdate: () => unknown = () => undefined;

  override async updateValue(key: string, update: ValueUpdate): Promise<void> {
    if (key === 'trust') await this.beforeTrustUpdate();
    return super.updateValue(key, update);
  }

  /** Stores a floor of key epoch 1, as another process does. */
  writeFloor(version: number): Promise<void> {
    const floor = parseSignedRoot(createVersion({ version }).note);
    return super.updateValue('trust', () =>
      encodeStoredTrust({ trustRoot: FIRST_ROOT, floor, recoveryEpoch: 0n }),
    );
  }
}

for (const [kind, expectedFloor] of [
  ['recovery', undefined],
  ['rotation', 101n],
] as const) {
  it(`a ${kind} is stored in one update while another process raises the floor`, async () => {
    const store = new InterceptedStore();
    await store.writeFloor(100);
    const trustStore = await TrustStore.open(store, FIRST_ROOT);
    let updateCount = 0;
    store.beforeTrustUpdate = () => ++updateCount < 20 && store.writeFloor(100 + updateCount);
    await trustStore.adoptChain([parseTrustRoot(createTrustRoot({ epoch: 2, kind }))]);
    assert.equal(updateCount, 1);
    for (const { verifier } of [trustStore, await TrustStore.open(store, FIRST_ROOT)]) {
      assert.equal(verifier.trustRoot.keyEpoch, 2n);
      assert.equal(verifier.floor?.version, expectedFloor);
    }
  });
}

describe('a recovery that is verified but not stored', { concurrency: true }, () => {
  /** The mirror has the stolen key. The origin's root is delayed until `rootGate` opens. */
  async function openDeceivedClient() {
    const [fleet, forged] = [new FakeFleet(1), new FakeFleet()];
    forged.current = createVersion({ version: 1000 });
    fleet.trustRoots.push(createTrustRoot({ epoch: 2, kind: 'recovery' }));
    fleet.current = createVersion({ epoch: 2 });
    const rootGate = createGate();
    fleet.intercept = (request) => {
      if (request.nodeId !== 'origin') return forged.serveHonestly(request);
      return request.path === '/v1/root' ? rootGate.opened : undefined;
    };
    const store = new InterceptedStore();
    const client = await fleet.openClient({ store });
    const forgedAnswer = await client.lookupCompanies(SHOP);
    assert.equal(forgedAnswer.keyEpoch, 1n);
    return { fleet, store, client, rootGate, forgedAnswer };
  }

  it('rejects the stolen key after a failed write, and is stored by the next lookup', async (context) => {
    const { fleet, store, client, rootGate, forgedAnswer } = await openDeceivedClient();
    context.after(() => client.close());
    let updateCount = 0;
    store.beforeTrustUpdate = () => {
      if (++updateCount === 1) throw new Error('disk is full');
    };
    rootGate.open();
    await waitUntil(() => updateCount > 0);
    assert.equal(await client.revalidateAnswer(forgedAnswer), undefined);
    assert.equal((await client.lookupCompanies(SHOP)).keyEpoch, 2n);
    assert.equal((await fleet.openClient({ store })).getStatus().keyEpoch, 2n);
  });

  it('rejects an answer of the stolen key whose write had already started', async (context) => {
    const { store, client, rootGate } = await openDeceivedClient();
    const adoptionGate = createGate();
    context.after(() => {
      adoptionGate.open();
      return client.close();
    });
    let updateCount = 0;
    store.beforeTrustUpdate = () => {
      if (++updateCount > 1) return updateCount === 2 && adoptionGate.opened;
      rootGate.open();
      return waitUntil(() => updateCount > 1);
    };
    // Below the 5 s for which a successful commit would retain the lock.
    const signal = AbortSignal.timeout(4500);
    assert.equal((await client.lookupCompanies(SHOP, { signal })).keyEpoch, 2n);
  });
});
