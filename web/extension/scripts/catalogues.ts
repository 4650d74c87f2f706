import { readFileSync } from 'node:fs';
import { join } from 'node:path';

export type Catalogue = Readonly<Record<string, { message: string; description?: string }>>;

export const LOCALES = ['en', 'de', 'es', 'fr'] as const;

/** Relative to the extension's directory. */
export function getCataloguePath(locale: string): string {
  return `_locales/${locale}/messages.json`;
}

export function readCatalogue(locale: string): Catalogue {
  return JSON.parse(
    readFileSync(join(import.meta.dirname, '..', getCataloguePath(locale)), 'utf8'),
  ) as Catalogue;
}

/** Returns the value of the build constant `MESSAGES_BY_LOCALE`. */
export function serializeMessages(): Record<string, string> {
  return Object.fromEntries(
    LOCALES.map((locale) => {
      const entries = Object.entries(readCatalogue(locale)).map(([name, { message }]) => [
        name,
        message,
      ]);
      return [locale, JSON.stringify(Object.fromEntries(entries))];
    }),
  );
}
