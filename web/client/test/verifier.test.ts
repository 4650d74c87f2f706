/** Mistakes that other verifiers of signed roots and Merkle proofs have shipped. */
import assert from 'node:assert/strict';
import { describe, it } from 'node:test';
import {
  createCompanyRanges,
  createPrefixRange,
  hashPartitionKey,
  Query,
  Verifier,
} from '../src/index.js';
import { parseSignedRoot } from '../src/protocol/signed-root.js';
import { decodeTrustChain, parseTrustRoot } from '../src/protocol/trust-root.js';
import { warmUpVerifier } from '../src/protocol/warm-up.js';
import { decompressFrame, loadZstdDecoder } from '../src/protocol/zstd.js';
import { encodeVarint, hashParts, joinParts, ReferenceTree } from './support/reference-tree.js';
import {
  createRecord,
  createTimeProof,
  createTrustRoot,
  createVersion,
  encodeTrustChain,
  getOnlineKey,
  matchRejection,
  OFFLINE_KEYS,
  SHOP_TREE,
  TestKey,
} from './support/test-network.js';

const NOW = 1_800_000_000_000;
const trustRoot = parseTrustRoot(createTrustRoot());
const verifier = new Verifier(trustRoot);
const pageQuery = new Query(createCompanyRanges('shop.example', 20));

async function acceptVersion(
  current: Verifier,
  options: Parameters<typeof createVersion>[0],
): Promise<Verifier> {
  const bytes = createVersion({ timestamp: NOW, ...options }).createAnswer(pageQuery);
  return current.acceptAnswer(await current.verifyAnswer(bytes, pageQuery, 'data'), () => NOW);
}

async function followChain(current: Verifier, ...roots: Buffer[]): Promise<Verifier> {
  return current.followTrustChain(
    decodeTrustChain(encodeTrustChain(roots)),
    current.trustRoot.keyEpoch + BigInt(roots.length),
  );
}

describe('a trust chain is rejected when', () => {
  const [firstKey] = OFFLINE_KEYS;
  const aliasKey = new TestKey('alias', firstKey.name);
  const newKeys = [new TestKey('new-a'), new TestKey('new-b')];
  const cases = {
    'one key signs twice towards a threshold of two': { signers: [firstKey, firstKey] },
    'one public key has two names': {
      offlineKeys: [firstKey, aliasKey],
      signers: [...OFFLINE_KEYS, aliasKey],
    },
    'the threshold is zero': { threshold: 0 },
    'the threshold is negative': { threshold: -1 },
    'the threshold exceeds the key count': { threshold: 4 },
    'an epoch is skipped': { epoch: 3 },
    'an epoch repeats': { epoch: 1 },
    'the network id changes': { networkId: 'other' },
    'only the new offline keys sign': { offlineKeys: newKeys, signers: newKeys },
    'only the old offline keys sign': { offlineKeys: newKeys },
    'online keys sign': { signers: [firstKey, getOnlineKey(1), getOnlineKey(2)] },
  };
  for (const [name, options] of Object.entries(cases)) {
    it(name, () =>
      assert.rejects(
        followChain(verifier, createTrustRoot({ epoch: 2, ...options })),
        matchRejection('bad_trust_chain'),
      ),
    );
  }

  it('its ends are valid and its middle is altered', async () => {
    const altered = Buffer.from(
      createTrustRoot({ epoch: 3 }).toString().replace('rotation', 'recovery'),
    );
    await assert.rejects(
      followChain(verifier, createTrustRoot({ epoch: 2 }), altered, createTrustRoot({ epoch: 4 })),
      matchRejection('bad_trust_chain'),
    );
  });
});

describe('acceptance', () => {
  it('allows an age of exactly -10 s to 300 s', async () => {
    await acceptVersion(verifier, { timestamp: NOW - 300_000 });
    await acceptVersion(verifier, { timestamp: NOW + 10_000 });
    await assert.rejects(
      acceptVersion(verifier, { timestamp: NOW - 300_001 }),
      matchRejection('stale'),
    );
    await assert.rejects(
      acceptVersion(verifier, { timestamp: NOW + 10_001 }),
      matchRejection('future'),
    );
  });

  it('keeps the floor of an expired root', async () => {
    const floor = parseSignedRoot(createVersion({ version: 101, timestamp: 1 }).note);
    await assert.rejects(
      acceptVersion(new Verifier(trustRoot, floor), {}),
      matchRejection('rollback'),
    );
  });

  it('keeps the floor across a rotation and voids it at a recovery', async () => {
    const raised = await acceptVersion(verifier, { version: 1_000_000 });
    const rotated = await followChain(raised, createTrustRoot({ epoch: 2 }));
    await assert.rejects(acceptVersion(rotated, { epoch: 2 }), matchRejection('rollback'));
    const recovered = await followChain(rotated, createTrustRoot({ epoch: 3, kind: 'recovery' }));
    assert.equal((await acceptVersion(recovered, { epoch: 3 })).floor?.version, 100n);
  });

  it('rejects an answer whose key was retired after its signature was checked', async () => {
    const answer = await verifier.verifyAnswer(
      createVersion({ timestamp: NOW }).createAnswer(pageQuery),
      pageQuery,
      'data',
    );
    const recovered = await followChain(verifier, createTrustRoot({ epoch: 2, kind: 'recovery' }));
    assert.throws(() => recovered.acceptAnswer(answer, () => NOW), matchRejection('old_epoch'));
  });

  it('rejects a root signed by an offline key', () =>
    assert.rejects(
      acceptVersion(verifier, { signer: OFFLINE_KEYS[0] }),
      matchRejection('bad_signature'),
    ));
});

