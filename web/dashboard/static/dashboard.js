/** @import { Mirror, Snapshot } from '../snapshot.js' */
/** @typedef {'ok' | 'warning' | 'critical'} Severity */
/** @typedef {Map<string, number[]>} Coverage For each region, the healthy copies of each shard. */

const REFRESH_INTERVAL_MS = 2000;
const PAGE_SIZE = 25;
const MAX_SIGNING_AGE_MS = 30_000;
const MAX_CLOCK_LAG_MS = 5000;
const MAX_HEALTHY_LAG = 10;
/** A shield renews its 10 minutes of signing every 2 s. */
const MIN_RENEWED_SIGNING_SECONDS = 570;
const TARGET_COPY_COUNT = 3;
/** In the order of the mirror table. */
const SEVERITY_BY_HEALTH = /** @type {const} */ ({
  delisted: 'critical',
  expired: 'critical',
  lagging: 'warning',
  unreachable: 'warning',
  offline: 'warning',
  healthy: 'ok',
});
const HEALTH_ORDER = Object.keys(SEVERITY_BY_HEALTH);
const LAG_BUCKETS = [
  { label: 'Current', min: 0, max: 0 },
  { label: '1–2', min: 1, max: 2 },
  { label: '3–10', min: 3, max: 10 },
  { label: '11–60', min: 11, max: 60 },
  { label: 'Over 60', min: 61, max: Infinity },
];

const searchInput = getElement('#search', HTMLInputElement);
const healthFilter = getElement('#health-filter', HTMLSelectElement);
const previousButton = getElement('#previous-page', HTMLButtonElement);
const nextButton = getElement('#next-page', HTMLButtonElement);
/** Sorts mirror-2 before mirror-10. */
const collator = new Intl.Collator('en', { numeric: true });
/** @type {readonly Mirror[]} */
let mirrors = [];
let pageIndex = 0;

/**
 * @template {Element} T
 * @param {string} selector
 * @param {new () => T} type
 */
function getElement(selector, type) {
  const element = document.querySelector(selector);
  if (!(element instanceof type)) throw new Error(`no ${type.name} matches ${selector}`);
  return element;
}

/**
 * Strings become text nodes, so a volunteer's input is never parsed as markup.
 * @param {string} tagName
 * @param {string} className
 * @param {(Node | string)[]} children
 */
function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/** @param {(Node | string)[]} cells */
function createRow(...cells) {
  return createElement(
    'tr',
    '',
    ...cells.map((content) =>
      content instanceof HTMLTableCellElement ? content : createElement('td', '', content),
    ),
  );
}

/** @param {number | undefined} value */
function formatNumber(value, unit = '') {
  return value === undefined
    ? '–'
    : value.toLocaleString('en', { maximumFractionDigits: value < 1 ? 2 : 1 }) + unit;
}

/** @param {number | undefined} value */
function createNumberCell(value, unit = '') {
  return createElement('td', 'number', formatNumber(value, unit));
}

/**
 * Keeps unchanged content, so that a text selection survives and alerts are not announced again.
 * @param {string} selector
 * @param {Element[]} children
 */
function updateChildren(selector, children) {
  const parent = getElement(selector, HTMLElement);
  const isUnchanged =
    children.length === parent.children.length &&
    children.every((child, index) => child.isEqualNode(parent.children.item(index)));
  if (!isUnchanged) parent.replaceChildren(...children);
}

/**
 * @param {string} id
 * @param {string} value
 * @param {string} detail
 * @param {Severity} [severity]
 */
function renderFigure(id, value, detail, severity) {
  const figure = getElement(`#${id} strong`, HTMLElement);
  figure.textContent = value;
  figure.className = severity ?? '';
  getElement(`#${id} p`, HTMLElement).textContent = detail;
}

/**
 * @param {Mirror} mirror
 * @returns {keyof typeof SEVERITY_BY_HEALTH}
 */
function getHealth({ entry, version_lag, root_expired }) {
  if (entry.status === 'delisted') return 'delisted';
  if (version_lag === undefined) return 'unreachable';
  if (root_expired) return 'expired';
  if (version_lag > MAX_HEALTHY_LAG) return 'lagging';
  return entry.status === 'offline' ? 'offline' : 'healthy';
}

/**
 * @param {readonly string[]} regions
 * @returns {Coverage}
 */
