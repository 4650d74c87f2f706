import { base64 } from '@scure/base';
import { ZSTDDecoder } from 'zstddec';
import { ByteReader } from './bytes.js';
import { VerificationError } from './verification-error.js';

const FRAME_MAGIC = 0xfd2fb528;
const RLE_BLOCK_TYPE = 1;

/** The permitted frame header descriptors, and how each encodes the content size (RFC 8878). */
const CONTENT_SIZE_FIELDS = new Map([
  [0x20, { byteCount: 1, offset: 0 }],
  [0x60, { byteCount: 2, offset: 256 }],
  [0xa0, { byteCount: 4, offset: 0 }],
]);

/** Random letters. Like a page of reviews, the frame has four Huffman streams and a match. */
const SAMPLE_FRAME =
  'KLUv/WBAABUFAJZQIg7AJQdp11abBfP/c9c8AR4AHQAdAF5FvSG9wzkNNBuAJbJpwPm/ffpTSeliCgdkGPZFwJa/' +
  '54YXJEfwEILmp2e6ua/oNoiAQPWuelWo30jICsYntFOaN3iPbxXpFUDRNGmcdfMGvUMuJIG5Ry8S55kvik6Rg0C4' +
  'VZ3vxAwIIllKo23BiOuUy0MLBwAlSxgcwSrGUJ0XJqMil09FvAbzCQ==';

const decoder = new ZSTDDecoder();

/** Compiles the WebAssembly decoder once; later calls return the same promise. */
export function loadZstdDecoder(): Promise<void> {
  return decoder.init();
}

/** V8 compiles each WebAssembly function only at its first call. */
export async function warmUpZstdDecoder(): Promise<void> {
  await loadZstdDecoder();
  decoder.decode(base64.decode(SAMPLE_FRAME));
}

/**
 * Decompresses exactly one frame into exactly `length` bytes, and never allocates more.
 * {@link loadZstdDecoder} must have completed.
 */
export function decompressFrame(frame: Uint8Array, length: number): Uint8Array {
  checkSingleFrame(frame, length);
  // The binding reports a decoding error as empty output.
  const content = decoder.decode(frame, length);
  if (content.length !== length) {
    throw new VerificationError('malformed', `zstd frame does not decode to ${length} bytes`);
  }
  return content;
}

/** The reference decoder also accepts concatenated and skippable frames; the protocol does not. */
function checkSingleFrame(frame: Uint8Array, length: number): void {
  if (frame.length >= length) {
    throw new VerificationError(
      'malformed',
      `frame_length ${frame.length} is not below length ${length}`,
    );
  }
  const reader = new ByteReader(frame);
  const magic = readLittleEndian(reader, 4);
  const sizeField = CONTENT_SIZE_FIELDS.get(reader.readUint8());
  if (magic !== FRAME_MAGIC || !sizeField) {
    throw new VerificationError('malformed', 'zstd frame has an unsupported header');
  }
  const contentSize = readLittleEndian(reader, sizeField.byteCount) + sizeField.offset;
  if (contentSize !== length) {
    throw new VerificationError(
      'malformed',
      `zstd content size is ${contentSize}, expected ${length}`,
    );
  }
  for (let isLastBlock = false; !isLastBlock;) {
    const blockHeader = readLittleEndian(reader, 3);
    isLastBlock = (blockHeader & 1) === 1;
    reader.readBytes(((blockHeader >> 1) & 3) === RLE_BLOCK_TYPE ? 1 : blockHeader >> 3);
  }
  reader.expectEnd();
}

function readLittleEndian(reader: ByteReader, byteCount: number): number {
  return reader.readBytes(byteCount).reduceRight((value, byte) => value * 256 + byte, 0);
}
