/** The page scenarios of `finchpost bench browser`; docs/performance/extension.md explains each key. */
import assert from 'node:assert/strict';
import { setTimeout } from 'node:timers/promises';
import type { ClientConfig } from '@finchpost/client';
import { createTemporaryDirectory } from '../../client/test/support/fixtures.js';
import { DevToolsBrowser, type Tab } from './devtools-browser.js';
import { type BadgeTimes, ExtensionProfile, OBSERVERS } from './extension-profile.js';
import { buildRelease, getHost } from './release-build.js';
import { getPageUrl, type PageKind, SHOP_RESOLVER_ARGUMENT } from './shop-server.js';
import { BROWSER_REGION, countRoundTripsDuring, runWithLinks, type Testbed } from './testbed.js';

export type Figures = Record<string, number>;
type Scenario = (testbed: Testbed, sampleCount: number) => Promise<Figures>;

/** Long enough for TCP to treat the connection as idle, as between a user's pages. */
const IDLE_MS = 1200;
const WORKER_IDLE_TIMEOUT_MS = 30_000;
const WARMUP_LOOKUP_COUNT = 5;
/** Samples that need a new profile or a long wait are this much rarer. */
const SLOW_SAMPLE_DIVISOR = 10;
/** So long that a host finishes one flight of packets before the next arrives, also on a busy machine. */
const COUNTED_ROUND_TRIP_MS = 400;
/** Makes an answer of about 15 KB, just above the default initial congestion window of TCP. */
const COUNTED_PAGE_VALUE_BYTES = 31_000;
/** Longer than the kernel keeps trying to connect to a silent host. */
const FAILING_SEARCH_MS = 150_000;

export function getQuantile(values: readonly number[], fraction: number): number {
  return values.toSorted((a, b) => a - b)[Math.ceil(fraction * values.length) - 1] ?? NaN;
}

async function collectSamples<Sample>(
  count: number,
  measure: () => Promise<Sample>,
): Promise<Sample[]> {
  const samples = [];
  for (let index = 0; index < count; index++) samples.push(await measure());
  return samples;
}

/** Returns a function that runs an action on a new profile, whose mirrors are already chosen. */
async function prepareProfiles(testbed: Testbed, config: ClientConfig) {
  const directory = await buildRelease(testbed.options.checkoutDirectory, config, OBSERVERS);
  return <Result>(action: (profile: ExtensionProfile) => Promise<Result>) =>
    ExtensionProfile.runWith(testbed, directory, async (profile) => {
      await collectSamples(WARMUP_LOOKUP_COUNT, () => profile.measureBadge('shop'));
      await profile.tab.navigate(getPageUrl('start.example', 'empty'));
      return action(profile);
    });
}

function summarizeBadges(name: string, samples: readonly BadgeTimes[]): Figures {
  const sinceParsed = samples.map(({ sinceParsedMs }) => sinceParsedMs);
  return {
    [`${name}_badge_p50_ms`]: getQuantile(sinceParsed, 0.5),
    [`${name}_badge_p90_ms`]: getQuantile(sinceParsed, 0.9),
    [`${name}_navigation_p50_ms`]: getQuantile(
      samples.map(({ sinceNavigationMs }) => sinceNavigationMs),
      0.5,
    ),
  };
}

const measureBadges: Scenario = async (testbed, sampleCount) => {
  const runProfile = await prepareProfiles(testbed, testbed.createFullSizeConfig());
  return runProfile(async (profile) => {
    const figures: Figures = {};
    const addFigures = async (
      name: string,
      kind: PageKind,
      prepare: () => Promise<unknown>,
      count = sampleCount,
    ) => {
      const samples = await collectSamples(count, async () => {
        await prepare();
        await setTimeout(IDLE_MS);
        return profile.measureBadge(kind);
      });
      Object.assign(figures, summarizeBadges(name, samples));
    };
    const stopWorker = () => setTimeout(300).then(() => profile.stopWorker());
    await addFigures('running', 'shop', () => Promise.resolve());
    await addFigures('stopped', 'shop', stopWorker);
    await addFigures('closed', 'shop', () => stopWorker().then(() => profile.closeConnections()));
    await addFigures('instant_stopped', 'instant-shop', stopWorker);
    await addFigures(
      'restarted',
      'shop',
      () => profile.restartBrowser(),
      Math.ceil(sampleCount / 3),
    );
    return figures;
  });
};

