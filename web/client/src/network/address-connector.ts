import type { LookupAddress } from 'node:dns';
import { once } from 'node:events';
import type { Socket } from 'node:net';
import type { buildConnector } from 'undici';
import { getErrorMessage } from '../errors.js';
import { raceAttempts } from './staggered-race.js';

const CONNECTION_ATTEMPT_DELAY_MS = 250;
/** A volunteer controls the DNS records of a mirror. */
const MAX_ADDRESSES_PER_FAMILY = 8;

/** undici's connector returns its socket, although its type does not say so. */
type SocketConnector = (...args: Parameters<buildConnector.connector>) => Socket;

/**
 * Connects to the first of `addresses` that accepts, and resolves after any TLS handshake for the
 * host of `target`. Node's `autoSelectFamily` would cancel all attempts but the last after 250 ms.
 *
 * @param onConnected called when the TCP connection is established
 */
export async function connectToAddresses(
  connect: buildConnector.connector,
  target: buildConnector.Options,
  addresses: readonly LookupAddress[],
  closeSignal: AbortSignal,
  onConnected: () => void,
): Promise<Socket> {
  let winner: Socket | undefined;
  const connectToAddress = async (hostname: string, signal: AbortSignal) => {
    closeSignal.throwIfAborted();
    let socket!: Socket;
    const handshake = new Promise<Error | null>((resolve) => {
      socket = (connect as SocketConnector)({ ...target, hostname }, (...[error]) =>
        resolve(error),
      );
    });
    // With the socket's own `signal` option, `closeSignal` would retain every closed socket.
    const destroySocket = () => socket.destroy(closeSignal.reason as Error);
    closeSignal.addEventListener('abort', destroySocket);
    socket.once('close', () => closeSignal.removeEventListener('abort', destroySocket));
    signal.addEventListener(
      'abort',
      () => socket !== winner && socket.destroy(signal.reason as Error),
    );
    await once(socket, 'connect');
    winner ??= socket;
    return { socket, handshake };
  };
  const { socket, handshake } = await raceAttempts(
    interleaveFamilies(addresses),
    CONNECTION_ATTEMPT_DELAY_MS,
    closeSignal,
    connectToAddress,
  ).catch((error: unknown) => {
    if (error instanceof AggregateError)
      error.message = error.errors.map(getErrorMessage).join(', ');
    throw error;
  });
  onConnected();
  const error = await handshake;
  if (error) throw error;
  return socket;
}

function interleaveFamilies(addresses: readonly LookupAddress[]): string[] {
  const families = [...new Set(addresses.map(({ family }) => family))].map((family) =>
    addresses.filter((address) => address.family === family),
  );
  return Array.from({ length: MAX_ADDRESSES_PER_FAMILY }, (_, index) =>
    families.flatMap((members) => members[index]?.address ?? []),
  ).flat();
}
