/**
 * Texts, numbers and dates in the browser's language. The build embeds the catalogues of `_locales`,
 * because a page's first `chrome.i18n.getMessage` blocks it on the browser process (journal/extension-languages.md).
 * The badge also uses nothing here that needs `Intl`, whose first use loads locale data for many milliseconds.
 */
import type englishMessages from '../../_locales/en/messages.json';

export type MessageName = keyof typeof englishMessages;
type PluralName = 'reviewCount' | 'starCount';

const COMPACT_MESSAGE_NAMES = ['compactThousands', 'compactMillions', 'compactBillions'] as const;

type Messages = Readonly<Record<MessageName, string>>;

let messages: Messages | undefined;

/** A content script calls this early, because it loses `chrome.i18n` when the extension is updated. */
export function loadMessages(): Messages {
  if (!messages) {
    const [language = ''] = chrome.i18n.getUILanguage().split('-');
    messages = JSON.parse(MESSAGES_BY_LOCALE[language] ?? MESSAGES_BY_LOCALE.en) as Messages;
  }
  return messages;
}

/** Replaces each `{placeholder}` of the message with that member of `values`. */
export function getMessage(
  name: MessageName,
  values: Readonly<Record<string, string | number>> = {},
): string {
  const template = loadMessages()[name];
  return template.replace(/\{(\w+)\}/g, (_match, placeholder: string) =>
    String(values[placeholder]),
  );
}

/** With one fractional digit. */
export function formatDecimal(value: number): string {
  return value.toFixed(1).replace('.', getMessage('decimalSeparator'));
}

/** Like `Intl`'s compact notation, but rounded down. */
export function formatCompactCount(count: number): string {
  const exponent = Math.min(Math.floor((String(count).length - 1) / 3), 3);
  const value = count / 1000 ** exponent;
  const rounded = value < 10 ? Math.floor(10 * value) / 10 : Math.floor(value);
  const text = Number.isInteger(rounded) ? String(rounded) : formatDecimal(rounded);
  const name = COMPACT_MESSAGE_NAMES[exponent - 1];
  return name ? getMessage(name, { count: text }) : text;
}

export function formatNumber(value: number): string {
  return value.toLocaleString(getMessage('locale'));
}

export function formatPlural(name: PluralName, count: number): string {
  const isSingular = new Intl.PluralRules(getMessage('locale')).select(count) === 'one';
  return getMessage(`${name}_${isSingular ? 'one' : 'other'}`, { count: formatNumber(count) });
}

/** Localises a day such as `2026-11-30`. English keeps that form, since its regions disagree on the order. */
export function formatDate(text: string): string {
  const locale = getMessage('locale');
  const date = new Date(text);
  const isIsoDay = !Number.isNaN(date.getTime()) && date.toISOString().slice(0, 10) === text;
  return isIsoDay && locale !== 'en'
    ? date.toLocaleDateString(locale, { dateStyle: 'medium', timeZone: 'UTC' })
    : text;
}
