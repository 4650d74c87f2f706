import assert from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { once } from 'node:events';
import {
  createSecureServer,
  type Http2ServerRequest,
  type Http2ServerResponse,
  type ServerHttp2Session,
} from 'node:http2';
import { type AddressInfo, connect, createServer, type Server, type Socket } from 'node:net';
import { describe, it, type TestContext } from 'node:test';
import { createServer as createTlsServer } from 'node:tls';
import { promisify } from 'node:util';
import { gzipSync } from 'node:zlib';
import { NodeConnection } from '../src/network/node-connection.js';
import { createNodeFetch } from '../src/node.js';
import { createCertificate } from './support/certificate.js';
import { FakeFleet } from './support/fake-fleet.js';
import { startServer } from './support/fixtures.js';
import { waitUntil } from './support/wait.js';

const pem = await createCertificate('test');

function createRequester() {
  const fetch = createNodeFetch({ ...new FakeFleet().config, ca_certificate: pem });
  const fetchBody = (url: string, timeoutMs = 30_000) =>
    new NodeConnection(fetch, url, timeoutMs, new AbortController().signal).fetchBody(
      '/',
      {},
      1 << 24,
    );
  return { fetch, fetchBody };
}

async function listenOnLoopback(context: TestContext, server: Server) {
  const sockets = new Set<Socket>();
  server.on('connection', (socket) =>
    sockets.add(socket.on('close', () => sockets.delete(socket))),
  );
  await once(server.listen(0, '127.0.0.1'), 'listening');
  context.after(() => {
    server.close();
    for (const socket of sockets) socket.destroy();
  });
  const { port } = server.address() as AddressInfo;
  return { port, url: `https://127.0.0.1:${port}`, sockets };
}

async function startHttp2Server(
  context: TestContext,
  listener: (request: Http2ServerRequest, response: Http2ServerResponse) => void = (
    _request,
    response,
  ) => response.end('body'),
) {
  const sessions: ServerHttp2Session[] = [];
  const server = createSecureServer({ cert: pem, key: pem }, listener);
  server.on('session', (session) => sessions.push(session));
  return { ...(await listenOnLoopback(context, server)), sessions };
}

/** Returns the output of `script`, which can use `createNodeFetch`, `config` and `gc`. */
async function runWithGarbageCollector(script: string): Promise<string> {
  const prelude = `
    import { createNodeFetch } from '${new URL('../src/node.ts', import.meta.url).href}';
    const config = { origins: [], ca_certificate: ${JSON.stringify(pem)} };`;
  const options = ['--expose-gc', '--import', 'tsx', '--input-type=module', '--eval'];
  return (await promisify(execFile)(process.execPath, [...options, prelude + script])).stdout;
}

