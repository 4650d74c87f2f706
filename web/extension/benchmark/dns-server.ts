/** A resolver whose cache has every node's name. The name spells the node's address. */
import { createSocket, type Socket } from 'node:dgram';
import { once } from 'node:events';

const HEADER_BYTES = 12;
const TYPE_A = 1;
const RESPONSE_FLAGS = 0x8180;
const NAME_ERROR = 3;
/** A pointer to the question's name, type A, class IN, a TTL of 300 s, and 4 bytes of data. */
const RECORD_PREFIX = Buffer.from('c00c000100010000012c0004', 'hex');

/** Chromium's option that makes each of `hosts` an alias of its name, which it must then resolve. */
export function createNameArgument(hosts: readonly string[]): string {
  const rules = hosts.map((host) => `MAP ${host} node-${host.replaceAll('.', '-')}.example`);
  return `--host-resolver-rules=${rules.join(',')}`;
}

export async function startDnsServer(host: string): Promise<Socket> {
  const socket = createSocket('udp4', (query, client) =>
    socket.send(createResponse(query), client.port, client.address),
  );
  await once(socket.bind(53, host), 'listening');
  return socket;
}

function createResponse(query: Buffer): Buffer {
  const nameEnd = query.indexOf(0, HEADER_BYTES) + 1;
  const name = query.toString('latin1', HEADER_BYTES, nameEnd);
  const octets = /node-(\d+)-(\d+)-(\d+)-(\d+)/.exec(name)?.slice(1).map(Number);
  const records =
    octets && query.readUInt16BE(nameEnd) === TYPE_A
      ? [Buffer.concat([RECORD_PREFIX, Buffer.from(octets)])]
      : [];
  const response = Buffer.concat([query.subarray(0, nameEnd + 4), ...records]);
  response.writeUInt16BE(RESPONSE_FLAGS | (octets ? 0 : NAME_ERROR), 2);
  response.writeUInt16BE(records.length, 6);
  response.writeUInt32BE(0, 8); // No authority records and no additional ones.
  return response;
}
