import { listCandidateHosts } from './site-lookup.js';

/** As long as the worker keeps an answer. It then forgets which domain the user has visited. */
const RETENTION_MS = 60_000;

/** An upper bound on the newest version that any view has received for each registrable domain. */
export class DomainVersions {
  /** The bound for a domain without an entry. It starts at the floor that an earlier worker left. */
  defaultVersion = 0n;
  readonly #entriesByDomain = new Map<string | undefined, { readonly version: bigint }>();

  getVersion(host: string): bigint {
    return this.#entriesByDomain.get(getDomain(host))?.version ?? this.defaultVersion;
  }

  recordVersion(host: string, version: bigint): void {
    if (version < this.getVersion(host)) return;
    const domain = getDomain(host);
    const entry = { version };
    this.#entriesByDomain.set(domain, entry);
    setTimeout(() => {
      if (this.#entriesByDomain.get(domain) !== entry) return;
      this.#entriesByDomain.delete(domain);
      if (version > this.defaultVersion) this.defaultVersion = version;
    }, RETENTION_MS);
  }
}

function getDomain(host: string): string | undefined {
  return listCandidateHosts(host).at(-1);
}
