/** Oblivious HTTP (RFC 9458). This module is loaded on first use, so a direct lookup never pays for HPKE. */
import { AEAD_AES_128_GCM, CipherSuite, KDF_HKDF_SHA256, KEM_DHKEM_X25519_HKDF_SHA256 } from 'hpke';
import { KeyConfig, MediaType, OHTTPClient } from 'ohttp-ts';

const MIN_REQUEST_BYTES = 256;
const SUITE = new CipherSuite(KEM_DHKEM_X25519_HKDF_SHA256, KDF_HKDF_SHA256, AEAD_AES_128_GCM);

export interface ObliviousExchange {
  readonly request: Uint8Array<ArrayBuffer>;
  /** Rejects unless the gateway has encrypted `response` for this request. */
  openResponse(response: Uint8Array): Promise<Response>;
}

/** Pads `request` to a power of two, and encrypts it to the key configuration `gatewayKey`. */
export async function sealRequest(
  gatewayKey: Uint8Array,
  request: Request,
  maxResponseBytes: number,
): Promise<ObliviousExchange> {
  const client = new OHTTPClient(SUITE, KeyConfig.parse(gatewayKey), {
    padding: (size) => Math.max(MIN_REQUEST_BYTES, 2 ** Math.ceil(Math.log2(size))),
    maxMessageSize: maxResponseBytes,
  });
  const { init, context } = await client.encapsulateRequest(request);
  const headers = { 'Content-Type': MediaType.RESPONSE };
  return {
    request: init.body as Uint8Array<ArrayBuffer>,
    openResponse: (response) =>
      context.decapsulateResponse(new Response(response as Uint8Array<ArrayBuffer>, { headers })),
  };
}
