/** A form of `client.json` for embedding. A client decodes only the regions that it uses, until a search needs every mirror. */
import type { ClientConfig, NodeAddress } from './config.js';
import { groupByRegion } from './policy/node-directory.js';

interface CompactConfig extends Omit<ClientConfig, 'mirrors' | 'compactMirrors'> {
  /** Each region's mirrors, as lines of `id url weight`. No field contains white space. */
  readonly textsByRegion: readonly (readonly [region: string, text: string])[];
  readonly maxWeight: number;
}

/** The configured mirrors, not yet decoded. */
export class CompactMirrors {
  readonly #textsByRegion: ReadonlyMap<string, string>;
  readonly regions: readonly string[];

  constructor(
    textsByRegion: CompactConfig['textsByRegion'],
    readonly maxWeight: number,
  ) {
    this.#textsByRegion = new Map(textsByRegion);
    this.regions = [...this.#textsByRegion.keys()];
  }

  decodeRegion(region: string): NodeAddress[] {
    const lines = this.#textsByRegion.get(region)?.split('\n') ?? [];
    return lines.map((line) => decodeLine(line, region));
  }

  decodeAll(): NodeAddress[] {
    return this.regions.flatMap((region) => this.decodeRegion(region));
  }

  findMirror(url: string): NodeAddress | undefined {
    for (const [region, text] of this.#textsByRegion) {
      const index = text.indexOf(` ${url} `);
      if (index < 0) continue;
      const [line = ''] = text.slice(text.lastIndexOf('\n', index) + 1).split('\n', 1);
      return decodeLine(line, region);
    }
    return undefined;
  }
}

/** `config` has passed `parseClientConfig`. */
export function encodeCompactConfig({ mirrors, ...config }: ClientConfig): string {
  return JSON.stringify({
    ...config,
    textsByRegion: Array.from(groupByRegion(mirrors), ([region, members]) => [
      region,
      members.map(({ id, url, weight }) => `${id} ${url} ${weight}`).join('\n'),
    ]),
    maxWeight: mirrors.reduce((max, { weight }) => Math.max(max, weight), 0),
  } satisfies CompactConfig);
}

/** Returns a configuration for `FinchpostClient.openValidated`. The first read of its `mirrors` decodes them all. */
export function decodeCompactConfig(text: string): ClientConfig {
  const { textsByRegion, maxWeight, ...config } = JSON.parse(text) as CompactConfig;
  const compactMirrors = new CompactMirrors(textsByRegion, maxWeight);
  let mirrors: NodeAddress[] | undefined;
  return {
    ...config,
    compactMirrors,
    get mirrors() {
      return (mirrors ??= compactMirrors.decodeAll());
    },
  };
}

function decodeLine(line: string, region: string): NodeAddress {
  const fields = line.split(' ') as [string, string, string];
  return { id: fields[0], url: fields[1], region, weight: Number(fields[2]) };
}
