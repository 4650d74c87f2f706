import type { LookupRequest } from '../messages.js';

/** The running lookups. Each ends once its view is gone or the user's settings forbid it. */
export class LookupRegistry {
  readonly #controllersByRequest = new Map<LookupRequest, AbortController>();

  constructor(private readonly isAllowed: (request: LookupRequest) => Promise<boolean>) {}

  /** Returns undefined if `request` is forbidden or has been cancelled. */
  async runLookup<Result>(
    request: LookupRequest,
    lookup: (signal: AbortSignal) => Promise<Result>,
  ): Promise<Result | undefined> {
    const controller = new AbortController();
    this.#controllersByRequest.set(request, controller);
    try {
      return (await this.isAllowed(request)) ? await lookup(controller.signal) : undefined;
    } catch (error) {
      if (controller.signal.aborted) return undefined;
      throw error;
    } finally {
      this.#controllersByRequest.delete(request);
    }
  }

  cancelLookups(viewId: string): void {
    for (const [request, controller] of this.#controllersByRequest) {
      if (request.viewId === viewId) controller.abort();
    }
  }

  cancelForbiddenLookups(): void {
    for (const [request, controller] of this.#controllersByRequest) {
      void this.isAllowed(request).then((isAllowed) => isAllowed || controller.abort());
    }
  }
}
