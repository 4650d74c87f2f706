import type { ClientConfig, Coordinates } from '../config.js';
import { TIME_ZONE_TABLE } from './time-zones.js';

/** The first call in a process or worker takes over 20 ms. */
export function readSystemTimeZone(): string {
  return new Intl.DateTimeFormat().resolvedOptions().timeZone;
}

/**
 * Returns the region in which a client looks first, until it has measured one: the located region
 * with a listed mirror or shield that is nearest to `timeZone`. Names break ties.
 */
export function findRegionPrior(config: ClientConfig, timeZone: string): string | undefined {
  const device = findCoordinates(timeZone);
  if (!device) return undefined;
  const listedRegions = new Set(
    config.compactMirrors?.regions ?? config.mirrors.map(({ region }) => region),
  );
  for (const { region } of config.shields ?? []) listedRegions.add(region);
  return Object.entries(config.regions ?? {})
    .map(([name, coordinates]) => ({ name, angle: computeAngle(device, coordinates) }))
    .sort((left, right) => left.angle - right.angle || (left.name < right.name ? -1 : 1))
    .find(({ name }) => listedRegions.has(name))?.name;
}

/** Takes an IANA name or alias in any letter case. A zone such as UTC has no location. */
function findCoordinates(timeZone: string): Coordinates | undefined {
  const index = TIME_ZONE_TABLE.toLowerCase().indexOf(`\n${timeZone.toLowerCase()} `);
  if (index < 0) return undefined;
  const [, latitude, longitude] = TIME_ZONE_TABLE.slice(index + 1).split(/\s/, 3);
  return { latitude: Number(latitude), longitude: Number(longitude) };
}

/** Returns the great-circle distance in radians. */
function computeAngle(from: Coordinates, to: Coordinates): number {
  const toRadians = (degrees: number) => (degrees * Math.PI) / 180;
  const [fromLatitude, toLatitude] = [toRadians(from.latitude), toRadians(to.latitude)];
  const cosine =
    Math.sin(fromLatitude) * Math.sin(toLatitude) +
    Math.cos(fromLatitude) *
      Math.cos(toLatitude) *
      Math.cos(toRadians(to.longitude - from.longitude));
  return Math.acos(Math.max(-1, Math.min(cosine, 1)));
}
