/** Constants that scripts/build-extension.ts substitutes. */
declare const CLIENT_CONFIG_JSON: string;
declare const STATE_DATABASE_NAME: string;
declare const TARGET_BROWSER: 'chromium' | 'firefox';

declare module '*.css' {
  const text: string;
  export default text;
}
