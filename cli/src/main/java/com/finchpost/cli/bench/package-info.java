/** The {@code bench} commands, which run the benchmark module. */
package com.finchpost.cli.bench;