function computeCoverage(regions) {
  const shardCount = Math.max(1, ...mirrors.map(({ entry }) => entry.shard_count));
  const healthyEntries = mirrors
    .filter((mirror) => getHealth(mirror) === 'healthy')
    .map(({ entry }) => entry);
  return new Map(
    [...regions].sort(collator.compare).map((region) => {
      const entries = healthyEntries.filter((entry) => entry.region === region);
      return [
        region,
        Array.from(
          { length: shardCount },
          (_, shard) => entries.filter(({ shards }) => shards.includes(shard)).length,
        ),
      ];
    }),
  );
}

/** @param {number} copyCount */
function getCoverageSeverity(copyCount) {
  if (copyCount === 0) return 'critical';
  return copyCount < TARGET_COPY_COUNT ? 'warning' : 'ok';
}

/**
 * @param {Snapshot} snapshot
 * @param {Coverage} coverage
 */
function renderAlerts({ newest_root: root, origins, directory_error }, coverage) {
  /** @type {[Severity, string][]} */
  const alerts = [];
  if (root && root.age_millis > root.lifetime_millis) {
    alerts.push(['critical', 'The newest root has expired, so every lookup fails.']);
  } else if (root && root.age_millis > MAX_SIGNING_AGE_MS) {
    alerts.push(['critical', 'Signing has stopped. Lookups fail when the newest root expires.']);
  }
  if (root?.clock_lag_millis && root.clock_lag_millis > MAX_CLOCK_LAG_MS) {
    alerts.push([
      'warning',
      "The clock of the machine that runs the dashboard is behind the origin's. Synchronise it.",
    ]);
  }
  for (const { url, id = 'Origin node', status } of origins) {
    if (!status) alerts.push(['critical', `${id} is unreachable at ${url}.`]);
    else if (status.problem) alerts.push(['warning', `${id}: ${status.problem}`]);
    if (status?.fork) alerts.push(['critical', `${id}: the history has forked: ${status.fork}`]);
  }
  if (directory_error) alerts.push(['warning', `Cannot refresh the directory: ${directory_error}`]);
  for (const { entry, signing_seconds } of listShields()) {
    if (!signing_seconds) alerts.push(['warning', `Shield ${entry.id} signs no time proofs.`]);
  }
  for (const [region, copyCounts] of coverage) {
    const missingCount = copyCounts.filter((count) => count === 0).length;
    if (missingCount > 0) {
      alerts.push([
        'warning',
        `${region} has no healthy copy of ${missingCount} of its ${copyCounts.length} shards.`,
      ]);
    }
  }
  updateChildren(
    '#alerts',
    alerts.map(([severity, text]) => createElement('li', severity, text)),
  );
}

/** @param {NonNullable<Snapshot['newest_root']>} root */
function renderRoot(root) {
  getElement('#network', HTMLElement).textContent =
    `${root.network_id} · version ${formatNumber(root.version)} · key epoch ${root.key_epoch}`;
  const remainingSeconds = Math.round((root.lifetime_millis - root.age_millis) / 1000);
  renderFigure(
    'signing',
    formatNumber(root.age_millis / 1000, ' s'),
    remainingSeconds > 0
      ? `The newest root expires in ${remainingSeconds} s`
      : 'The newest root has expired',
    root.age_millis > MAX_SIGNING_AGE_MS ? 'critical' : 'ok',
  );
  getElement('#signing meter', HTMLMeterElement).value = root.age_millis / root.lifetime_millis;
}

/** @param {Snapshot} snapshot */
function renderOrigins({ origins }) {
  updateChildren(
    '#origins tbody',
    origins.map(({ id, url, status, egress_mbps }) => {
      let badge = createElement('span', 'badge critical', 'unreachable');
      if (status?.ready)
        badge = createElement('span', 'badge ok', status.leader ? 'leader' : 'follower');
      else if (status) badge = createElement('span', 'badge warning', 'not ready');
      return createRow(
        id ?? url,
        badge,
        createNumberCell(status?.version),
        createNumberCell(status?.clock_offset_millis, ' ms'),
        createNumberCell(egress_mbps, ' Mbit/s'),
      );
    }),
  );
}

function listShields() {
  return mirrors.filter(({ entry }) => entry.shield);
}

/** @param {number | undefined} signingSeconds */
function createSigningBadge(signingSeconds) {
  if (!signingSeconds) return createElement('span', 'badge critical', 'not signing');
  return signingSeconds < MIN_RENEWED_SIGNING_SECONDS
    ? createElement('span', 'badge warning', 'holding over')
    : createElement('span', 'badge ok', 'signing');
}

