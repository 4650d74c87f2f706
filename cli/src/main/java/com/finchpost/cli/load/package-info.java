/** The load generator's commands. */
package com.finchpost.cli.load;
