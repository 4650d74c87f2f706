import { createHook } from 'node:async_hooks';
import type { Socket } from 'node:net';

/**
 * Runs `startSession`, and keeps the native HTTP/2 session that it creates from the garbage collector
 * until Node has freed the streams of the closed `socket`, which it does in a later iteration of the
 * event loop. Node aborts if it collects a session before a stream with an undelivered header block.
 */
export function startRetainedSession(socket: Socket, startSession: () => void): void {
  const nativeSessions = new Set<object>();
  const hook = createHook({
    init: (_id, type, _triggerId, resource) => {
      if (type === 'HTTP2SESSION') nativeSessions.add(resource);
    },
  }).enable();
  try {
    startSession();
  } finally {
    hook.disable();
  }
  socket.once('close', () => setImmediate(() => setImmediate(() => nativeSessions.clear())));
}
