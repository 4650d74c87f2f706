/** Usage, in web/: tsx ../experiments/review-languages/measure-filters.ts client.json COMPANY... */
import { readFileSync } from 'node:fs';
import { FinchpostClient, MemoryStateStore } from '../../web/client/src/index.js';

async function main(configPath = '', ...companies: string[]): Promise<void> {
  let requestCount = 0;
  let byteCount = 0;
  const client = await FinchpostClient.open(JSON.parse(readFileSync(configPath, 'utf8')), {
    store: new MemoryStateStore(),
    fetch: async (url, init) => {
      const response = await fetch(url, init);
      if (url.includes('/v1/lookup')) {
        requestCount++;
        byteCount += url.length + (await response.clone().arrayBuffer()).byteLength;
      }
      return response;
    },
  });
  for (const company of companies) {
    const lookups = {
      page: () => client.lookupCompanies([company]),
      pageWithCounts: () => client.lookupCompanies([company], { includeCounts: true }),
      rating: () => client.lookupFiltered(company, { rating: 1 }),
      both: () => client.lookupFiltered(company, { rating: 1, language: 'de' }),
    };
    for (const [name, lookup] of Object.entries(lookups)) {
      await lookup();
      requestCount = byteCount = 0;
      const times = [];
      for (let run = 0; run < 21; run++) {
        const start = performance.now();
        await lookup();
        times.push(performance.now() - start);
      }
      const median = times.sort((left, right) => left - right)[10]?.toFixed(1);
      console.log(company, name, `${requestCount / 21} requests, ${Math.round(byteCount / 21)} bytes, ${median} ms`);
    }
  }
  await client.close();
}

void main(...process.argv.slice(2));