function renderShields() {
  const shields = listShields();
  getElement('#shields', HTMLElement).hidden = shields.length === 0;
  updateChildren(
    '#shields tbody',
    shields.map((shield) => {
      const health = getHealth(shield);
      return createRow(
        shield.entry.id,
        shield.entry.region,
        createElement('span', `badge ${SEVERITY_BY_HEALTH[health]}`, health),
        createSigningBadge(shield.signing_seconds),
        createNumberCell(shield.signing_seconds, ' s'),
        createNumberCell(shield.lookups_per_second),
      );
    }),
  );
}

/** @param {readonly number[]} history */
function renderEgress(history) {
  const peak = Math.max(0, ...history);
  renderFigure(
    'egress',
    formatNumber(history.at(-1), ' Mbit/s'),
    `Recent peak ${formatNumber(peak, ' Mbit/s')}`,
  );
  const points = history.map(
    (value, index) =>
      `${(100 * index) / Math.max(1, history.length - 1)},${19 - (18 * value) / (peak || 1)}`,
  );
  getElement('#egress polyline', SVGElement).setAttribute('points', points.join(' '));
}

/** @param {number | undefined} share */
function formatShare(share) {
  return formatNumber(share === undefined ? undefined : 100 * share, '%');
}

/** @param {Snapshot} snapshot */
function renderLookups({ lookups, unmeasured_node_count: unmeasuredCount = 0 }) {
  const { per_second, p50_millis, p99_millis, shed_share, local_share, origin_share } =
    lookups ?? {};
  const shedText = `${formatShare(shed_share)} shed`;
  if (unmeasuredCount > 0) {
    const lowerBound = per_second ? `≥ ${formatNumber(per_second, '/s')}` : '–';
    const unmeasuredText = `Nodes not measured yet: ${formatNumber(unmeasuredCount)}`;
    renderFigure(
      'lookups',
      lowerBound,
      per_second ? `${shedText}. ${unmeasuredText}` : unmeasuredText,
    );
  } else {
    renderFigure('lookups', formatNumber(per_second ?? 0, '/s'), shedText);
  }
  renderFigure(
    'latency',
    per_second && p99_millis === undefined ? 'Very high' : formatNumber(p99_millis, ' ms'),
    `Half within ${formatNumber(p50_millis, ' ms')}`,
  );
  renderFigure(
    'local-share',
    formatShare(local_share),
    'Mirror answers that waited for no other node',
  );
  renderFigure('origin-share', formatShare(origin_share), 'Lookups that no mirror answered');
}

function renderHealth() {
  const healths = mirrors.map(getHealth);
  /** @param {string} health */
  const countMirrors = (health) => healths.filter((other) => other === health).length;
  const problems = HEALTH_ORDER.filter(
    (health) => health !== 'healthy' && countMirrors(health) > 0,
  );
  const ipv6OnlyCount = mirrors.filter((mirror) => mirror.ipv6_only).length;
  renderFigure(
    'health',
    `${formatNumber(countMirrors('healthy'))} of ${formatNumber(mirrors.length)}`,
    [
      ...problems.map((health) => `${countMirrors(health)} ${health}`),
      ...(ipv6OnlyCount > 0 ? [`${ipv6OnlyCount} IPv6 only`] : []),
    ].join(', '),
  );
}

function renderSpread() {
  const lags = mirrors.flatMap(({ version_lag }) => version_lag ?? []);
  const buckets = LAG_BUCKETS.map(({ label, min, max }) => ({
    label,
    count: lags.filter((lag) => lag >= min && lag <= max).length,
    severity: min > MAX_HEALTHY_LAG ? 'warning' : 'ok',
  }));
  buckets.push({
    label: 'No valid root',
    count: mirrors.length - lags.length,
    severity: 'critical',
  });
  updateChildren(
    '#spread tbody',
    buckets.map(({ label, count, severity }) => {
      const bar = createElement('div', `bar ${severity}`);
      bar.style.width = `${Math.ceil((100 * count) / (mirrors.length || 1))}%`;
      return createRow(label, bar, createNumberCell(count));
    }),
  );
}

