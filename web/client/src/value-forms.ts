/**
 * Reads the members of record values, for display and for the review index alike. A member may also
 * have a form that database exports produce, if its meaning is unambiguous.
 */

export const MAX_RATING = 5;
const DECIMAL_PATTERN = /^[ \t\r\n]*\d+(\.\d+)?[ \t\r\n]*$/;
/** The sole member of an object that only states a value's type: MongoDB's, DynamoDB's, Firestore's and Avro's. */
const WRAPPER_NAME_PATTERN =
  /^(\$number(Int|Long|Double|Decimal)|\$date|N|S|BOOL|(integer|double|string|boolean|timestamp)Value|int|long|float|double|string|boolean)$/;
const MAX_WRAPPER_DEPTH = 4;

/** For example, `{"$date": {"$numberLong": "1"}}` becomes `"1"`. */
export function unwrapValue(value: unknown): unknown {
  for (let depth = 0; depth < MAX_WRAPPER_DEPTH && typeof value === 'object' && value; depth++) {
    const [member, ...otherMembers] = Object.entries(value as Record<string, unknown>);
    if (!member || otherMembers.length > 0 || !WRAPPER_NAME_PATTERN.test(member[0])) break;
    value = member[1];
  }
  return value;
}

export function toNumber(value: unknown): number | undefined {
  const scalar = unwrapValue(value);
  if (typeof scalar === 'number') return scalar;
  return typeof scalar === 'string' && DECIMAL_PATTERN.test(scalar) ? Number(scalar) : undefined;
}

export function toRating(value: unknown): number | undefined {
  const rating = toNumber(value);
  return rating !== undefined && rating >= 0 && rating <= MAX_RATING ? rating : undefined;
}
