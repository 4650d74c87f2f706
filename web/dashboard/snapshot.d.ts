/** The members of `snapshot.json` (`NetworkSnapshot.java`) that the page reads. */
export interface Snapshot {
  readonly newest_root?: {
    readonly network_id: string;
    readonly key_epoch: number;
    readonly version: number;
    readonly age_millis: number;
    readonly lifetime_millis: number;
    readonly clock_lag_millis?: number;
  };
  readonly origins: readonly Origin[];
  readonly egress_history_mbps: readonly number[];
  readonly lookups?: {
    readonly per_second: number;
    readonly p50_millis?: number;
    readonly p99_millis?: number;
    readonly shed_share: number;
    readonly local_share?: number;
    readonly origin_share?: number;
  };
  readonly unmeasured_node_count?: number;
  readonly regions: readonly string[];
  readonly mirrors?: readonly Mirror[];
  readonly directory_error?: string;
}

export interface Origin {
  readonly id?: string;
  readonly url: string;
  readonly status?: {
    readonly ready: boolean;
    readonly problem?: string;
    readonly fork?: string;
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
    readonly weight?: number;
    readonly status: 'online' | 'offline' | 'delisted';
    readonly shard_count: number;
    readonly shards: readonly number[];
    readonly shield?: true;
  };
  readonly status_reason: string;
  readonly status_since_millis: number;
  readonly contact?: string;
  readonly target_weight?: number;
  readonly ipv6_only?: boolean;
  readonly version_lag?: number;
  readonly root_expired: boolean;
  readonly software_version?: string;
  readonly lookups_per_second?: number;
  readonly signing_seconds?: number;
}
