/** The commands that read and write records. */
package com.finchpost.cli.client;
