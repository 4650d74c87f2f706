/** The library against real nodes. The tests of each cluster run in order. */
import assert from 'node:assert/strict';
import { writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { after, before, describe, it } from 'node:test';
import { FinchpostClient, LookupError, MemoryStateStore } from '../../src/index.js';
import { createNodeFetch, openClient } from '../../src/node.js';
import { createTemporaryDirectory } from '../support/fixtures.js';
import { runCommand, TestCluster } from '../support/test-cluster.js';
import { waitUntil } from '../support/wait.js';

const FORGERIES = ['tamper', 'omit', 'forge-absence'];

function createReviews(company: string, count: number, repeatCount: number) {
  return Array.from({ length: count }, (_, index) => ({
    company,
    key: `review/${1000 + index}`,
    value: `Review ${index} ★ `.repeat(repeatCount),
  }));
}

const SCORES = Array.from({ length: 100 }, (_, index) => ({
  company: `shop-${index}.example`,
  key: 'score',
  value: String(index),
}));
const RECORDS = [
  ...SCORES,
  ...createReviews('shop-0.example', 75, 50),
  ...createReviews('shop-1.example', 8, 7000),
];

function openClusterClient({ directory }: TestCluster): Promise<FinchpostClient> {
  return openClient(join(directory, 'client.json'), join(directory, 'web-state.json'));
}

describe('a TLS cluster with forging mirrors', () => {
  let cluster: TestCluster;
  let client: FinchpostClient;

  before(async () => {
    const faulty = FORGERIES.map((behavior) => `${behavior}=1`).join(',');
    cluster = await TestCluster.start(
      RECORDS,
      '--origins',
      '1',
      '--mirrors',
      '4',
      '--faulty',
      faulty,
      '--tls',
    );
    client = await openClusterClient(cluster);
  });
  after(() => cluster.stop());

  it('returns every review once across pages that end by count or by size', async () => {
    for (const company of ['shop-0.example', 'shop-1.example']) {
      const actual = [];
      let cursor: Uint8Array | undefined;
      do {
        const [page] = (await client.lookupCompanies([company], { cursor })).companies;
        actual.push(...(page?.reviews ?? []).map((review) => ({ company, ...review })));
        cursor = page?.cursor;
      } while (cursor);
      assert.deepEqual(
        actual,
        RECORDS.filter((record) => record.company === company && record.key !== 'score'),
      );
    }
  });

  it('returns 128 scores and absences in one batch', async () => {
    const hosts = Array.from({ length: 128 }, (_, index) => `shop-${index}.example`);
    const { companies } = await client.lookupCompanies(hosts, { reviewLimit: 0 });
    assert.deepEqual(
      companies.map(({ score }) => score),
      hosts.map((_host, index) => SCORES[index]?.value ?? null),
    );
  });

  async function openWithOnlyMirror(behavior: string): Promise<FinchpostClient> {
    const mirrors = cluster.config.mirrors.filter(
      ({ id }) => id === cluster.getMirror(behavior).id,
    );
    const config = { ...cluster.config, origins: [], mirrors };
    return FinchpostClient.open(config, {
      store: new MemoryStateStore(),
      fetch: createNodeFetch(config),
    });
  }

  it('fails explicitly if only a forging mirror is known', async () => {
    const clients = await Promise.all(FORGERIES.map(openWithOnlyMirror));
    await Promise.all(
      clients.map((isolated) =>
        assert.rejects(
          isolated.lookupCompanies(['shop-0.example']),
          (error) => error instanceof LookupError && error.failures[0]?.reason === 'bad_proof',
        ),
      ),
    );
  });

  it('learns the other mirrors from the verified directory', async () => {
    const isolated = await openWithOnlyMirror('honest');
    await isolated.refreshDirectory();
    const getUrls = (nodes: readonly { url: string }[]) => nodes.map(({ url }) => url).sort();
    assert.deepEqual(getUrls(isolated.getStatus().mirrors), getUrls(cluster.config.mirrors));
  });

  it('shows a deletion, and stores a floor that includes it', async () => {
    const version = await cluster.writeTransaction({
      op: 'delete',
      company: 'shop-2.example',
      key: 'score',
    });
    await waitUntil(
      async () => (await client.lookupCompanies(['shop-2.example'])).companies[0]?.score === null,
    );
    assert.ok(((await openClusterClient(cluster)).getStatus().floorVersion ?? 0n) >= version);
  });

  it('works from the packed tarball in a project outside the checkout', async () => {
    const project = createTemporaryDirectory();
    const tarball = await runCommand(
      'npm',
      ['pack', '--silent', '--pack-destination', project],
      join(import.meta.dirname, '../..'),
    );
    await writeFile(join(project, 'package.json'), '{"type": "module"}');
    await runCommand('npm', ['install', '--prefer-offline', `./${tarball.trim()}`], project);
    await writeFile(
      join(project, 'main.js'),
      `import { MAX_ROOT_AGE_MS } from '@finchpost/client';
      import { openClient } from '@finchpost/client/node';
      const client = await openClient(process.argv[2], 'state.json');
      const { companies, ageMs, timeSource } = await client.lookupCompanies(['shop-7.example']);
      console.log(companies[0].score, timeSource, String(ageMs < MAX_ROOT_AGE_MS));
      await client.close();`,
    );
    assert.equal(
      await runCommand('node', ['main.js', join(cluster.directory, 'client.json')], project),
      '7 proof true\n',
    );
  });

  it('answers from the origin once every mirror is killed', async () => {
    await cluster.killNodes('mirror');
    const { node, companies } = await client.lookupCompanies(['shop-7.example']);
    assert.deepEqual([node.role, companies[0]?.score], ['origin', '7']);
  });
});

it('private lookups find the honest pair among real mirrors, and fail without one', async (context) => {
  const faulty = 'tamper=1,forge-absence=1';
  const cluster = await TestCluster.start(
    RECORDS,
    '--origins',
    '1',
    '--mirrors',
    '4',
    '--faulty',
    faulty,
    '--tls',
  );
  context.after(() => cluster.stop());
  const paths = new Set<string>();
  const fetchNode = createNodeFetch(cluster.config);
  const client = await FinchpostClient.open(cluster.config, {
    store: new MemoryStateStore(),
    privateLookups: true,
    fetch: (url, init) => {
      paths.add(new URL(url).pathname);
      return fetchNode(url, init);
    },
  });
  context.after(() => client.close().then(fetchNode.closeConnections));

  const hosts = SCORES.slice(0, 30).map(({ company }) => company);
  const answers = await Promise.all(hosts.map((host) => client.lookupCompanies([host])));
  assert.deepEqual(
    answers.map(({ companies }) => companies[0]?.score),
    SCORES.slice(0, 30).map(({ value }) => value),
  );
  assert.equal(answers[0]?.companies[0]?.reviews.length, 20);

  await cluster.killNodes('mirror');
  await assert.rejects(
    client.lookupCompanies(hosts, { reviewLimit: 0, signal: AbortSignal.timeout(3000) }),
  );
  assert.ok(!paths.has('/v1/lookup'));
});

it('a new client is answered by a mirror while the origin is down', async (context) => {
  const cluster = await TestCluster.start(SCORES, '--origins', '1', '--mirrors', '1');
  context.after(() => cluster.stop());
  await cluster.killNodes('origin');
  const { timeSource, companies } = await (
    await openClusterClient(cluster)
  ).lookupCompanies(['shop-7.example']);
  assert.deepEqual([timeSource, companies[0]?.score], ['device_clock', '7']);
});
