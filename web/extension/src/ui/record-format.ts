/**
 * Reads record values for display. A member may also have a form that database exports produce, if
 * its meaning is unambiguous. A value of any other form is shown as plain text.
 */
import { toNumber, toRating, unwrapValue } from '@finchpost/client';

export { MAX_RATING } from '@finchpost/client';

export interface Score {
  readonly name?: string;
  readonly rating?: number;
  readonly reviewCount?: number;
  /** A moderator's warning about the company. */
  readonly warning?: string;
  /** The whole value, if it has no rating. */
  readonly text?: string;
}

export interface Review {
  readonly author?: string;
  readonly rating?: number;
  readonly date?: string;
  readonly title?: string;
  readonly text?: string;
  /** The company's reply. */
  readonly reply?: string;
}

/** March 1973 in milliseconds and the year 5138 in seconds, so the unit of a timestamp is unambiguous. */
const MIN_TIMESTAMP_MS = 1e11;
/** September 2001. A smaller number may be a year or a date such as 20261130. */
const MIN_TIMESTAMP_SECONDS = 1e9;

export function parseScore(value: string | null): Score {
  if (value === null) return {};
  const json = parseObject(value);
  // A score may be a rating alone.
  const rating = toRating(json.rating ?? toNumber(value) ?? parseJson(value));
  const warning = toText(json.warning)?.trim() || undefined;
  if (rating === undefined)
    return warning === undefined ? { text: value } : { name: toText(json.name), warning };
  const count = toNumber(json.review_count);
  const isCount = count !== undefined && Number.isSafeInteger(count) && count >= 0;
  return {
    name: toText(json.name),
    rating,
    reviewCount: isCount ? count : undefined,
    ...(warning && { warning }),
  };
}

/** Whether the score `value` declares that it also applies to the company's subdomains. */
export function coversSubdomains(value: string | null): boolean {
  if (value === null) return false;
  const flag = unwrapValue(parseObject(value).covers_subdomains);
  return flag === true || toText(flag)?.toLowerCase() === 'true' || toNumber(flag) === 1;
}

export function parseReview(value: string): Review {
  const json = parseObject(value);
  const reply = toText(json.reply);
  const review = {
    author: toText(json.author),
    rating: toRating(json.rating),
    date: toDate(json.date),
    title: toText(json.title),
    text: toText(json.text),
    ...(reply && { reply }),
  };
  if (review.text !== undefined) return review;
  if (review.rating === undefined) return { text: value };
  // A text of another type, such as a list of paragraphs, is still what the reviewer wrote.
  return (json.text ?? null) === null ? review : { ...review, text: JSON.stringify(json.text) };
}

function parseJson(value: string): unknown {
  try {
    return JSON.parse(value);
  } catch {
    return undefined;
  }
}

function parseObject(value: string): Record<string, unknown> {
  return Object(parseJson(value)) as Record<string, unknown>;
}

function toText(value: unknown): string | undefined {
  const text = unwrapValue(value);
  return typeof text === 'string' ? text : undefined;
}

/** A Unix timestamp becomes its day in UTC. Any other text is kept. */
function toDate(value: unknown): string | undefined {
  const timestamp = toNumber(value) ?? 0;
  if (timestamp < MIN_TIMESTAMP_SECONDS) return toText(value);
  const date = new Date(timestamp < MIN_TIMESTAMP_MS ? 1000 * timestamp : timestamp);
  return date.getUTCFullYear() <= 9999 ? date.toISOString().slice(0, 10) : toText(value);
}
