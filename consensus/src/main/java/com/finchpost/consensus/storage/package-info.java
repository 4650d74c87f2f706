/** The files of the log: layout, fsyncs, crash recovery and retention. */
package com.finchpost.consensus.storage;
