import { once } from 'node:events';
import { type AddressInfo, connect, createServer, type Server, type Socket } from 'node:net';
import { setTimeout } from 'node:timers/promises';
import type { NodeAddress } from '../src/index.js';

const REGIONAL_ROUND_TRIP_MS = 30;
const REMOTE_ROUND_TRIP_MS = 150;

/** TCP proxies on loopback that give one client the reference round trips, below TLS. */
export class DelayedLinks {
  connectionCount = 0;
  /** Makes the mirrors of the client's region silent. */
  isRegionLost = false;
  readonly #servers: Server[] = [];
  readonly #sockets: Socket[] = [];

  constructor(private readonly clientRegion: string) {}

  /** Returns the address of a proxy for `node`. */
  async openProxy(node: NodeAddress, isMirror: boolean): Promise<NodeAddress> {
    const url = new URL(node.url);
    const target = { host: url.hostname, port: Number(url.port), noDelay: true };
    const isNearby = node.region === this.clientRegion;
    const roundTripMs = isNearby ? REGIONAL_ROUND_TRIP_MS : REMOTE_ROUND_TRIP_MS;
    const server = createServer({ noDelay: true }, (downstream) => {
      this.connectionCount++;
      const connectedMs = performance.now() + roundTripMs;
      const forwardBytes = (source: Socket, destination: Socket) => {
        let lastDelivery = Promise.resolve();
        const delayAction = (action: () => void) => {
          if (isMirror && isNearby && this.isRegionLost) return;
          const dueMs = Math.max(performance.now(), connectedMs) + roundTripMs / 2;
          const timer = setTimeout(dueMs - performance.now());
          lastDelivery = lastDelivery.then(() => timer).then(action);
        };
        source.on('data', (chunk) => delayAction(() => destination.write(chunk)));
        source.on('close', () => delayAction(() => destination.end()));
        source.on('error', () => undefined);
        this.#sockets.push(source);
      };
      const upstream = connect(target);
      forwardBytes(downstream, upstream);
      forwardBytes(upstream, downstream);
    });
    this.#servers.push(server.listen(0, url.hostname));
    await once(server, 'listening');
    url.port = String((server.address() as AddressInfo).port);
    return { ...node, url: url.origin };
  }

  close(): void {
    for (const server of this.#servers) server.close();
    for (const socket of this.#sockets) socket.destroy();
  }
}
