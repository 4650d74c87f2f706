import { once } from 'node:events';
import { mkdtempSync, rmSync } from 'node:fs';
import { createServer, type RequestListener } from 'node:http';
import type { AddressInfo } from 'node:net';
import { tmpdir } from 'node:os';
import { join } from 'node:path';

const temporaryRoot = mkdtempSync(join(tmpdir(), 'finchpost-web-'));
process.on('exit', () => rmSync(temporaryRoot, { recursive: true, force: true, maxRetries: 5 }));

/** The directory is deleted when the process exits. */
export function createTemporaryDirectory(): string {
  return mkdtempSync(join(temporaryRoot, 'test-'));
}

export interface TestServer {
  readonly port: number;
  readonly url: string;
  readonly close: () => void;
}

export async function startServer(listener: RequestListener): Promise<TestServer> {
  const server = createServer(listener).listen(0, '127.0.0.1');
  await once(server, 'listening');
  const { port } = server.address() as AddressInfo;
  return {
    port,
    url: `http://127.0.0.1:${port}`,
    close: () => server.close().closeAllConnections(),
  };
}
