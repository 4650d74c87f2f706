import assert from 'node:assert/strict';
import { it } from 'node:test';
import { parseClientConfig } from '../src/index.js';
import { createAddress, FakeFleet } from './support/fake-fleet.js';

it('a configuration omits a mirror whose host is invalid Punycode', async () => {
  const mirrors = [{ ...createAddress('a'), url: 'https://xn--a.example' }, createAddress('b')];
  const { config } = await parseClientConfig({ ...new FakeFleet().config, mirrors });
  assert.deepEqual(config.mirrors, [createAddress('b')]);
});
