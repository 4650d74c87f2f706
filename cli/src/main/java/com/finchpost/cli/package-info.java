/** The finchpost command. */
package com.finchpost.cli;
