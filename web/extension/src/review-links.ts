/** The operator's pages for writing and reporting a review. No record can supply or change a URL. */

/** URL templates, in which `{company}` and `{review}` stand for the host name and the review's id. */
export interface ReviewLinks {
  readonly write?: string | undefined;
  readonly report?: string | undefined;
}

const PLACEHOLDER_PATTERN = /\{(company|review)\}/g;

export function expandTemplate(template: string, company: string, reviewKey = ''): string {
  const values = { company, review: reviewKey.slice('review/'.length) };
  return template.replace(PLACEHOLDER_PATTERN, (_match, name: keyof typeof values) =>
    encodeURIComponent(values[name]),
  );
}

/** @throws RangeError unless every expansion of each template is on one HTTPS or loopback origin */
export function checkReviewLinks({ write, report }: ReviewLinks): void {
  checkTemplate('the URL for writing a review', write, ['{company}']);
  checkTemplate('the URL for reporting a review', report, ['{company}', '{review}']);
}

function checkTemplate(name: string, template: string | undefined, placeholders: string[]): void {
  if (template === undefined) return;
  const createError = (expected: string) =>
    new RangeError(`${name} is ${JSON.stringify(template)}, expected ${expected}`);
  if (
    !/^(https:\/\/[^/\\?#{}]+|http:\/\/([\w-]+\.)*localhost(:\d+)?)([/?#]|$)/i.test(template) ||
    !URL.canParse(template)
  )
    throw createError('an HTTPS URL without a placeholder in its host');
  if (template.match(/\{[^}]*\}?/g)?.some((found) => !placeholders.includes(found)))
    throw createError(`no placeholder other than ${placeholders.join(' and ')}`);
}
