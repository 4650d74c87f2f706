/** Constants that scripts/build-extension.ts substitutes. */
declare const COMPACT_CONFIG: string;
/** The configuration's `gateways`, which `COMPACT_CONFIG` omits. */
declare const GATEWAYS_JSON: string;
declare const REVIEW_LINKS: import('./review-links.js').ReviewLinks;
declare const STATE_DATABASE_NAME: string;
declare const TARGET_BROWSER: 'chromium' | 'firefox';

declare module '*.css' {
  const text: string;
  export default text;
}
/** Each locale's messages by name, as JSON text, so that a page parses at most one. */
declare const MESSAGES_BY_LOCALE: { readonly en: string } & Readonly<Record<string, string>>;
