/**
 * The build puts this module in the place of the library's `encapsulation.ts`, because a service
 * worker has no `import()`, and a direct lookup must not wait while HPKE is parsed.
 */
import type { ClientConfig } from '@finchpost/client';
import type * as Encapsulation from '../../../client/src/oblivious/encapsulation.js';

declare const finchpostEncapsulation: typeof Encapsulation;
declare const finchpostGateways: ClientConfig['gateways'];
declare function importScripts(url: string): void;

let loaded: Promise<unknown> | undefined;

/** A service worker can later import only the scripts that it has imported during its installation. */
export function loadEncapsulation(): Promise<unknown> {
  const url = chrome.runtime.getURL('encapsulation.js');
  loaded ??= TARGET_BROWSER === 'firefox' ? import(url) : Promise.resolve(url).then(importScripts);
  return loaded;
}

/** The script also has the configured gateways, which are most of a large configuration. */
export async function loadGateways(): Promise<ClientConfig['gateways']> {
  await loadEncapsulation();
  return finchpostGateways;
}

export const sealRequest: typeof Encapsulation.sealRequest = async (...parameters) => {
  await loadEncapsulation();
  return finchpostEncapsulation.sealRequest(...parameters);
};
