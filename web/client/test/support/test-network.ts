/** Deterministic keys, and the signed documents that tests build from them. */
import { createPrivateKey, createPublicKey, type KeyObject, sign } from 'node:crypto';
import { hashPartitionKey, type Query, type RejectionReason } from '../../src/index.js';
import type { TreeName } from '../../src/protocol/query.js';
import { hashParts, joinParts, ReferenceTree, type TestRecord } from './reference-tree.js';

const ED25519_PKCS8_PREFIX = Buffer.from('302e020100300506032b657004220420', 'hex');

export class TestKey {
  readonly verifierKey: string;
  /** The contents of a key file. */
  readonly privateKey: string;
  readonly #privateKey: KeyObject;
  readonly #id: Buffer;

  constructor(
    readonly name: string,
    seed = name,
  ) {
    this.#privateKey = createPrivateKey({
      key: joinParts(ED25519_PKCS8_PREFIX, hashParts(Buffer.from(seed))),
      format: 'der',
      type: 'pkcs8',
    });
    const publicKey = joinParts(
      1,
      createPublicKey(this.#privateKey).export({ format: 'der', type: 'spki' }).subarray(-32),
    );
    this.#id = hashParts(Buffer.from(`${name}\n`), publicKey).subarray(0, 4);
    const privateKey = joinParts(1, hashParts(Buffer.from(seed))).toString('base64');
    this.privateKey = `PRIVATE+KEY+${name}+${this.#id.toString('hex')}+${privateKey}`;
    this.verifierKey = `${name}+${this.#id.toString('hex')}+${publicKey.toString('base64')}`;
  }

  createSignatureLine(text: string): string {
    return `\u2014 ${this.name} ${joinParts(this.#id, sign(null, Buffer.from(text), this.#privateKey)).toString('base64')}\n`;
  }
}

export const OFFLINE_KEYS = [
  new TestKey('offline-a'),
  new TestKey('offline-b'),
  new TestKey('offline-c'),
] as const;

export function getOnlineKey(epoch: number): TestKey {
  return new TestKey(`online-${epoch}`);
}

function signNote(lines: readonly string[], signers: readonly TestKey[]): Buffer {
  const text = `${lines.join('\n')}\n`;
  return Buffer.from(`${text}\n${signers.map((key) => key.createSignatureLine(text)).join('')}`);
}

export function prefixLength(note: Uint8Array): Buffer {
  return joinParts(note.length >> 8, note.length & 0xff, note);
}

export function createTrustRoot({
  epoch = 1,
  kind = 'rotation',
  threshold = 2,
  networkId = 'test',
  offlineKeys = [...OFFLINE_KEYS],
  signers = [...OFFLINE_KEYS],
} = {}): Buffer {
  const keys = [getOnlineKey(epoch), ...offlineKeys].map((key) => key.verifierKey);
  return signNote(
    ['finchpost trust 1', networkId, `${epoch} ${kind} ${threshold}`, ...keys],
    signers,
  );
}

export function encodeTrustChain(roots: readonly Buffer[]): Buffer {
  return joinParts(1, roots.length, ...roots.map(prefixLength));
}

export function createTimeProof(nonce: Uint8Array, timestamp: number, epoch = 1): Buffer {
  const sibling = hashParts(7);
  const batchRoot = hashParts(4, hashParts(4, sibling, nonce), sibling).toString('base64');
  const note = signNote(
    ['finchpost time 1', 'test', `${epoch} ${timestamp}`, batchRoot],
    [getOnlineKey(epoch)],
  );
  return joinParts(1, prefixLength(note), 2, 0, sibling, 1, sibling);
}

export function createDelegatedProof(nonce: Uint8Array, timestamp: number, epoch = 1): Buffer {
  const key = new TestKey('shield');
  const delegation = signNote(
    ['finchpost time delegation 1', 'test', `${epoch} ${timestamp} ${timestamp}`, key.verifierKey],
    [getOnlineKey(epoch)],
  );
  const note = signNote(
    [
      'finchpost delegated time 1',
      'test',
      `${epoch} ${timestamp}`,
      Buffer.from(nonce).toString('base64'),
    ],
    [key],
  );
  return joinParts(2, prefixLength(delegation), prefixLength(note), 0);
}

export function createRecord(partitionKey: string, sortKey: string, value: string): TestRecord {
  return {
    partitionHash: hashPartitionKey(partitionKey),
    sortKey: Buffer.from(sortKey),
    value: Buffer.from(value),
  };
}

export const SHOP_TREE = new ReferenceTree(
  ['shop.example', 'other.example', 'third.example'].flatMap((company) =>
    ['score', 'review/1', 'review/2', 'review/3'].map((key) =>
      createRecord(company, key, `${key} of ${company}`),
    ),
  ),
  2,
);

export interface TestVersion {
  readonly version: number;
  readonly note: Buffer;
  readonly createAnswer: (query: Query, tree?: TreeName) => Buffer;
  /** Puts any `top(0, 0)` bytes under this version's signed root. */
  readonly wrapProof: (proof: Uint8Array) => Buffer;
}

export function createVersion({
  version = 100,
  timestamp = Date.now(),
  epoch = 1,
  networkId = 'test',
  data = SHOP_TREE,
  directory = new ReferenceTree([], 0),
  signer = undefined as TestKey | undefined,
} = {}): TestVersion {
  const roots = [data, directory].map((tree) => tree.encodeProof([]).hash.toString('base64'));
  const header = `${epoch} ${version} ${timestamp} ${data.bucketBits}`;
  const note = signNote(
    ['finchpost root 1', networkId, header, ...roots],
    [signer ?? getOnlineKey(epoch)],
  );
  const wrapProof = (proof: Uint8Array) => joinParts(1, prefixLength(note), proof);
  return {
    version,
    note,
    wrapProof,
    createAnswer: (query, tree = 'data') =>
      wrapProof({ data, directory }[tree].encodeProof(query.ranges).bytes),
  };
}

/** An `assert.rejects` matcher. */
export function matchRejection(reason: RejectionReason | RegExp): object {
  return { name: 'VerificationError', reason };
}
