/** The members of `snapshot.json` (`NetworkSnapshot.java`) that the page reads. */
export interface Snapshot {
  readonly newest_root?: {
    readonly network_id: string;
    readonly key_epoch: number;
    readonly version: number;
    readonly age_millis: number;
    readonly lifetime_millis: number;
  };
  readonly origins: readonly Origin[];
  readonly egress_history_mbps: readonly number[];
  readonly survey?: { readonly mirrors: readonly Mirror[] };
  readonly directory_error?: string;
}

export interface Origin {
  readonly url: string;
  readonly status?: {
    readonly id: string;
    readonly ready: boolean;
    readonly problem?: string;
    readonly leader: boolean;
    readonly version: number;
    readonly clock_offset_millis?: number;
  };
  readonly egress_mbps?: number;
}

export interface Mirror {
  readonly entry: {
    readonly id: string;
    readonly region: string;
    readonly url: string;
    readonly operator: string;
    readonly status: 'online' | 'offline' | 'delisted';
    readonly shard_count: number;
    readonly shards: readonly number[];
  };
  readonly status_reason: string;
  readonly version_lag?: number;
}
