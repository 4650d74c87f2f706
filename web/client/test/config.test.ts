import assert from 'node:assert/strict';
import { it } from 'node:test';
import { parseClientConfig } from '../src/index.js';
import { createAddress, FakeFleet } from './support/fake-fleet.js';

it('a configuration omits a mirror whose host is invalid Punycode', async () => {
  const mirrors = [{ ...createAddress('a'), url: 'https://xn--a.example' }, createAddress('b')];
  const { config } = await parseClientConfig({ ...new FakeFleet().config, mirrors });
  assert.deepEqual(config.mirrors, [createAddress('b')]);
});

const shield = createAddress('shield');
const createFormat2 = (members: object) => ({ ...new FakeFleet().config, format: 2, ...members });

it('a configuration of format 2 lists shields and locates regions', async () => {
  const regions = { europe: { latitude: 50.1, longitude: 8.7 } };
  const json = createFormat2({ origins: [], mirrors: [], shields: [shield], regions });
  assert.deepEqual((await parseClientConfig(json)).config, json);
});

for (const [members, message] of [
  [{ format: 3 }, /config.format is 3, expected 1 or 2/],
  [{ format: 1, shields: [] }, /need format 2/],
  [{ format: 1, regions: {} }, /need format 2/],
  [{ shields: [{ ...shield, weight: -1 }] }, /config.shields\[0\].weight is -1/],
  [{ shields: [shield], mirrors: [shield] }, /listed in both/],
  [{ regions: { Europe: { latitude: 0, longitude: 0 } } }, /the key "Europe"/],
  [{ regions: { asia: { latitude: 91, longitude: 0 } } }, /asia.latitude is 91/],
  [{ regions: { asia: { latitude: 0 } } }, /asia.longitude is undefined/],
] as const) {
  it(`a configuration with ${JSON.stringify(members)} is refused`, () =>
    assert.rejects(parseClientConfig(createFormat2(members)), message));
}
