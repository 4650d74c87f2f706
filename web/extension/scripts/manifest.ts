import packageJson from '../package.json' with { type: 'json' };

export const TARGET_BROWSERS = ['chromium', 'firefox'] as const;
export type TargetBrowser = (typeof TARGET_BROWSERS)[number];

/**
 * Chromium sends the extension's id in the Origin header to hosts outside its site access, and
 * without a key derives that id from the installation path. This public key gives every
 * installation the same id. It signs nothing.
 */
const CHROMIUM_ID_KEY =
  'MIIBIjANBgkqhkiG9w0BAQEFAAOCAQ8AMIIBCgKCAQEAojuXVrRzevN9NPGl8wPD1iheNnUnQ9CBl6f+T0Yps3WT' +
  'dURFfybSDyABAaFNwzJ0h0uVUqxXhm7Cqo+/d1x5CJ53f4tKd2vr8YuSKsF7ulPBtKuqIVhrLsXZn8oWEWO6GP0X' +
  'r+dXhPTTTkkXcT30DTjo9Nc/enlOTR6stMTfIvNyFtQR76td7PHJ8WAKcekEhvbNzEsY+Fxr83fsLEGPxi+zuzfh' +
  'qa1J2dgeeqMsjzilYOAjKJDQnai4RJi0VlVp4ViiV8bpvKbboQ/fjHoUEpd2LTVFdwwtr+C9vAM/SzVkqfiZLVCT' +
  'zhGTv7kovmn6hCkPUNf46KIpP38cYGA4SwIDAQAB';

const PAGE_PATTERNS = ['http://*/*', 'https://*/*'];

export const ICON_PATHS = Object.fromEntries(
  [16, 32, 48, 128].map((size) => [size, `icons/icon-${size}.png`]),
);

/** @param isForWebStore omits the key, because the Chrome Web Store assigns its own shared id */
export function createManifest(browser: TargetBrowser, isForWebStore: boolean): object {
  const common = {
    manifest_version: 3,
    name: 'Finchpost',
    version: packageJson.version,
    description: '__MSG_extensionDescription__',
    default_locale: 'en',
    icons: ICON_PATHS,
    action: {
      default_title: '__MSG_reviewsTitle__',
      default_popup: 'popup.html',
      default_icon: ICON_PATHS,
    },
    options_ui: { page: 'consent.html', open_in_tab: true },
    // Without unlimitedStorage, a browser that is short of disk space may evict the version floor.
    permissions: ['activeTab', 'alarms', 'storage', 'unlimitedStorage', 'webNavigation'],
    incognito: 'not_allowed',
    content_scripts: [{ matches: PAGE_PATTERNS, js: ['content.js'], run_at: 'document_start' }],
    content_security_policy: {
      extension_pages: "script-src 'self' 'wasm-unsafe-eval'; object-src 'none'",
    },
  };
  if (browser === 'chromium') {
    return {
      ...common,
      permissions: [...common.permissions, 'offscreen'],
      // The first version with Ed25519 in WebCrypto.
      minimum_chrome_version: '137',
      background: { service_worker: 'background.js' },
      ...(!isForWebStore && { key: CHROMIUM_ID_KEY }),
    };
  }
  return {
    ...common,
    permissions: [...common.permissions, 'webRequest'],
    background: { scripts: ['background.js'] },
    // The badge's frame. It has no script, and a page does not know its URL.
    web_accessible_resources: [{ resources: ['badge.html'], matches: PAGE_PATTERNS }],
    browser_specific_settings: {
      gecko: {
        id: '@finchpost',
        strict_min_version: '153.0',
        data_collection_permissions: { required: ['browsingActivity'] },
      },
    },
  };
}
