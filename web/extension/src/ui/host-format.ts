import punycode from 'punycode/punycode.js';

/** These scripts have letters that look alike. */
const CONFUSABLE_SCRIPTS = [/\p{Script=Latin}/u, /\p{Script=Cyrillic}/u, /\p{Script=Greek}/u];

/** An international name in its own letters, except for a label that mixes confusable scripts. */
export function formatHost(host: string): string {
  return host.split('.').map(formatLabel).join('.');
}

export function mixesConfusableScripts(text: string): boolean {
  return CONFUSABLE_SCRIPTS.filter((script) => script.test(text)).length > 1;
}

function formatLabel(label: string): string {
  try {
    const text = punycode.toUnicode(label);
    return mixesConfusableScripts(text) ? label : text;
  } catch {
    return label;
  }
}
