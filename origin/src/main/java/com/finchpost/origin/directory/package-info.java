/** Enrolment, shard assignment and audits of mirrors. */
package com.finchpost.origin.directory;
