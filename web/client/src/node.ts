import { readFile } from 'node:fs/promises';
import { parseClientConfig } from './config.js';
import { getErrorMessage } from './errors.js';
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
  const { config } = await parseClientConfig(await readJsonFile(configPath));
  return FinchpostClient.openValidated(config, {
    store: new FileStateStore(statePath),
    fetch: createNodeFetch(config),
    bootClock: options.clock ? undefined : readSystemBootTime,
    ...options,
  });
}

async function readJsonFile(path: string): Promise<unknown> {
  // TextDecoder removes a byte order mark.
  const text = new TextDecoder().decode(await readFile(path));
  try {
    return JSON.parse(text);
  } catch (cause) {
    throw new SyntaxError(`${path} is not valid JSON: ${getErrorMessage(cause)}`, { cause });
  }
}
