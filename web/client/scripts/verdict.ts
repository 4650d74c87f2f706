/** Evaluates cases in the format of test-vectors/README.md. */
import { base64 } from '@scure/base';
import { readAnswerRoot } from '../src/protocol/answer-decoder.js';
import { ByteReader, utf8ToBytes } from '../src/protocol/bytes.js';
import { normalizeCompanyHost } from '../src/protocol/company-host.js';
import { HASH_LENGTH } from '../src/protocol/hash.js';
import { Query, type TreeName } from '../src/protocol/query.js';
import { parseSignedRoot } from '../src/protocol/signed-root.js';
import { decodeTrustChain, parseTrustRoot } from '../src/protocol/trust-root.js';
import { VerificationError } from '../src/protocol/verification-error.js';
import { Verifier } from '../src/protocol/verifier.js';

interface AnswerCase {
  readonly trust_root: string;
  readonly floor?: string;
  readonly trust_chain?: string;
  readonly now: number;
  readonly tree: TreeName;
  readonly query: string;
  readonly answer: string;
}

export type VectorCase =
  | AnswerCase
  | {
      readonly trust_root: string;
      readonly nonce: string;
      readonly proof: string;
      readonly accepts_delegated: boolean;
    }
  | { readonly input: string };

/** The members of a case that state its outcome. */
export const VERDICT_MEMBERS = ['expected', 'rejection', 'timestamp', 'version', 'results'];

/** Returns the verdict as JSON text, in which `version` is an exact 64-bit number. */
export async function computeVerdict(vector: VectorCase): Promise<string> {
  return JSON.stringify(await evaluateCase(vector)).replace(
    /^\{"version":"(\d+)"/,
    '{"version":$1',
  );
}

async function evaluateCase(vector: VectorCase): Promise<object> {
  if ('input' in vector) {
    const expected = normalizeCompanyHost(vector.input);
    return expected === undefined ? {} : { expected };
  }
  try {
    if ('answer' in vector) return await verifyAnswerCase(vector);
    const verifier = new Verifier(parseTrustRoot(utf8ToBytes(vector.trust_root)));
    const { timestamp } = await verifier.verifyTimeProof(
      base64.decode(vector.proof),
      base64.decode(vector.nonce),
      vector.accepts_delegated ? 'origin_or_delegated' : 'origin',
    );
    return { timestamp };
  } catch (error) {
    if (error instanceof VerificationError) return { rejection: error.reason };
    throw error;
  }
}

async function verifyAnswerCase(vector: AnswerCase): Promise<object> {
  const bytes = base64.decode(vector.answer);
  const { keyEpoch } = readAnswerRoot(new ByteReader(bytes));
  const floor = vector.floor ? parseSignedRoot(utf8ToBytes(vector.floor)) : undefined;
  const chain =
    vector.trust_chain === undefined ? [] : decodeTrustChain(base64.decode(vector.trust_chain));
  const verifier = await new Verifier(
    parseTrustRoot(utf8ToBytes(vector.trust_root)),
    floor,
  ).followTrustChain(chain, keyEpoch);
  const answer = await verifier.verifyAnswer(
    bytes,
    decodeQuery(base64.decode(vector.query)),
    vector.tree,
  );
  verifier.acceptAnswer(answer, () => vector.now);
  return {
    version: String(answer.root.version),
    results: answer.results.map(({ records, cursor }) => ({
      records: records.map(({ sortKey, value }) => ({
        key: base64.encode(sortKey),
        value: base64.encode(value),
      })),
      ...(cursor && { cursor: base64.encode(cursor) }),
    })),
  };
}

export function decodeQuery(bytes: Uint8Array): Query {
  const reader = new ByteReader(bytes);
  reader.expectFormat();
  const ranges = Array.from({ length: reader.readUint8() }, () => ({
    partitionHash: reader.readBytes(HASH_LENGTH),
    low: reader.readBytes(reader.readUint8()),
    high: reader.readBytes(reader.readUint8()),
    limit: reader.readUint8(),
  }));
  reader.expectEnd();
  return new Query(ranges);
}
