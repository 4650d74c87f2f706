import type { PolicyState } from '../policy/policy-state.js';
import type { HintStore } from './hint-store.js';

const STATE_KEY = 'policy';

/** Keeps a `PolicyState` across workers and processes. */
export class PolicyStore {
  /** @param inheritsConnections whether connections outlive the client, as they do a browser's worker */
  constructor(
    private readonly hints: HintStore,
    private readonly inheritsConnections: boolean,
  ) {}

  async loadState(): Promise<PolicyState | undefined> {
    const state = await this.hints.loadHint<PolicyState>(STATE_KEY);
    return !state || this.inheritsConnections ? state : { ...state, connections: [] };
  }

  saveState(state: PolicyState): void {
    this.hints.saveHint(STATE_KEY, state);
  }
}
