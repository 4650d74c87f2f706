import assert from 'node:assert/strict';
import { type ChildProcess, execFile, spawn } from 'node:child_process';
import { once } from 'node:events';
import { readFile, writeFile } from 'node:fs/promises';
import { get, type IncomingMessage } from 'node:http';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { after, before, describe, it } from 'node:test';
import { promisify } from 'node:util';
import type { Browser, Page } from 'puppeteer-core';
import { FINCHPOST_COMMAND, TestCluster } from '../../client/test/support/test-cluster.js';
import { waitUntil } from '../../client/test/support/wait.js';
import { launchPlainChromium } from '../../extension/test/support/browser.js';
import type { Mirror, Snapshot } from '../snapshot.js';

let cluster: TestCluster;
let dashboard: ChildProcess;
let dashboardUrl: string;
let browser: Browser;
/** Uncaught exceptions and console errors, which include violations of the content security policy. */
const pageErrors: string[] = [];

/** Opens `url`. With `snapshot`, the page receives that in place of the server's. */
async function openPage(url: string, snapshot?: Snapshot): Promise<Page> {
  const page = await browser.newPage();
  page.on('pageerror', (error) => pageErrors.push(String(error)));
  page.on('console', (message) => {
    if (message.type() === 'error') pageErrors.push(message.text());
  });
  if (snapshot) {
    await page.setRequestInterception(true);
    page.on('request', (request) => {
      void (request.url().endsWith('/snapshot.json')
        ? request.respond({ body: JSON.stringify(snapshot) })
        : request.continue());
    });
  }
  await page.goto(url);
  return page;
}

async function startDashboard(): Promise<void> {
  const child = spawn(
    FINCHPOST_COMMAND,
    ['dashboard', '--port=0', '--config', join(cluster.directory, 'admin.json')],
    {
      stdio: ['ignore', 'pipe', 'inherit'],
      env: { ...process.env, XDG_CACHE_HOME: join(cluster.directory, 'cache') },
    },
  );
  dashboard = child;
  process.on('exit', () => child.kill());
  const [line] = (await once(createInterface(child.stdout), 'line')) as [string];
  dashboardUrl = line.replace('Dashboard: ', '');
}

function runCommand(...commandArguments: string[]): Promise<unknown> {
  return promisify(execFile)(FINCHPOST_COMMAND, commandArguments, { cwd: cluster.directory });
}

async function fetchSnapshot(): Promise<Snapshot> {
  return (await (await fetch(`${dashboardUrl}snapshot.json`)).json()) as Snapshot;
}

function readTexts(page: Page, selector: string): Promise<string[]> {
  return page.$$eval(selector, (elements) => elements.map((element) => element.textContent));
}

async function waitForText(page: Page, selector: string, expected: RegExp): Promise<void> {
  const readText = async () => (await readTexts(page, selector)).join(' ');
  await waitUntil(async () => expected.test(await readText()), 120_000).catch(async () =>
    assert.match(await readText(), expected),
  );
}

function createSnapshot(mirrors: Mirror[]): Snapshot {
  const regions = [...new Set(mirrors.map(({ entry }) => entry.region))];
  return { origins: [], egress_history_mbps: [], regions, mirrors };
}

function createMirror(index: number): Mirror {
  return {
    entry: {
      id: `mirror-${index}`,
      region: `region-${index % 8}`,
      url: `https://mirror-${index}.example`,
      operator: 'volunteer',
      status: 'online',
      shard_count: 16,
      shards: [Math.floor(index / 8) % 16],
    },
    status_reason: 'audited',
    status_since_millis: Date.UTC(2020, 5),
    root_expired: false,
    version_lag: index === 1399 ? 70 : 0,
  };
}

