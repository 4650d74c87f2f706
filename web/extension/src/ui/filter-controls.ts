/** The rating histogram, whose bars are the rating filter, and the language filter. */
import { countReviews, type ReviewCounts, type ReviewFilter } from '@finchpost/client';
import { createButton, createElement } from './dom.js';
import { formatNumber, formatPlural, getMessage } from './localization.js';
import { MAX_RATING } from './record-format.js';

/** Each control has a `data-control` name, by which the panel returns the focus to it. */
export function createFilterControls(
  counts: ReviewCounts,
  filter: ReviewFilter,
  onChange: (filter: ReviewFilter) => void,
): HTMLElement | undefined {
  const hasRatings = counts.some(({ rating }) => rating !== undefined);
  const languages = [...new Set(counts.flatMap(({ language }) => language ?? []))];
  const isFiltered = filter.rating !== undefined || filter.language !== undefined;
  const hasLanguageChoice =
    filter.language !== undefined ||
    languages.some((language) => countReviews(counts, { language }) < countReviews(counts));
  if (!hasRatings && !hasLanguageChoice && !isFiltered) return undefined;
  const total = formatPlural('reviewCount', countReviews(counts));
  return createElement(
    'div',
    { class: 'filters', role: 'group', 'aria-label': getMessage('filters') },
    hasRatings && createHistogram(counts, filter, onChange),
    (hasLanguageChoice || isFiltered) &&
      createElement(
        'div',
        { class: 'filter-status' },
        createElement(
          'span',
          { class: 'match-count muted' },
          isFiltered
            ? getMessage('matchCount', { count: formatNumber(countReviews(counts, filter)), total })
            : total,
        ),
        isFiltered &&
          createButton({ class: 'link clear-filter' }, () => onChange({}), getMessage('showAll')),
        hasLanguageChoice && createLanguageMenu(counts, languages, filter, onChange),
      ),
  );
}

function createHistogram(
  counts: ReviewCounts,
  { rating: selectedRating, language }: ReviewFilter,
  onChange: (filter: ReviewFilter) => void,
): HTMLElement {
  const totalCount = Math.max(1, countReviews(counts, { language }));
  const bars = Array.from({ length: MAX_RATING }, (_, index) => {
    const rating = MAX_RATING - index;
    const count = countReviews(counts, { rating, language });
    const label = formatPlural('starCount', rating);
    const bar = createElement('span', { class: 'bar' });
    // One review among many still has a visible bar.
    bar.style.backgroundSize = `${count > 0 ? Math.max(1, (100 * count) / totalCount) : 0}% 100%`;
    return createButton(
      {
        class: 'histogram-row',
        'data-control': `rating-${rating}`,
        'aria-pressed': String(rating === selectedRating),
        'aria-label': `${label}, ${formatPlural('reviewCount', count)}`,
      },
      () => onChange({ rating: rating === selectedRating ? undefined : rating, language }),
      createElement('span', {}, label),
      bar,
      createElement('span', { class: 'bar-count' }, formatNumber(count)),
    );
  });
  return createElement('div', { class: 'histogram' }, ...bars);
}

function createLanguageMenu(
  counts: ReviewCounts,
  languages: readonly string[],
  { rating, language: selectedLanguage }: ReviewFilter,
  onChange: (filter: ReviewFilter) => void,
): HTMLElement {
  const locale = getMessage('locale');
  const names = new Intl.DisplayNames(locale, { type: 'language' });
  const options = [...new Set([...languages, selectedLanguage ?? []].flat())]
    .map((language) => ({ language, name: names.of(language) ?? language }))
    .sort((left, right) => left.name.localeCompare(right.name, locale))
    .map(({ language, name }) =>
      createElement(
        'option',
        { value: language },
        `${name} (${formatNumber(countReviews(counts, { rating, language }))})`,
      ),
    );
  const menu = createElement(
    'select',
    {
      class: 'language-menu',
      'data-control': 'language',
      'aria-label': getMessage('reviewLanguage'),
    },
    createElement('option', { value: '' }, getMessage('allLanguages')),
    ...options,
  );
  menu.value = selectedLanguage ?? '';
  menu.addEventListener('change', () => onChange({ rating, language: menu.value || undefined }));
  return menu;
}