describe("Node's connections", { concurrency: true }, () => {
  it('end when the client is closed', async (context) => {
    const { url, sockets } = await startHttp2Server(context);
    const { fetch, fetchBody } = createRequester();
    const client = await new FakeFleet().openClient({ fetch });
    await fetchBody(url);
    assert.equal(sockets.size, 1);
    await client.close();
    await waitUntil(() => sockets.size === 0, 20_000);
  });

  it('fail each time, without a crash, if the certificate names another host', async (context) => {
    const { port } = await startHttp2Server(context);
    const fetch = createNodeFetch({
      ...new FakeFleet().config,
      ca_certificate: pem,
      allow_private_addresses: true,
    });
    for (let count = 0; count < 3; count++) {
      await assert.rejects(
        fetch(`https://localhost:${port}`, { signal: AbortSignal.timeout(30_000) }),
        (error: Error) => /does not match/.test(String(error.cause)),
      );
    }
  });

  it('end during their handshake too', async (context) => {
    const { url, sockets } = await listenOnLoopback(
      context,
      createServer((socket) => socket.on('error', () => undefined).resume()),
    );
    const { fetch } = createRequester();
    const controller = new AbortController();
    const response = fetch(url, { signal: controller.signal });
    await waitUntil(() => sockets.size === 1);
    controller.abort();
    fetch.closeConnections?.();
    await assert.rejects(response);
    // The connect timeout is 10 s.
    await waitUntil(() => sockets.size === 0, 8000);
  });

  it('stay open to only the three nodes that responded last', async (context) => {
    const servers = await Promise.all(Array.from({ length: 6 }, () => startHttp2Server(context)));
    const { fetchBody } = createRequester();
    for (const { url } of servers) await fetchBody(url);
    await waitUntil(
      () => servers.map(({ sockets }) => sockets.size).join() === '0,0,0,1,1,1',
      20_000,
    );
  });

  it('carry concurrent POST requests', async (context) => {
    const responders: (() => void)[] = [];
    const bodies = ['q=1', 'q=2', 'q=3'];
    const { url } = await startHttp2Server(context, (request, response) => {
      responders.push(() => request.pipe(response));
      if (responders.length === bodies.length) responders.forEach((respond) => respond());
    });
    const { fetch } = createRequester();
    const signal = AbortSignal.timeout(30_000);
    const texts = bodies.map(async (body) =>
      (await fetch(url, { method: 'POST', body, signal })).text(),
    );
    assert.deepEqual(await Promise.all(texts), bodies);
  });

  it('do not abort the process if they close after a header block without a status', async (context) => {
    const settingsFrame = Buffer.from('000000040000000000', 'hex');
    const headersFrame = Buffer.from('0000050105000000010001610162', 'hex');
    const server = createTlsServer({ cert: pem, key: pem, ALPNProtocols: ['h2'] }, (socket) => {
      socket.on('error', () => undefined).write(settingsFrame);
      socket.once('data', () => setTimeout(() => socket.write(headersFrame), 100));
    });
    const { url } = await listenOnLoopback(context, server);
    const script = `
      const results = await Promise.allSettled(Array.from({ length: 30 }, () => {
        const fetch = createNodeFetch(config);
        return fetch('${url}', {}).catch(() => {
          fetch.closeConnections();
          gc();
          throw 'failed';
        });
      }));
      console.log(results.filter(({ reason }) => reason === 'failed').length);`;
    assert.match(await runWithGarbageCollector(script), /30/);
  });

  it('are freed after the node has closed them', async (context) => {
    const { url } = await startHttp2Server(context, (request) => request.stream.session?.destroy());
    const script = `
      import tls from 'node:tls';
      const { connect } = tls;
      const sockets = [];
      tls.connect = (options) => {
        const socket = connect(options);
        sockets.push(new WeakRef(socket));
        return socket;
      };
      const fetch = createNodeFetch(config);
      while (sockets.length < 20) await fetch('${url}', {}).catch(() => undefined);
      await new Promise((resolve) => setTimeout(resolve, 100));
      gc();
      console.log(String(sockets.slice(1, 11).filter((socket) => socket.deref()).length));
      fetch.closeConnections();`;
    assert.equal(await runWithGarbageCollector(script), '0\n');
  });

  it('are reused after large responses', async (context) => {
    const { url, sessions } = await startHttp2Server(context, (_request, response) =>
      response.end(Buffer.alloc(200_000)),
    );
    const { fetchBody } = createRequester();
    for (let count = 0; count < 30; count++) assert.equal((await fetchBody(url)).length, 200_000);
    assert.equal(sessions.length, 1);
  });

  for (const timeoutMs of [5000, 1000]) {
    it(`are replaced after 5 s of silence, in timeouts of ${timeoutMs} ms`, async (context) => {
      const { port } = await startHttp2Server(context);
      const relay = createServer((socket) => {
        const upstream = connect(port, '127.0.0.1').on('error', () => undefined);
        socket
          .on('error', () => undefined)
          .pipe(upstream)
          .pipe(socket);
      });
      const { url, sockets } = await listenOnLoopback(context, relay);
      const { fetchBody } = createRequester();
      await fetchBody(url);
      for (const socket of sockets) socket.unpipe();
      for (let waitedMs = 0; waitedMs < 5000; waitedMs += timeoutMs) {
        await fetchBody(url, timeoutMs).catch(() => undefined);
      }
      assert.equal((await fetchBody(url, 20_000)).length, 4);
    });
  }

  for (const isPending of [false, true]) {
    it(`end in a flood of ORIGIN frames ${isPending ? 'during' : 'after'} a request`, async (context) => {
      const { url, sessions } = await startHttp2Server(
        context,
        isPending ? () => undefined : undefined,
      );
      const outcome = createRequester()
        .fetchBody(url, 120_000)
        .catch(() => undefined);
      if (!isPending) await outcome;
      const session = await waitUntil(() => sessions[0]);
      for (let index = 0; index < 6000 && !session.destroyed && !session.closed; index++) {
        session.origin({ origin: `https://${String(index).padEnd(16_000, 'a')}.example` });
        if (index % 10 === 0) await new Promise((resolve) => session.ping(resolve));
      }
      assert.ok(session.destroyed || session.closed);
    });
  }

  it('decode no content encoding', async (context) => {
    const [headers, body] = [{ 'Content-Encoding': 'gzip, gzip' }, gzipSync(gzipSync('body'))];
    const http2 = await startHttp2Server(context, (_request, response) =>
      response.writeHead(200, headers).end(body),
    );
    const http1 = await startServer((_request, response) =>
      response.writeHead(200, headers).end(body),
    );
    context.after(http1.close);
    for (const { url } of [http1, http2]) {
      await assert.rejects(createRequester().fetchBody(url), /Content-Encoding/);
    }
  });
});
