import { execFile, spawnSync } from 'node:child_process';
import { readFile, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { promisify } from 'node:util';
import type { ClientConfig } from '../../src/index.js';
import { parseSignedRoot } from '../../src/protocol/signed-root.js';
import { createTemporaryDirectory } from './fixtures.js';
import { waitUntil } from './wait.js';

export const FINCHPOST_COMMAND = join(import.meta.dirname, '../../../../finchpost');

// Clusters are detached, so an interrupted run must stop them before their directories are deleted.
const runningDirectories = new Set<string>();
process.prependListener('exit', () => {
  for (const directory of runningDirectories) {
    spawnSync(FINCHPOST_COMMAND, ['cluster', 'down', '--directory', directory]);
  }
});
for (const signal of ['SIGINT', 'SIGTERM']) process.on(signal, () => process.exit(1));

export interface ClusterNode {
  readonly id: string;
  readonly role: 'origin' | 'mirror';
  readonly url: string;
  readonly behavior: string;
}

export interface ImportRecord {
  readonly company: string;
  readonly key: string;
  readonly value: string;
}

export type Operation =
  ({ op: 'put' } & ImportRecord) | { op: 'delete'; company: string; key: string };

export async function runCommand(
  command: string,
  args: readonly string[],
  cwd?: string,
): Promise<string> {
  return (await promisify(execFile)(command, args, { cwd, maxBuffer: 1 << 26 })).stdout;
}

/** The clients must also handle the records that the commands refuse by default. */
const ANY_RECORD_OPTIONS = ['--allow-any-value', '--allow-unordered-ids'];

function runFinchpost(...args: string[]): Promise<string> {
  return runCommand(FINCHPOST_COMMAND, args);
}

async function writeJsonLines(lines: readonly object[]): Promise<string> {
  const path = join(createTemporaryDirectory(), 'input.jsonl');
  await writeFile(
    path,
    lines.map((line) => `${JSON.stringify(line)}\n`),
  );
  return path;
}

/** Real origin and mirror processes on loopback, driven through the `finchpost` command. */
export class TestCluster {
  private constructor(
    readonly directory: string,
    readonly config: ClientConfig,
    readonly nodes: readonly ClusterNode[],
  ) {}

  static async start(records: readonly ImportRecord[], ...options: string[]): Promise<TestCluster> {
    const directory = join(createTemporaryDirectory(), 'cluster');
    await runFinchpost(
      'cluster',
      'up',
      '--directory',
      directory,
      '--detach',
      '--import',
      await writeJsonLines(records),
      ...ANY_RECORD_OPTIONS,
      ...options,
    );
    runningDirectories.add(directory);
    const config = JSON.parse(
      await readFile(join(directory, 'client.json'), 'utf8'),
    ) as ClientConfig;
    const status = await runFinchpost('cluster', 'status', '--directory', directory, '--json');
    return new TestCluster(
      directory,
      config,
      (JSON.parse(status) as { nodes: ClusterNode[] }).nodes,
    );
  }

  getMirror(behavior: string): ClusterNode {
    const mirror = this.nodes.find((node) => node.role === 'mirror' && node.behavior === behavior);
    if (!mirror) throw new Error(`cluster has no mirror with behavior ${behavior}`);
    return mirror;
  }

  /** Returns the version that contains the transaction. */
  async writeTransaction(...operations: Operation[]): Promise<bigint> {
    const output = await runFinchpost(
      'write',
      '--yes',
      ...ANY_RECORD_OPTIONS,
      '--config',
      join(this.directory, 'admin.json'),
      await writeJsonLines([{ operations }]),
    );
    return BigInt((JSON.parse(output) as { version: number }).version);
  }

  /** Waits until the first honest mirror serves `version`. Needs a cluster without TLS. */
  async waitForVersion(version: bigint): Promise<void> {
    await waitUntil(async () => {
      const response = await fetch(`${this.getMirror('honest').url}/v1/root`);
      return parseSignedRoot(new Uint8Array(await response.arrayBuffer())).version >= version;
    });
  }

  async setBehavior(mirror: ClusterNode, behavior: string): Promise<void> {
    await runFinchpost('cluster', 'behavior', '--directory', this.directory, behavior, mirror.id);
  }

  async killNodes(role: ClusterNode['role']): Promise<void> {
    const ids = this.nodes.filter((node) => node.role === role).map(({ id }) => id);
    await runFinchpost('cluster', 'kill', '--directory', this.directory, ...ids);
  }

  async stop(): Promise<void> {
    await runFinchpost('cluster', 'down', '--directory', this.directory);
    runningDirectories.delete(this.directory);
  }
}
