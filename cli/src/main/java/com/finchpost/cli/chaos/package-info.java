/** The {@code chaos} command. */
package com.finchpost.cli.chaos;
