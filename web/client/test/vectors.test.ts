import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { describe, it } from 'node:test';
import { computeVerdict, type VectorCase, VERDICT_MEMBERS } from '../scripts/verdict.js';

for (const fileName of ['hosts.json', 'answers.json', 'time-proofs.json']) {
  describe(fileName, () => {
    const text = readFileSync(
      new URL(`../../../test-vectors/${fileName}`, import.meta.url),
      'utf8',
    );
    for (const vector of JSON.parse(text) as (VectorCase & { name?: string })[]) {
      it('input' in vector ? JSON.stringify(vector.input) : vector.name, async () => {
        const expected = Object.entries(vector).filter(([key]) => VERDICT_MEMBERS.includes(key));
        assert.deepEqual(JSON.parse(await computeVerdict(vector)), Object.fromEntries(expected));
      });
    }
  });
}
