import { readFile } from 'node:fs/promises';
import type { Plugin } from 'esbuild';

const DECLARATION_PATTERN = /^\s*(--[\w-]+):\s*([^;]+);/gm;

/**
 * Loads a style sheet as text, with each custom property replaced by its value. A page's `@property`
 * rules also apply inside shadow trees, so the badge must not depend on any at run time.
 */
export const STYLE_PLUGIN: Plugin = {
  name: 'substitute-custom-properties',
  setup(build) {
    build.onLoad({ filter: /\.css$/ }, async ({ path }) => {
      const source = await readFile(path, 'utf8');
      const valuesByName = new Map(
        [...source.matchAll(DECLARATION_PATTERN)].map(([, name, value]) => [name, value]),
      );
      const contents = source
        .replace(DECLARATION_PATTERN, '')
        .replace(/var\(([^)]*)\)/g, (_reference, name: string) => {
          const value = valuesByName.get(name);
          if (value === undefined) throw new Error(`${path} does not declare ${name}`);
          return value;
        });
      return { contents, loader: 'text' };
    });
  },
};
