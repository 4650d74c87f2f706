/** The page scenarios of `finchpost bench browser`, which runs this inside an emulated network. */
import { writeFile } from 'node:fs/promises';
import { parseArgs } from 'node:util';
import { type Figures, SCENARIOS } from './scenarios.js';
import { startShopServer } from './shop-server.js';
import { Testbed } from './testbed.js';

const { values } = parseArgs({
  options: {
    scenario: { type: 'string', multiple: true, default: [] },
    samples: { type: 'string' },
    checkout: { type: 'string', default: '..' },
    'cluster-option': { type: 'string', multiple: true, default: [] },
    'chromium-option': { type: 'string', multiple: true, default: [] },
    output: { type: 'string', default: '/dev/stdout' },
  },
});

const shopServer = await startShopServer();
const testbed = await Testbed.start({
  checkoutDirectory: values.checkout,
  clusterOptions: values['cluster-option'],
  chromiumOptions: values['chromium-option'],
});
const figures: Figures = {};
try {
  for (const name of values.scenario) {
    console.error(`Measuring: ${name}`);
    Object.assign(figures, await SCENARIOS[name]?.(testbed, Number(values.samples)));
  }
} finally {
  await testbed.cluster.stop();
  shopServer.close().closeAllConnections();
}

await writeFile(values.output, JSON.stringify({ ...figures, ...testbed.tally }));
