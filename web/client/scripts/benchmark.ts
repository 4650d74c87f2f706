/** Measures the library's waits against a local cluster with the reference faults and round trips. */
import assert from 'node:assert/strict';
import { parseArgs } from 'node:util';
import { FinchpostClient, MemoryStateStore } from '../src/index.js';
import { createNodeFetch } from '../src/node.js';
import { TestCluster } from '../test/support/test-cluster.js';
import { DelayedLinks } from './delayed-links.js';

const COMPANY_COUNT = 300;
const REVIEW_KEYS = Array.from({ length: 20 }, (_, index) => `review/${1000 + index}`);
const WARM_LOOKUP_COUNT = 10;
const LOOKUP_TIMEOUT_MS = 10_000;
const CLUSTER_OPTIONS =
  '--origins 5 --mirrors 80 --mirrors-per-process 40 --regions 8 --delays --reference-faults --tls';

interface Sample {
  readonly waitMs: number;
  readonly connectionCount: number;
  readonly usedOrigin: boolean;
}

const samplesByScenario = new Map<string, Sample[]>();

function createValue(company: string, key: string): string {
  return `${key} of ${company}. `.repeat(40);
}

/** Takes one new client through every scenario. */
async function measureClient(cluster: TestCluster, region: string, restartsAtLoss: boolean) {
  const links = new DelayedLinks(region);
  const config = {
    ...cluster.config,
    origins: await Promise.all(cluster.config.origins.map((node) => links.openProxy(node, false))),
    mirrors: await Promise.all(cluster.config.mirrors.map((node) => links.openProxy(node, true))),
  };
  const store = new MemoryStateStore();
  let fetch = createNodeFetch(config);
  const openClient = () =>
    FinchpostClient.open(config, { store, fetch: (url, init) => fetch(url, init) });
  let client = await openClient();

  async function restartClient() {
    await client.close();
    fetch = createNodeFetch(config);
    client = await openClient();
  }

  async function measureLookups(scenario: string, count = 1) {
    for (let index = 0; index < count; index++) {
      const company = `shop-${Math.floor(COMPANY_COUNT ** Math.random())}.example`;
      links.connectionCount = 0;
      const startedMs = performance.now();
      const answer = await client
        .lookupCompanies([company], { signal: AbortSignal.timeout(LOOKUP_TIMEOUT_MS) })
        .catch(() => undefined);
      const sample = {
        waitMs: answer ? performance.now() - startedMs : Infinity,
        connectionCount: links.connectionCount,
        usedOrigin: answer?.node.role === 'origin',
      };
      samplesByScenario.set(scenario, [...(samplesByScenario.get(scenario) ?? []), sample]);
      if (!answer) continue;
      assert.deepEqual(
        answer.companies[0]?.reviews.map(({ value }) => value),
        REVIEW_KEYS.map((key) => createValue(company, key)),
      );
    }
  }

  await measureLookups('new');
  await measureLookups('warm', WARM_LOOKUP_COUNT);
  fetch = createNodeFetch(config);
  await measureLookups('cold');
  await restartClient();
  await measureLookups('restarted');
  links.isRegionLost = true;
  if (restartsAtLoss) await restartClient();
  await measureLookups(restartsAtLoss ? 'region lost, restarted' : 'region lost, connected');
  await measureLookups('after failover');
  await client.close();
  links.close();
}

function summarizeSamples(samples: readonly Sample[]) {
  const waitsMs = samples
    .map(({ waitMs }) => Math.round(waitMs))
    .sort((left, right) => left - right);
  const getQuantile = (share: number) => waitsMs[Math.ceil(share * waitsMs.length) - 1];
  const connectionCount = samples.reduce((sum, sample) => sum + sample.connectionCount, 0);
  return {
    lookups: samples.length,
    p50_ms: getQuantile(0.5),
    p90_ms: getQuantile(0.9),
    p99_ms: getQuantile(0.99),
    connections_per_lookup: Number((connectionCount / samples.length).toFixed(2)),
    origin_answers: samples.filter(({ usedOrigin }) => usedOrigin).length,
  };
}

const { values } = parseArgs({ options: { clients: { type: 'string', default: '96' } } });
const records = Array.from(
  { length: COMPANY_COUNT },
  (_, index) => `shop-${index}.example`,
).flatMap((company) =>
  REVIEW_KEYS.map((key) => ({ company, key, value: createValue(company, key) })),
);
const cluster = await TestCluster.start(records, ...CLUSTER_OPTIONS.split(' '));
const regions = [...new Set(cluster.config.mirrors.map(({ region }) => region))];
for (let index = 0; index < Number(values.clients); index++) {
  const roundIndex = Math.floor(index / regions.length);
  await measureClient(cluster, regions[index % regions.length] as string, roundIndex % 2 === 1);
}
await cluster.stop();
console.table(
  Object.fromEntries(
    [...samplesByScenario].map(([name, samples]) => [name, summarizeSamples(samples)]),
  ),
);
