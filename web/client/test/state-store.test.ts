import 'fake-indexeddb/auto';
import assert from 'node:assert/strict';
import { readFile, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { it } from 'node:test';
import { IndexedDbStateStore } from '../src/index.js';
import { FileStateStore } from '../src/node.js';
import { createTemporaryDirectory } from './support/fixtures.js';

for (const Store of [FileStateStore, IndexedDbStateStore]) {
  it(`${Store.name} loses no concurrent update from other instances`, async () => {
    const name = join(createTemporaryDirectory(), 'new', 'state.json');
    assert.equal(await new Store(name).readValue('count'), undefined);
    await Promise.all(
      Array.from({ length: 20 }, () =>
        new Store(name).updateValue('count', (count) => String(Number(count ?? 0) + 1)),
      ),
    );
    await new Store(name).updateValue('count', () => undefined);
    assert.equal(await new Store(name).readValue('count'), '20');
  });
}

it('FileStateStore applies the updates of one process in arrival order', async () => {
  const path = join(createTemporaryDirectory(), 'state.json');
  await Promise.all(
    Array.from({ length: 10 }, (_, index) =>
      new FileStateStore(path).updateValue('order', (order) => `${order ?? ''}${index}`),
    ),
  );
  assert.equal(await new FileStateStore(path).readValue('order'), '0123456789');
});

it('FileStateStore loses no update that only the file lock orders', async () => {
  const directory = createTemporaryDirectory();
  // Each spelling of the path has its own queue, as another process would.
  const stores = Array.from(
    { length: 20 },
    (_, index) => new FileStateStore(`${directory}/${'./'.repeat(index)}state.json`),
  );
  await Promise.all(
    stores.map((store) => store.updateValue('count', (count) => String(Number(count ?? 0) + 1))),
  );
  assert.equal(await stores[0]?.readValue('count'), '20');
});

it('IndexedDbStateStore updates with strict durability', async (context) => {
  const { mock } = context.mock.method(IDBDatabase.prototype, 'transaction');
  await new IndexedDbStateStore('durability').updateValue('key', () => 'value');
  assert.deepEqual(mock.calls.at(-1)?.arguments, ['state', 'readwrite', { durability: 'strict' }]);
});

it('FileStateStore leaves a file of another format unchanged', async () => {
  const path = join(createTemporaryDirectory(), 'state.json');
  await writeFile(path, '{"format":2}');
  await assert.rejects(
    new FileStateStore(path).updateValue('key', () => 'value'),
    /not a state file of format 1/,
  );
  assert.equal(await readFile(path, 'utf8'), '{"format":2}');
});
