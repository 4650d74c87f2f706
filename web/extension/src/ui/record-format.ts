/**
 * Reads record values for display. A member may also have a form that database exports produce, if
 * its meaning is unambiguous. A value of any other form is shown as plain text.
 */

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

export const MAX_RATING = 5;
const DECIMAL_PATTERN = /^\s*\d+(\.\d+)?\s*$/;
/** The sole member of an object that only states a value's type: MongoDB's, DynamoDB's, Firestore's and Avro's. */
const WRAPPER_NAME_PATTERN =
  /^(\$number(Int|Long|Double|Decimal)|\$date|N|S|BOOL|(integer|double|string|boolean|timestamp)Value|int|long|float|double|string|boolean)$/;
/** March 1973 in milliseconds and the year 5138 in seconds, so the unit of a timestamp is unambiguous. */
const MIN_TIMESTAMP_MS = 1e11;
/** September 2001. A smaller number may be a year or a date such as 20261130. */
const MIN_TIMESTAMP_SECONDS = 1e9;

export function parseScore(value: string | null): Score {
  if (value === null) return {};
  const json = parseObject(value);
  // A score may be a rating alone.
  const rating = toRating(json.rating ?? (DECIMAL_PATTERN.test(value) ? value : parseJson(value)));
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
  return review.rating === undefined && review.text === undefined ? { text: value } : review;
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

/** For example, `{"$date": {"$numberLong": "1"}}` becomes `"1"`. */
function unwrapValue(value: unknown): unknown {
  while (typeof value === 'object' && value !== null) {
    const [member, ...otherMembers] = Object.entries(value as Record<string, unknown>);
    if (!member || otherMembers.length > 0 || !WRAPPER_NAME_PATTERN.test(member[0])) break;
    value = member[1];
  }
  return value;
}

function toText(value: unknown): string | undefined {
  const text = unwrapValue(value);
  return typeof text === 'string' ? text : undefined;
}

function toNumber(value: unknown): number | undefined {
  const scalar = unwrapValue(value);
  if (typeof scalar === 'number') return scalar;
  return typeof scalar === 'string' && DECIMAL_PATTERN.test(scalar) ? Number(scalar) : undefined;
}

function toRating(value: unknown): number | undefined {
  const rating = toNumber(value);
  return rating !== undefined && rating >= 0 && rating <= MAX_RATING ? rating : undefined;
}

/** A Unix timestamp becomes its day in UTC. Any other text is kept. */
function toDate(value: unknown): string | undefined {
  const timestamp = toNumber(value) ?? 0;
  if (timestamp < MIN_TIMESTAMP_SECONDS) return toText(value);
  const date = new Date(timestamp < MIN_TIMESTAMP_MS ? 1000 * timestamp : timestamp);
  return date.getUTCFullYear() <= 9999 ? date.toISOString().slice(0, 10) : toText(value);
}
