import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { describe, it } from 'node:test';

import { parseClientConfig } from '../src/config.js';
import { parseSignedRoot } from '../src/protocol/signed-root.js';
import { parseTrustRoot } from '../src/protocol/trust-root.js';
import { VerificationError } from '../src/protocol/verification-error.js';
import {
  containsRoot,
  encodeLogQuery,
  findFork,
  verifyLogProof,
} from '../src/root-log/log-proof.js';
import { RootAuditor } from '../src/root-log/root-auditor.js';
import { hasQuorum, type WitnessPolicy } from '../src/root-log/witness-policy.js';
import { HintStore } from '../src/state/hint-store.js';
import { MemoryStateStore } from '../src/state/state-store.js';
import { createAddress, createResponse, FakeFleet } from './support/fake-fleet.js';
import { createVersion } from './support/test-network.js';
import { waitUntil } from './support/wait.js';

interface LogProofVector {
  readonly name: string;
  readonly trust_root: string;
  readonly witnesses: WitnessPolicy;
  readonly roots: readonly string[];
  readonly query: string;
  readonly proof: string;
  readonly verdict: string;
}

const VECTORS = JSON.parse(
  readFileSync(new URL('../../../test-vectors/log-proofs.json', import.meta.url), 'utf8'),
) as LogProofVector[];
const MINUTE_MS = 60_000;

function getVector(name: string): LogProofVector {
  return VECTORS.find((vector) => vector.name === name) ?? assert.fail(`no vector ${name}`);
}

async function computeVerdict(vector: LogProofVector): Promise<string> {
  const trustRoot = parseTrustRoot(Buffer.from(vector.trust_root));
  const roots = vector.roots.map((root) => parseSignedRoot(Buffer.from(root)));
  assert.equal(Buffer.from(encodeLogQuery(1n, roots)).toString('base64'), vector.query);
  try {
    const proof = await verifyLogProof(Buffer.from(vector.proof, 'base64'), trustRoot, roots);
    if (findFork(trustRoot, roots, proof)) return 'fork';
    if (!roots.every((root) => containsRoot(proof, root))) return 'unlogged';
    return (await hasQuorum(vector.witnesses, proof.checkpoint)) ? 'witnessed' : 'unwitnessed';
  } catch (error) {
    assert.ok(error instanceof VerificationError);
    return 'invalid';
  }
}

/** One device, whose nodes answer with the proofs of the named vectors. Each step starts a new auditor. */
class TestDevice {
  readonly hints = new HintStore(new MemoryStateStore());
  readonly askedIds: string[] = [];
  readonly delaysMs: number[] = [];
  wallMs = 0;
  recoveryEpoch = 0n;

  constructor(
    private readonly selectVector: (nodeId: string) => string | undefined,
    private readonly isPrivate = false,
  ) {}

  async acceptRoot(vectorName: string, sourceId = 'mirror-0'): Promise<void> {
    const { trust_root, roots } = getVector(vectorName);
    const auditor = this.openAuditor();
    const root = parseSignedRoot(Buffer.from(roots[0] ?? ''));
    auditor.recordAnswer(
      { root, results: [], trustRoot: parseTrustRoot(Buffer.from(trust_root)) },
      createAddress(sourceId),
    );
    await waitUntil(() => this.delaysMs.length > 0);
    await this.hints.waitForWrites();
  }

  async runTimer(): Promise<{ pendingRootCount: number; hasFork: boolean }> {
    this.wallMs += this.delaysMs.at(-1) ?? 0;
    await this.openAuditor().checkIfDue();
    await this.hints.waitForWrites();
    const { pendingRootCount, fork } = await this.openAuditor().getStatus();
    return { pendingRootCount, hasFork: !!fork };
  }

  openAuditor(): RootAuditor {
    return new RootAuditor({
      config: { ...new FakeFleet(4).config, shields: [createAddress('shield')] },
      witnesses: getVector('one root').witnesses,
      isPrivate: this.isPrivate,
      hints: this.hints,
      clock: () => ({ wallMs: this.wallMs, monotonicMs: 0 }),
      fetch: (url) => {
        const nodeId = new URL(url).hostname.replace('.example', '');
        this.askedIds.push(nodeId);
        const name = this.selectVector(nodeId);
        return Promise.resolve(
          name
            ? createResponse(Buffer.from(getVector(name).proof, 'base64'))
            : createResponse(new Uint8Array(), 404),
        );
      },
      closeSignal: new AbortController().signal,
      getRecoveryEpoch: () => this.recoveryEpoch,
      scheduleCheck: (delayMs) => this.delaysMs.push(delayMs),
      onFork: undefined,
    });
  }
}

