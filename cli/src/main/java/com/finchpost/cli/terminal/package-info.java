/** Terminal output that the commands share. */
package com.finchpost.cli.terminal;
