import { VerificationError } from './verification-error.js';

export { bytesToHex, concatBytes, utf8ToBytes } from '@noble/hashes/utils.js';

export const WIRE_FORMAT = 1;

// ignoreBOM keeps a leading U+FEFF in the text, so that decoding drops no byte.
const utf8Decoder = new TextDecoder('utf-8', { ignoreBOM: true });

/** Decodes UTF-8, replacing invalid sequences with U+FFFD. */
export function decodeUtf8(bytes: Uint8Array): string {
  return utf8Decoder.decode(bytes);
}

/** Orders byte strings as unsigned bytes, a prefix first. */
export function compareBytes(left: Uint8Array, right: Uint8Array): number {
  const commonLength = Math.min(left.length, right.length);
  for (let index = 0; index < commonLength; index++) {
    const difference = (left[index] ?? 0) - (right[index] ?? 0);
    if (difference !== 0) return difference;
  }
  return left.length - right.length;
}

/** Bounds-checked reads of untrusted bytes. Every failure has the reason `malformed`. */
export class ByteReader {
  #offset = 0;

  constructor(private readonly bytes: Uint8Array) {}

  get isAtEnd(): boolean {
    return this.#offset === this.bytes.length;
  }

  /** Returns a view, not a copy. */
  readBytes(length: number): Uint8Array {
    const start = this.#advanceOffset(length);
    return this.bytes.subarray(start, start + length);
  }

  readRemainingBytes(): Uint8Array {
    return this.readBytes(this.bytes.length - this.#offset);
  }

  readUint8(): number {
    return this.bytes[this.#advanceOffset(1)] ?? 0;
  }

  readUint16(): number {
    return (this.readUint8() << 8) | this.readUint8();
  }

  readVarint(): number {
    let value = 0;
    for (let shift = 0; shift < 35; shift += 7) {
      const byte = this.readUint8();
      value += (byte & 0x7f) * 2 ** shift;
      if (value >= 2 ** 31 || (byte === 0 && shift > 0)) break;
      if (byte < 0x80) return value;
    }
    throw new VerificationError('malformed', 'varint is not in shortest form or not below 2^31');
  }

  expectFormat(): void {
    const format = this.readUint8();
    if (format !== WIRE_FORMAT) {
      throw new VerificationError('malformed', `format is ${format}, expected ${WIRE_FORMAT}`);
    }
  }

  expectEnd(): void {
    const trailingCount = this.bytes.length - this.#offset;
    if (trailingCount > 0) {
      throw new VerificationError('malformed', `input has ${trailingCount} trailing bytes`);
    }
  }

  #advanceOffset(length: number): number {
    const start = this.#offset;
    if (length > this.bytes.length - start) {
      throw new VerificationError(
        'malformed',
        `input of ${this.bytes.length} bytes is truncated: expected ${length} at offset ${start}`,
      );
    }
    this.#offset += length;
    return start;
  }
}
