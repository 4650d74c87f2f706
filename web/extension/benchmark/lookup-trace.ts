/**
 * The preludes of `bench browser --trace`. They time the browser's APIs, and so fit any revision of the
 * extension. Each reply to a lookup carries the events since the previous one, as `[time, name, detail]`.
 * `experiments/extension-lookup/summarize_phases.py` reads them.
 */

const EVENT_LOG = `
  const events = [];
  const addEvent = (name, detail) => events.push([performance.timeOrigin + performance.now(), name, detail]);
  const wrapMethod = (owner, name, wrapper) => {
    const method = owner[name];
    owner[name] = function (...values) {
      return wrapper.call(this, () => method.apply(this, values), ...values);
    };
  };
  // Requests differ in their node, path and query.
  const shortenUrl = (url) => String(url).slice(8, 72);`;

export const TRACE_PRELUDES: Readonly<Record<string, string>> = {
  'network-worker.js': `{${EVENT_LOG}
    wrapMethod(globalThis, 'fetch', (call, url) => {
      addEvent('fetch', shortenUrl(url));
      return call().then((response) => (addEvent('head', shortenUrl(url)), response));
    });
    new PerformanceObserver((list) => {
      for (const entry of list.getEntries()) {
        const marks = ['domainLookupStart', 'connectStart', 'secureConnectionStart', 'connectEnd', 'requestStart', 'responseStart', 'responseEnd'];
        const times = Object.fromEntries(marks.map((mark) => [mark, entry[mark] && performance.timeOrigin + entry[mark]]));
        events.push([performance.timeOrigin + entry.startTime, 'timing', { url: shortenUrl(entry.name), ...times }]);
      }
    }).observe({ type: 'resource' });
    wrapMethod(MessagePort.prototype, 'postMessage', (call, data) => {
      // The port of a cancelled request is closed.
      if (data.type === 'end' || data.isLast) data.events = events.splice(0);
      call();
    });
  }`,
  'background.js': `{${EVENT_LOG}
    const urls = new Map();
    wrapMethod(MessagePort.prototype, 'postMessage', (call, data, transfer) => {
      if (data?.url) {
        addEvent('request', shortenUrl(data.url));
        urls.set(data.requestId ?? transfer[0].peer, shortenUrl(data.url));
      }
      call();
    });
    globalThis.MessageChannel = class extends MessageChannel {
      constructor() {
        super();
        this.port2.peer = this.port1;
        this.port1.addEventListener('message', ({ data }) => {
          events.push(...(data?.events ?? []));
          if (data?.type === 'end' || data?.isLast) addEvent('body', urls.get(data.requestId ?? this.port1));
        });
      }
    };
    wrapMethod(SubtleCrypto.prototype, 'verify', (call, _algorithm, _key, _signature, text) => {
      const subject = String.fromCharCode(...text.subarray(0, 24));
      addEvent('verify', subject);
      return call().finally(() => addEvent('verified', subject));
    });
    wrapMethod(WebAssembly, 'instantiate', async (call) => {
      const exports = { ...(await call()).instance.exports };
      wrapMethod(exports, 'ZSTD_decompress', (decompress) => {
        addEvent('decompress');
        const result = decompress();
        addEvent('decompressed');
        return result;
      });
      return { instance: { exports } };
    });
    wrapMethod(IDBDatabase.prototype, 'transaction', (call, _store, mode) => {
      const transaction = call();
      if (mode !== 'readwrite') return transaction;
      transaction.startMs = performance.timeOrigin + performance.now();
      transaction.addEventListener('complete', () => addEvent('committed', transaction.key));
      return transaction;
    });
    for (const [name, keyIndex] of [['get', 0], ['put', 1]]) {
      wrapMethod(IDBObjectStore.prototype, name, function (call, ...values) {
        const { transaction } = this;
        if (transaction.startMs && !transaction.key) events.push([transaction.startMs, 'transaction', (transaction.key = values[keyIndex])]);
        return call();
      });
    }
    const { onMessage } = chrome.runtime;
    const addListener = onMessage.addListener.bind(onMessage);
    onMessage.addListener = (listener) =>
      addListener((request, sender, sendResponse) => {
        if (request.type !== 'lookup') return listener(request, sender, sendResponse);
        addEvent('message', request.host);
        return listener(request, sender, (response) => {
          addEvent('reply', request.host);
          sendResponse({ ...response, events: events.splice(0) });
        });
      });
    wrapMethod(chrome.storage.session, 'set', (call, { diagnostics }) => {
      if (diagnostics?.lastAnswer) addEvent('winner', diagnostics.lastAnswer.url);
      return call();
    });
  }`,
};