/** Unlike `badge`, leaves it to the browser to stop the worker. */
const measureIdleWorker: Scenario = async (testbed, sampleCount) => {
  const runProfile = await prepareProfiles(testbed, testbed.createFullSizeConfig());
  return runProfile(async (profile) => {
    let runningCount = 0;
    const samples = await collectSamples(Math.ceil(sampleCount / SLOW_SAMPLE_DIVISOR), async () => {
      await setTimeout(WORKER_IDLE_TIMEOUT_MS + 10_000);
      if (await profile.browser.isWorkerRunning()) runningCount++;
      return profile.measureBadge('shop');
    });
    return { ...summarizeBadges('idle', samples), idle_running_workers: runningCount };
  });
};

/** The cost of a large page that is no shop, in its first three seconds, if the worker was stopped. */
const measureOtherPages: Scenario = async (testbed, sampleCount) => {
  const runProfile = await prepareProfiles(testbed, testbed.createFullSizeConfig());
  let pageIndex = 0;
  const measureScriptMs = async (tab: Tab) => {
    await tab.navigate(getPageUrl(`news-${pageIndex++}.example`, 'article'));
    await setTimeout(3000);
    const { metrics } = await tab.send('Performance.getMetrics');
    return 1000 * (metrics.find(({ name }) => name === 'ScriptDuration')?.value ?? NaN);
  };
  const plainBrowser = new DevToolsBrowser([
    `--user-data-dir=${createTemporaryDirectory()}`,
    SHOP_RESOLVER_ARGUMENT,
  ]);
  return runProfile(async (profile) => {
    const plainTab = await plainBrowser.openTab('about:blank');
    for (const tab of [profile.tab, plainTab])
      await tab.send('Performance.enable', { timeDomain: 'threadTicks' });
    const samples = await collectSamples(Math.ceil(sampleCount / 3), async () => {
      await profile.stopWorker();
      const plainMs = await measureScriptMs(plainTab);
      const startCpuMs = await profile.browser.readExtensionCpuMs();
      const scriptMs = await measureScriptMs(profile.tab);
      return {
        plainMs,
        scriptMs,
        cpuMs: (await profile.browser.readExtensionCpuMs()) - startCpuMs,
      };
    });
    const getMedian = (key: keyof (typeof samples)[number]) =>
      getQuantile(
        samples.map((sample) => sample[key]),
        0.5,
      );
    return {
      other_page_script_p50_ms: getMedian('scriptMs') - getMedian('plainMs'),
      other_page_worker_cpu_p50_ms: getMedian('cpuMs'),
      other_page_requests: (await profile.listRequests(() => measureScriptMs(profile.tab))).length,
    };
  }).finally(() => plainBrowser.close());
};

const countRoundTrips: Scenario = async (testbed, sampleCount) => {
  const runProfile = await prepareProfiles(testbed, testbed.createSingleMirrorConfig());
  const companies = testbed.listCompaniesNear(COUNTED_PAGE_VALUE_BYTES);
  const round_trips = {
    regional_millis: COUNTED_ROUND_TRIP_MS,
    remote_millis: COUNTED_ROUND_TRIP_MS,
  };
  return runProfile((profile) =>
    runWithLinks({ round_trips }, async () => {
      const countMedian = async (prepare: () => Promise<void>) => {
        const counts = await collectSamples(Math.ceil(sampleCount / 6), async () => {
          await prepare();
          return countRoundTripsDuring(() => profile.measureLookup(companies.shift()));
        });
        return getQuantile(counts, 0.5);
      };
      // A new connection, whose retransmission timeout fits these links.
      await profile.closeConnections();
      await profile.measureLookup(companies.pop());
      return {
        idle_round_trips: await countMedian(() => setTimeout(10 * COUNTED_ROUND_TRIP_MS)),
        new_connection_round_trips: await countMedian(() =>
          // The closing handshake ends before the count starts.
          profile.closeConnections().then(() => setTimeout(IDLE_MS)),
        ),
      };
    }),
  );
};

