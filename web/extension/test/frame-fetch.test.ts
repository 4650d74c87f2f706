/** Runs both ends of the channel in one process. The browser tests cover the documents between them. */
import assert from 'node:assert/strict';
import { it, type TestContext } from 'node:test';
import { setTimeout } from 'node:timers/promises';
import { waitUntil } from '../../client/test/support/wait.js';
import { FrameChannel, serveFrameChannels } from '../src/frame-fetch.js';

const NODE_URL = 'https://mirror.example/v1/lookup';
const CHUNK_BYTES = 16 << 10;

/** `respond` replaces the frame's `fetch`. Each port that the worker sends to the document is in `ports`. */
function startFrame(context: TestContext, respond: (signal: AbortSignal) => Promise<Response>) {
  const ports: MessagePort[] = [];
  const frameScope: { onmessage?: (event: { ports: MessagePort[] }) => void } = {};
  const postMessage = (_message: null, transfer: MessagePort[]) => {
    ports.push(...transfer);
    frameScope.onmessage?.({ ports: transfer });
  };
  const matchAll = () => Promise.resolve([{ url: 'extension/clock.html', postMessage }]);
  Object.assign(globalThis, { self: frameScope, clients: { matchAll } });
  context.mock.method(globalThis, 'fetch', (_url: string, init: { signal: AbortSignal }) =>
    respond(init.signal),
  );
  context.after(() => ports.forEach((port) => port.close()));
  serveFrameChannels();
  return { channel: new FrameChannel(() => Promise.resolve()), ports };
}

it('responses of any size arrive whole, over one channel', async (context) => {
  let chunks: Buffer[] = [];
  const { channel, ports } = startFrame(context, () => {
    const start = (controller: ReadableStreamDefaultController) => {
      for (const chunk of chunks) controller.enqueue(chunk);
      controller.close();
    };
    const init = { status: 409, headers: { 'Time-Proof': 'proof' } };
    return Promise.resolve(new Response(new ReadableStream({ start }), init));
  });
  for (const length of [0, 1, 4, 5, 64]) {
    chunks = Array.from({ length }, (_, index) => Buffer.alloc(CHUNK_BYTES, index));
    const response = await channel.fetch(NODE_URL, {});
    assert.deepEqual([response.status, response.headers.get('Time-Proof')], [409, 'proof']);
    assert.deepEqual(Buffer.from(await response.arrayBuffer()), Buffer.concat(chunks));
  }
  assert.equal(ports.length, 1);
});

it('the frame stops reading an endless body that the worker does not read, and an abort ends it', async (context) => {
  let chunkCount = 0;
  let frameSignal: AbortSignal | undefined;
  const { channel } = startFrame(context, (signal) => {
    frameSignal = signal;
    const pull = async (controller: ReadableStreamDefaultController) => {
      await setTimeout();
      chunkCount++;
      controller.enqueue(new Uint8Array(CHUNK_BYTES));
    };
    return Promise.resolve(new Response(new ReadableStream({ pull }, { highWaterMark: 0 })));
  });
  const controller = new AbortController();
  context.after(() => controller.abort());
  const response = await channel.fetch(NODE_URL, { signal: controller.signal });
  await waitUntil(() => chunkCount >= 4);
  await setTimeout(100);
  assert.equal(chunkCount, 4);
  controller.abort();
  await assert.rejects(response.arrayBuffer(), /aborted/);
  await waitUntil(() => frameSignal?.aborted);
});

it('a network error reaches the worker', async (context) => {
  const { channel } = startFrame(context, () => Promise.reject(new TypeError('Failed to fetch')));
  await assert.rejects(channel.fetch(NODE_URL, {}), /Failed to fetch/);
});

it('a timeout replaces a channel whose document has closed', async (context) => {
  const { channel, ports } = startFrame(context, () => Promise.resolve(new Response('answer')));
  await channel.connectFrame();
  ports[0]?.close();
  const controller = new AbortController();
  const request = channel.fetch(NODE_URL, { signal: controller.signal });
  await setTimeout();
  controller.abort(new DOMException('timeout', 'TimeoutError'));
  await assert.rejects(request, /aborted/);
  assert.equal(await (await channel.fetch(NODE_URL, {})).text(), 'answer');
});
