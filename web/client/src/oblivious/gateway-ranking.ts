/** The gateways of a relay, by rendezvous hashing. See docs/design/private-lookups.md. */
import type { NodeAddress } from '../config.js';
import { compareBytes, utf8ToBytes } from '../protocol/bytes.js';
import { sha256 } from '../protocol/hash.js';
import { HOUR_MS } from '../time/clock.js';

export const GATEWAY_COUNT = 8;

/** The number of whole days since 1970. */
export function computeDay(nowMs: number): number {
  return Math.floor(nowMs / (24 * HOUR_MS));
}

/** The first `GATEWAY_COUNT` of the other `mirrors`, those of the relay's region first. */
export function rankGateways<T extends NodeAddress>(
  relay: NodeAddress,
  mirrors: readonly T[],
  day: number,
): T[] {
  return mirrors
    .filter(({ id }) => id !== relay.id)
    .map((mirror) => ({
      mirror,
      distance: Number(mirror.region !== relay.region),
      hash: sha256(utf8ToBytes(`${day}/${relay.id}/${mirror.id}`)),
    }))
    .sort((left, right) => left.distance - right.distance || compareBytes(left.hash, right.hash))
    .slice(0, GATEWAY_COUNT)
    .map(({ mirror }) => mirror);
}
