// Prints the time in which a new process parses client.json and opens a client. See journal/extension-lookup.md.
// The arguments are the mirror count and checkouts, which take turns. `learned` has read its own region's directory entries before.
import { execFileSync } from 'node:child_process';
import { mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { createRequire } from 'node:module';
import { tmpdir } from 'node:os';
import { join, resolve } from 'node:path';
import { FakeFleet } from '../../web/client/test/support/fake-fleet.js';
import { encodeCompactConfig } from '../../web/client/src/compact-config.js';

const { buildSync } = createRequire(new URL('../../web/package.json', import.meta.url))('esbuild');
const [mirrorCount, ...checkouts] = process.argv.slice(2);
const mirrors = Array.from({ length: Number(mirrorCount) }, (_, index) => ({
  id: `volunteer-mirror-${index}`, url: `https://mirror-${index}.volunteer-${index % 997}.example`, region: `region-${index % 8}`, weight: 40,
}));
const directory = mkdtempSync(join(tmpdir(), 'open-client-'));
const config = { ...new FakeFleet().config, mirrors };
const scripts = checkouts.map((checkout, index) => {
  // The first checkout embeds client.json as it is, as release 0.6.0 does.
  writeFileSync(join(directory, `config-${index}`), index === 0 ? JSON.stringify(config) : encodeCompactConfig(config));
  const contents = `
    ${index === 0 ? 'const decodeCompactConfig = JSON.parse;' : `import { decodeCompactConfig } from '${resolve(checkout, 'web/client/src/compact-config.ts')}';`}
    import { readFileSync } from 'node:fs';
    import { FinchpostClient, MemoryStateStore } from '${resolve(checkout, 'web/client/src/index.ts')}';
    const text = readFileSync('${directory}/config-${index}', 'utf8');
    const store = new MemoryStateStore();
    if (process.argv[2] === 'learned') await store.updateValue('directory', () => storedText);
    new AbortController();
    const startMs = performance.now();
    await FinchpostClient.openValidated(decodeCompactConfig(text), { store });
    console.log(performance.now() - startMs);
    process.exit();`;
  // Release 0.6.0 stores every entry, and later ones only those that the directory has changed.
  const entries = mirrors.map((mirror) => ({ ...mirror, role: 'mirror', status: 'online', ...(mirror.region === 'region-0' && { operator: mirror.id }) }));
  const nodes = entries.filter((entry) => index === 0 || entry.operator);
  const storedPath = join(directory, `${index}.json`);
  writeFileSync(storedPath, JSON.stringify({ format: 1, value: { nodes, regionRefreshedAt: 0, fullRefreshedAt: 0 } }));
  const outfile = join(directory, `${index}.mjs`);
  buildSync({ stdin: { contents: `const storedText = readFileSync('${storedPath}', 'utf8');${contents}`, resolveDir: '.' }, bundle: true, platform: 'node', format: 'esm', outfile });
  return outfile;
});
for (const state of ['new', 'learned']) {
  const rounds = Array.from({ length: 11 }, () => scripts.map((script) => Number(execFileSync(process.execPath, [script, state]))));
  checkouts.forEach((checkout, index) => {
    const times = rounds.map((round) => round[index]!).sort((left, right) => left - right);
    console.log(checkout, state, [0, 5, 10].map((rank) => times[rank]!.toFixed(1)).join(' / '), 'ms (min / median / max)');
  });
}
rmSync(directory, { recursive: true });
