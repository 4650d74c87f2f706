/** Registers a mirror in the directory. */
package com.finchpost.mirror.enrolment;
