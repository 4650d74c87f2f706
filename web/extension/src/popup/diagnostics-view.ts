import type { AttemptFailure, ForkProof, TimeSource } from '@finchpost/client';
import { type Diagnostics, requestDiagnostics } from '../messages.js';
import { createElement, setChildren } from '../ui/dom.js';
import { formatDecimal, getMessage, type MessageName } from '../ui/localization.js';

const REASON_LABELS: Record<AttemptFailure['reason'], MessageName> = {
  malformed: 'reasonMalformed',
  wrong_network: 'reasonWrongNetwork',
  unknown_epoch: 'reasonUnknownEpoch',
  old_epoch: 'reasonOldEpoch',
  bad_signature: 'reasonBadSignature',
  bad_proof: 'reasonBadProof',
  bad_trust_chain: 'reasonBadTrustChain',
  stale: 'reasonStale',
  future: 'reasonFuture',
  rollback: 'reasonRollback',
  behind: 'reasonBehind',
  unavailable: 'reasonUnavailable',
  unreachable: 'reasonUnreachable',
  timeout: 'reasonTimeout',
  clock: 'reasonClock',
};

const TIME_SOURCE_LABELS: Record<TimeSource, MessageName> = {
  proof: 'timeSourceProof',
  delegated_proof: 'timeSourceDelegatedProof',
  stored_proof: 'timeSourceStoredProof',
  device_clock: 'timeSourceDeviceClock',
};

export class DiagnosticsView {
  readonly element = createElement('main', { class: 'content diagnostics', tabindex: '0' });

  async loadDiagnostics(): Promise<void> {
    const { status, lastAnswer, lastError, failures } = await requestDiagnostics();
    setChildren(
      this.element,
      lastError && createSection(getMessage('lastLookup'), { error: lastError }),
      lastAnswer &&
        createSection(getMessage('lastAnswer'), {
          mirror: lastAnswer.nodeId,
          address: lastAnswer.url,
          version: lastAnswer.version,
          verification: `${formatDecimal(lastAnswer.verificationMs)} ms`,
          timeSource: getMessage(TIME_SOURCE_LABELS[lastAnswer.timeSource]),
        }),
      status &&
        createSection(getMessage('network'), {
          networkName: status.networkId,
          keyEpoch: status.keyEpoch,
          versionFloor: status.floorVersion ?? getMessage('noVersionFloor'),
          region: status.region ?? getMessage('unknownRegion'),
          knownMirrors: String(status.mirrorCount),
          uncheckedVersions: String(status.log.pendingRootCount),
        }),
      status?.log.fork && createEvidenceLink(status.log.fork),
      createElement('h2', {}, getMessage('failures')),
      failures.length > 0
        ? createElement('ol', { class: 'reviews' }, ...failures.map(createFailure))
        : createElement('p', { class: 'empty muted' }, getMessage('noFailures')),
    );
  }
}

/** `finchpost verify` checks the file. It has versions and their times, but names no company. */
function createEvidenceLink(fork: ForkProof): HTMLElement {
  const href = URL.createObjectURL(new Blob([JSON.stringify(fork)], { type: 'application/json' }));
  return createElement(
    'a',
    { class: 'link save-evidence', href, download: 'finchpost-fork.json' },
    getMessage('saveEvidence'),
  );
}

function createSection(title: string, rows: Partial<Record<MessageName, string>>): HTMLElement {
  const items = Object.entries(rows).flatMap(([term, value]) => [
    createElement('dt', {}, getMessage(term as MessageName)),
    createElement('dd', {}, value),
  ]);
  return createElement(
    'section',
    {},
    createElement('h2', {}, title),
    createElement('dl', {}, ...items),
  );
}

function createFailure({
  nodeId,
  reason,
  message,
  count,
}: Diagnostics['failures'][number]): HTMLElement {
  return createElement(
    'li',
    { class: 'review' },
    createElement(
      'div',
      { class: 'byline' },
      createElement('span', { class: 'author' }, nodeId),
      createElement(
        'span',
        { class: 'reason' },
        getMessage(REASON_LABELS[reason]),
        count > 1 && ` ×${count}`,
      ),
    ),
    createElement('p', { class: 'muted' }, message),
  );
}