/** @param {Coverage} coverage */
function renderCoverage(coverage) {
  const [firstRegion = []] = coverage.values();
  const headings = ['Region', ...firstRegion.map((_, shard) => String(shard))];
  updateChildren('#coverage thead', [
    createRow(...headings.map((text) => createElement('th', '', text))),
  ]);
  updateChildren(
    '#coverage tbody',
    [...coverage].map(([region, copyCounts]) =>
      createRow(
        region,
        ...copyCounts.map((count) =>
          createElement('td', getCoverageSeverity(count), String(count)),
        ),
      ),
    ),
  );
  const [minimum] = [...coverage]
    .flatMap(([region, copyCounts]) => copyCounts.map((count, shard) => ({ region, shard, count })))
    .sort((left, right) => left.count - right.count);
  if (minimum) {
    renderFigure(
      'redundancy',
      String(minimum.count),
      `Shard ${minimum.shard} in ${minimum.region}`,
      getCoverageSeverity(minimum.count),
    );
  } else {
    renderFigure('redundancy', '–', 'The directory has no mirrors');
  }
}

function renderMirrors() {
  const searchText = searchInput.value.trim().toLowerCase();
  const matches = mirrors
    .map((mirror) => ({ ...mirror, health: getHealth(mirror) }))
    .filter(({ health }) => !healthFilter.value || health === healthFilter.value)
    .filter(({ entry, contact, software_version }) =>
      [entry.id, entry.region, entry.operator, entry.url, contact, software_version].some((text) =>
        text?.toLowerCase().includes(searchText),
      ),
    )
    .sort((left, right) => HEALTH_ORDER.indexOf(left.health) - HEALTH_ORDER.indexOf(right.health));
  const lastPageIndex = Math.max(0, Math.ceil(matches.length / PAGE_SIZE) - 1);
  pageIndex = Math.min(pageIndex, lastPageIndex);
  previousButton.disabled = pageIndex === 0;
  nextButton.disabled = pageIndex === lastPageIndex;
  const startIndex = pageIndex * PAGE_SIZE;
  const page = matches.slice(startIndex, startIndex + PAGE_SIZE);
  getElement('#row-range', HTMLElement).textContent = page.length
    ? `${startIndex + 1}–${startIndex + page.length} of ${formatNumber(matches.length)}`
    : 'No mirrors';
  updateChildren(
    '#mirrors tbody',
    page.map(({ entry, health, contact, ...mirror }) =>
      createRow(
        entry.id,
        createElement('span', `badge ${SEVERITY_BY_HEALTH[health]}`, health),
        entry.region,
        contact ? `${entry.operator} (${contact})` : entry.operator,
        entry.url,
        mirror.software_version ?? '–',
        createNumberCell(mirror.lookups_per_second),
        createNumberCell(mirror.version_lag),
        createNumberCell(entry.shards.length),
        createNumberCell(entry.weight, mirror.target_weight ? `/${mirror.target_weight}` : ''),
        `${entry.status} since ${new Date(mirror.status_since_millis).toLocaleString()}: ${mirror.status_reason}`,
      ),
    ),
  );
}

/** @param {Snapshot} snapshot */
function renderSnapshot(snapshot) {
  mirrors = [...(snapshot.mirrors ?? [])].sort((left, right) =>
    collator.compare(left.entry.id, right.entry.id),
  );
  const coverage = computeCoverage(snapshot.mirrors ? snapshot.regions : []);
  renderAlerts(snapshot, coverage);
  renderOrigins(snapshot);
  renderEgress(snapshot.egress_history_mbps);
  if (snapshot.newest_root) renderRoot(snapshot.newest_root);
  if (!snapshot.mirrors) return;
  renderLookups(snapshot);
  renderHealth();
  renderShields();
  renderSpread();
  renderCoverage(coverage);
  renderMirrors();
}

async function refreshPage() {
  const main = getElement('main', HTMLElement);
  try {
    const response = await fetch('snapshot.json', { signal: AbortSignal.timeout(10_000) });
    if (!response.ok) throw new Error(`status ${response.status}`);
    await response.json().then(renderSnapshot);
    main.className = '';
  } catch (error) {
    main.className = 'disconnected';
    updateChildren('#alerts', [
      createElement(
        'li',
        'critical',
        `No data from finchpost dashboard, so this page is out of date (${String(error)}).`,
      ),
    ]);
  }
  setTimeout(() => void refreshPage(), REFRESH_INTERVAL_MS);
}

/** @param {number} index */
function showPage(index) {
  pageIndex = index;
  renderMirrors();
}

healthFilter.append(...HEALTH_ORDER.map((health) => new Option(health)));
searchInput.addEventListener('input', () => showPage(0));
healthFilter.addEventListener('input', () => showPage(0));
previousButton.addEventListener('click', () => showPage(pageIndex - 1));
nextButton.addEventListener('click', () => showPage(pageIndex + 1));
void refreshPage();
