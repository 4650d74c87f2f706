/** Reads record values for display. A value of an unexpected form is shown as plain text. */

export interface Score {
  readonly name?: string;
  readonly rating?: number;
  readonly reviewCount?: number;
  /** The whole value, if it has no rating. */
  readonly text?: string;
}

export interface Review {
  readonly author?: string;
  readonly rating?: number;
  readonly date?: string;
  readonly title?: string;
  readonly text?: string;
}

export const MAX_RATING = 5;
/** A score may be a rating alone. */
const DECIMAL_PATTERN = /^\s*\d+(\.\d+)?\s*$/;

export function parseScore(value: string | null): Score {
  if (value === null) return {};
  const json = DECIMAL_PATTERN.test(value) ? { rating: Number(value) } : parseObject(value);
  const rating = toRating(json.rating);
  if (rating === undefined) return { text: value };
  const count = json.review_count;
  const isCount = typeof count === 'number' && Number.isSafeInteger(count) && count >= 0;
  return { name: toText(json.name), rating, reviewCount: isCount ? count : undefined };
}

/** Whether the score `value` declares that it also applies to the company's subdomains. */
export function coversSubdomains(value: string | null): boolean {
  return value !== null && parseObject(value).covers_subdomains === true;
}

export function parseReview(value: string): Review {
  const json = parseObject(value);
  const review = {
    author: toText(json.author),
    rating: toRating(json.rating),
    date: toText(json.date),
    title: toText(json.title),
    text: toText(json.text),
  };
  return review.rating === undefined && review.text === undefined ? { text: value } : review;
}

export function formatReviewCount(count: number): string {
  return `${count.toLocaleString('en')} ${count === 1 ? 'review' : 'reviews'}`;
}

/** Like `Intl`'s compact notation, whose first use in a page loads locale data for many milliseconds. */
export function formatCompactCount(count: number): string {
  const exponent = Math.min(Math.floor((String(count).length - 1) / 3), 3);
  const value = count / 1000 ** exponent;
  return `${value < 10 ? Math.floor(10 * value) / 10 : Math.floor(value)}${['', 'K', 'M', 'B'][exponent] ?? ''}`;
}

export function formatAge(ageMs: number): string {
  const seconds = Math.ceil(ageMs / 1000);
  return seconds < 60 ? `${seconds} s ago` : `${Math.floor(seconds / 60)} min ago`;
}

function parseObject(value: string): Record<string, unknown> {
  try {
    return Object(JSON.parse(value)) as Record<string, unknown>;
  } catch {
    return {};
  }
}

function toText(value: unknown): string | undefined {
  return typeof value === 'string' ? value : undefined;
}

function toRating(value: unknown): number | undefined {
  return typeof value === 'number' && value >= 0 && value <= MAX_RATING ? value : undefined;
}
