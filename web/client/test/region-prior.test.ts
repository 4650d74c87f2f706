import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { it } from 'node:test';
import { setTimeout } from 'node:timers/promises';
import { type ClientConfig, findRegionPrior, MemoryStateStore } from '../src/index.js';
import { BROWSER_PARAMETERS } from '../src/policy/policy-parameters.js';
import { TIME_ZONE_TABLE } from '../src/region/time-zones.js';
import { createAddress, FakeFleet } from './support/fake-fleet.js';
import { waitUntil } from './support/wait.js';

const readText = (path: string) =>
  readFileSync(new URL(`../../../${path}`, import.meta.url), 'utf8');

/** The client does not hedge, so a stall of the test's machine cannot change the winner. */
const parameters = { ...BROWSER_PARAMETERS, minHedgeMillis: 4000 };

function createFleet(): FakeFleet {
  const fleet = new FakeFleet();
  fleet.config = {
    ...fleet.config,
    format: 2,
    mirrors: ['asia', 'europe'].flatMap((region) =>
      [0, 1, 2].map((index) => createAddress(`${region}-${index}`, region)),
    ),
    regions: { asia: { latitude: 35, longitude: 139 }, europe: { latitude: 50, longitude: 8 } },
  };
  return fleet;
}

it('the prior is the nearest located region with a node', () => {
  const vectors = JSON.parse(readText('test-vectors/region-priors.json')) as {
    regions: ClientConfig['regions'];
    mirror_regions: string[];
    shield_regions: string[];
    priors_by_time_zone: Record<string, string | null>;
  };
  const config = {
    ...new FakeFleet().config,
    regions: vectors.regions,
    mirrors: vectors.mirror_regions.map((region) => createAddress(region, region)),
    shields: vectors.shield_regions.map((region) => createAddress(region, region)),
  };
  for (const [timeZone, expected] of Object.entries(vectors.priors_by_time_zone)) {
    assert.equal(findRegionPrior(config, timeZone) ?? null, expected, timeZone);
  }
});

it('both clients have the same table of time zones', () => {
  const text = readText('protocol/src/main/resources/com/finchpost/protocol/config/time-zones.txt');
  assert.equal(TIME_ZONE_TABLE, text.slice(text.indexOf('\n')));
});

it('a new client starts in the region of its time zone, unless one is configured', async () => {
  const fleet = createFleet();
  const lookupRegion = async (timeZone: string) =>
    (await fleet.lookupOnce({ parameters, readTimeZone: () => timeZone })).node.region;
  assert.equal(await lookupRegion('Asia/Seoul'), 'asia');
  assert.equal(await lookupRegion('Europe/Paris'), 'europe');
  fleet.config = { ...fleet.config, region: 'europe' };
  assert.equal(await lookupRegion('Asia/Seoul'), 'europe');
});

it('measurements correct a wrong time zone, which the next client does not read', async () => {
  const fleet = createFleet();
  fleet.intercept = ({ nodeId }) => (nodeId.startsWith('asia') ? setTimeout(200) : undefined);
  const options = { parameters, store: new MemoryStateStore() };
  const client = await fleet.openClient({ ...options, readTimeZone: () => 'Asia/Seoul' });
  const lookupRegion = async () => (await client.lookupCompanies(['shop.example'])).node.region;
  assert.equal(await lookupRegion(), 'asia');
  await waitUntil(async () => (await lookupRegion()) === 'europe');
  await client.close();

  const { node } = await fleet.lookupOnce({ ...options, readTimeZone: () => assert.fail() });
  assert.equal(node.region, 'europe');
});