describe('log-proofs.json', () => {
  for (const vector of VECTORS) {
    it(vector.name, async () => assert.equal(await computeVerdict(vector), vector.verdict));
  }
});

describe('RootAuditor', () => {
  it('needs one request to the mirror of the lookup, 4 minutes after it', async () => {
    const device = new TestDevice(() => 'one root');
    await device.acceptRoot('one root');
    assert.deepEqual([device.askedIds, device.delaysMs], [[], [4 * MINUTE_MS]]);
    assert.deepEqual(await device.runTimer(), { pendingRootCount: 0, hasFork: false });
    assert.deepEqual(device.askedIds, ['mirror-0']);
  });

  it('finds a fork at the shield if all mirrors withhold their proof, until a recovery', async () => {
    const device = new TestDevice((id) => (id === 'shield' ? 'huge version' : undefined));
    await device.acceptRoot('huge version');
    assert.deepEqual(await device.runTimer(), { pendingRootCount: 0, hasFork: true });
    device.recoveryEpoch = 2n;
    assert.equal((await device.openAuditor().getStatus()).fork, undefined);
  });

  it('does not trust a proof without the quorum', async () => {
    const device = new TestDevice((id) => (id === 'mirror-0' ? 'below the quorum' : undefined));
    await device.acceptRoot('one root');
    assert.deepEqual(await device.runTimer(), { pendingRootCount: 1, hasFork: false });
    assert.equal(device.askedIds.length, 5);
  });

  it('backs off during a witness outage, reports no fork, and never asks the origin', async () => {
    const device = new TestDevice(() => 'below the quorum');
    await device.acceptRoot('one root', 'origin');
    for (let attempt = 1; attempt <= 6; attempt++) {
      assert.deepEqual(await device.runTimer(), {
        pendingRootCount: attempt < 6 ? 1 : 0,
        hasFork: false,
      });
    }
    assert.equal(device.wallMs, 1282 * MINUTE_MS);
    assert.equal(device.askedIds.filter((id) => id.startsWith('mirror')).length, 6);
    assert.equal(device.askedIds.length, 6);
  });

  it('starts a retry at another node than the source, which can stall a short-lived process', async () => {
    const device = new TestDevice(() => undefined, true);
    await device.acceptRoot('one root');
    await device.runTimer();
    await device.runTimer();
    assert.deepEqual(device.askedIds, ['mirror-0', 'shield', 'shield', 'mirror-0']);
  });

  it('still checks the oldest root after it has accepted more than its queue holds', async () => {
    const device = new TestDevice(() => 'huge version');
    await device.acceptRoot('huge version');
    const auditor = device.openAuditor();
    const trustRoot = parseTrustRoot(Buffer.from(getVector('huge version').trust_root));
    device.wallMs = 3.5 * MINUTE_MS;
    for (let version = 1; version <= 300; version++) {
      const root = parseSignedRoot(createVersion({ version }).note);
      auditor.recordAnswer({ root, results: [], trustRoot }, createAddress('mirror-0'));
    }
    await auditor.awaitCheck();
    await waitUntil(async () => (await auditor.getStatus()).pendingRootCount === 256);
    device.wallMs = 4 * MINUTE_MS;
    await auditor.checkIfDue();
    assert.ok((await auditor.getStatus()).fork);
  });

  it('names the versions of private lookups only to the relay and a shield', async () => {
    const device = new TestDevice(() => undefined, true);
    await device.acceptRoot('one root');
    await device.runTimer();
    assert.deepEqual(device.askedIds, ['mirror-0', 'shield']);
  });
});

it('rejects witnesses without a majority quorum, or with a wrong key', async () => {
  const { config } = new FakeFleet();
  const { members } = getVector('one root').witnesses;
  const parseWitnesses = (witnesses: object) =>
    parseClientConfig({ ...config, format: 2, witnesses });
  await parseWitnesses({ quorum: 2, members });
  await assert.rejects(parseWitnesses({ quorum: 1, members }), /expected a majority/);
  await assert.rejects(
    parseWitnesses({
      quorum: 1,
      members: [{ key: config.verifier_key, url: 'https://a.example' }],
    }),
    /wrong type or id/,
  );
});