describe('monitoring pages in Chromium', () => {
  before(async () => {
    cluster = await TestCluster.start(
      [{ company: 'shop.example', key: 'score', value: '5' }],
      '--mirrors=4',
      '--regions=2',
      '--mirror-coverage=0.5',
    );
    await startDashboard();
    browser = await launchPlainChromium();
  });

  after(async () => {
    dashboard.kill();
    await browser.close();
    await cluster.stop();
  });

  it('shows signing age, spread, coverage, health and egress of a healthy cluster', async () => {
    const page = await openPage(dashboardUrl);
    await waitForText(page, '#health strong', /^4 of 4$/);
    await waitForText(page, '#signing strong.ok', /^[\d.]+ s$/);
    await waitForText(page, '#egress strong', /[1-9].* Mbit\/s$/);
    await waitForText(page, '#origins .badge', /leader/);
    await waitForText(page, '#spread .number', /^4 0 0 0 0 0$/);
    assert.deepEqual(await readTexts(page, '#coverage td[class]'), Array(32).fill('1'));
    assert.deepEqual(await readTexts(page, '#alerts li'), []);
    assert.deepEqual(pageErrors, []);
  });

  it("shows the lookups that the nodes answer, and each mirror's software", async () => {
    const page = await openPage(dashboardUrl);
    await waitUntil(async () => {
      await runCommand('lookup', '--config=client.json', '--state=state.json', 'shop.example');
      return (await fetchSnapshot()).lookups?.local_share !== undefined;
    }, 120_000);
    await waitForText(page, '#lookups', /[1-9]\d*\/s\s*0% shed/);
    await waitForText(page, '#latency strong', /^[\d,.]+ ms$/);
    await waitForText(page, '#local-share strong, #origin-share strong', /^[\d.]+% [\d.]+%$/);
    await waitForText(page, '#mirrors td:nth-child(6)', /^(\d+\.\d+\.\d+ ?){4}$/);
  });

  it("counts a burst at the origin over the mirrors' interval", async () => {
    const config = JSON.parse(
      await readFile(join(cluster.directory, 'client.json'), 'utf8'),
    ) as object;
    await writeFile(
      join(cluster.directory, 'origin-only.json'),
      JSON.stringify({ ...config, mirrors: [] }),
    );
    await runCommand(
      'lookup',
      '--config=origin-only.json',
      '--state=origin-only-state.json',
      'shop.example',
    );
    let originRate = 0;
    await waitUntil(async () => {
      const { lookups } = await fetchSnapshot();
      originRate = (lookups?.per_second ?? 0) * (lookups?.origin_share ?? 0);
      return originRate > 0;
    }, 60_000);
    let lookupCount = 0;
    for (const { url } of (await fetchSnapshot()).origins) {
      const metrics = await (await fetch(`${url}/metrics`)).text();
      for (const [, count] of metrics.matchAll(/^finchpost_lookups_total\S* (.*)$/gm)) {
        lookupCount += Number(count);
      }
    }
    assert.ok(originRate <= lookupCount / 10, `${originRate}/s for ${lookupCount} lookups`);
  });

  it("shows a forked history, and the time of a mirror's status", async () => {
    const status = { ready: true, leader: true, version: 9, fork: 'two roots of version 7' };
    const page = await openPage(dashboardUrl, {
      ...createSnapshot([createMirror(0)]),
      origins: [{ url: 'https://origin.example', status }],
    });
    await waitForText(page, '#row-range', /of 1$/);
    assert.match(
      (await readTexts(page, '#alerts .critical')).join(),
      /forked: two roots of version 7/,
    );
    assert.match((await readTexts(page, '#mirrors td')).join(), /online since .*2020.*: audited/);
  });

  it('shows whether each shield signs, and warns of one that does not', async () => {
    const shields = [599, 300, 0].map((signing_seconds, index): Mirror => {
      const mirror = createMirror(index);
      return { ...mirror, entry: { ...mirror.entry, shield: true }, signing_seconds };
    });
    const page = await openPage(dashboardUrl, createSnapshot([...shields, createMirror(3)]));
    await waitForText(
      page,
      '#shields:not([hidden]) td:nth-child(4)',
      /^signing holding over not signing$/,
    );
    await waitForText(page, '#shields td:nth-child(5)', /^599 s 300 s 0 s$/);
    const alerts = await readTexts(page, '#alerts li');
    assert.deepEqual(
      alerts.filter((text) => text.startsWith('Shield')),
      ['Shield mirror-2 signs no time proofs.'],
    );
  });

  it('keeps every mirror reachable across a key rotation', async () => {
    await runCommand(
      ...['keys', 'rotate', '--config=admin.json'],
      ...[1, 2].map((number) => `--offline-key=offline/offline-${number}.key`),
    );
    // Longer than the interval at which the directory, with its trust roots, is fetched.
    const endTime = Date.now() + 16_000;
    await waitUntil(async () => {
      const { mirrors = [], newest_root } = await fetchSnapshot();
      assert.equal(mirrors.filter(({ version_lag }) => version_lag !== undefined).length, 4);
      return Date.now() > endTime && newest_root?.key_epoch === 2;
    }, 120_000);
  });

  it('shows expired roots, whole reasons, and a region without mirrors', async () => {
    const reason = `${'long reason '.repeat(16)}end`;
    const page = await openPage(dashboardUrl, {
      ...createSnapshot([{ ...createMirror(0), root_expired: true, status_reason: reason }]),
      regions: ['region-0', 'region-1'],
    });
    await waitForText(page, '#health', /0 of 1\s*1 expired/);
    await waitForText(page, '#alerts li', /region-1 has no healthy copy of 16 of its 16 shards/);
    assert.equal(
      await page.$eval('#mirrors td:last-child', (cell) => cell.scrollWidth - cell.clientWidth),
      0,
    );
  });

  it('sends no credential, and nothing to another origin or host name', async () => {
    const { token } = JSON.parse(await readFile(join(cluster.directory, 'admin.json'), 'utf8')) as {
      token: string;
    };
    for (const path of ['', 'dashboard.js', 'snapshot.json']) {
      const response = await fetch(dashboardUrl + path);
      assert.equal(response.status, 200);
      assert.equal(response.headers.get('access-control-allow-origin'), null);
      assert.match(response.headers.get('content-security-policy') ?? '', /^default-src 'none'/);
      const body = await response.text();
      assert.ok(!body.includes(token) && !body.includes('token_hash'));
    }
    const request = get(`${dashboardUrl}snapshot.json`, { headers: { host: 'localhost.example' } });
    const [response] = (await once(request, 'response')) as [IncomingMessage];
    assert.equal(response.resume().statusCode, 403);
  });

  it('pages, searches and filters 1,400 mirrors, with the unhealthy first', async () => {
    const page = await openPage(
      dashboardUrl,
      createSnapshot(Array.from({ length: 1400 }, (_, index) => createMirror(index))),
    );
    await waitForText(page, '#row-range', /^1–25 of 1,400$/);
    await waitForText(page, '#mirrors td', /^mirror-1399 lagging/);
    await waitForText(page, '#spread .number', /^1,399 0 0 0 1 0$/);
    await page.click('#next-page');
    await waitForText(page, '#row-range', /^26–50 of 1,400$/);
    await page.type('#search', 'REGION-7');
    await waitForText(page, '#row-range', /^1–25 of 175$/);
    await page.select('#health-filter', 'lagging');
    await waitForText(page, '#row-range', /^1–1 of 1$/);
  });

  it("shows markup in a mirror's strings as text", async () => {
    const markup = '<img src=x><b>bold</b>';
    const { entry } = createMirror(0);
    const page = await openPage(
      dashboardUrl,
      createSnapshot([
        {
          entry: { ...entry, url: markup, region: markup },
          status_reason: markup,
          status_since_millis: 0,
          root_expired: false,
          contact: markup,
          software_version: markup,
        },
      ]),
    );
    await waitForText(page, '#mirrors td', /(<img src=x><b>bold<\/b>.*){5}/);
    assert.deepEqual(await readTexts(page, 'img, b'), []);
  });

  it('sorts numbers in ids by value, and keeps the reason in a narrow window', async () => {
    const mirrors = [10, 2, 1].map((index): Mirror => {
      const mirror = createMirror(index);
      const entry = { ...mirror.entry, id: `${'m'.repeat(60)}-${index}`, weight: 10 };
      return { ...mirror, entry, target_weight: 40, ipv6_only: index === 2 };
    });
    const page = await openPage(dashboardUrl, createSnapshot(mirrors));
    await waitForText(page, '#mirrors td:first-child', /^m+-1 m+-2 m+-10$/);
    await waitForText(page, '#mirrors td:nth-child(10)', /^10\/40 /);
    await waitForText(page, '#health p', /^1 IPv6 only$/);
    for (const width of [375, 800, 1400]) {
      await page.setViewport({ width, height: 800 });
      const { left, right } = await page.$eval('#mirrors td:last-child', (cell) => {
        const { left, right } = cell.getBoundingClientRect();
        return { left, right };
      });
      assert.ok(left >= 0 && right <= width - 24, `${left} to ${right} of ${width} px`);
    }
  });

  it('marks a sum that omits nodes, and warns of a slow clock', async () => {
    const snapshot = { ...createSnapshot([]), unmeasured_node_count: 2 };
    await waitForText(
      await openPage(dashboardUrl, snapshot),
      '#lookups',
      /–\s*Nodes not measured yet: 2/,
    );
    const page = await openPage(dashboardUrl, {
      ...snapshot,
      lookups: { per_second: 12, shed_share: 0 },
      newest_root: {
        network_id: 'test',
        key_epoch: 1,
        version: 1,
        age_millis: 0,
        lifetime_millis: 300_000,
        clock_lag_millis: 60_000,
      },
    });
    await waitForText(page, '#lookups strong', /^≥ 12\/s$/);
    await waitForText(page, '#lookups', /% shed\. Nodes not measured yet: 2/);
    await waitForText(page, '#alerts .warning', /clock .* is behind/);
  });

  it('says that lookups fail once the newest root has expired', async () => {
    const page = await openPage(dashboardUrl, {
      ...createSnapshot([]),
      newest_root: {
        network_id: 'test',
        key_epoch: 1,
        version: 1,
        age_millis: 300_001,
        lifetime_millis: 300_000,
      },
    });
    await waitForText(page, '#alerts .critical', /has expired, so every lookup fails/);
  });

  it("renders a mirror's own status page", async () => {
    const mirror = cluster.getMirror('honest');
    const page = await openPage(mirror.url);
    await waitForText(page, 'body', new RegExp(`${mirror.id}.*version.*shards`, 'is'));
    assert.deepEqual(pageErrors, []);
  });

  it('reports an offline mirror and the shards that only it held', async () => {
    await cluster.setBehavior(cluster.getMirror('honest'), 'offline');
    const page = await openPage(dashboardUrl);
    await waitForText(page, '#health', /3 of 4\s*1 unreachable/);
    await waitForText(page, '#alerts li', /no healthy copy of 8 of its 16 shards/);
  });

  it('reports that signing has stopped while every origin node is down', async () => {
    await cluster.killNodes('origin');
    const page = await openPage(dashboardUrl);
    await waitForText(page, '#origins .badge', /^unreachable unreachable unreachable$/);
    await waitForText(page, '#alerts .critical', /Signing has stopped/);
    assert.equal((await readTexts(page, '#mirrors tbody tr')).length, 4);
  });

  it('shows signing age, node ids and mirrors when it starts during the outage', async () => {
    dashboard.kill();
    await startDashboard();
    const page = await openPage(dashboardUrl);
    await waitForText(page, '#signing strong.critical', /^[\d.]+ s$/);
    await waitForText(page, '#origins td:first-child', /^origin-0 origin-1 origin-2$/);
    await waitForText(page, '#row-range', /^1–4 of 4$/);
  });

  it("names a reverse proxy's status instead of parsing its error page", async () => {
    const page = await browser.newPage();
    await page.setRequestInterception(true);
    page.on('request', (request) => {
      void (request.url().endsWith('/snapshot.json')
        ? request.respond({ status: 502, body: '<html>Bad Gateway</html>' })
        : request.continue());
    });
    await page.goto(dashboardUrl);
    await waitForText(page, '#alerts .critical', /out of date \(Error: status 502\)/);
  });

  it('marks the page as out of date when the command has exited', async () => {
    const page = await openPage(dashboardUrl);
    dashboard.kill();
    await waitForText(page, '#alerts .critical', /this page is out of date/);
  });
});
