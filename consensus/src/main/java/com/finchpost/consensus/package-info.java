/**
 * Replicated log on Apache Ratis, with durability guards. It is one package so that only the API is public.
 *
 * <ul>
 *   <li>API: ReplicatedLog, StateMachine, LogConfig, LogStatus, LogPosition, Member, PeerTls, AppendException
 *   <li>Lifecycle: RaftNode, NodeLifecycle, GuardedServer, Proposer
 *   <li>Vote gate: VoteGate, GatedHandler, GatedSender, RestartMarker, Survey, ReportCollector, LogReport, Watermark,
 *       Acknowledgements
 *   <li>Peer transport: PeerServer, PeerClient, PeerMethod, PeerCredentials, PeerRaftSender, RaftHandler, RaftSender
 *   <li>Ratis adapters: RatisServer, RatisSettings, RatisTransport, RatisTypes, StateMachineAdapter, FollowerReplicator,
 *       PreVoteTieBreaker, TermRecheck, NoOpMetricRegistries
 *   <li>Disk: LogDirectory, LogRecovery, LogRetention, SegmentFile, MetadataFiles, DirectorySync, DurableReplies
 *   <li>Checkpoints: CheckpointExports, CheckpointDownload, ExclusiveState
 * </ul>
 */
package com.finchpost.consensus;
