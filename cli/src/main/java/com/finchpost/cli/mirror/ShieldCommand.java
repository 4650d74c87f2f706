package com.finchpost.cli.mirror;

import picocli.CommandLine.Command;

/** {@code finchpost shield}: the mirror's commands, to which the launcher gives a large machine's heap and collector. */
@Command(name = "shield", description = "Run a shield, from a token of 'admin invite --shield'.")
public final class ShieldCommand extends MirrorCommand {}
