import assert from 'node:assert/strict';
import { lstat, readFile, symlink, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { describe, it } from 'node:test';
import { MemoryStateStore } from '../src/index.js';
import { FileStateStore } from '../src/node.js';
import { createResponse, FakeFleet } from './support/fake-fleet.js';
import { createTemporaryDirectory } from './support/fixtures.js';
import {
  createTrustRoot,
  createVersion,
  getOnlineKey,
  OFFLINE_KEYS,
  TestKey,
} from './support/test-network.js';

const OTHER_KEYS = [new TestKey('other-a'), new TestKey('other-b')];

function createOtherRoot(epoch: number, cosigners: readonly TestKey[] = []): Buffer {
  return createTrustRoot({
    epoch,
    offlineKeys: OTHER_KEYS,
    signers: [...OTHER_KEYS, ...cosigners],
  });
}

/** Returns a fleet that serves `version` under the last of `trustRoots`. */
function createFleet(trustRoots: Buffer[], configuredEpoch: number, version = 100): FakeFleet {
  const fleet = new FakeFleet(1);
  fleet.trustRoots.splice(0, 1, ...trustRoots);
  fleet.current = createVersion({ version, epoch: trustRoots.length });
  fleet.config = {
    ...fleet.config,
    trust_root: String(trustRoots[configuredEpoch - 1]),
    verifier_key: getOnlineKey(configuredEpoch).verifierKey,
  };
  return fleet;
}

describe('the configured trust root', { concurrency: true }, () => {
  for (const epochs of [[1], [1, 2]]) {
    it(`refuses the state of another network with its id, in key epoch ${epochs.length}`, async () => {
      const store = new MemoryStateStore();
      const other = createFleet(
        epochs.map((epoch) => createOtherRoot(epoch)),
        1,
      );
      await other.lookupOnce({ store });
      const fleet = new FakeFleet(1);
      fleet.delegateMirrors(other);
      await assert.rejects(fleet.lookupOnce({ store, retryDurationMs: 5000 }), {
        name: 'StorageError',
        message: /another network/,
      });
    });
  }

  const replacingChain = [createTrustRoot(), createOtherRoot(2, OFFLINE_KEYS), createOtherRoot(3)];

  it('keeps the floor of a stored successor with other offline keys', async () => {
    const store = new MemoryStateStore();
    const fleet = createFleet(replacingChain, 1);
    await fleet.lookupOnce({ store });
    fleet.freezeMirrors(createVersion({ version: 99, epoch: 3 }));
    assert.equal((await fleet.lookupOnce({ store })).version, 100n);
  });

  for (const configuredEpoch of [2, 3]) {
    it(`of key epoch ${configuredEpoch} excludes a chain of retired offline keys`, async () => {
      const store = new MemoryStateStore();
      await new FakeFleet(1).lookupOnce({ store });
      const fleet = createFleet(replacingChain, configuredEpoch, 101);
      fleet.delegateMirrors(
        createFleet([createTrustRoot(), createTrustRoot({ epoch: 2 })], 1, 1000),
      );
      assert.equal((await fleet.lookupOnce({ store })).version, 101n);
      assert.equal((await fleet.lookupOnce({ store })).version, 101n);
    });
  }
});

it('a stored floor with a flipped bit is refused', async () => {
  const store = new MemoryStateStore();
  const fleet = createFleet([createTrustRoot()], 1, 32);
  await fleet.lookupOnce({ store });
  await store.updateValue('trust', (text) => text?.replace('1 32 ', '1 22 '));
  await assert.rejects(fleet.openClient({ store }), { name: 'StorageError' });
});

it('a state file with a flipped bit in any value is refused by name', async () => {
  const path = join(createTemporaryDirectory(), 'state.json');
  await new FileStateStore(path).updateValue('key', () => 'value 32');
  await writeFile(path, (await readFile(path, 'utf8')).replace('value 32', 'value 22'));
  await assert.rejects(new FileStateStore(path).readValue('key'), /state\.json is corrupt/);
});

for (const hasTarget of [true, false]) {
  it(`a symbolic link shares the floor of its ${hasTarget ? 'existing' : 'missing'} target`, async () => {
    const directory = createTemporaryDirectory();
    const [link, target] = [join(directory, 'link.json'), join(directory, 'volume/state.json')];
    await symlink('volume/state.json', link);
    const fleet = new FakeFleet(1);
    if (hasTarget) await fleet.lookupOnce({ store: new FileStateStore(target) });
    fleet.current = createVersion({ version: 101 });
    await fleet.lookupOnce({ store: new FileStateStore(link) });
    const client = await fleet.openClient({ store: new FileStateStore(target) });
    assert.equal(client.getStatus().floorVersion, 101n);
    assert.ok((await lstat(link)).isSymbolicLink());
  });
}

it('a signature line that a mirror appends is neither stored nor sent', async (context) => {
  const store = new MemoryStateStore();
  const fleet = new FakeFleet(1);
  const timestamp = Date.now();
  const signer = getOnlineKey(1);
  context.mock.method(signer, 'createSignatureLine', (text: string) =>
    [getOnlineKey(1), new TestKey('device-tag')]
      .map((key) => key.createSignatureLine(text))
      .join(''),
  );
  fleet.current = createVersion({ timestamp, signer });
  await fleet.lookupOnce({ store });
  assert.doesNotMatch((await store.readValue('trust')) ?? '', /device-tag/);
  fleet.intercept = ({ path, parameters }) =>
    path === '/v1/lookup' && !parameters.has('root')
      ? createResponse(createVersion({ version: 99 }).note, 409)
      : undefined;
  await fleet.lookupOnce({ store });
  const sentRoots = fleet.requests.flatMap(({ parameters }) => parameters.getAll('root'));
  assert.deepEqual(
    [...new Set(sentRoots)],
    [createVersion({ timestamp }).note.toString('base64url')],
  );
});