const countLookupsOfOneShop: Scenario = async (testbed) => {
  const runProfile = await prepareProfiles(testbed, testbed.createSingleMirrorConfig());
  return runProfile(async (profile) => {
    const company = testbed.takeCompany();
    let samples: BadgeTimes[] = [];
    const requests = await profile.listRequests(async () => {
      samples = await collectSamples(20, () => profile.measureBadge('instant-shop', company));
    });
    return {
      lookups_for_20_pages: requests.filter(({ pathname }) => pathname === '/v1/lookup').length,
      ...summarizeBadges('instant_repeated', samples.slice(1)),
    };
  });
};

/** The first lookup after hosts have begun to lose every packet, on a new profile each time. */
const measureFailovers: Scenario = async (testbed, sampleCount) => {
  const { config } = testbed.cluster;
  const runProfile = await prepareProfiles(testbed, config);
  const cases: Record<string, (profile: ExtensionProfile) => Promise<readonly { url: string }[]>> =
    {
      mirror_lost: async (profile) => [
        (await profile.readDiagnostics()).lastAnswer ?? assert.fail('no answer'),
      ],
      region_lost: () =>
        Promise.resolve(config.mirrors.filter(({ region }) => region === BROWSER_REGION)),
      all_mirrors_lost: () => Promise.resolve(config.mirrors),
      // A restarted browser needs a time proof, which no node can give.
      origin_lost_restarted: (profile) => profile.restartBrowser().then(() => config.origins),
    };
  const figures: Figures = {};
  for (const [name, listLostNodes] of Object.entries(cases)) {
    const samples = await collectSamples(Math.ceil(sampleCount / SLOW_SAMPLE_DIVISOR), () =>
      runProfile(async (profile) => {
        const unreachable_hosts = (await listLostNodes(profile)).map(getHost);
        return runWithLinks({ unreachable_hosts }, () =>
          setTimeout(IDLE_MS).then(() => profile.measureLookup()),
        );
      }),
    );
    figures[`${name}_p50_ms`] = getQuantile(samples, 0.5);
    figures[`${name}_max_ms`] = getQuantile(samples, 1);
  }
  return figures;
};

/** A shop's tab searches a full directory in vain, while another page fetches from new hosts. */
const measureFailingSearch: Scenario = async (testbed) => {
  const config = testbed.createFullSizeConfig();
  const runProfile = await prepareProfiles(testbed, config);
  return runProfile(async (profile) => {
    const otherTab = await profile.browser.openTab(getPageUrl('other.example', 'empty'), true);
    let hostIndex = 0;
    const collectFetchTimes = async (durationMs: number) => {
      const samples = [];
      const endMs = performance.now() + durationMs;
      while (performance.now() < endMs) {
        await setTimeout(250);
        const url = getPageUrl(`host-${hostIndex++}.example`, 'empty');
        samples.push(
          await otherTab.evaluate<number>(
            `(async (startMs) => (await fetch('${url}', { mode: 'no-cors' }), performance.now() - startMs))(performance.now())`,
          ),
        );
      }
      return samples;
    };
    const before = await collectFetchTimes(5000);
    let during: number[] = [];
    const unreachable_hosts = [...config.mirrors, ...config.origins].map(getHost);
    const requests = await runWithLinks({ unreachable_hosts }, () =>
      profile.listRequests(async () => {
        await profile.tab.navigate(getPageUrl(testbed.takeCompany().host, 'shop'));
        during = await collectFetchTimes(FAILING_SEARCH_MS);
      }),
    );
    const lookups = requests.filter(({ pathname }) => pathname === '/v1/lookup');
    return {
      other_fetch_p50_ms: getQuantile(before, 0.5),
      failing_search_other_fetch_p50_ms: getQuantile(during, 0.5),
      failing_search_other_fetch_max_ms: getQuantile(during, 1),
      failing_search_requests: requests.length,
      failing_search_nodes_asked: new Set(lookups.map(({ host }) => host)).size,
    };
  });
};

export const SCENARIOS: Readonly<Record<string, Scenario>> = {
  badge: measureBadges,
  idle: measureIdleWorker,
  'other-pages': measureOtherPages,
  'round-trips': countRoundTrips,
  reuse: countLookupsOfOneShop,
  failover: measureFailovers,
  'failing-search': measureFailingSearch,
};
