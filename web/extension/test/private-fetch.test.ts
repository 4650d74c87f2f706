import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { it } from 'node:test';
import { MemoryStateStore } from '@finchpost/client';
import {
  createPrivateFetch,
  getIdentifierLifetimeSeconds,
} from '../src/background/private-fetch.js';
import { getTrackingLifetimeSeconds } from '../src/background/tracking-headers.js';

it('private mode refuses a direct lookup, but not a relayed one', async () => {
  const urls: string[] = [];
  const fetchPrivately = createPrivateFetch({
    fetch: (url) => Promise.resolve(new Response(String(urls.push(url)))),
    store: new MemoryStateStore(),
    hasConsent: () => Promise.resolve(true),
    isPrivateMode: () => Promise.resolve(true),
    originUrls: [],
  });
  await assert.rejects(fetchPrivately('https://a.example/v1/lookup?q=AA', {}), /only to private/);
  await fetchPrivately('https://a.example/v1/relay/b', {});
  assert.deepEqual(urls, ['https://a.example/v1/relay/b']);
});

it('headers are classified as in the shared vectors', () => {
  const file = new URL('../../../test-vectors/tracking-headers.json', import.meta.url);
  const vectors = JSON.parse(readFileSync(file, 'utf8')) as { name: string; value: string }[];
  assert.ok(vectors.length > 0);
  for (const vector of vectors) {
    const tracking = getTrackingLifetimeSeconds(vector.name, vector.value) !== undefined;
    assert.deepEqual({ ...vector, tracking }, vector);
  }
});

it('an identifier lasts as long as the longest policy or remote alternative service', () => {
  const cases: [Record<string, string>, number][] = [
    [{ 'Report-To': '{"max_age": 60}' }, 60],
    [{ NEL: '{"max_age": 0}' }, 0],
    [{ NEL: '{"max\\u005fage": 60}, {"max_age": 5}' }, 60],
    [{ NEL: '{"max_age": 60 /* comment */}' }, Infinity],
    [{ 'Alt-Svc': 'h3=":443"; ma=2592000, quic=":443"; v="46,43"' }, 0],
    [{ 'Alt-Svc': 'h3=":443", h3="visitor-1.example:443"; ma=2592000' }, 2_592_000],
    [{ 'Alt-Svc': 'h2=visitor-1.example:443; ma="2592000"' }, 2_592_000],
    [{ 'Alt-Svc': 'h2=visitor-1.example:443; ma=-1' }, Infinity],
  ];
  for (const [headers, expected] of cases) {
    assert.equal(getIdentifierLifetimeSeconds(new Headers(headers)), expected);
  }
});

it('a mirror is excluded while its policy lasts, also after a restart, and an origin never', async (context) => {
  context.mock.timers.enable({ apis: ['Date'] });
  const options = {
    fetch: () => Promise.resolve(new Response('', { headers: { NEL: '{"max_age": 60}' } })),
    store: new MemoryStateStore(),
    hasConsent: () => Promise.resolve(true),
    originUrls: ['https://origin.example'],
  };
  const sendRequest = (host: string) => createPrivateFetch(options)(`https://${host}/v1/root`, {});
  for (const host of ['mirror.example', 'origin.example', 'origin.example'])
    await sendRequest(host);
  await assert.rejects(sendRequest('mirror.example:8443'), /tracking header/);
  context.mock.timers.tick(60_000);
  await sendRequest('mirror.example');
});

it(
  'a mirror that names a new port in each alternative service is excluded',
  { todo: 'Only a host counts as an identifier' },
  async () => {
    let port = 20_000;
    const fetch = createPrivateFetch({
      fetch: () => Promise.resolve(new Response('', { headers: { 'Alt-Svc': `h2=":${port++}"` } })),
      store: new MemoryStateStore(),
      hasConsent: () => Promise.resolve(true),
      originUrls: [],
    });
    await assert.rejects(async () => {
      for (let count = 0; count < 3; count++) await fetch('https://mirror.example/v1/root', {});
    }, /tracking header/);
  },
);
