/** Reads test-vector cases as JSON Lines on standard input, and prints one verdict per line. */
import { createInterface } from 'node:readline';
import { computeVerdict, type VectorCase } from './verdict.js';

for await (const line of createInterface({ input: process.stdin })) {
  console.log(await computeVerdict(JSON.parse(line) as VectorCase));
}
