import type { AnswerMetadata, AttemptFailure } from '@finchpost/client';
import type { Diagnostics } from '../messages.js';

const MAX_FAILURE_COUNT = 30;

/** Recent outcomes for the diagnostics view. It names no site and ends with the browser session. */
export class DiagnosticsLog {
  #entries = chrome.storage.session
    .get<{ diagnostics?: Diagnostics }>('diagnostics')
    .then(({ diagnostics }): Diagnostics => diagnostics ?? { failures: [] });

  readEntries(): Promise<Diagnostics> {
    return this.#entries;
  }

  recordAnswer({ node, version, timeSource, verificationMs }: AnswerMetadata): void {
    const lastAnswer = {
      nodeId: node.id,
      url: node.url,
      version: String(version),
      timeSource,
      verificationMs,
    };
    this.#updateEntries(({ failures }) => ({ failures, lastAnswer }));
  }

  recordError(lastError: string): void {
    this.#updateEntries((entries) => ({ ...entries, lastError }));
  }

  recordFailure(failure: AttemptFailure): void {
    this.#updateEntries((entries) => {
      const previous = entries.failures.find(
        ({ nodeId, reason }) => nodeId === failure.nodeId && reason === failure.reason,
      );
      const others = entries.failures.filter((entry) => entry !== previous);
      const failures = [{ ...failure, count: (previous?.count ?? 0) + 1 }, ...others];
      return { ...entries, failures: failures.slice(0, MAX_FAILURE_COUNT) };
    });
  }

  #updateEntries(update: (entries: Diagnostics) => Diagnostics): void {
    this.#entries = this.#entries.then(update);
    void this.#entries.then((diagnostics) => chrome.storage.session.set({ diagnostics }));
  }
}
