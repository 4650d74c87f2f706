import { base64 } from '@scure/base';
import { utf8ToBytes } from './bytes.js';
import { hashWithPrefix, HashPrefix } from './hash.js';
import { createPrefixRange, hashPartitionKey, Query } from './query.js';
import { parseTrustRoot } from './trust-root.js';
import { Verifier } from './verifier.js';
import { warmUpZstdDecoder } from './zstd.js';

/** About twice the bytes of a full page, after which V8 has optimised SHA-256. */
const HASH_COUNT = 64;
const LENGTH_STEP = 32;
/** Together they have about as many nodes as the proof of a full page. */
const SAMPLE_COUNT = 8;

/** The first case of test-vectors/answers.json. Only the warm-up's own verifier trusts these keys. */
const SAMPLE_TRUST_ROOT =
  'finchpost trust 1\n' +
  'test\n' +
  '1 rotation 2\n' +
  'online-1+14c0da2b+Accp7Unxa5O9OXAGt7khbULG5xPv78q3dFTWdOdNrZs2\n' +
  'offline-a+a145e5ca+AZpbyDydLItfxSdfuXlQMDVWBnh/kqQrV77B9LFIGrZ+\n' +
  'offline-b+59e3a8dc+Abz0q+Tvfqak12yGZclIwxBZVHYiJTdFqpKrPZuRDCzP\n' +
  'offline-c+10aacaf6+AQfnNiTTa2QSxcb1x/OXkdalHF8IDxYLP6u/VaZINeHI\n' +
  '\n' +
  '\u2014 offline-a oUXlyr1CRt9K9Al7mxcvp1icwf6T1QwPTocLu0RyfHSOeur/Ysu8FLdgWkY2I0KFQ0AUHD2e/sxBnLgsqdmYtB6yxg4=\n' +
  '\u2014 offline-b WeOo3F1Lch8zr1dqZRkeq0Eyj9Vwq3ldSn9TsGTiJYtqmCyY4+Hs9EoGwyXnSIdIx02h9w5FdWGQtTR2L8gm1160uQU=\n';
const SAMPLE_ANSWER =
  'AQDwZmluY2hwb3N0IHJvb3QgMQp0ZXN0CjEgNDIgMTgwMDAwMDAwMDAwMCA0ClJHbmFZL2wxeGh4TGlCUFRNYmVkRUVK' +
  'QW1jZUJOWThYUkNYNURIblVCSVE9CkNFL3RDTGw0cjAxOUdXcDBScWhyV0FDZVkydGhIYkZpRWJaYW1xMy9LY1U9Cgri' +
  'gJQgb25saW5lLTEgRk1EYUsyUjNJZDhpRVFGY0ZVbXBNcHR5aWhBaFM5SW1jQVpJZXVRN1VpQ1BlVVJBclZDRW9sQWZ0' +
  'M3haUGx0aVBLRnFVd1hpR05EUDZZeFUzem9pSzZuZExnOD0KAN0BAQP/Bf+ESFI7lGCzVVnPpQOdAry88Th0liNt5Hot' +
  'r/1+81EFc2NvcmXzgNsx035iYB3x1fe1vWaKCDHKmrELoqMUNs+ohTvK7gEBAQQACHJldmlldy8xDFJldmlldyAxIOKY' +
  'hQEEAAhyZXZpZXcvMgxSZXZpZXcgMiDimIUEAAhyZXZpZXcvMwxSZXZpZXcgMyDimIUBBAAIcmV2aWV3LzQMUmV2aWV3' +
  'IDQg4piFBAAIcmV2aWV3LzUMUmV2aWV3IDUg4piFBAAFc2NvcmUOeyJyYXRpbmciOjQuNX2YGN6HoYVdX39u/cAh4K12' +
  'KUb0Nlm5ts1qyWUNk229ksP/GbAZPleHu98x8km086az1iF7hKzGQ9ZfmCEzb1FSKHZU52dK+wxhLca2QIhTdTF/yXsy' +
  'vexpDZ3gDj0a6mkz5f8heP4xXah//riuLeb/+GaA/GgWsoy7vTZDxwXK7g==';

let warmUp: Promise<void> | undefined;

/** Lets the engine compile the verifier's code, once for all clients, before the first answer arrives (journal/extension-lookup.md). */
export function warmUpVerifier(): Promise<void> {
  return (warmUp ??= verifySamples());
}

async function verifySamples(): Promise<void> {
  await warmUpZstdDecoder();
  const verifier = new Verifier(parseTrustRoot(utf8ToBytes(SAMPLE_TRUST_ROOT)));
  const partitionHash = hashPartitionKey('shop.example');
  const scoreKey = utf8ToBytes('score');
  const query = new Query([
    { partitionHash, low: scoreKey, high: scoreKey, limit: 1 },
    createPrefixRange(partitionHash, 'review/', 20),
  ]);
  for (let index = 0; index < SAMPLE_COUNT; index++) {
    await verifier.verifyAnswer(base64.decode(SAMPLE_ANSWER), query, 'data');
  }
  for (let index = 0; index < HASH_COUNT; index++) {
    hashWithPrefix(HashPrefix.leaf, new Uint8Array(index * LENGTH_STEP));
  }
}
