import assert from 'node:assert/strict';
import { it } from 'node:test';
import { CompactMirrors } from '../src/compact-config.js';
import { decodeCompactConfig, encodeCompactConfig, MemoryStateStore } from '../src/index.js';
import { createEntries, mergeByUrl, NodeDirectory } from '../src/policy/node-directory.js';
import { BROWSER_PARAMETERS } from '../src/policy/policy-parameters.js';
import { createAddress, createResponse, FakeFleet } from './support/fake-fleet.js';

const mirrors = ['asia', 'europe'].flatMap((region) =>
  [10, 1, 2, 3].map((weight) => ({ ...createAddress(`${region}-${weight}`, region), weight })),
);

function createFleet(): FakeFleet {
  const fleet = new FakeFleet();
  fleet.config = {
    ...fleet.config,
    format: 2,
    mirrors,
    shields: [{ ...createAddress('shield', 'asia'), weight: 0 }],
    regions: { asia: { latitude: 35, longitude: 139 }, europe: { latitude: 50, longitude: 8 } },
  };
  return fleet;
}

const convertConfig = ({ config }: FakeFleet) => decodeCompactConfig(encodeCompactConfig(config));

it('a compact configuration has the same members', () => {
  for (const fleet of [createFleet(), new FakeFleet(0)]) {
    const config = convertConfig(fleet);
    assert.deepEqual({ ...config }, { ...fleet.config, compactMirrors: config.compactMirrors });
  }
});

it('a directory with compact mirrors equals one with the decoded mirrors', () => {
  const listed = [
    ...createEntries('mirror', [createAddress('asia-1', 'africa'), createAddress('new', 'asia')]),
    ...createEntries('origin', [createAddress('europe-2')]),
  ];
  const expected = new NodeDirectory(mergeByUrl(createEntries('mirror', mirrors), listed));
  const actual = new NodeDirectory(listed, convertConfig(createFleet()).compactMirrors);
  const describeDirectory = (directory: NodeDirectory) => [
    new Set(directory.regions),
    directory.maxWeight,
    ['asia', 'europe', 'africa', 'mars'].map((region) => new Set(directory.getMirrorsIn(region))),
    [...mirrors, ...listed, { url: 'https://asia' }].map(({ url }) => directory.findNode(url)),
    directory.mirrors,
  ];
  assert.deepEqual(describeDirectory(actual), describeDirectory(expected));
});

it("a new and a restarted client decode no other region's mirrors", async (context) => {
  const { mock } = context.mock.method(CompactMirrors.prototype, 'decodeRegion');
  // Neither a hedge nor a probe of a distant region depends on the speed of the test's machine.
  const parameters = { ...BROWSER_PARAMETERS, minHedgeMillis: 4000, nearbyMillis: 4000 };
  const options = { store: new MemoryStateStore(), parameters, readTimeZone: () => 'Asia/Seoul' };
  const fleet = createFleet();
  for (let count = 0; count < 2; count++) {
    const client = await fleet.openValidatedClient(convertConfig(fleet), options);
    await client.lookupCompanies(['shop.example']).finally(() => client.close());
  }
  assert.deepEqual(new Set(mock.calls.map((call) => call.arguments[0])), new Set(['asia']));
});

it('a client with a compact configuration finds the only honest mirror, in another region', async () => {
  const fleet = createFleet();
  fleet.intercept = ({ nodeId }) =>
    nodeId === 'europe-1' ? undefined : createResponse(new Uint8Array(), 500);
  const client = await fleet.openValidatedClient(convertConfig(fleet), {
    readTimeZone: () => 'Asia/Seoul',
  });
  const { node } = await client.lookupCompanies(['shop.example']).finally(() => client.close());
  assert.equal(node.id, 'europe-1');
  assert.deepEqual(
    client.getStatus().mirrors.slice(0, mirrors.length),
    createEntries('mirror', mirrors),
  );
});
