import { readFile } from 'node:fs/promises';
import { parseClientConfig } from './config.js';
import { type ClientOptions, FinchpostClient } from './finchpost-client.js';
import { createNodeFetch } from './network/node-fetch.js';
import { FileStateStore } from './state/file-state-store.js';
import { readSystemBootTime } from './time/system-boot-clock.js';

export { createNodeFetch, FileStateStore, readSystemBootTime };

/** Opens a client for the `client.json` at `configPath`, with its version floor in `statePath`. */
export async function openClient(
  configPath: string,
  statePath: string,
  options: Omit<ClientOptions, 'store'> = {},
): Promise<FinchpostClient> {
  const { config } = await parseClientConfig(JSON.parse(await readFile(configPath, 'utf8')));
  return FinchpostClient.openValidated(config, {
    store: new FileStateStore(statePath),
    fetch: createNodeFetch(config),
    bootClock: options.clock ? undefined : readSystemBootTime,
    ...options,
  });
}
