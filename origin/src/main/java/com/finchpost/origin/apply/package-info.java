/**
 * The deterministic state machine: the same log yields the same versions and signatures on every node.
 *
 * <p>{@link OriginStateMachine} decodes each log entry. {@link VersionBuilder} collects the entries between two seals, and
 * signs them as one version. {@link VersionCommitter} writes only whole versions to the store, so a restart replays the
 * entries since the last one. Nothing here reads a clock or a random number.
 */
package com.finchpost.origin.apply;