describe('an answer is rejected when', () => {
  const { createAnswer, wrapProof } = createVersion();
  const assertRejected = (
    bytes: Uint8Array,
    reason: Parameters<typeof matchRejection>[0],
    query = pageQuery,
  ) => assert.rejects(verifier.verifyAnswer(bytes, query, 'data'), matchRejection(reason));

  const oneRecord = createVersion({
    data: new ReferenceTree([createRecord('shop.example', 'score', '5')], 0),
  });
  const wrapSection = (...parts: Parameters<typeof joinParts>) =>
    oneRecord.wrapProof(joinParts(0, encodeVarint(joinParts(...parts).length), ...parts));
  const scoreLeaf = joinParts(4, 0, 5, Buffer.from('score'), 1, Buffer.from('5'));

  it('any byte is corrupted, or it is truncated at any length', async () => {
    const answer = Uint8Array.from(createAnswer(pageQuery));
    for (const [index, byte] of answer.entries()) {
      await assertRejected(answer.with(index, byte ^ 1), /./);
      await assertRejected(answer.subarray(0, index), 'malformed');
    }
  });

  it('it validly proves another company', () =>
    assertRejected(
      createAnswer(new Query(createCompanyRanges('other.example', 20))),
      /bad_proof|malformed/,
    ));

  it('it proves an absence from the directory tree', () =>
    assertRejected(oneRecord.createAnswer(pageQuery, 'directory'), 'bad_proof'));

  it('it omits the first records of a range', () =>
    assertRejected(
      createAnswer(new Query(createCompanyRanges('shop.example', 20, Buffer.from('review/2')))),
      'bad_proof',
    ));

  it('it cites a pruned bucket as an absence', () =>
    assertRejected(
      wrapProof(SHOP_TREE.encodeProof(pageQuery.ranges, new Map()).bytes),
      'bad_proof',
    ));

  it('an unproven record follows the proof', async () => {
    await verifier.verifyAnswer(wrapSection(scoreLeaf), pageQuery, 'data');
    await assertRejected(wrapSection(scoreLeaf, scoreLeaf), 'malformed');
    await assertRejected(joinParts(wrapSection(scoreLeaf), scoreLeaf), 'malformed');
  });

  it('a byte moves from a key to its value, so that the key appears absent', () =>
    assertRejected(
      wrapSection(3, 0, 4, Buffer.from('scor'), hashParts(Buffer.from('e5'))),
      'bad_proof',
    ));

  it('its leaves repeat or descend', async () => {
    for (const secondLeaf of [scoreLeaf, joinParts(4, 0, 8, Buffer.from('review/1'), 0)]) {
      await assert.rejects(
        verifier.verifyAnswer(wrapSection(1, scoreLeaf, secondLeaf), pageQuery, 'data'),
        /do not ascend/,
      );
    }
  });

  it('it nests a million branches', () =>
    assertRejected(wrapSection(Buffer.alloc(1_000_000, 1)), 'malformed'));

  it('a section declares more than the size cap', () =>
    assert.rejects(
      verifier.verifyAnswer(
        oneRecord.wrapProof(joinParts(1, encodeVarint(2 ** 31 - 1), 1, 0)),
        pageQuery,
        'data',
      ),
      /sum of section lengths is 2147483647 bytes/,
    ));
});

describe('a zstd frame', async () => {
  await loadZstdDecoder();
  const createRleFrame = (declaredLength: number, actualLength: number) =>
    Buffer.of(
      0x28,
      0xb5,
      0x2f,
      0xfd,
      0x20,
      declaredLength,
      (actualLength << 3) | 0b011,
      actualLength >> 5,
      0,
      7,
    );

  it('decodes to its declared length', () => {
    assert.deepEqual(decompressFrame(createRleFrame(100, 100), 100), new Uint8Array(100).fill(7));
  });

  const cases = {
    'produces more than it declares': createRleFrame(100, 5000),
    'produces less than it declares': createRleFrame(100, 99),
    'declares another length than its section': createRleFrame(99, 99),
    'is followed by an empty frame': joinParts(createRleFrame(100, 100), createRleFrame(0, 0)),
    'is followed by a skippable frame': joinParts(
      createRleFrame(100, 100),
      0x50,
      0x2a,
      0x4d,
      0x18,
      0,
      0,
      0,
      0,
    ),
  };
  for (const [name, frame] of Object.entries(cases)) {
    it(`is rejected when it ${name}`, () =>
      assert.throws(() => decompressFrame(frame, 100), matchRejection('malformed')));
  }
});

it('the sample answer of the warm-up verifies', () => assert.doesNotReject(warmUpVerifier));

it('a time proof holds for its own nonce only', async () => {
  const nonce = hashParts(1);
  const proof = createTimeProof(nonce, NOW);
  assert.equal((await verifier.verifyTimeProof(proof, nonce)).timestamp, NOW);
  await assert.rejects(verifier.verifyTimeProof(proof, hashParts(2)), matchRejection('bad_proof'));
  await assert.rejects(
    verifier.verifyTimeProof(joinParts(proof, 0), nonce),
    matchRejection('malformed'),
  );
});

it('a query beyond a limit is refused by name', () => {
  const range = createPrefixRange(hashPartitionKey('shop.example'), 'review/', 1);
  assert.throws(() => new Query([]), /limits sum to 0/);
  assert.throws(() => new Query([range, { ...range, limit: 128 }]), /limits sum to 129/);
  assert.throws(() => new Query([{ ...range, limit: 0.5 }]), /limit is 0.5/);
  assert.throws(() => new Query([{ ...range, low: new Uint8Array(256) }]), /low has 256 bytes/);
  assert.throws(() => new Query([{ ...range, high: new Uint8Array() }]), /low sorts after high/);
});
