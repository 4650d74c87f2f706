/** Replays test-vectors/decisions.json, which the Java policy has recorded. */
import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { it } from 'node:test';
import { NodeDirectory, type NodeEntry } from '../src/policy/node-directory.js';
import type { PolicyAction } from '../src/policy/policy-action.js';
import type { PolicyEvent } from '../src/policy/policy-event.js';
import {
  BROWSER_PARAMETERS,
  DEFAULT_PARAMETERS,
  type PolicyParameters,
} from '../src/policy/policy-parameters.js';
import { SelectionPolicy } from '../src/policy/selection-policy.js';

interface Vector {
  readonly name: string;
  readonly parameters: PolicyParameters;
  readonly nodes: readonly string[];
  readonly region?: string;
  readonly regionPrior?: string;
  readonly steps: readonly string[];
}

const FILE = new URL('../../../test-vectors/decisions.json', import.meta.url);
const vectors = JSON.parse(
  readFileSync(FILE, 'utf8').replace(/_([a-z])/g, (_, letter: string) => letter.toUpperCase()),
) as Vector[];

function parseNode(line: string): NodeEntry {
  const [id, role, region, weight, status, operator] = line.split(' ');
  const isShield = role === 'shield';
  return {
    id,
    url: id,
    role: isShield ? 'mirror' : role,
    isShield,
    region,
    weight: Number(weight),
    status,
    operator,
  } as NodeEntry;
}

function parseEvent([type = '', ...words]: string[], nodes: readonly NodeEntry[]): PolicyEvent {
  const searchId = type.startsWith('Probe') ? undefined : Number(words.shift());
  const [nodeId, first, second] = words;
  return {
    type,
    searchId,
    node: nodes.find(({ id }) => id === nodeId),
    roundTripMillis: Number(first),
    queueMillis: Number(first),
    rootAgeMillis: Number(type === 'ProbeAnswered' ? second : first),
    failure: { kind: first, retryAfterMillis: Number(second) },
  } as PolicyEvent;
}

function formatAction(action: PolicyAction): string {
  const members = Object.values(action) as (string | number | NodeEntry)[];
  return members.map((member) => (typeof member === 'object' ? member.id : member)).join(' ');
}

it('has the default parameters of the Java policy', () => {
  assert.deepEqual(vectors[0]?.parameters, DEFAULT_PARAMETERS);
});

it('has the parameters of the simulated browsers', () => {
  assert.deepEqual(
    vectors.find(({ name }) => name === 'a browser')?.parameters,
    BROWSER_PARAMETERS,
  );
});

for (const { name, parameters, nodes: lines, region, regionPrior, steps } of vectors) {
  it(`decides like the Java policy: ${name}`, () => {
    const nodes = lines.map(parseNode);
    const directory = new NodeDirectory(nodes);
    let policy: SelectionPolicy | undefined;
    for (const step of steps) {
      const [input = '', expectedActions] = step.split(' -> ');
      const [time, ...words] = input.split(' ');
      if (words[0] === 'Start') {
        const state = policy && { ...policy.exportState(), connections: [] };
        const seed = Number(words[1]);
        policy = new SelectionPolicy(
          parameters,
          directory,
          region,
          regionPrior,
          state,
          seed,
          Number(time),
        );
      } else if (words[0] === 'Export') {
        const state: unknown = JSON.parse(JSON.stringify(policy?.exportState()));
        assert.deepEqual(state, JSON.parse(words[1] ?? ''));
      } else {
        const actions = policy?.handleEvent(parseEvent(words, nodes), Number(time));
        assert.equal(actions?.map(formatAction).join(', '), expectedActions, step);
      }
    }
  });
}
