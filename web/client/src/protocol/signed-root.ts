import {
  type EpochDocument,
  Field,
  matchFields,
  parseBase64,
  parseNumber,
  parseSignedNote,
} from './signed-note.js';

const MAX_BUCKET_BITS = 24n;
const { name, number, hash } = Field;
const TEXT_PATTERN = new RegExp(
  `^finchpost root 1\n${name}\n${number} ${number} ${number} ${number}\n${hash}\n${hash}\n$`,
);

export interface SignedRoot extends EpochDocument {
  readonly version: bigint;
  /** Milliseconds since 1970. */
  readonly timestamp: number;
  readonly bucketBits: number;
  readonly dataRoot: Uint8Array;
  readonly directoryRoot: Uint8Array;
}

/** Parses a signed root without checking its signature. */
export function parseSignedRoot(bytes: Uint8Array): SignedRoot {
  const note = parseSignedNote(bytes);
  return { note, ...parseRootText(note.text) };
}

/** Parses the text of a root, which is also its entry in the public log. */
export function parseRootText(text: string): Omit<SignedRoot, 'note'> {
  const [networkId = '', keyEpoch, version, timestamp, bucketBits, dataRoot, directoryRoot] =
    matchFields(text, TEXT_PATTERN, 'signed root');
  return {
    networkId,
    keyEpoch: parseNumber(keyEpoch),
    version: parseNumber(version),
    timestamp: Number(parseNumber(timestamp)),
    bucketBits: Number(parseNumber(bucketBits, MAX_BUCKET_BITS)),
    dataRoot: parseBase64(dataRoot),
    directoryRoot: parseBase64(directoryRoot),
  };
}
