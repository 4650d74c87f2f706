import 'fake-indexeddb/auto';
import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { existsSync } from 'node:fs';
import { mkdir, readFile, utimes, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { it } from 'node:test';
import { setTimeout } from 'node:timers/promises';
import { IndexedDbStateStore, MemoryStateStore, WorkerStateStore } from '../src/index.js';
import { FileStateStore } from '../src/node.js';
import { FakeFleet } from './support/fake-fleet.js';
import { createTemporaryDirectory } from './support/fixtures.js';

for (const Store of [FileStateStore, IndexedDbStateStore, WorkerStateStore]) {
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

it('FileStateStore keeps an update made while another process was stopped before its write', async (context) => {
  const path = join(createTemporaryDirectory(), 'state.json');
  await new FileStateStore(path).updateValue('floor', () => '3');
  const script = `
    import { existsSync, writeSync } from 'node:fs';
    import { FileStateStore } from '${new URL('../src/node.ts', import.meta.url).href}';
    let stopCount = 0;
    await new FileStateStore(process.argv[1]).updateValue('floor', (floor) => {
      if (existsSync(process.argv[1] + '.lock') && stopCount++ === 0) {
        writeSync(1, 'stopping');
        process.kill(process.pid, 'SIGSTOP');
      }
      return String(Math.max(4, Number(floor)));
    });`;
  const child = spawn(
    process.execPath,
    ['--import', 'tsx', '--input-type=module', '--eval', script, path],
    { stdio: ['ignore', 'pipe', 'inherit'] },
  );
  context.after(() => child.kill('SIGKILL'));
  await once(child.stdout, 'data');
  await new FileStateStore(path).updateValue('floor', () => '10');
  child.kill('SIGCONT');
  const [exitCode] = (await once(child, 'exit')) as [number];
  assert.deepEqual([await new FileStateStore(path).readValue('floor'), exitCode], ['10', 0]);
});

for (const Store of [IndexedDbStateStore, WorkerStateStore]) {
  it(`${Store.name} updates with strict durability`, async (context) => {
    const { mock } = context.mock.method(IDBObjectStore.prototype, 'put');
    await new Store('durability').updateValue('key', () => 'value');
    const writes = mock.calls.filter((call) => call.arguments[1] === 'key');
    assert.deepEqual(
      writes.map(({ result }) => result?.transaction?.durability),
      ['strict'],
    );
  });
}

it('WorkerStateStore reads the data of an IndexedDbStateStore, and keeps it if an update fails', async () => {
  await new IndexedDbStateStore('upgrade').updateValue('floor', () => '3');
  const store = new WorkerStateStore('upgrade');
  await assert.rejects(
    store.updateValue('floor', () => assert.fail('invalid floor')),
    /invalid floor/,
  );
  assert.equal(await store.readValue('floor'), '3');
});

it('a client raises the floor only under the lock of its store', async () => {
  const store = new MemoryStateStore();
  const floors: (string | undefined)[] = [];
  const recordFloor = async () => void floors.push(await store.readValue('trust'));
  const acquireLock = () =>
    setTimeout(10)
      .then(recordFloor)
      .then(() => recordFloor);
  await new FakeFleet().lookupOnce({ store: Object.assign(store, { acquireLock }) });
  assert.deepEqual(floors, [undefined, (await store.readValue('trust')) ?? 'a floor']);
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

/** Returns a store whose module has its own state, as in another tab. */
async function openInTab(tabIndex: number, name: string): Promise<IndexedDbStateStore> {
  const tabModule = (await import(`../src/state/indexed-db-state-store.js?tab=${tabIndex}`)) as {
    IndexedDbStateStore: typeof IndexedDbStateStore;
  };
  assert.notEqual(tabModule.IndexedDbStateStore, IndexedDbStateStore);
  return new tabModule.IndexedDbStateStore(name);
}

it('IndexedDbStateStore loses no concurrent update from other tabs', async () => {
  const stores = await Promise.all([0, 1, 2, 3].map((tabIndex) => openInTab(tabIndex, 'tabs')));
  await Promise.all(
    [...stores, ...stores, ...stores].map((store) =>
      store.updateValue('count', (count) => String(Number(count ?? 0) + 1)),
    ),
  );
  assert.equal(await stores[0]?.readValue('count'), '12');
});

it('IndexedDbStateStore leaves no transaction open while its page can pause', async (context) => {
  const opened = context.mock.method(IDBDatabase.prototype, 'transaction').mock;
  const committed = context.mock.method(IDBTransaction.prototype, 'commit').mock;
  const openCounts = new Set<number>();
  await new IndexedDbStateStore('pause').updateValue('key', () => {
    openCounts.add(opened.callCount() - committed.callCount());
    return 'value';
  });
  assert.deepEqual([...openCounts], [0]);
});

it("IndexedDbStateStore takes over a paused tab's lock", { timeout: 30_000 }, async (context) => {
  // The lock's holder never releases it.
  const request = (_name: string, { steal, signal }: LockOptions, callback: () => Promise<void>) =>
    steal
      ? callback()
      : new Promise((_resolve, reject) => signal?.addEventListener('abort', reject));
  Object.defineProperty(globalThis, 'navigator', { value: { locks: { request } } });
  // The timer of AbortSignal.timeout does not keep Node running.
  const timer = setInterval(() => undefined, 1000);
  context.after(() => clearInterval(timer));
  assert.equal(typeof (await new IndexedDbStateStore('lock').acquireLock()), 'function');
});

it('FileStateStore takes over a lock from before the clock was set back', async () => {
  const path = join(createTemporaryDirectory(), 'state.json');
  const future = new Date(Date.now() + 3_600_000);
  await mkdir(`${path}.lock`);
  await utimes(`${path}.lock`, future, future);
  await new FileStateStore(path).updateValue('key', () => 'value');
  assert.equal(existsSync(`${path}.lock`), false);
});
