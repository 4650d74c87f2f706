import { createHash } from 'node:crypto';
import { mkdir, readdir, readFile, writeFile } from 'node:fs/promises';
import { basename, dirname, join } from 'node:path';
import { encodeCompactConfig, parseClientConfig } from '@finchpost/client';
import { build, type Plugin } from 'esbuild';
import { zipSync } from 'fflate';
import { checkReviewLinks, type ReviewLinks } from '../src/review-links.js';
import { getCataloguePath, LOCALES, serializeMessages } from './catalogues.js';
import { createManifest, ICON_PATHS, type TargetBrowser } from './manifest.js';
import { STYLE_PLUGIN } from './style-plugin.js';

const EXTENSION_DIRECTORY = join(import.meta.dirname, '..');
/** A fixed modification time makes the zip files reproducible. */
const ZIP_ENTRY_TIME = new Date(2000, 0, 1);
const PAGE_NAMES = {
  chromium: ['popup', 'consent', 'clock', 'network'],
  firefox: ['popup', 'consent'],
};
const WORKER_NAMES = { chromium: ['background', 'network-worker'], firefox: ['background'] };

const LAZY_ENCAPSULATION_PLUGIN: Plugin = {
  name: 'load-encapsulation-lazily',
  setup(build) {
    build.onResolve({ filter: /\/oblivious\/encapsulation\.js$/ }, ({ kind }) =>
      kind === 'dynamic-import'
        ? { path: join(EXTENSION_DIRECTORY, 'src/background/encapsulation-loader.ts') }
        : undefined,
    );
  },
};

export interface BuildOptions {
  readonly configJson: unknown;
  readonly outputDirectory: string;
  readonly isRelease?: boolean;
  readonly isForWebStore?: boolean;
  readonly reviewLinks?: ReviewLinks;
}

/** Returns the path of the unpacked extension or, for a release, of its zip file. */
export async function buildExtension(
  browser: TargetBrowser,
  options: BuildOptions,
): Promise<string> {
  const files = await bundleScripts(browser, options);
  const manifest = createManifest(browser, options.isForWebStore ?? false);
  files['manifest.json'] = Buffer.from(JSON.stringify(manifest, null, 2));
  for (const name of PAGE_NAMES[browser]) {
    files[`${name}.html`] = await readFile(join(EXTENSION_DIRECTORY, 'src', name, `${name}.html`));
  }
  if (browser === 'firefox')
    files['badge.html'] = await readFile(join(EXTENSION_DIRECTORY, 'src/content/badge.html'));
  for (const path of [...Object.values(ICON_PATHS), ...LOCALES.map(getCataloguePath)]) {
    files[path] = await readFile(join(EXTENSION_DIRECTORY, path));
  }

  if (options.isRelease) {
    const zipPath = join(options.outputDirectory, `finchpost-extension-${browser}.zip`);
    await writeOutput(zipPath, zipSync(files, { mtime: ZIP_ENTRY_TIME }));
    return zipPath;
  }
  const directory = join(options.outputDirectory, browser);
  for (const [path, contents] of Object.entries(files))
    await writeOutput(join(directory, path), contents);
  return directory;
}

async function bundleScripts(
  browser: TargetBrowser,
  options: BuildOptions,
): Promise<Record<string, Uint8Array>> {
  const { config, trustRoot } = await parseClientConfig(options.configJson);
  checkReviewLinks(options.reviewLinks ?? {});
  // A release keeps its floor across updates. Local clusters may share a network id but not keys,
  // so a development build has separate state for each trust root.
  const stateId = options.isRelease
    ? trustRoot.networkId
    : createHash('sha256').update(config.trust_root).digest('hex');
  const { outputFiles, metafile } = await build({
    absWorkingDir: EXTENSION_DIRECTORY,
    entryPoints: ['content', 'encapsulation', ...WORKER_NAMES[browser], ...PAGE_NAMES[browser]].map(
      (name) => ({
        in: `src/${name}/main.ts`,
        out: name,
      }),
    ),
    outdir: 'dist',
    write: false,
    metafile: true,
    bundle: true,
    minify: options.isRelease,
    target: 'es2023',
    plugins: [STYLE_PLUGIN, LAZY_ENCAPSULATION_PLUGIN],
    define: {
      COMPACT_CONFIG: JSON.stringify(encodeCompactConfig({ ...config, gateways: undefined })),
      GATEWAYS_JSON: JSON.stringify(JSON.stringify(config.gateways ?? {})),
      MESSAGES_BY_LOCALE: JSON.stringify(serializeMessages()),
      REVIEW_LINKS: JSON.stringify(options.reviewLinks ?? {}),
      STATE_DATABASE_NAME: JSON.stringify(`finchpost/${stateId}`),
      TARGET_BROWSER: JSON.stringify(browser),
    },
  });
  return {
    ...Object.fromEntries(outputFiles.map((file) => [basename(file.path), file.contents])),
    'THIRD-PARTY-LICENSES.txt': await collectLicenses(Object.keys(metafile.inputs)),
  };
}

async function collectLicenses(inputPaths: readonly string[]): Promise<Uint8Array> {
  const packagePaths = new Set(
    inputPaths.flatMap((path) => /^.*node_modules\/(@[^/]+\/)?[^/]+/.exec(path)?.[0] ?? []),
  );
  let text = '';
  for (const packagePath of [...packagePaths].sort()) {
    const directory = join(EXTENSION_DIRECTORY, packagePath);
    text += `== ${packagePath.replace(/^.*node_modules\//, '')} ==\n\n`;
    for (const name of await readdir(directory)) {
      if (/^licen[cs]e/i.test(name)) text += `${await readFile(join(directory, name), 'utf8')}\n`;
    }
  }
  return Buffer.from(text);
}

async function writeOutput(path: string, contents: Uint8Array): Promise<void> {
  await mkdir(dirname(path), { recursive: true });
  await writeFile(path, contents);
}
