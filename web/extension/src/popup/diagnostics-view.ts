import type { AttemptFailure, TimeSource } from '@finchpost/client';
import { type Diagnostics, requestDiagnostics } from '../messages.js';
import { createElement, setChildren } from '../ui/dom.js';

const REASON_LABELS: Record<AttemptFailure['reason'], string> = {
  malformed: 'Malformed answer',
  wrong_network: 'Wrong network',
  unknown_epoch: 'Unknown signing key',
  old_epoch: 'Retired signing key',
  bad_signature: 'Invalid signature',
  bad_proof: 'Invalid proof',
  bad_trust_chain: 'Invalid key change',
  stale: 'Stale answer',
  future: 'Future-dated answer',
  rollback: 'Older version',
  behind: 'Behind this browser',
  unavailable: 'Unavailable',
  unreachable: 'Unreachable',
  timeout: 'Timeout',
  clock: 'Device clock not confirmed',
};

const TIME_SOURCE_LABELS: Record<TimeSource, string> = {
  proof: 'Signed time proof',
  delegated_proof: 'Time proof from a shield',
  stored_proof: 'Stored time proof',
  device_clock: 'Device clock (no time proof available)',
};

export class DiagnosticsView {
  readonly element = createElement('main', { class: 'content diagnostics', tabindex: '0' });

  async loadDiagnostics(): Promise<void> {
    const { status, lastAnswer, lastError, failures } = await requestDiagnostics();
    setChildren(
      this.element,
      lastError && createSection('Last lookup', { Error: lastError }),
      lastAnswer &&
        createSection('Last verified answer', {
          Mirror: lastAnswer.nodeId,
          Address: lastAnswer.url,
          Version: lastAnswer.version,
          Verification: `${lastAnswer.verificationMs.toFixed(1)} ms`,
          'Time source': TIME_SOURCE_LABELS[lastAnswer.timeSource],
        }),
      status &&
        createSection('Network', {
          Name: status.networkId,
          'Key epoch': status.keyEpoch,
          'Version floor': status.floorVersion ?? 'None yet',
          Region: status.region ?? 'Not known yet',
          'Known mirrors': String(status.mirrorCount),
        }),
      createElement('h2', {}, 'Rejected answers and failed requests'),
      failures.length > 0
        ? createElement('ol', { class: 'reviews' }, ...failures.map(createFailure))
        : createElement('p', { class: 'empty muted' }, 'None since the browser started.'),
    );
  }
}

function createSection(title: string, rows: Record<string, string>): HTMLElement {
  const items = Object.entries(rows).flatMap(([term, value]) => [
    createElement('dt', {}, term),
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
      createElement('span', { class: 'reason' }, REASON_LABELS[reason], count > 1 && ` ×${count}`),
    ),
    createElement('p', { class: 'muted' }, message),
  );
}
