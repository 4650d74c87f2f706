// Usage: browser-probe.mjs chrome|firefox h2|h3 [cpu|blocked]. Runs from the repository's root; see journal/http3.md.
import { execFileSync, spawn } from 'node:child_process';
import { createHash, X509Certificate } from 'node:crypto';
import { once } from 'node:events';
import * as fs from 'node:fs';
import { createRequire } from 'node:module';
import { tmpdir } from 'node:os';
import { setTimeout } from 'node:timers/promises';

const { launch } = createRequire(`${process.cwd()}/web/`)('puppeteer-core');
const [browserName, variant, mode] = process.argv.slice(2);
const PORT_COUNT = mode === 'cpu' ? 4 : 24;
const directory = fs.mkdtempSync(`${tmpdir()}/http3-`);
const server = spawn(
  `${process.env.JAVA_HOME}/bin/java`,
  ['--enable-native-access=ALL-UNNAMED', '-Xmx512m', '-XX:+UseSerialGC', '-cp', 'tools/cli/target/lib/*',
    'experiments/http3/PageServer.java', directory, variant === 'h3', PORT_COUNT + 1],
  { stdio: ['pipe', 'pipe', 'inherit'] },
);
await once(server.stdout, 'data');

const profile = `${directory}/profile`;
fs.mkdirSync(profile);
const { publicKey } = new X509Certificate(fs.readFileSync(`${directory}/server.pem`));
const keyHash = createHash('sha256').update(publicKey.export({ type: 'spki', format: 'der' })).digest('base64');
if (browserName === 'firefox') {
  execFileSync('certutil', ['-N', '--empty-password', '-d', `sql:${profile}`]);
  execFileSync('certutil', ['-A', '-n', 'probe', '-t', 'C,,', '-i', `${directory}/ca.pem`, '-d', `sql:${profile}`]);
}
const browser = await launch({
  browser: browserName,
  executablePath: browserName === 'firefox' ? '/usr/bin/firefox-esr' : '/usr/bin/chromium',
  userDataDir: profile,
  protocolTimeout: 600_000,
  args: browserName === 'firefox' ? [] : ['--no-sandbox', '--no-proxy-server', '--disable-gpu', '--enable-net-benchmarking',
    `--ignore-certificate-errors-spki-list=${keyHash}`, '--origin-to-force-quic-on=10.1.0.1:1'],
  // Puppeteer turns speculative connections off; 20 is Firefox's default.
  extraPrefsFirefox: { 'network.http.speculative-parallel-limit': Number(process.env.SPECULATIVE_LIMIT ?? 20),
    'network.proxy.type': 0, 'network.http.http3.disable_when_third_party_roots_found': false },
});
const page = await browser.newPage();
await page.goto(`https://10.1.0.1:${9000 + PORT_COUNT}/healthz`);

async function setLinks(changes) {
  const path = process.env.FINCHPOST_LINK_CONDITIONS;
  fs.writeFileSync(`${path}.new`, JSON.stringify({ ...JSON.parse(fs.readFileSync(path)), ...changes }));
  fs.renameSync(`${path}.new`, path);
  await setTimeout(200);
}

/** Fetches `roundCount` times from each port, and prints the network times that the browser reports. */
async function measurePhase(name, roundCount, idleMs = 1200) {
  const entries = await page.evaluate(async (portCount, roundCount, idleMs) => {
    const sleep = (ms) => new Promise((resolve) => window.setTimeout(resolve, ms));
    performance.clearResourceTimings();
    performance.setResourceTimingBufferSize(1e6);
    const failures = [];
    await Promise.all(Array.from({ length: portCount }, async (_, index) => {
      await sleep((1200 * index) / portCount);
      for (let round = 0; round < roundCount; round++) {
        if (idleMs > 0) await sleep(idleMs);
        const startMs = performance.now();
        const outcome = await fetch(`https://10.1.0.1:${9000 + index}/page`, { signal: AbortSignal.timeout(20_000) })
          .then(async (response) => `${response.status}/${(await response.arrayBuffer()).byteLength}`).catch(String);
        if (outcome !== '200/14700') failures.push(`${outcome} after ${Math.round((performance.now() - startMs) / 1000)} s`);
      }
    }));
    await sleep(500);
    const timings = performance.getEntriesByType('resource').filter(({ name }) => name.endsWith('/page'));
    return { failures, timings: timings.map((each) => [each.duration, each.nextHopProtocol]) };
  }, PORT_COUNT, roundCount, idleMs);
  const durations = entries.timings.map(([duration]) => duration).sort((a, b) => a - b);
  const quantiles = [0.5, 0.9, 0.99].map((q) => Math.round(durations[Math.ceil(q * durations.length) - 1]));
  const http3Count = entries.timings.filter(([, protocol]) => protocol === 'h3').length;
  console.log(`${browserName} ${variant} ${name}: p50/p90/p99=${quantiles.join('/')} n=${durations.length}`,
    `h3=${http3Count} over_200ms=${durations.filter((ms) => ms > 200).length} failed=${entries.failures.length}`,
    ...new Set(entries.failures));
}

function readEventLoopNanos() {
  const tasks = fs.readdirSync(`/proc/${server.pid}/task`).map((id) => `/proc/${server.pid}/task/${id}`);
  const loop = tasks.find((task) => fs.readFileSync(`${task}/comm`, 'utf8').startsWith('event-loop'));
  return Number(fs.readFileSync(`${loop}/schedstat`, 'utf8').split(' ')[0]);
}

await measurePhase('first', 1);
await measurePhase('second', 3);
if (mode === 'cpu') {
  await setLinks({ round_trips: { regional_millis: 2, remote_millis: 2 } });
  for (let run = 0; run < 4; run++) {
    const startNanos = readEventLoopNanos();
    await measurePhase('cpu', 1500, 0);
    console.log(`event loop: ${Math.round((readEventLoopNanos() - startNanos) / 1000 / 1500 / PORT_COUNT)} us per request`);
  }
} else {
  await measurePhase('open', 5);
  if (mode !== 'blocked') {
    await measurePhase('idle-45s', 1, 45_000);
    if (browserName === 'chrome') {
      // From here on there is no TCP connection beside the QUIC one, as for a user who returns later.
      await page.evaluate('chrome.benchmarking.closeConnections()');
      await measurePhase('reconnect', 1);
      await measurePhase('reconnect-idle-45s', 1, 45_000);
    }
    await setLinks({ loss_percent: 1 });
    await measurePhase('open-lossy', 50);
  }
  await setLinks({ loss_percent: 0, block_udp: true });
  await measurePhase('udp-blocked-first', 1);
  for (const index of [2, 3, 4]) await measurePhase(`udp-blocked-${index}`, 1);
}
await browser.close();
server.stdin.end();
await once(server, 'exit');
fs.rmSync(directory, { recursive: true });
