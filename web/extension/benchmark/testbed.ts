import assert from 'node:assert/strict';
import { randomInt } from 'node:crypto';
import { readFile, rename, writeFile } from 'node:fs/promises';
import { setTimeout } from 'node:timers/promises';
import type { ClientConfig } from '@finchpost/client';
import {
  FINCHPOST_COMMAND,
  type ImportRecord,
  runCommand,
  TestCluster,
} from '../../client/test/support/test-cluster.js';

export const BROWSER_REGION = 'region-1';
const PAGE_SIZE = 20;
/** Yields about 250 companies with a full page. */
const GENERATED_RECORD_COUNT = 40_000;
const DIRECTORY_SIZE = 1400;
const RELAY_POLL_INTERVAL_MS = 50;

export interface Company {
  readonly host: string;
  readonly score: string;
  readonly firstPage: readonly { readonly key: string; readonly value: string }[];
}

export interface LinkChanges {
  readonly round_trips?: { readonly regional_millis: number; readonly remote_millis: number };
  readonly unreachable_hosts?: readonly string[];
}

export interface TestbedOptions {
  readonly checkoutDirectory: string;
  readonly clusterOptions: readonly string[];
  readonly chromiumOptions: readonly string[];
}

/** A cluster with new data on the emulated network, and the tally of checked answers. */
export class Testbed {
  readonly tally = { page_answers: 0, wrong_answers: 0, page_failed_lookups: 0 };
  #companyIndex = 0;

  private constructor(
    readonly options: TestbedOptions,
    readonly cluster: TestCluster,
    private readonly companies: readonly Company[],
  ) {}

  static async start(options: TestbedOptions): Promise<Testbed> {
    const { records, companies } = await generateData();
    const cluster = await TestCluster.start(
      records,
      ...'--origins=1 --regions=2 --reference-faults --mirrors-per-process=12 --bucket-bits=20'.split(
        ' ',
      ),
      ...options.clusterOptions,
    );
    return new Testbed(options, cluster, companies);
  }

  /** Cycles through all companies, so that the extension cannot reuse an answer. */
  takeCompany(): Company {
    return this.companies[this.#companyIndex++ % this.companies.length] as Company;
  }

  /** The companies whose first page is nearest to `valueBytes`, nearest first. */
  listCompaniesNear(valueBytes: number): Company[] {
    const getDistance = ({ firstPage }: Company) =>
      Math.abs(firstPage.reduce((sum, { value }) => sum + value.length, 0) - valueBytes);
    return this.companies.toSorted((left, right) => getDistance(left) - getDistance(right));
  }

  /** Returns `durationMs`, or an infinite wait unless the outcome is `correct`. */
  recordOutcome(outcome: 'correct' | 'wrong' | 'failed', durationMs: number): number {
    this.tally[outcome === 'failed' ? 'page_failed_lookups' : 'page_answers']++;
    if (outcome === 'wrong') this.tally.wrong_answers++;
    return outcome === 'correct' ? durationMs : Infinity;
  }

  /** A directory of the target size. The added mirrors are in other regions, and do not run. */
  createFullSizeConfig(): ClientConfig {
    const { config } = this.cluster;
    const padding = Array.from({ length: DIRECTORY_SIZE - config.mirrors.length }, (_, index) => ({
      id: `absent-${index}`,
      url: `https://10.${3 + (index % 6)}.0.${1 + Math.floor(index / 6)}:10000`,
      region: `region-${2 + (index % 6)}`,
      weight: 40,
    }));
    return { ...config, region: BROWSER_REGION, mirrors: [...config.mirrors, ...padding] };
  }

  /** One honest mirror in the browser's region, and no origin. */
  createSingleMirrorConfig(): ClientConfig {
    const { config, nodes } = this.cluster;
    const mirror = config.mirrors.find(
      ({ id, region }) =>
        region === BROWSER_REGION &&
        nodes.some((node) => node.id === id && node.behavior === 'honest'),
    );
    assert.ok(mirror, `${BROWSER_REGION} has no honest mirror`);
    return { ...config, region: BROWSER_REGION, origins: [], mirrors: [mirror] };
  }
}

/** Runs `action` while the links have `changes`. */
export async function runWithLinks<Result>(
  changes: LinkChanges,
  action: () => Promise<Result>,
): Promise<Result> {
  const path = process.env.FINCHPOST_LINK_CONDITIONS;
  assert.ok(path, "the benchmark must be started by 'finchpost bench browser'");
  const writeConditions = async (conditions: object) => {
    await writeFile(`${path}.new`, JSON.stringify(conditions));
    await rename(`${path}.new`, path);
    await setTimeout(2 * RELAY_POLL_INTERVAL_MS);
  };
  const previous = JSON.parse(await readFile(path, 'utf8')) as object;
  await writeConditions({ ...previous, ...changes });
  return action().finally(() => writeConditions(previous));
}

/** Returns the number of sequential round trips that the emulated network observes during `action`. */
export async function countRoundTripsDuring(action: () => Promise<unknown>): Promise<number> {
  const path = process.env.FINCHPOST_ROUND_TRIPS;
  assert.ok(path, "the benchmark must be started by 'finchpost bench browser'");
  const readCount = async () => (await readFile(path)).readInt32BE();
  const initialCount = await readCount();
  await action();
  return (await readCount()) - initialCount;
}

/** Keeps every score, and one review more than a page of each company that has as many. */
async function generateData(): Promise<{ records: ImportRecord[]; companies: Company[] }> {
  const output = await runCommand(FINCHPOST_COMMAND, [
    'generate',
    `--records=${GENERATED_RECORD_COUNT}`,
    `--seed=${randomInt(1_000_000)}`,
  ]);
  const scores: ImportRecord[] = [];
  const reviewsByHost = new Map<string, ImportRecord[]>();
  for (const line of output.trimEnd().split('\n')) {
    const record = JSON.parse(line) as ImportRecord;
    if (!reviewsByHost.has(record.company)) reviewsByHost.set(record.company, []);
    (record.key === 'score' ? scores : reviewsByHost.get(record.company))?.push(record);
  }
  const records = [...scores];
  const companies = scores.flatMap(({ company: host, value: score }) => {
    const reviews = (reviewsByHost.get(host) ?? []).sort((a, b) => (a.key < b.key ? -1 : 1));
    if (reviews.length <= PAGE_SIZE) return [];
    records.push(...reviews.slice(0, PAGE_SIZE + 1));
    const firstPage = reviews.slice(0, PAGE_SIZE).map(({ key, value }) => ({ key, value }));
    return [{ host, score, firstPage }];
  });
  return { records, companies };
}
