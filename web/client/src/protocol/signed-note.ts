/** C2SP signed notes (https://c2sp.org/signed-note) with Ed25519, and their field syntax. */
import { base64 } from '@scure/base';
import { bytesToHex, concatBytes, decodeUtf8, utf8ToBytes } from './bytes.js';
import { sha256 } from './hash.js';
import { VerificationError } from './verification-error.js';

export const MAX_NOTE_LENGTH = 8192;
const MAX_SIGNATURE_COUNT = 16;
const KEY_ID_LENGTH = 4;
const ED25519_KEY_TYPE = 0x01;
const MAX_NUMBER = 2n ** 63n - 1n;

/** Regular-expression capture groups for the fields of a note's text. */
export const Field = {
  name: '([a-z0-9][a-z0-9./-]{0,63})',
  number: '(0|[1-9][0-9]{0,18})',
  hash: '([A-Za-z0-9+/]{43}=)',
} as const;

const SIGNATURE_LINE_PATTERN = /^\u2014 ([!-*,-~]+) ([A-Za-z0-9+/=]+)$/;
const VERIFIER_KEY_PATTERN = new RegExp(`^${Field.name}\\+([0-9a-f]{8})\\+([A-Za-z0-9+/]{44})$`);

interface NoteSignature {
  readonly keyName: string;
  readonly keyId: string;
  readonly signature: Uint8Array;
  readonly line: string;
}

export interface SignedNote {
  /** The whole note, signature lines included. */
  readonly encoded: string;
  readonly text: string;
  readonly signatures: readonly NoteSignature[];
}

/** A document that the online key of one epoch signs. */
export interface EpochDocument {
  readonly note: SignedNote;
  readonly networkId: string;
  readonly keyEpoch: bigint;
}

export function parseSignedNote(bytes: Uint8Array): SignedNote {
  if (bytes.length > MAX_NOTE_LENGTH) {
    throw new VerificationError(
      'malformed',
      `note has ${bytes.length} bytes, expected at most ${MAX_NOTE_LENGTH}`,
    );
  }
  const encoded = decodeUtf8(bytes);
  const textLength = encoded.lastIndexOf('\n\n') + 1;
  const text = encoded.slice(0, textLength);
  if (!/^[\n -~]+$/.test(text) || !encoded.endsWith('\n')) {
    throw new VerificationError(
      'malformed',
      'note is not ASCII text, an empty line and signature lines',
    );
  }
  const lines = encoded.slice(textLength + 1, -1).split('\n');
  if (lines.length > MAX_SIGNATURE_COUNT) {
    throw new VerificationError(
      'malformed',
      `note has ${lines.length} signatures, expected at most ${MAX_SIGNATURE_COUNT}`,
    );
  }
  return { encoded, text, signatures: lines.map(parseSignatureLine) };
}

function parseSignatureLine(line: string): NoteSignature {
  const [, keyName = '', encodedSignature = ''] = SIGNATURE_LINE_PATTERN.exec(line) ?? [];
  const bytes = parseBase64(encodedSignature);
  if (bytes.length <= KEY_ID_LENGTH) {
    throw new VerificationError('malformed', 'note has an invalid signature line');
  }
  const keyId = bytesToHex(bytes.subarray(0, KEY_ID_LENGTH));
  return { keyName, keyId, signature: bytes.subarray(KEY_ID_LENGTH), line };
}

/** Returns the capture groups of `pattern`, which must match `text`. */
export function matchFields(text: string, pattern: RegExp, documentName: string): string[] {
  const match = pattern.exec(text);
  if (!match) throw new VerificationError('malformed', `text is not a valid ${documentName}`);
  return match.slice(1);
}

export function parseNumber(digits = '', maxValue = MAX_NUMBER): bigint {
  const value = BigInt(digits);
  if (value > maxValue) {
    throw new VerificationError('malformed', `number is ${value}, expected at most ${maxValue}`);
  }
  return value;
}

export function parseBase64(text = ''): Uint8Array {
  try {
    return base64.decode(text);
  } catch {
    throw new VerificationError('malformed', 'base64 is not padded and canonical');
  }
}

/** An Ed25519 public key in the form `name+id+base64`. */
export class VerifierKey {
  /** Base64 of the key type and key: the key's identity, whatever its name. */
  readonly publicKey: string;
  readonly #name: string;
  readonly #id: string;
  #importedKey: ReturnType<typeof crypto.subtle.importKey> | undefined;

  constructor(readonly encoded: string) {
    const [name = '', id = '', publicKey = ''] = matchFields(
      encoded,
      VERIFIER_KEY_PATTERN,
      'verifier key',
    );
    const keyBytes = parseBase64(publicKey);
    const keyHash = sha256(concatBytes(utf8ToBytes(`${name}\n`), keyBytes));
    if (keyBytes[0] !== ED25519_KEY_TYPE || bytesToHex(keyHash.subarray(0, KEY_ID_LENGTH)) !== id) {
      throw new VerificationError('malformed', `verifier key ${name} has a wrong type or id`);
    }
    this.publicKey = publicKey;
    this.#name = name;
    this.#id = id;
  }

  /**
   * @returns whether `note` carries this key's signature
   * @throws VerificationError if any signature line that names this key is invalid
   */
  async hasSigned(note: SignedNote): Promise<boolean> {
    const ownSignatures = this.#listOwnSignatures(note);
    for (const { signature } of ownSignatures) {
      const key = await this.#importKey();
      const text = new TextEncoder().encode(note.text);
      if (!(await crypto.subtle.verify('Ed25519', key, signature.slice(), text))) {
        throw new VerificationError('bad_signature', `signature by ${this.#name} is invalid`);
      }
    }
    return ownSignatures.length > 0;
  }

  /**
   * Returns `document`, which this key has signed, as its signer encoded it. Anyone can append
   * signature lines, so the received bytes must not be stored or passed on.
   */
  stripForeignSignatures<T extends EpochDocument>(document: T): T {
    const { text } = document.note;
    const signatures = this.#listOwnSignatures(document.note).slice(0, 1);
    const encoded = `${text}\n${signatures.map(({ line }) => `${line}\n`).join('')}`;
    return { ...document, note: { encoded, text, signatures } };
  }

  #listOwnSignatures({ signatures }: SignedNote): NoteSignature[] {
    return signatures.filter(({ keyName, keyId }) => keyName === this.#name && keyId === this.#id);
  }

  #importKey() {
    this.#importedKey ??= crypto.subtle.importKey(
      'raw',
      parseBase64(this.publicKey).slice(1),
      'Ed25519',
      false,
      ['verify'],
    );
    return this.#importedKey;
  }
}
